// Package anchor owns the settlement rules: the anchor's signed log, and the fold
// that turns it into a checkpoint and a required fork. It has no disk, clock,
// socket or goroutine, so the anchor, the nodes, wallets and the simulator all
// run the same code.
package anchor

import (
	"fmt"

	"harbor.example/kestrel/chain"
)

// An Entry is one step of the anchor's log. Exactly one of Registration, Proof,
// Epoch, Started, Token, Renewal and Fact is set. It is never changed once signed.
type Entry struct {
	Index uint64 `json:"index"`
	// Prev is the Hash of the entry before, or the chain ID at index 0.
	Prev         chain.Hash          `json:"prev"`
	Time         chain.Time          `json:"time"`
	Registration *chain.Registration `json:"registration,omitempty"`
	// Proof is the last header of an accepted proof: the new checkpoint.
	Proof *chain.Header `json:"proof,omitempty"`
	Epoch *Epoch        `json:"epoch,omitempty"`
	// Started is a key that may sign from here on, by the signing record named Record. Earlier releases named none.
	Started *chain.Key  `json:"started,omitempty"`
	Record  *chain.Hash `json:"record,omitempty"`
	// Token is the mark of the operator's token from here on. It revokes every earlier one. Each start of the anchor writes one,
	// with the name of its roll call as Record.
	Token *chain.Hash `json:"token,omitempty"`
	// Renewal opens the next fork at once, since validators say that this one can't go on.
	Renewal bool `json:"renewal,omitempty"`
	// ForkBlock is the hash of the block that this entry calls for, if it opens a fork. Readers work that out from the log. It serves
	// only a restored anchor, which can thus check a reset without the entries before it.
	ForkBlock *chain.Hash `json:"fork_block,omitempty"`
	// New says that the keys which this entry brings have signed nothing past the checkpoint: a registration's, or at index 0 the founders'.
	New bool `json:"new,omitempty"`
	// Fact holds every other kind of entry. Add no field for one, since earlier releases could not hash it.
	Fact      *Fact           `json:"fact,omitempty"`
	Signature chain.Signature `json:"signature"`
}

// An Epoch lasts until the entry that starts the next, which is never before Ends.
type Epoch struct {
	Number uint64     `json:"number"`
	Ends   chain.Time `json:"ends"`
}

// Digest is what the anchor signs. It covers every part that is set, so
// nothing can be attached to a signed entry.
func (e *Entry) Digest(chainID chain.Hash) chain.Hash {
	var registration, proof, epoch chain.Hash
	if r := e.Registration; r != nil {
		registration = withSignature(r.Digest(chainID), r.Signature)
	}
	if e.Proof != nil {
		proof = e.Proof.Hash()
	}
	if e.Epoch != nil {
		epoch = chain.Digest("kestrel/epoch/v1", nil, e.Epoch.Number, uint64(e.Epoch.Ends))
	}
	digest := chain.Digest("kestrel/anchor-entry/v1", []chain.Hash{chainID, e.Prev, registration, proof, epoch},
		e.Index, uint64(e.Time))
	if e.Started != nil {
		digest = chain.Digest("kestrel/started/v1", []chain.Hash{digest, chain.Hash(*e.Started)})
	}
	if e.Record != nil {
		digest = chain.Digest("kestrel/record/v1", []chain.Hash{digest, *e.Record})
	}
	if e.Token != nil {
		digest = chain.Digest("kestrel/token-mark/v1", []chain.Hash{digest, *e.Token})
	}
	if e.Renewal {
		digest = chain.Digest("kestrel/renewal/v1", []chain.Hash{digest})
	}
	if e.ForkBlock != nil {
		digest = chain.Digest("kestrel/opens/v1", []chain.Hash{digest, *e.ForkBlock})
	}
	if e.New {
		digest = chain.Digest("kestrel/new/v1", []chain.Hash{digest})
	}
	if e.Fact != nil {
		digest = e.Fact.digest(digest)
	}
	return digest
}

// Hash covers the signature too, so the last signature of a run proves the whole run.
func (e *Entry) Hash(chainID chain.Hash) chain.Hash {
	return withSignature(e.Digest(chainID), e.Signature)
}

// Ends names the log of which the entry is the last.
func (e *Entry) Ends(chainID chain.Hash) Prefix { return Prefix{e.Index + 1, e.Hash(chainID)} }

func withSignature(digest chain.Hash, s chain.Signature) chain.Hash {
	return chain.Digest("kestrel/signed/v1", []chain.Hash{digest, chain.Hash(s[:32]), chain.Hash(s[32:])})
}

// Verify checks a lone entry against the anchor's key.
func (e *Entry) Verify(chainID chain.Hash, anchor chain.Key, v chain.Verifier) error {
	if !v.Verify(chain.Claim{Key: anchor, Digest: e.Digest(chainID), Signature: e.Signature}) {
		return fmt.Errorf("entry %d is %w", e.Index, ErrUnsigned)
	}
	return nil
}

func (e *Entry) parts() (count int) {
	for _, set := range [...]bool{e.Registration != nil, e.Proof != nil, e.Epoch != nil, e.Started != nil, e.Token != nil, e.Renewal, e.Fact != nil} {
		if set {
			count++
		}
	}
	return count
}
