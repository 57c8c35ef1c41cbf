package anchor

import (
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
)

// MaxHandovers bounds the work that a list of them can cause.
const MaxHandovers = 256

var (
	// ErrUnsigned means that a signature is not that of the key which the reader knows.
	ErrUnsigned = errors.New("not signed by this chain's anchor")
	// ErrRetired means that something was signed by a key which the anchor has given up.
	ErrRetired = errors.New("signed by a key that the anchor has replaced")
	// ErrRivalKeys means that one key has named two successors.
	ErrRivalKeys = errors.New("not of the anchor's known line of keys, so one of those may be stolen")
)

// Keys are those that a reader knows the anchor to have had. Only the last counts for anything new, whatever index or
// date that claims, since a thief can claim any.
type Keys struct {
	ChainID chain.Hash
	First   chain.Key
	// Handovers have been checked.
	Handovers []chain.Handover
}

// FirstKeys returns what the genesis file says.
func FirstKeys(g *chain.Genesis) Keys { return Keys{ChainID: g.ChainID(), First: g.Anchor} }

// All returns the keys, oldest first.
func (k Keys) All() []chain.Key {
	all := []chain.Key{k.First}
	for _, h := range k.Handovers {
		all = append(all, h.Key)
	}
	return all
}

// Current returns the one that counts.
func (k Keys) Current() chain.Key {
	if len(k.Handovers) == 0 {
		return k.First
	}
	return k.Handovers[len(k.Handovers)-1].Key
}

// Has reports that a key is or was the anchor's.
func (k Keys) Has(key chain.Key) bool { return slices.Contains(k.All(), key) }

// HasRetired reports that it was, and no longer is.
func (k Keys) HasRetired(key chain.Key) bool { return key != k.Current() && k.Has(key) }

func (k Keys) then(v chain.Verifier, h chain.Handover) (Keys, error) {
	if len(k.Handovers) == MaxHandovers || k.Has(h.Key) || !h.Follows(k.ChainID, k.Handovers, k.Current(), v) {
		return k, fmt.Errorf("the hand-over to %s is not signed by this chain's anchor", h.Key)
	}
	k.Handovers = append(slices.Clip(k.Handovers), h)
	return k, nil
}

// Follow adds what is new in someone's list of the hand-overs since genesis. After an error it adds nothing.
func (k Keys) Follow(v chain.Verifier, shown []chain.Handover) (next Keys, err error) {
	next = k
	for i, h := range shown {
		if i >= len(k.Handovers) {
			next, err = next.then(v, h)
		} else if h != k.Handovers[i] {
			err = ErrRivalKeys
		}
		if err != nil {
			return k, err
		}
	}
	return next, nil
}

// Signers is Follow for the list that comes with a statement, which the last of its keys must have signed.
func (k Keys) Signers(v chain.Verifier, shown []chain.Handover, digest chain.Hash, signature chain.Signature) (Keys, error) {
	next, err := k.Follow(v, shown)
	switch {
	case err != nil:
		return k, err
	case len(shown) < len(k.Handovers):
		return k, ErrRetired
	case !v.Verify(chain.Claim{Key: next.Current(), Digest: digest, Signature: signature}):
		return k, ErrUnsigned
	}
	return next, nil
}

// SignerOf returns the key that signed a lone entry, which may be a retired one.
func (k Keys) SignerOf(v chain.Verifier, e *Entry) (key chain.Key, err error) {
	for _, key = range slices.Backward(k.All()) {
		if err = e.Verify(k.ChainID, key, v); err == nil {
			break
		}
	}
	return key, err
}

// Reissued returns a proof's entry under a later key. It follows no entry, so it can't pass for one of a second history.
func (e *Entry) Reissued(chainID chain.Hash, key chain.Signer) *Entry {
	again := &Entry{Index: e.Index, Time: e.Time, Proof: e.Proof}
	again.Signature = key.Sign(again.Digest(chainID))
	return again
}

// IsReissued reports that the entry is in no log.
func (e *Entry) IsReissued() bool { return e.Prev.IsZero() }
