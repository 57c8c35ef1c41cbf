package wire

import (
	"crypto/sha256"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/statement"
)

// A Bulletin is a small message for all validators, signed so that collectors can pass it on in bundles.
// It is encoded as a list, since a node of a large set takes thousands a second.
type Bulletin struct {
	_     struct{} `cbor:",toarray"`
	From  Tag
	Stamp Stamp
	// Content is an encoded Message.
	Content   []byte
	Signature chain.Signature
}

// Claim returns the check that the validator with this key sent the bulletin.
func (b *Bulletin) Claim(chainID chain.Hash, sender chain.Key) chain.Claim {
	return chain.Claim{Key: sender, Digest: b.Statement(chainID).Digest(), Signature: b.Signature}
}

// Statement returns what the sender signs.
func (b *Bulletin) Statement(chainID chain.Hash) statement.Statement {
	return statement.Of("kestrel/bulletin/v1", []chain.Hash{chainID, sha256.Sum256(b.Content)}, uint64(b.Stamp))
}

// Weight is about its encoded size.
func (b *Bulletin) Weight() int { return 88 + len(b.Content) }
