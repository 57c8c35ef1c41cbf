package wire

import (
	"crypto/sha256"

	"harbor.example/kestrel/chain"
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
	digest := chain.Digest("kestrel/bulletin/v1", []chain.Hash{chainID, sha256.Sum256(b.Content)}, uint64(b.Stamp))
	return chain.Claim{Key: sender, Digest: digest, Signature: b.Signature}
}

// Weight is about its encoded size.
func (b *Bulletin) Weight() int { return 88 + len(b.Content) }
