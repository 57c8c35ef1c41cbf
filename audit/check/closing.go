package check

import (
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// closure is what the log says of a chain's end.
type closure struct {
	id        spec.Hash
	ledger    *spec.Ledger // nil if the record does not show it
	movements []spec.Movement
	payouts   []spec.Payout
}

// wholeLog goes on past the end of the record, to the chain's.
func (a *audit) wholeLog() (entries []spec.Entry) {
	for _, entry := range a.Log {
		entries = append(entries, entry.Entry)
	}
	if a.Ending == nil {
		return entries
	}
	for _, entry := range a.Ending.Log {
		if entry.Prev != entries[len(entries)-1].Link(a.chain) || !spec.Verify(a.log.Key(), entry.Digest(a.chain), entry.Signature) {
			a.violate(Interface, "entry %d of the anchor's log is not signed and chained", len(entries))
		}
		entries = append(entries, entry)
	}
	return entries
}

// checkClosing wants none while money moves, nothing final after one, and each payout just once.
func (a *audit) checkClosing() {
	log := spec.NewLog(&a.Genesis)
	var end closure
	var batchAt, settled uint64
	var movedAt []uint64
	for i, entry := range a.wholeLog() {
		before, step, closed := log.Checkpoint, entry.EscrowStep(), end.id != spec.Hash{}
		log.Add(entry)
		switch c, p := entry.Closing(), entry.Payout(); {
		case closed && (c != nil || entry.Proof != nil || entry.Registration != nil || step != spec.EscrowStep{}):
			a.violate(Escrow, "entry %d goes on with a chain that has closed", i)
		case c != nil:
			since, limit := batchAt, uint64(log.CloseAfter().Milliseconds())
			if settled < uint64(len(movedAt)) {
				since = min(since, movedAt[settled])
			}
			if limit == 0 || settled == 0 || entry.Time < since+limit || c.Block != log.Checkpoint {
				a.violate(Escrow, "entry %d closes a chain whose money has not stood still for close_after, or not at its checkpoint", i)
			}
			end.id, end.ledger = entry.ClosingID(a.chain), a.lastLedger(c.Block.Tip.ID)
			a.count("closings")
		case p != nil && (!closed || end.payoutOf(p.ID) != spec.Payout{}):
			a.violate(Escrow, "entry %d makes a payout again, or on an open chain", i)
		case p != nil:
			end.payouts = append(end.payouts, *p)
			a.checkPayout(i, *p, &end)
		case log.Checkpoint.Tip != before.Tip && !log.Checkpoint.Carrying:
			batchAt = entry.Time
		case step.Movement != nil:
			movedAt, end.movements = append(movedAt, entry.Time), append(end.movements, *step.Movement)
		}
		settled = max(settled, step.Settled)
	}
	if a.Ending != nil && end.ledger != nil {
		a.checkEnding(&end)
	} else if a.Ending != nil {
		a.violate(Coverage, "the chain did not close, or not with a ledger that the record shows")
	}
}

// lastLedger knows a batch from after the record's end by its root, since only empty ones come then.
func (a *audit) lastLedger(tip spec.Hash) *spec.Ledger {
	if last, _ := a.anchoredState(a.End); a.Ending != nil && last != nil && a.Ending.Batch.ID() == tip && a.Ending.Batch.LedgerRoot == last.Root() {
		return last
	}
	return a.stateAfter(tip)
}

func (c *closure) payoutOf(id string) spec.Payout {
	if i := slices.IndexFunc(c.payouts, func(p spec.Payout) bool { return p.ID == id }); i >= 0 {
		return c.payouts[i]
	}
	return spec.Payout{}
}

func (c *closure) unmadeDeposits() []spec.Movement {
	return slices.DeleteFunc(slices.Clone(c.ledger.Unmade(c.movements)), func(m spec.Movement) bool { return m.Kind != spec.Deposit })
}

func (a *audit) checkPayout(index int, p spec.Payout, end *closure) {
	if end.ledger == nil {
		return
	}
	right := p.ID == p.Account.String() && p.Amount == end.ledger.Worth(p.Account, end.movements)
	if p.Deposit != "" {
		right = p.ID == "deposit:"+p.Deposit && slices.ContainsFunc(end.unmadeDeposits(), func(m spec.Movement) bool { return m.ID == p.Deposit && m.Amount == p.Amount })
		a.count("payouts of deposits")
	}
	if a.count("payouts"); !right {
		a.violate(Escrow, "entry %d pays out %+v, which the final ledger does not owe", index, p)
	}
}

// checkEnding holds the anchor's answers to its log, and wants just the rightful claims paid.
func (a *audit) checkEnding(end *closure) {
	var owed, paid uint64
	for _, account := range end.ledger.Order {
		owed += end.ledger.Worth(account, end.movements)
	}
	for _, m := range end.unmadeDeposits() {
		owed += m.Amount
	}
	for _, p := range end.payouts {
		paid += p.Amount
		if p.Deposit == "" && !slices.ContainsFunc(a.Ending.Claims, func(c record.LastClaim) bool { return c.Account == p.Account && c.To == p.To && end.rightful(c) }) {
			a.violate(Escrow, "the log pays out %+v, which nobody with the right has asked for", p)
		}
	}
	if books := a.Ending.Books; books.Closed.ID != end.id || books.Closed.Balance != owed || books.PaidOut != paid || !slices.Equal(a.Ending.Listed, end.payouts) {
		a.violate(Escrow, "the anchor lists other payouts than its log, or its books %+v are not the %d that are owed and the %d that are paid", books, owed, paid)
	}
	for _, c := range a.Ending.Claims {
		switch logged := end.payoutOf(c.Account.String()); {
		case !end.rightful(c) && c.Code != "":
			a.count("last claims refused")
		case !end.rightful(c):
			a.violate(Escrow, "the anchor took a claim of %v from keys that do not control it", c.Account)
		case end.ledger.Worth(c.Account, end.movements) == 0:
		case c.Code != "" || c.Paid != logged:
			a.violate(Escrow, "the anchor answered the rightful claim of %v with %q and %+v, and its log has %+v", c.Account, c.Code, c.Paid, logged)
		case logged.To != c.To:
			a.count("last claims that came again")
		}
	}
}

func (c *closure) rightful(claim record.LastClaim) bool {
	return claim.Account == spec.ExitOf(claim.To) || c.ledger.Controls(claim.Account, claim.By)
}
