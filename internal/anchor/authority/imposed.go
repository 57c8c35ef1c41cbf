package authority

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// ErrRemoved refuses whatever concerns a key that was removed.
var ErrRemoved = errors.New("was removed by the anchor's operator, and can never have stake again")

// DraftRemoval takes a key's stake and bars it for good, by a registration on the anchor's word alone.
// The key need have no stake, or a hostile one could leave just in time and come back.
func (s *Stakes) DraftRemoval(now chain.Time, key chain.Key) (*Change, error) {
	if err := s.CheckEligible(key); err != nil {
		return nil, err
	}
	was, err := s.Standing(key)
	if err != nil {
		return nil, err
	}
	if was.Stake > 0 && s.admissions.staked == 1 {
		return nil, errors.New("the last validator can't be removed; let another join first")
	}
	return s.Draft(now, anchor.Entry{Registration: &chain.Registration{Key: key, Nonce: was.NextNonce}}), nil
}

// CheckEligible says why a key can never have stake, or returns nil.
func (s *Stakes) CheckEligible(key chain.Key) error {
	if s.log.Closing() != nil {
		return anchor.ErrClosed
	}
	if s.log.Removed(key) {
		return fmt.Errorf("key %s %w", key, ErrRemoved)
	}
	return (&chain.Registration{Key: key}).Check()
}

// DraftSuspensions logs a new list of the suspended, and the registration that brings it.
func (s *Stakes) DraftSuspensions(now chain.Time, list anchor.Suspensions) *Change {
	return s.Draft(now, list.Entry(), s.registrationOfNoKey())
}

// DraftSeats posts a registration of no key if the rules have changed the largest set, since only a registration can bring that.
func (s *Stakes) DraftSeats(now chain.Time) *Change {
	if s.log.SeatsAt(s.log.Registrations()) == s.log.Rules().MaxValidators || s.log.Rulebook().AwaitsRepair("max_validators", now) {
		return nil
	}
	return s.Draft(now, s.registrationOfNoKey())
}

func (s *Stakes) registrationOfNoKey() anchor.Entry {
	was, _ := s.Standing(chain.Key{}) // nobody can sign for this key, so a nonce that a damaged table has lost does no harm
	return anchor.Entry{Registration: &chain.Registration{Nonce: was.NextNonce}}
}
