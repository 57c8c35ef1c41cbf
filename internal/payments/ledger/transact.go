package ledger

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// transact applies the window's i-th payment, which is a transaction's handle, or changes nothing.
func (e *Execution) transact(w *sighting, i int, ration *Ration) tx.Refusal {
	if !tx.Of(&w.payments[i]).Timely(e.at) {
		return tx.RefusedTime
	}
	j, refusal := e.judgeSighted(w, i)
	if refusal != "" && refusal != tx.RefusedCap {
		return refusal
	} else if j.envelope.SplitsPull() {
		refusal = tx.RefusedScope
	}
	if refusal != "" && e.Strict {
		return refusal
	} else if !j.withinRation(ration) {
		return tx.RefusedRation
	}
	e.effect, e.lax = j.apply(), e.lax || refusal != ""
	return ""
}

func (e *Execution) judgeSighted(w *sighting, i int) (*judgement, tx.Refusal) {
	return e.judge(&w.payments[i], w.found[2*i], w.found[2*i+1], w.senders[i], w.known[i].met)
}

// Effect returns that of the last transaction that has entered.
func (e *Execution) Effect() tx.Effect { return e.effect }

// withinRation may overdraw it, since an owner has saved up for a large step. Lasting records need none until the ledger is
// full. Nor does a revocation then, since a thief could use the ration up. But a controller can be changed without end.
func (j *judgement) withinRation(r *Ration) bool {
	opens := j.openings
	switch {
	case r == nil:
		return true
	case j.t.Revokes() && j.Strict && r.IsFull() && len(j.step.Ends) == 0:
		return r.Admits(false, false)
	case j.t.Revokes():
		opens = 0
	case j.Strict && !r.IsFull():
		opens = j.newAccounts
	}
	if !r.Admits(true, opens > 0) {
		return false
	}
	r.Openings -= max(opens-1, 0)
	return true
}

func (j *judgement) apply() tx.Effect {
	for _, edit := range j.edits {
		j.lasting.set(edit)
	}
	counted := j.recordOrder() + len(j.step.Transfers)
	effect := tx.Effect{Payer: j.post(&j.payer), Count: j.payer.account.Sent() + uint64(counted)}
	effect.Payer.Counted = counted
	j.own.touch(uint32(j.payer.index)).nonce += uint32(counted) + flagsStep(j.flags&^j.payer.account.Nonce)
	if j.envelope.Sponsor != nil {
		effect.Sponsor = j.post(&j.sponsor)
		// Its fee raises no count, so only the flag tells a reader that the account's totals don't prove a list whole.
		j.own.touch(uint32(j.sponsor.index)).nonce += flagsStep((chain.ConvertedFlag | chain.NoPlainFlag) &^ j.sponsor.account.Nonce)
	}
	for i := range j.step.Transfers {
		transfer := &j.step.Transfers[i]
		to := j.resolve(j.payees[i], &transfer.To)
		if to == absent {
			to = j.open(&transfer.To)
		}
		j.own.touch(uint32(to)).balance += transfer.Amount
	}
	j.fees += j.fee
	return effect
}

func (j *judgement) post(p *party) tx.Posting {
	j.own.touch(uint32(p.index)).balance += p.heldBefore - p.heldAfter - p.fee - p.sent
	both := min(p.heldBefore, p.heldAfter)
	return tx.Posting{Fee: p.fee, Held: p.heldAfter - both, Freed: p.heldBefore - both}
}

// Judge says why a transaction could not follow the state, whatever the time and the rations. It is safe for anyone.
func (s *State) Judge(t *tx.Signed) (tx.Refusal, chain.BatchRef) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.standIn != nil {
		return s.standIn.Judge(t)
	}
	w := &sighting{payments: []chain.Payment{t.Handle()}}
	s.sight(w, nil)
	_, refusal := s.onlooker().judgeSighted(w, 0)
	return refusal, s.at
}

// standingAfter sorts a transaction's refusal among those of plain payments.
func standingAfter(refusal tx.Refusal) Standing {
	switch {
	case refusal == "":
		return Ready
	case refusal == tx.RefusedTooOld:
		return TooOld
	case refusal == tx.RefusedConverted:
		return Converted
	case refusal.Closed():
		return Taken
	case refusal.Unauthorized():
		return NoSender
	}
	return Waiting
}
