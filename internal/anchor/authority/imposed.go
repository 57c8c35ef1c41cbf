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
func (a *Authority) DraftRemoval(now chain.Time, key chain.Key) (*Change, error) {
	if err := a.CheckEligible(key); err != nil {
		return nil, err
	}
	was, err := a.Standing(key)
	if err != nil {
		return nil, err
	}
	if was.Stake > 0 && a.admissions.staked == 1 {
		return nil, errors.New("the last validator can't be removed; let another join first")
	}
	return a.Draft(now, anchor.Entry{Registration: &chain.Registration{Key: key, Nonce: was.NextNonce}}), nil
}

// CheckEligible says why a key can never have stake, or returns nil.
func (a *Authority) CheckEligible(key chain.Key) error {
	if a.log.Closing() != nil {
		return anchor.ErrClosed
	}
	if a.log.Removed(key) {
		return fmt.Errorf("key %s %w", key, ErrRemoved)
	}
	return (&chain.Registration{Key: key}).Check()
}

// DraftSuspensions logs a new list of the suspended, and the registration that brings it.
func (a *Authority) DraftSuspensions(now chain.Time, list anchor.Suspensions) *Change {
	return a.Draft(now, list.Entry(), a.registrationOfNoKey())
}

func (a *Authority) registrationOfNoKey() anchor.Entry {
	was, _ := a.Standing(chain.Key{}) // nobody can sign for this key, so a nonce that a damaged table has lost does no harm
	return anchor.Entry{Registration: &chain.Registration{Nonce: was.NextNonce}}
}
