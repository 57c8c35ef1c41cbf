package authority

import (
	"cmp"
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// A Ruling is a registration's sequence number, or why it was refused.
type Ruling struct {
	Seq uint64
	Err error
}

// DraftRegistrations judges registrations in order, and returns a nil change if it refuses them all.
func (a *Authority) DraftRegistrations(now chain.Time, registrations []chain.Registration) (*Change, []Ruling) {
	claims := make([]chain.Claim, len(registrations))
	for i := range registrations {
		claims[i] = registrations[i].Claim(a.log.ChainID())
	}
	rulings := make([]Ruling, len(registrations))
	for _, i := range a.verifier.Forged(claims) {
		rulings[i].Err = errors.New("registration is not signed by its key for this chain")
	}
	var entries []anchor.Entry
	drafted, staked := map[chain.Key]anchor.Standing{}, a.admissions.staked
	for i, r := range registrations {
		was, isDrafted := drafted[r.Key]
		if rulings[i].Err == nil && !isDrafted {
			was, rulings[i].Err = a.Standing(r.Key)
		}
		if rulings[i].Err == nil {
			rulings[i].Err = cmp.Or(a.CheckEligible(r.Key), checkAdmission(&r, was, staked))
		}
		if rulings[i].Err != nil {
			continue
		}
		rulings[i].Seq = a.log.Registrations() + uint64(len(entries))
		entries = append(entries, anchor.Entry{Registration: &r, New: was.Stake == 0 && a.log.NeedsMark(r.Key)})
		drafted[r.Key] = a.admissions.floored(anchor.Standing{Stake: r.Stake, NextNonce: r.Nonce + 1})
		staked += int(min(r.Stake, 1)) - int(min(was.Stake, 1))
	}
	if len(entries) == 0 {
		return nil, rulings
	}
	return a.Draft(now, entries...), rulings
}
