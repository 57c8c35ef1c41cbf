package anchor

import (
	"errors"

	"harbor.example/kestrel/chain"
)

// Newest shows a restored anchor how far the chain had got, and who its validators then were.
type Newest struct {
	// Proof is the entry of a reader's checkpoint, and Signers is the set that signed that block.
	Proof   Entry    `json:"proof"`
	Signers []Member `json:"signers"`
}

// Newest returns nil while nothing is anchored.
func (l *Log) Newest() *Newest {
	block := l.Checkpoint()
	proof := l.ProofOf(block.Height)
	if proof == nil {
		return nil
	}
	return &Newest{*proof, MembersOf(l.SetAt(block.SetCursor))}
}

// Set returns the signers, if the entry's signature covers them.
func (n *Newest) Set() (*chain.Set, error) {
	if set := SetOf(n.Signers); n.Proof.Proof != nil && n.Proof.Proof.SetHash == set.Hash() {
		return set, nil
	}
	return nil, errors.New("the signers are not those of an anchored block")
}

// A Reset shows a restored anchor a fork that it once required, and the set that was to begin it.
type Reset struct {
	// Opening is the entry that called for Block, and Signers is that block's set.
	Opening Entry        `json:"opening"`
	Block   chain.Header `json:"block"`
	Signers []Member     `json:"signers"`
}

// LastReset returns nil if the log holds no entry that names the required fork's block.
func (l *Log) LastReset() *Reset {
	if l.Fork() == l.FirstFork() {
		return nil
	}
	terms := l.terms(l.Fork())
	opening := l.Entries(terms.opening.Index, 1)[0]
	if opening.ForkBlock == nil {
		return nil
	}
	return &Reset{opening, terms.Block, MembersOf(l.SetAt(terms.Block.SetCursor))}
}

// Set returns the signers, if the entry's signature covers them.
func (r *Reset) Set() (*chain.Set, error) {
	if set, named := SetOf(r.Signers), r.Opening.ForkBlock; named != nil && *named == r.Block.Hash() && r.Block.SetHash == set.Hash() {
		return set, nil
	}
	return nil, errors.New("the signers are not those of a fork block that the anchor called for")
}

// Lacks reports that a checked reset is not this log's, and that the log has not passed its fork.
func (l *Log) Lacks(r *Reset) bool {
	return r.Block.Fork > l.Fork() || (r.Block.Fork == l.Fork() && r.Opening.Hash(l.chainID) != l.terms(l.Fork()).Seed)
}

// A KeptReset is one with the history that led to it.
type KeptReset struct {
	Reset
	Lineage Lineage `json:"lineage"`
}

// HasLost reports that there is a reset, and that this log is a copy from before it.
func (l *Log) HasLost(r *KeptReset) bool {
	return r != nil && r.Opening.Index >= l.Len() && !r.Lineage.Parts(l.Lineage(), l.Len())
}
