package mandate

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// changes are those of the ledger's rules in the anchor's log. A batch of its own makes each.
type changes struct {
	// The first begun of the enacted may be made now. No restore of the anchor can lose those.
	enacted []chain.LedgerChange
	begun   int
	// overruled are those that the ledger must skip.
	overruled []chain.LedgerChange
}

// MayBeDue reports that only the ledger at the head can tell whether a change or a movement comes next.
func (m *Mandates) MayBeDue() bool {
	return m.changes.begun > 0 || m.mayLackMovements(m.escrow.confirmed)
}

// DueChange returns the change that the next batch should make. It goes ahead of all payments, owed ones too, so
// that none pays a fee that has been lowered. The ledger must be at the head.
func (m *Mandates) DueChange() (chain.LedgerChange, bool) {
	made, now := m.Store.HeadBook().Last().Change.Number, m.Pool.BatchTime(m.Now())
	for _, change := range slices.Backward(m.changes.enacted[:m.changes.begun]) {
		if change.Date <= now && !slices.Contains(m.changes.overruled, change) {
			return change, change.Number > made
		}
	}
	return chain.LedgerChange{}, false
}

// TooEarly reports that a batch makes a change which has not begun, or must wait for its repair.
func (m *Mandates) TooEarly(batch *chain.BatchHeader) bool {
	return slices.ContainsFunc(m.changes.enacted[m.changes.begun:], batch.Makes) || slices.ContainsFunc(m.changes.overruled, batch.Makes)
}

func (m *Mandates) makesChange(batch *chain.BatchHeader) bool {
	return slices.ContainsFunc(m.changes.enacted, batch.Makes)
}
