package authority

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// MaxStakedKeys bounds the keys with stake, in the set or waiting outside it.
// Every node sorts them whenever the set changes.
const MaxStakedKeys = 1 << 16

// ErrNonce refuses a registration that is replayed or out of order.
var ErrNonce = errors.New("wrong registration nonce")

// admissions decides which registrations may enter the log. Each one is judged
// after all before it, so no prefix of the log gives an empty set.
type admissions struct {
	// keys holds those with stake, and those that have left since the last summary.
	keys     map[chain.Key]anchor.Standing
	staked   int
	departed *departed
	// floor is the least nonce of a key with no stake. It is 0 unless a restore has lost registrations.
	floor uint64
}

// follow takes the stakes from a log that has been started afresh. A key that it lacks has left at some time.
func (a *admissions) follow(log *anchor.Log) {
	standings := log.Standings()
	for key, was := range a.keys {
		if _, known := standings[key]; !known {
			a.set(key, anchor.Standing{NextNonce: was.NextNonce})
		}
	}
	for key, now := range standings {
		a.set(key, now)
	}
}

func (a *admissions) standing(key chain.Key) (_ anchor.Standing, err error) {
	standing, ok := a.keys[key]
	if !ok {
		standing.NextNonce, err = a.departed.nextNonce(key)
	}
	return a.floored(standing), err
}

func (a *admissions) floored(standing anchor.Standing) anchor.Standing {
	if standing.Stake == 0 {
		standing.NextNonce = max(standing.NextNonce, a.floor)
	}
	return standing
}

// retire moves the keys that have left to the disk.
func (a *admissions) retire() error {
	staked := make(map[chain.Key]anchor.Standing, a.staked)
	for _, key := range slices.SortedFunc(maps.Keys(a.keys), chain.Key.Compare) {
		if standing := a.keys[key]; standing.Stake > 0 {
			staked[key] = standing
		} else if err := a.departed.add(key, standing.NextNonce); err != nil {
			return err
		}
	}
	a.keys = staked
	return nil
}

// checkAdmission judges a registration, given its key's standing and the number of keys with stake.
func checkAdmission(r *chain.Registration, was anchor.Standing, staked int) error {
	if err := r.Check(); err != nil {
		return err
	}
	switch {
	case r.Nonce != was.NextNonce:
		return fmt.Errorf("%w: got %d, and this key's next is %d", ErrNonce, r.Nonce, was.NextNonce)
	case r.Stake > 0 && undialable(r.Address):
		return fmt.Errorf("address %s is one to listen on, and nobody can dial it", r.Address)
	case r.Stake == 0 && was.Stake == 0:
		return fmt.Errorf("key %s has no stake, so it can't leave", r.Key)
	case r.Stake == 0 && staked == 1:
		return errors.New("the last validator can't leave")
	case was.Stake == 0 && staked >= MaxStakedKeys:
		return fmt.Errorf("%d keys have stake, which is the limit", staked)
	}
	return nil
}

func undialable(address string) bool {
	host, _, _ := net.SplitHostPort(address) // an empty address has no host, and is allowed
	ip := net.ParseIP(host)
	return ip.IsUnspecified() || ip.IsMulticast() || ip.Equal(net.IPv4bcast)
}

func (a *admissions) admit(r *chain.Registration) {
	a.set(r.Key, anchor.Standing{Stake: r.Stake, NextNonce: r.Nonce + 1})
}

func (a *admissions) set(key chain.Key, now anchor.Standing) {
	if a.keys[key].Stake > 0 {
		a.staked--
	}
	if now.Stake > 0 {
		a.staked++
	}
	a.keys[key] = now
}
