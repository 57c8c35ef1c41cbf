package check

import (
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

type escrowView struct {
	movements []spec.Movement
	// supplies[n] is that after n movements.
	supplies []spec.Supply
	// For each confirmed movement, confirmedAfter has a time when it was not yet, and confirmedBy one when it was.
	confirmedAfter, confirmedBy []record.Time
	deposits                    map[string]uint64 // each one's number, by its ID
	movementEntries             map[spec.Hash]bool
}

// checkMovements holds the log to the escrow's rules that need no ledger.
func (a *audit) checkMovements() {
	a.escrowView = escrowView{supplies: []spec.Supply{{}}, deposits: map[string]uint64{}, movementEntries: map[spec.Hash]bool{}}
	log := spec.NewLog(&a.Genesis)
	var claims []record.Entry
	var outflow uint64
	for i, entry := range a.Log {
		log.Add(entry.Entry)
		step, number := entry.EscrowStep(), uint64(len(a.movements))
		for uint64(len(a.confirmedAfter)) < min(step.Confirmed, number) {
			a.confirmedAfter, a.confirmedBy = append(a.confirmedAfter, entry.Absent), append(a.confirmedBy, entry.Seen)
		}
		m := step.Movement
		if m == nil {
			continue
		}
		supply, err := a.supplies[number].After(*m)
		if err != nil {
			a.violate(Escrow, "entry %d is wrong: %v", i, err)
		} else if step.Number != number || !log.EscrowIsOn() {
			a.violate(Escrow, "entry %d is not movement %d, or the rules allow none", i, number)
		}
		a.movements, a.supplies = append(a.movements, *m), append(a.supplies, supply)
		a.movementEntries[m.Entry(number).Digest(a.chain)] = true
		switch m.Kind {
		case spec.Deposit:
			if first, again := a.deposits[m.ID]; again {
				a.violate(Escrow, "deposit %q is both movement %d and %d", m.ID, first, number)
			}
			a.deposits[m.ID] = number
		case spec.Forced:
			if m.Forcing.Fork != log.Fork {
				a.violate(Escrow, "entry %d logs a forced withdrawal for fork %d", i, m.Forcing.Fork)
			}
		case spec.Claim:
			claims, outflow = append(claims, entry), outflow+m.Amount
			for ; claims[0].Time+uint64(time.Hour.Milliseconds()) <= entry.Time; claims = claims[1:] {
				outflow -= claims[0].EscrowStep().Movement.Amount
			}
			if outflow > log.MaxOutflow() {
				a.violate(Escrow, "entry %d brings the hour's claims to %d, over the cap of %d", i, outflow, log.MaxOutflow())
			}
		}
	}
}

// move replays a batch of movements.
func (a *audit) move(state *spec.Ledger, batch spec.Batch) *spec.Ledger {
	for _, entry := range batch.Payments {
		if err := state.Move(state.Rules(&a.Genesis), entry, a.movements, a.batchTimes[batch.ID]/1000); err != nil {
			a.violate(Escrow, "batch %v holds entry %v, but %v", batch.ID, entry.ID, err)
		}
	}
	return state
}

// checkEscrow holds the log to the final ledger, and the anchor's answers to the log.
func (a *audit) checkEscrow() {
	final := a.Opening
	for i, entry := range a.Log {
		switch step := entry.EscrowStep(); {
		case entry.Proof != nil:
			final = a.stateAfter(entry.Proof.Tip.ID)
			a.checkSupply(i, final)
		case final == nil:
		case step.Settled > final.Supply.Movements:
			a.violate(Escrow, "entry %d calls %d movements settled, and %d are final", i, step.Settled, final.Supply.Movements)
		case step.Movement != nil && step.Movement.Kind == spec.Claim:
			a.checkClaimIsFinal(i, step, final)
		}
	}
	if final != nil && a.Survey.Finished && final.Supply.Movements < uint64(len(a.confirmedAfter)) {
		a.violate(Escrow, "at the end, %d of %d confirmed movements are final", final.Supply.Movements, len(a.confirmedAfter))
	}
	a.checkTellers()
	a.checkBooks()
	for _, page := range a.MovementPages {
		if untruth := a.falseMovements(page); untruth != "" {
			a.violate(Escrow, "the anchor listed %d movements from number %d at %s, but %s", len(page.Movements), page.From, a.at(page.Answered), untruth)
		}
	}
	for _, r := range a.Receipts {
		if a.movementEntries[r.ID] && r.Status != "" {
			a.count("receipts of deposits")
		}
	}
}

func (a *audit) checkSupply(index int, final *spec.Ledger) {
	if final == nil || final.Supply.Movements == 0 || len(a.Opening.Order) < a.Wallets+1 {
		return
	}
	sum := final.Records.Held()
	for _, account := range final.Accounts {
		sum += account.Balance
	}
	if a.count("supplies"); sum != final.Supply.Total {
		a.violate(Escrow, "entry %d anchors balances that add up to %d, with %d in the escrow", index, sum, final.Supply.Total)
	}
}

func (a *audit) checkClaimIsFinal(index int, claim spec.EscrowStep, final *spec.Ledger) {
	var undebited uint64
	for n := final.Supply.Movements; n <= claim.Number && n < uint64(len(a.movements)); n++ {
		if m := a.movements[n]; m.Kind == spec.Claim && m.To == claim.Movement.To {
			undebited += m.Amount
		}
	}
	if held := final.Accounts[spec.ExitOf(claim.Movement.To)].Balance; undebited > held {
		a.violate(Escrow, "entry %d brings the claims on an exit to %d, and its final balance is %d", index, undebited, held)
	}
}

func (a *audit) wasConfirmed(m spec.Movement, number uint64, by record.Time) bool {
	return number < uint64(len(a.confirmedAfter)) && a.movements[number] == m && a.confirmedAfter[number] <= by
}

func (a *audit) checkTellers() {
	for _, d := range a.Deposits {
		d.Kind = spec.Deposit
		switch number, logged := a.deposits[d.ID]; {
		case d.Code == "" && logged && a.wasConfirmed(d.Movement, number, d.Answered):
			a.count("deposits")
		case d.Code == "":
			a.violate(Escrow, "the anchor took deposit %q at %s, and had not confirmed it", d.ID, a.at(d.Answered))
		case d.Code == "deposit_conflict" && logged && a.movements[number] != d.Movement:
			a.count("deposits refused for a used ID")
		default:
			a.violate(Escrow, "the anchor refused deposit %q with %s, for no reason that its log shows", d.ID, d.Code)
		}
	}
	paidBy := map[uint64]bool{}
	for _, c := range a.Claims {
		switch paid := (spec.Movement{Kind: spec.Claim, To: c.To, Amount: c.Paid}); {
		case c.Paid > 0 && (paidBy[c.Movement] || !a.wasConfirmed(paid, c.Movement, c.Answered)):
			a.violate(Escrow, "the anchor paid %d at %s, by no confirmed movement of its own", c.Paid, a.at(c.Answered))
		case c.Paid > 0:
			paidBy[c.Movement] = true
			a.count("claims paid")
		case c.Left > 0:
			a.count("claims held back by the cap")
		case c.Earlier > 0:
			a.count("claims that came again")
		}
	}
}

func (a *audit) checkBooks() {
	for _, b := range a.Books {
		sums, count := map[string]uint64{}, min(b.Supply.Movements, uint64(len(a.confirmedAfter)))
		for _, m := range a.movements[:count] {
			sums[m.Kind] += m.Amount
		}
		if a.count("books"); b.Supply != a.supplies[count] || count > 0 && (b.Opening != sums[spec.Opening] || b.Deposited != sums[spec.Deposit] || b.Claimed != sums[spec.Claim]) {
			a.violate(Escrow, "the anchor showed the books %+v, which its log does not give", b)
		}
	}
}

// falseMovements wants the confirmed movements and no others, since real money is paid out by them. The audit's log has no gap to hide one.
func (a *audit) falseMovements(page record.MovementPage) string {
	if page.Code != "" {
		return "it refused the call with " + page.Code
	}
	next := page.From
	for _, m := range page.Movements {
		if m.Number != next || !a.wasConfirmed(m.Movement, next, page.Answered) || m.Balance != a.supplies[next+1].Total {
			return "one is not the confirmed movement of its place"
		}
		next++
		a.count("movements listed")
	}
	switch {
	case page.From >= uint64(len(a.supplies)) || page.Before != a.supplies[page.From]:
		return "the supply before them is not the log's"
	case next < min(page.From+page.Limit, uint64(len(a.confirmedBy))) && a.confirmedBy[next] < page.Asked:
		return "it left out one that was confirmed"
	}
	return ""
}
