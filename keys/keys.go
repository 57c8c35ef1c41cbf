// Package keys owns Ed25519: private keys, and signature checks under the
// ZIP-215 rules, by which single and batch verification always agree.
package keys

import (
	"crypto/rand"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"harbor.example/kestrel/chain"
)

// Private is a signing key.
type Private struct{ key ed25519.PrivateKey }

// FromSeed derives the key with the given RFC 8032 seed.
func FromSeed(seed [32]byte) *Private { return &Private{ed25519.NewKeyFromSeed(seed[:])} }

// Generate makes a random key.
func Generate() *Private {
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // documented never to fail
	return FromSeed(seed)
}

// Seed returns the secret that FromSeed takes.
func (p *Private) Seed() [32]byte { return [32]byte(p.key[:32]) }

// Public returns the key's address.
func (p *Private) Public() chain.Key { return chain.Key(p.key[32:]) }

// Sign signs a digest.
func (p *Private) Sign(digest chain.Hash) chain.Signature {
	return chain.Signature(ed25519.Sign(p.key, digest[:]))
}
