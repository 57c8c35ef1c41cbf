package ledger

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// authorize asks whether a party's keyholders control its account, or have the grant that they name.
func (j *judgement) authorize(p *party) tx.Refusal {
	if !p.HasGrant() {
		if !p.settings.Controls(p.Account, p.Keyholders) {
			return tx.RefusedSigners
		}
		return ""
	}
	grant, exists := tx.ReadGranted(j.read(p, tx.KindGrant, p.Grant))
	switch {
	case !exists:
		return tx.RefusedNoGrant
	case !grant.Keyholders.Equal(p.Keyholders):
		return tx.RefusedSigners
	case j.t.Expiry() > grant.End:
		return tx.RefusedEnd
	}
	p.grant = grant
	return ""
}

func (j *judgement) checkPayer() tx.Refusal {
	if refusal := j.authorize(&j.payer); refusal != "" || !j.payer.HasGrant() {
		return refusal
	}
	payee, s := j.payer.grant.Payee, j.step
	strays := payee != chain.Key{} && slices.ContainsFunc(s.Transfers, func(t tx.Transfer) bool { return t.To != payee })
	endsOthers := slices.ContainsFunc(s.Ends, func(end tx.End) bool { return end.Grant != j.payer.Grant })
	if j.envelope.Space != payee || strays || endsOthers || s.Grant != nil || s.Control != nil || s.Migrates() {
		return tx.RefusedScope
	}
	return ""
}

func (j *judgement) checkSponsor() tx.Refusal {
	who := j.envelope.Sponsor
	if who == nil {
		return ""
	}
	var account [1]chain.Account
	found := j.state.find(&who.Account)
	j.state.accounts.gather([]int{found}, account[:])
	if !j.seat(&j.sponsor, who, found, account[0]) || j.sponsor.settings.Cutover(j.sponsor.account) == tx.Never {
		return tx.RefusedNoSponsor
	}
	if refusal := j.authorize(&j.sponsor); refusal != "" {
		return refusal
	}
	if j.sponsor.grant.Payee != (chain.Key{}) { // its money is for that payee alone
		return tx.RefusedScope
	}
	return ""
}

func (j *judgement) planGrant() tx.Refusal {
	if g := j.step.Grant; g != nil {
		j.write(&j.payer, tx.KindGrant, j.t.Key(), tx.Granted{Grant: *g}.Append(nil))
		j.openings++
		if !j.payer.reserve(g.Hold()) {
			return tx.RefusedFunds
		}
	}
	return ""
}

// planSpending charges the grants. An order's whole total counts with its first step.
func (j *judgement) planSpending() tx.Refusal {
	var total uint64
	if j.begins() {
		total = j.envelope.Total
	}
	if !j.spend(&j.payer, total) || !j.spend(&j.sponsor, 0) {
		return tx.RefusedLimit
	}
	return ""
}

func (j *judgement) spend(p *party, total uint64) bool {
	if p.Authority == nil || !p.HasGrant() {
		return true
	}
	p.heldBefore += p.grant.Held()
	p.grant = p.grant.At(j.t.Since())
	cost, fits := add(p.fee, total)
	if !fits || cost > p.grant.Amount-p.grant.Spent {
		return false
	}
	p.grant.Spent += cost
	j.write(p, tx.KindGrant, p.Grant, p.grant.Append(nil))
	return p.reserve(p.grant.Held())
}

func (j *judgement) planEnds() tx.Refusal {
	payer := &j.payer
	for _, end := range j.step.Ends {
		switch grant, exists := tx.ReadGranted(j.read(payer, tx.KindGrant, end.Grant)); {
		case payer.HasGrant(): // it ends itself, and spend has counted its hold
			payer.heldAfter -= payer.grant.Held()
		case !exists:
			return tx.RefusedEnded
		case grant.Hold() > 0 && j.t.Since() <= grant.End:
			return tx.RefusedHold
		default:
			payer.heldBefore += grant.Held()
		}
		j.write(payer, tx.KindGrant, end.Grant, nil)
	}
	return ""
}

func (j *judgement) planControl() tx.Refusal {
	if c := j.step.Control; c != nil {
		j.write(&j.payer, tx.KindSettings, chain.OrderKey{}, tx.Settings{Migrated: j.payer.settings.Migrated, Controller: c.Keyholders}.Append(nil))
	}
	return ""
}
