package authority

import (
	"errors"
	"fmt"
	"net"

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
	keys   map[chain.Key]anchor.Standing
	staked int
}

func newAdmissions(g *chain.Genesis) admissions {
	a := admissions{keys: map[chain.Key]anchor.Standing{}}
	for _, v := range g.Validators {
		a.set(v.Key, anchor.Standing{Stake: v.Stake})
	}
	return a
}

func (a *admissions) check(r *chain.Registration) error {
	if err := r.Check(); err != nil {
		return err
	}
	switch was := a.keys[r.Key]; {
	case r.Nonce != was.NextNonce:
		return fmt.Errorf("%w: got %d, and this key's next is %d", ErrNonce, r.Nonce, was.NextNonce)
	case r.Stake > 0 && undialable(r.Address):
		return fmt.Errorf("address %s is one to listen on, and nobody can dial it", r.Address)
	case r.Stake == 0 && was.Stake == 0:
		return fmt.Errorf("key %s has no stake, so it can't leave", r.Key)
	case r.Stake == 0 && a.staked == 1:
		return errors.New("the last validator can't leave")
	case was.Stake == 0 && a.staked >= MaxStakedKeys:
		return fmt.Errorf("%d keys have stake, which is the limit", a.staked)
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
