package view

import "time"

// Credit is the time that orphans can buy back by their number, for the carry and the fallback together. A hostile old
// set can make any number at little cost, and drip them. So they get as long as an honest one had to make them in.
type Credit struct {
	opened bool
	left   time.Duration
}

// Open waits for the header of the batch that the carry begins at, which a cold node must fetch.
func (c *Credit) Open(v *View) {
	if c.opened {
		return
	}
	if origin, found := v.Batches.Find(v.Origin().Tip.ID); found {
		*c = Credit{opened: true, left: v.OpenedAt(v.Fork).Sub(origin.Header.Time)}
	}
}

// BuyBack returns how far behind a download still is, once its payments have earned some time, and its batches asked for more on credit.
func (c *Credit) BuyBack(behind, earned, asked time.Duration) time.Duration {
	behind = max(behind-earned, 0)
	lent := max(min(behind, asked, c.left), 0)
	c.left -= lent
	return behind - lent
}
