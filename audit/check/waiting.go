package check

import (
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

const (
	// patience is how long a steady cluster with room in its batches may leave a payment that is next in line.
	patience = 15 * record.Second
	// overtaken is how much younger the payments must be that commit before a node gives one up.
	overtaken = 4 * record.Second
)

// falseReason says what is wrong with why a payment is said to be pending, if anything.
func (a *audit) falseReason(r record.Receipt, p spec.Payment) string {
	if r.Reason == "" {
		return ""
	}
	a.count("pending receipts with the reason " + r.Reason)
	switch r.Reason {
	case spec.GivenUp:
		switch {
		case a.rivals[slot{p.From, p.Nonce}] != 1 || p.ExpiredAt(uint64(r.Answered+clockSkew)):
		case !a.crowded(a.firstPost[r.ID], r.Answered):
			return "it had no rival, and no queue was half full"
		case r.Answered < a.firstPost[r.ID]+overtaken:
			return "it had no rival, and had waited under 4 s"
		}
	case spec.Overdraft:
		if !a.mayOverdraw(p) {
			return "its sender's balance always covered it"
		}
	case spec.NewAccount:
		if _, opened := a.Opening.Accounts[p.To]; opened {
			return "its payee has had an account from the start"
		}
	case spec.Unconverted:
		if !p.NamesOrder() {
			return "it is a nonce payment"
		}
	case spec.RevokedFirst, spec.RevokedGap:
		if !p.NamesOrder() || len(a.resets) == 0 || r.Answered < a.resets[0].Absent {
			return "it is a nonce payment, or no reset had come"
		}
	default:
		return "that is no reason for a pending payment"
	}
	return ""
}

func (a *audit) mayOverdraw(p spec.Payment) bool {
	for _, state := range a.states {
		if state == nil {
			return true
		}
		_, known := state.Accounts[p.To]
		from, fee := state.Accounts[p.From], state.Rules(&a.Genesis).Charge(spec.Result{Paid: true, Opened: !known})
		if from.Nonce <= p.Nonce && (from.Balance < fee || from.Balance-fee < p.Amount) {
			return true
		}
	}
	return false
}

// checkVigils wants a payment that a node took to enter a block with no resending, unless the node says that it gave it up.
func (a *audit) checkVigils(h health) {
	for _, v := range a.Vigils {
		a.count("vigils")
		if _, unbroken := a.spellAround(v.Node, v.Asked, v.Forgotten); v.Forgotten != 0 && unbroken && !a.harmed(v.Node, v.Asked, v.Forgotten) {
			a.violate(Waiting, "node %d took %v at %s, and did not know it at %s, with no restart between", v.Node, v.ID, a.at(v.Asked), a.at(v.Forgotten))
		}
		p := a.sent[v.ID]
		for t := max(v.Asked, a.placedAt[slot{p.From, p.Nonce - 1}]); t+patience <= v.Answered; t += step {
			if h.steady(v.Node, t, t+patience) && !a.busy(t, t+patience) && t+patience+a.hostileTime(t, v.Answered) <= v.Answered {
				a.violate(Waiting, "node %d took %v at %s, and by %s it was neither in a block nor given up", v.Node, v.ID, a.at(v.Asked), a.at(v.Answered))
				break
			}
		}
	}
}

// checkCancels wants the newer of two rivals to win, if both waited at one node and nothing failed meanwhile.
// It needs the list of faults, since a node that is slow to hear of the newer one shows no sign of it.
func (a *audit) checkCancels() {
	for _, c := range a.Cancels {
		a.count("cancels")
		p := a.sent[c.Newer]
		from, to := c.Asked-commitBound, a.placedAt[slot{p.From, p.Nonce}]
		troubled := slices.ContainsFunc(a.Faults, func(f record.Fault) bool { return f.Node >= 0 && f.To >= from && f.From <= to })
		if !a.FaultsKnown || troubled || a.crowded(c.Asked, to) || a.termsAt(from).Checkpoint.Fork != a.termsAt(to).Fork {
			continue
		}
		a.count("cancels that had to win")
		if _, won := a.outcomes[c.Older]; won {
			a.violate(Waiting, "node %d took a newer rival of %v at %s, and the older one still entered a block", c.Node, c.Older, a.at(c.Answered))
		}
	}
}
