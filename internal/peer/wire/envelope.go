package wire

import (
	"crypto/sha256"
	"encoding/binary"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/statement"
)

// An Envelope carries a message through other nodes, to validators that its sender has no link to.
type Envelope struct {
	From chain.Key `json:"from"`
	// Boot tells the process that sent it from any other with the key.
	Boot uint64 `json:"boot,omitempty"`
	// To is the one addressee, or zero if all of For are.
	To chain.Key `json:"to"`
	// For lists the validators that the sender has no link to.
	For []Tag `json:"for,omitempty"`
	// ForHash stands in for that list in a copy that is not to be passed on.
	ForHash *chain.Hash `json:"for_hash,omitempty"`
	Stamp   Stamp       `json:"stamp"`
	// Wide asks for every known way to be used, and not just one.
	Wide bool `json:"wide,omitempty"`
	// Content is an encoded Message.
	Content   []byte          `json:"content"`
	Signature chain.Signature `json:"signature"`
	// Served lists those of For that earlier hops have sent it to. It is not signed.
	Served []Tag `json:"served,omitempty"`
}

// A Tag is the start of a key. Matching another validator's takes 2^64 tries.
type Tag uint64

// TagOf returns a key's tag.
func TagOf(key chain.Key) Tag { return Tag(binary.BigEndian.Uint64(key[:])) }

// Bare returns a copy without the lists, which in a large set are most of its size.
func (e *Envelope) Bare() *Envelope {
	bare := *e
	bare.For, bare.Served, bare.ForHash = nil, nil, new(e.forHash())
	return &bare
}

func (e *Envelope) forHash() chain.Hash {
	if e.ForHash != nil && len(e.For) == 0 {
		return *e.ForHash
	}
	var tags []byte
	for _, tag := range e.For {
		tags = binary.BigEndian.AppendUint64(tags, uint64(tag))
	}
	return sha256.Sum256(tags)
}

// Claim returns the check that From sent the envelope.
func (e *Envelope) Claim(chainID chain.Hash) chain.Claim {
	return chain.Claim{Key: e.From, Digest: e.Statement(chainID).Digest(), Signature: e.Signature}
}

// Statement returns what From signs.
func (e *Envelope) Statement(chainID chain.Hash) statement.Statement {
	var wide uint64
	if e.Wide {
		wide = 1
	}
	hashes := []chain.Hash{chainID, chain.Hash(e.To), e.forHash(), sha256.Sum256(e.Content)}
	return statement.Of("kestrel/envelope/v1", hashes, uint64(e.Stamp), wide, e.Boot)
}
