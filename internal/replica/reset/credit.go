package reset

import "time"

// credit is the time that orphans can buy back by their number, for the carry and the fallback together. A hostile old
// set can make any number at little cost, and drip them. So they get as long as an honest one had to make them in.
type credit struct {
	opened bool
	left   time.Duration
}

// openCredit waits for the header of the batch that the carry begins at, which a cold node must fetch.
func (m *Machine) openCredit() {
	if m.credit.opened {
		return
	}
	if origin, found := m.cfg.Batches.Find(m.Origin().Tip.ID); found {
		m.credit = credit{opened: true, left: m.openedAt(m.fork).Sub(origin.Header.Time)}
	}
}

// buyBack returns how far behind a download still is, once its payments have earned some time, and its batches asked for more on credit.
func (c *credit) buyBack(behind, earned, asked time.Duration) time.Duration {
	behind = max(behind-earned, 0)
	lent := max(min(behind, asked, c.left), 0)
	c.left -= lent
	return behind - lent
}
