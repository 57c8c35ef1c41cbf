package check

import (
	"slices"

	"harbor.example/audit/spec"
)

// checkClosing wants none while money moves, nothing final after one, and each payout just once.
func (a *audit) checkClosing() {
	log, paid := spec.NewLog(&a.Genesis), map[string]bool{}
	var closed *spec.Closing
	var batchAt, settled uint64
	var movedAt []uint64
	for i, entry := range a.Log {
		before, step := log.Checkpoint, entry.EscrowStep()
		log.Add(entry.Entry)
		switch c, p := entry.Closing(), entry.Payout(); {
		case closed != nil && (c != nil || entry.Proof != nil || entry.Registration != nil || step != spec.EscrowStep{}):
			a.violate(Escrow, "entry %d goes on with a chain that has closed", i)
		case c != nil:
			since, limit := batchAt, uint64(log.CloseAfter().Milliseconds())
			if settled < uint64(len(movedAt)) {
				since = min(since, movedAt[settled])
			}
			if closed = c; limit == 0 || settled == 0 || entry.Time < since+limit || c.Block != log.Checkpoint {
				a.violate(Escrow, "entry %d closes a chain whose money has not stood still for close_after, or not at its checkpoint", i)
			}
			a.count("closings")
		case p != nil && (closed == nil || paid[p.ID]):
			a.violate(Escrow, "entry %d makes a payout again, or on an open chain", i)
		case p != nil:
			paid[p.ID] = true
			a.checkPayout(i, *p, a.stateAfter(closed.Block.Tip.ID))
		case log.Checkpoint.Tip != before.Tip && !log.Checkpoint.Carrying:
			batchAt = entry.Time
		case step.Movement != nil:
			movedAt = append(movedAt, entry.Time)
		}
		settled = max(settled, step.Settled)
	}
}

func (a *audit) checkPayout(index int, p spec.Payout, final *spec.Ledger) {
	if final == nil {
		return
	}
	right := p.ID == p.Account.String() && p.Amount == final.Worth(p.Account, a.movements)
	if p.Deposit != "" {
		right = p.ID == "deposit:"+p.Deposit && slices.ContainsFunc(final.Unmade(a.movements), func(m spec.Movement) bool {
			return m.Kind == spec.Deposit && m.ID == p.Deposit && m.Amount == p.Amount
		})
	}
	if a.count("payouts"); !right {
		a.violate(Escrow, "entry %d pays out %+v, which the final ledger does not owe", index, p)
	}
}
