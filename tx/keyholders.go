package tx

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
)

const (
	// MaxKeyholders is the most keys that may share an account or a grant.
	MaxKeyholders = 8
	// passkeyWeight is about how many Ed25519 signatures cost as much to check as one of P-256.
	passkeyWeight = 8
)

// A Scheme says how a key signs.
type Scheme uint8

// A passkey's scheme and key together are its compressed point.
const (
	Ed25519     Scheme = 1
	PasskeyEven Scheme = 2
	PasskeyOdd  Scheme = 3
)

// A Keyholder is one public key.
type Keyholder struct {
	Scheme Scheme
	Key    chain.Key
}

// Keyholders are some keys, of which Need must sign. The keys are in rising order, as NewKeyholders leaves them.
type Keyholders struct {
	Need int
	Keys []Keyholder
}

// OneKey returns the keyholders that are an Ed25519 key alone.
func OneKey(key chain.Key) Keyholders { return Keyholders{1, []Keyholder{{Ed25519, key}}} }

// NewKeyholders takes the keys in any order.
func NewKeyholders(need int, keys ...Keyholder) (Keyholders, error) {
	k := Keyholders{need, slices.SortedFunc(slices.Values(keys), func(a, b Keyholder) int { return a.Key.Compare(b.Key) })}
	return k, k.check()
}

// Address names the keyholders. They control the account with that address until it is given another controller.
func (k Keyholders) Address() chain.Key {
	if len(k.Keys) == 1 && k.Keys[0].Scheme == Ed25519 {
		return k.Keys[0].Key
	}
	return sha256.Sum256(k.append([]byte("kestrel/keyholders/v1")))
}

// Weight counts the dearest keys that could sign, so that the choice of those that do changes no fee.
func (k Keyholders) Weight() int {
	passkeys := 0
	for _, holder := range k.Keys {
		if holder.Scheme != Ed25519 {
			passkeys++
		}
	}
	return k.Need + min(passkeys, k.Need)*(passkeyWeight-1)
}

func (k Keyholders) check() error {
	if len(k.Keys) < 1 || len(k.Keys) > MaxKeyholders {
		return fmt.Errorf("there are %d keyholders; want 1 to %d", len(k.Keys), MaxKeyholders)
	}
	if k.Need < 1 || k.Need > len(k.Keys) {
		return fmt.Errorf("%d of %d keyholders must sign; want 1 to %[2]d", k.Need, len(k.Keys))
	}
	for i, holder := range k.Keys {
		switch {
		case holder.Scheme < Ed25519 || holder.Scheme > PasskeyOdd:
			return fmt.Errorf("keyholder %d has the unknown scheme %d", i, holder.Scheme)
		case holder.Scheme == Ed25519 && holder.Key.Forgeable():
			return fmt.Errorf("keyholder %d is a key that anyone could sign for", i)
		case i > 0 && k.Keys[i-1].Key.Compare(holder.Key) >= 0:
			return errors.New("the keyholders' keys are not distinct and in rising order")
		}
	}
	return nil
}

func (k Keyholders) append(buf []byte) []byte {
	buf = append(buf, byte(k.Need), byte(len(k.Keys)))
	for _, holder := range k.Keys {
		buf = append(append(buf, byte(holder.Scheme)), holder.Key[:]...)
	}
	return buf
}

func (r *reader) keyholders() Keyholders {
	k := Keyholders{Need: int(r.u8())}
	for n := r.u8(); n > 0 && r.err == nil; n-- {
		k.Keys = append(k.Keys, Keyholder{Scheme(r.u8()), r.key()})
	}
	return k
}
