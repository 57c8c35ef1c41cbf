package authority

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// ErrRemoved refuses whatever concerns a key that was removed.
var ErrRemoved = errors.New("was removed by the anchor's operator, and can never have stake again")

// Remove takes a key's stake and bars it for good, and returns the registration's sequence number.
// The key need have no stake, or a hostile one could leave just in time and come back.
func (a *Authority) Remove(now chain.Time, key chain.Key) (seq uint64, err error) {
	if _, err := a.Tick(now); err != nil {
		return 0, err
	}
	if err := a.CheckEligible(key); err != nil {
		return 0, err
	}
	if a.admissions.keys[key].Stake > 0 && a.admissions.staked == 1 {
		return 0, errors.New("the last validator can't be removed; let another join first")
	}
	seq = a.log.Registrations()
	return seq, a.impose(now, key)
}

// CheckEligible says why a key can never have stake, or returns nil.
func (a *Authority) CheckEligible(key chain.Key) error {
	if a.log.Removed(key) {
		return fmt.Errorf("key %s %w", key, ErrRemoved)
	}
	return (&chain.Registration{Key: key}).Check()
}

// impose posts a registration with no stake, on the anchor's word alone.
func (a *Authority) impose(now chain.Time, key chain.Key) error {
	was, err := a.Standing(key)
	if err != nil {
		return err
	}
	r := &chain.Registration{Key: key, Nonce: was.NextNonce}
	a.admissions.admit(r)
	return a.publish(now, anchor.Entry{Registration: r})
}
