package client

import (
	"context"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/keyfile"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// Held returns a Key that this process holds, and that signs whatever it is given.
func Held(key chain.Signer) Key { return heldKey{key} }

type heldKey struct{ signer chain.Signer }

func (k heldKey) Keyholder() tx.Keyholder {
	return tx.Keyholder{Scheme: tx.Ed25519, Key: k.signer.Public()}
}

func (k heldKey) Sign(_ context.Context, p *Proposal) (tx.Signature, error) {
	return tx.Signature{By: k.Keyholder(), Value: k.signer.Sign(p.Hash())}, nil
}

func holdsEnough(among []Key, holders tx.Keyholders) bool {
	held := 0
	for _, holder := range holders.Keys {
		if _, isHeld := ownKey(holder.Key, among); isHeld {
			held++
		}
	}
	return held >= holders.Need
}

// ownKey returns the one that can sign an account's plain payments.
func ownKey(account chain.Key, among []Key) (chain.Signer, bool) {
	for _, key := range among {
		if held, isHeld := key.(heldKey); isHeld && held.signer.Public() == account {
			return held.signer, true
		}
	}
	return nil, false
}

// OpenKey is ReadKey for a key file that may have a passphrase.
func OpenKey(path, passphrase string) (*keys.Private, error) {
	return keyfile.Open(path, func() (string, error) { return passphrase, nil })
}

// ReadKey loads a key file that `kestrel wallet new` wrote.
func ReadKey(path string) (*keys.Private, error) { return keyfile.Read(path) }
