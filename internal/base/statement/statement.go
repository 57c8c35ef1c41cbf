// Package statement describes what a node says under its key without a vote: polls, announcements, envelopes and the like.
// A statement is kept apart from its digest, so that a signer in another process can see what kind of thing it signs.
package statement

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// A Statement is what goes into a digest.
type Statement struct {
	Tag     string
	Values  []chain.Hash
	Numbers []uint64
}

// Of takes what chain.Digest does.
func Of(tag string, values []chain.Hash, numbers ...uint64) Statement {
	return Statement{tag, values, numbers}
}

// Digest returns what is signed.
func (s Statement) Digest() chain.Hash { return chain.Digest(s.Tag, s.Values, s.Numbers...) }

// Tags are all that a signer signs for a node. None moves stake or money, or approves a rule.
// A digest has no separator after its tag, so none may begin like the tag of anything else that is signed.
var Tags = []string{
	"kestrel/archived/v1", "kestrel/build/v1", "kestrel/bulletin/v2", "kestrel/bundle/v2", "kestrel/custody/v1",
	"kestrel/envelope/v1", "kestrel/need-echo/v2", "kestrel/need-evidence/v2", "kestrel/need-fork/v2", "kestrel/need-revocation/v2", "kestrel/need-start/v2", "kestrel/part/v2",
	"kestrel/prover/v1", "kestrel/sealed-run/v1", "kestrel/told-supply/v1", "kestrel/word/v1",
}

// Listed reports whether a signer signs it.
func (s Statement) Listed() bool { return slices.Contains(Tags, s.Tag) }

// A Signer signs statements. It is safe for concurrent use.
type Signer interface {
	Public() chain.Key
	// Sign may wait for another process, so the deciding loop must not call it.
	Sign(Statement) (chain.Signature, error)
}

// A Key is a Signer that the deciding loop can use too.
type Key interface {
	Signer
	// Later calls done on the loop, at once or after it has returned, and in the order of the calls.
	// If the statement can't be signed it never does, so what waits for that is lost as a packet might be.
	Later(s Statement, done func(chain.Signature))
	// AfterSigning calls done once all earlier statements are signed or lost.
	AfterSigning(done func())
}

// Local returns a Key that this process holds, and that therefore answers at once.
func Local(key chain.Signer) Key { return local{key} }

type local struct{ key chain.Signer }

func (l local) Public() chain.Key                             { return l.key.Public() }
func (l local) Sign(s Statement) (chain.Signature, error)     { return l.key.Sign(s.Digest()), nil }
func (l local) Later(s Statement, done func(chain.Signature)) { done(l.key.Sign(s.Digest())) }
func (l local) AfterSigning(done func())                      { done() }
