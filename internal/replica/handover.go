package replica

import "harbor.example/kestrel/internal/replica/reset/carry"

// awaitsHistory reports that a new set has yet to show that it has the ledger, and that this node can answer no client: it has only a loan,
// or lacks blocks' headers. It must then back no fresh batch, since one that is anchored frees the old set to stop, and take those along.
func (r *Replica) awaitsHistory() bool {
	loan, lent := r.chain.Loan()
	if !lent && !r.chain.LacksHeaders() {
		return false
	}
	holders := r.anchor.LedgerHolders()[0]
	if holders == r.height.setCursor {
		return false
	}
	// Nothing on a carry is anchored without a quorum's custody, so payments need not wait for borrowers while that set stays.
	if forkBlock, _ := r.anchor.ForkBlock(r.fork); loan.Seq > forkBlock.Tip.Seq {
		holders = forkBlock.Cursor
	}
	return !lent || !r.mostlyStays(holders)
}

// mostlyStays reports that any quorum of an earlier set has an honest member of the present one.
func (r *Replica) mostlyStays(cursor uint64) bool {
	h := r.height
	if _, known := h.stays[cursor]; !known {
		h.stays = map[uint64]bool{cursor: carry.ShareTwoThirds(r.anchor.SetAt(cursor), h.set)}
	}
	return h.stays[cursor]
}
