package sim

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
)

// A standIn signs by writing the digest beside its key. Anyone could forge
// that, so the adversary signs only through the keys that it owns.
type standIn struct {
	key    chain.Key
	scheme scheme
}

func (s standIn) Public() chain.Key { return s.key }

func (s standIn) Sign(digest chain.Hash) (signature chain.Signature) {
	copy(signature[:32], digest[:])
	copy(signature[32:], s.key[:])
	if s.scheme.made != nil {
		s.scheme.made[signature] = true
	}
	return signature
}

// A scheme verifies stand-ins. If made is set it lists each signature made so
// far, and no other passes, so that even a fuzzer can't forge one.
type scheme struct {
	made map[chain.Signature]bool
	// failed, if set, counts the checks that did.
	failed *int
}

func (s scheme) Verify(c chain.Claim) bool {
	good := chain.Hash(c.Signature[:32]) == c.Digest && chain.Key(c.Signature[32:]) == c.Key && (s.made == nil || s.made[c.Signature])
	if !good && s.failed != nil {
		*s.failed++
	}
	return good
}

func (s scheme) Forged(claims []chain.Claim) (forged []int) {
	for i := range claims {
		if !s.Verify(claims[i]) {
			forged = append(forged, i)
		}
	}
	return forged
}

func (w *world) newKey() chain.Signer {
	if w.plan.realSignatures {
		return keys.FromSeed(w.dice.hash())
	}
	return standIn{chain.Key(w.dice.hash()), w.plan.scheme}
}

func (w *world) verifier() chain.Verifier {
	if w.plan.realSignatures {
		return keys.Verifier{}
	}
	return w.plan.scheme
}
