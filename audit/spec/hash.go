// Package spec restates, from the documents alone, Kestrel's data, hashes,
// anchor rules and ledger rules. It shares no code with the product.
package spec

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
)

// Hash is a hash, a public key or an address.
type Hash [32]byte

// Signature is an Ed25519 signature of a Hash.
type Signature [64]byte

func (h Hash) String() string                     { return hex.EncodeToString(h[:]) }
func (h Hash) MarshalText() ([]byte, error)       { return hex.AppendEncode(nil, h[:]), nil }
func (h *Hash) UnmarshalText(t []byte) error      { return unhex(h[:], t) }
func (s Signature) MarshalText() ([]byte, error)  { return hex.AppendEncode(nil, s[:]), nil }
func (s *Signature) UnmarshalText(t []byte) error { return unhex(s[:], t) }

func unhex(into, text []byte) error {
	if len(text) != 2*len(into) {
		return fmt.Errorf("want %d hex digits, got %d", 2*len(into), len(text))
	}
	_, err := hex.Decode(into, text)
	return err
}

// H hashes a tag, some values and some numbers.
func H(tag string, values []Hash, numbers ...uint64) Hash {
	data := []byte(tag)
	for _, v := range values {
		data = append(data, v[:]...)
	}
	for _, n := range numbers {
		data = binary.BigEndian.AppendUint64(data, n)
	}
	return sha256.Sum256(data)
}

func flag(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

func signed(digest Hash, s Signature) Hash {
	return H("kestrel/signed/v1", []Hash{digest, Hash(s[:32]), Hash(s[32:])})
}

// Secret is a signing key.
type Secret ed25519.PrivateKey

// NewSecret derives a key from its seed.
func NewSecret(seed Hash) Secret { return Secret(ed25519.NewKeyFromSeed(seed[:])) }

// Wallet derives the i-th test wallet of a family.
func Wallet(family string, i int) Secret {
	return NewSecret(sha256.Sum256(fmt.Appendf(nil, "kestrel/%s/%d", family, i)))
}

func (s Secret) Key() Hash { return Hash(s[32:]) }

func (s Secret) Sign(digest Hash) Signature {
	return Signature(ed25519.Sign(ed25519.PrivateKey(s), digest[:]))
}

// Verify is stricter than ZIP-215, but agrees with it on honest signatures.
func Verify(key, digest Hash, s Signature) bool {
	// The library is faster, and accepts only what ZIP-215 does.
	return ed25519.Verify(key[:], digest[:], s[:]) || verifyZIP215(key, digest, s)
}

func merkleParent(left, right Hash) Hash { return H("\x01", []Hash{left, right}) }

// MerkleRoot is the root over leaves, and zero for none.
func MerkleRoot(leaves []Hash) Hash {
	if len(leaves) == 0 {
		return Hash{}
	}
	for len(leaves) > 1 {
		var parents []Hash
		for pair := range slices.Chunk(leaves, 2) {
			var right Hash
			if len(pair) == 2 {
				right = pair[1]
			}
			parents = append(parents, merkleParent(pair[0], right))
		}
		leaves = parents
	}
	return leaves[0]
}

// MerkleClimb follows a path from the leaf at index to the root.
func MerkleClimb(leaf Hash, index uint64, path []Hash) Hash {
	for _, sibling := range path {
		if index%2 == 0 {
			leaf = merkleParent(leaf, sibling)
		} else {
			leaf = merkleParent(sibling, leaf)
		}
		index /= 2
	}
	return leaf
}
