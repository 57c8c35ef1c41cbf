package client

import (
	"context"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/keyfile"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// A Key signs for a Wallet. It may lie in a device or a service, which can take its time, read what it signs, and refuse.
type Key interface {
	Keyholder() tx.Keyholder
	// Sign signs the draft's Hash, and leaves the draft as it is.
	Sign(context.Context, *tx.Draft) (tx.Signature, error)
}

type heldKey struct{ signer chain.Signer }

func (k heldKey) Keyholder() tx.Keyholder {
	return tx.Keyholder{Scheme: tx.Ed25519, Key: k.signer.Public()}
}

func (k heldKey) Sign(_ context.Context, draft *tx.Draft) (tx.Signature, error) {
	return tx.Signature{By: k.Keyholder(), Value: k.signer.Sign(draft.Hash())}, nil
}

// OpenKey is ReadKey for a key file that may have a passphrase.
func OpenKey(path, passphrase string) (*keys.Private, error) {
	return keyfile.Open(path, func() (string, error) { return passphrase, nil })
}

// ReadKey loads a key file that `kestrel wallet new` wrote.
func ReadKey(path string) (*keys.Private, error) { return keyfile.Read(path) }
