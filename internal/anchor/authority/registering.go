package authority

import (
	"cmp"
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// Stakes drafts who may have stake, and how much: registrations, grants, removals and suspensions.
type Stakes struct {
	*drafter
	admissions admissions
}

// Standing returns a key's stake and next nonce after all posted registrations. A damaged table fails only this call.
func (s *Stakes) Standing(key chain.Key) (anchor.Standing, error) {
	return s.admissions.standing(key)
}

// Knows reports that a key has had stake or was removed, as far as the entries that are not lost show.
func (s *Stakes) Knows(key chain.Key) (bool, error) {
	if _, held := s.admissions.keys[key]; held || s.log.Removed(key) {
		return true, nil
	}
	nextNonce, err := s.admissions.departed.nextNonce(key)
	return nextNonce > 0, err
}

// A Ruling is a registration's sequence number, or why it was refused.
type Ruling struct {
	Seq uint64
	Err error
}

// DraftRegistrations judges registrations in order, and returns a nil change if it refuses them all.
func (s *Stakes) DraftRegistrations(now chain.Time, registrations []chain.Registration) (*Change, []Ruling) {
	claims := make([]chain.Claim, len(registrations))
	for i := range registrations {
		claims[i] = registrations[i].Claim(s.log.ChainID())
	}
	rulings := make([]Ruling, len(registrations))
	for _, i := range s.verifier.Forged(claims) {
		rulings[i].Err = errors.New("registration is not signed by its key for this chain")
	}
	var entries []anchor.Entry
	drafted, staked := map[chain.Key]anchor.Standing{}, s.admissions.staked
	for i, r := range registrations {
		was, isDrafted := drafted[r.Key]
		if rulings[i].Err == nil && !isDrafted {
			was, rulings[i].Err = s.Standing(r.Key)
		}
		if rulings[i].Err == nil {
			rulings[i].Err = cmp.Or(s.CheckEligible(r.Key), checkAdmission(&r, was, staked))
		}
		if rulings[i].Err != nil {
			continue
		}
		rulings[i].Seq = s.log.Registrations() + uint64(len(entries))
		entries = append(entries, anchor.Entry{Registration: &r, New: was.Stake == 0 && s.log.NeedsMark(r.Key)})
		drafted[r.Key] = s.admissions.floored(anchor.Standing{Stake: r.Stake, NextNonce: r.Nonce + 1})
		staked += int(min(r.Stake, 1)) - int(min(was.Stake, 1))
	}
	if len(entries) == 0 {
		return nil, rulings
	}
	return s.Draft(now, entries...), rulings
}
