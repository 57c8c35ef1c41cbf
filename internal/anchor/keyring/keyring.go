// Package keyring owns the secrets that a member of the anchor holds: the key of genesis, and those that follow it.
package keyring

import (
	"context"
	"slices"
	"sync"

	"harbor.example/kestrel/chain"
)

// A Ring is safe for concurrent use. It keeps a retired key, which must still sign the entries before its hand-over when
// a member applies those again.
type Ring struct {
	mu   sync.Mutex
	keys []*Key
}

// A Key is one secret.
type Key struct {
	chain.Signer
	// Life ends when the key is retired.
	Life   context.Context
	retire context.CancelFunc
}

// New returns a ring with the key of genesis, and any later ones.
func New(first chain.Signer, later ...chain.Signer) *Ring {
	r := new(Ring)
	for _, key := range append([]chain.Signer{first}, later...) {
		r.Add(key)
	}
	return r
}

// Add takes a key that the ring lacks.
func (r *Ring) Add(secret chain.Signer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	life, retire := context.WithCancel(context.Background())
	r.keys = append(r.keys, &Key{secret, life, retire})
}

// All returns the keys, the first first.
func (r *Ring) All() []*Key {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.keys)
}

// First returns the key of genesis.
func (r *Ring) First() *Key { return r.All()[0] }

// Find returns nil if the ring lacks a key's secret.
func (r *Ring) Find(public chain.Key) *Key {
	keys := r.All()
	if i := slices.IndexFunc(keys, func(k *Key) bool { return k.Public() == public }); i >= 0 {
		return keys[i]
	}
	return nil
}

// Retire notes for good that a key has been handed over.
func (r *Ring) Retire(public chain.Key) {
	if key := r.Find(public); key != nil {
		key.retire()
	}
}

// IsRetired reports that holding the key no longer shows anyone to be a member.
func (k *Key) IsRetired() bool { return k.Life.Err() != nil }

// Live returns the keys that are not retired.
func (r *Ring) Live() []*Key { return slices.DeleteFunc(r.All(), (*Key).IsRetired) }

// Publics names them.
func (r *Ring) Publics() (publics []chain.Key) {
	for _, key := range r.Live() {
		publics = append(publics, key.Public())
	}
	return publics
}
