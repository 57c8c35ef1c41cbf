package tx

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
)

// An Authority says who signs for an account, and by what right. The ledger decides whether they have it.
type Authority struct {
	Account chain.Key
	// Keyholders may be left zero for the account's own key.
	Keyholders Keyholders
	// Grant is the key of the order that made it, or zero if the keyholders control the account.
	Grant chain.OrderKey
}

// HasGrant reports that the keyholders sign under a grant.
func (a *Authority) HasGrant() bool { return a.Grant != chain.OrderKey{} }

const (
	withKeyholders = 1 << iota
	withGrant
)

func (a *Authority) fillIn() {
	if a.Keyholders.Keys == nil {
		a.Keyholders = OneKey(a.Account)
	}
}

func (a *Authority) isOwnKey() bool {
	return len(a.Keyholders.Keys) == 1 && a.Keyholders.Keys[0] == Keyholder{Ed25519, a.Account}
}

func (a *Authority) check() error {
	if a.HasGrant() {
		if err := checkOrderKey("the grant", a.Grant); err != nil {
			return err
		}
	}
	return a.Keyholders.check()
}

func (a *Authority) append(buf []byte) []byte {
	buf = append(append(buf, a.Account[:]...), flag(!a.isOwnKey(), withKeyholders)|flag(a.HasGrant(), withGrant))
	if !a.isOwnKey() {
		buf = a.Keyholders.append(buf)
	}
	if a.HasGrant() {
		buf = appendOrderKey(buf, a.Grant)
	}
	return buf
}

var errSpelled = errors.New("it spells out a field that must be left out")

// authority may use room that a's keys have.
func (r *reader) authority(a *Authority) {
	a.Account = r.key()
	flags := r.flags(withKeyholders | withGrant)
	if flags&withKeyholders != 0 {
		if a.Keyholders = r.keyholders(); a.isOwnKey() {
			r.fail(errSpelled)
		}
	} else {
		a.Keyholders = Keyholders{1, append(a.Keyholders.Keys, Keyholder{Ed25519, a.Account})}
	}
	if flags&withGrant != 0 {
		if a.Grant = r.orderKey(); !a.HasGrant() {
			r.fail(errSpelled)
		}
	}
}

func flag(set bool, bit uint8) uint8 {
	if set {
		return bit
	}
	return 0
}

func (r *reader) flags(known uint8) uint8 {
	flags := r.u8()
	if flags&^known != 0 {
		r.fail(fmt.Errorf("it has the unknown flags %#x", flags&^known))
	}
	return flags
}
