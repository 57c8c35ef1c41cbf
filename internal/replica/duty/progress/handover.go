package progress

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/reset/carry"
)

// An overlap is the last answer of mostlyStays.
type overlap struct {
	earlier uint64
	present *chain.Set
	stays   bool
}

// AwaitsHistory reports that a new set has yet to show that it has the ledger, and that this node can answer no client: it has only a loan,
// or lacks blocks' headers. It must then back no fresh batch, since one that is anchored frees the old set to stop, and take those along.
func (m *Meter) AwaitsHistory() bool {
	loan, lent := m.Chain.Loan()
	if !lent && !m.Chain.LacksHeaders() {
		return false
	}
	holders := m.Anchor.LedgerHolders()[0]
	if holders == m.Height.SetCursor {
		return false
	}
	// Nothing on a carry is anchored without a quorum's custody, so payments need not wait for borrowers while that set stays.
	if forkBlock := m.ForkBlock(); loan.Seq > forkBlock.Tip.Seq {
		holders = forkBlock.Cursor
	}
	return !lent || !m.mostlyStays(holders)
}

// mostlyStays reports that any quorum of an earlier set has an honest member of the present one.
func (m *Meter) mostlyStays(cursor uint64) bool {
	if set := m.Height.Set; m.overlap.earlier != cursor || m.overlap.present != set {
		m.overlap = overlap{cursor, set, carry.ShareTwoThirds(m.Anchor.SetAt(cursor), set)}
	}
	return m.overlap.stays
}
