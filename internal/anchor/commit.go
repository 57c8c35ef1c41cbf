package anchor

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
)

// A saved commit stands in for the notice of a block that keeps the set, which spares a round trip to the anchor.
// A roll call then takes commits back, as it does notices. journal/commits-for-notices.md has the argument.

// A Commit is what a validator hands back in place of a notice.
type Commit struct {
	// Between lead from a checkpoint to the certificate's block, since two histories may each have a fork of one number.
	Between     []chain.Header    `json:"between,omitempty"`
	Certificate chain.Certificate `json:"certificate"`
}

// TakesCommits is false from a reset to the end of its carry, whose blocks need more than their certificates.
func (l *Log) TakesCommits() bool {
	checkpoint := l.Checkpoint()
	return l.Allows(release.KeptCommits) && checkpoint.Fork == l.Fork() && !checkpoint.Carrying
}

// TakesCommitOf reports that a block's commit could stand in for its notice.
func (l *Log) TakesCommitOf(block chain.Header) bool {
	return l.TakesCommits() && l.Awaits(block) && block.Cursor == l.Checkpoint().Cursor
}

// LenForCommit counts the entries that a validator must have saved with a block's commit, or returns 0 if no number will do.
// Any log with so many takes the commit back. The newest checkpoint need not be among them, since its entry is still on its way.
func (l *Log) LenForCommit(block chain.Header) uint64 {
	if !l.TakesCommitOf(block) {
		return 0
	}
	first := sort.Search(len(l.anchored), func(i int) bool {
		c := l.anchored[i]
		return c.Fork == block.Fork && !c.Carrying && c.Cursor == block.Cursor && c.Height+MaxProof >= block.Height
	})
	if first == len(l.anchored) {
		return 0
	}
	least := max(l.First(), l.lastTurningPoint(), l.Rulebook().LastStep(), foundingIndex) // the last two may have switched the protocol on
	if proof := l.ProofOf(l.anchored[first].Height); proof != nil {
		least = max(least, proof.Index)
	}
	return least + 1
}

// CheckCommit checks that a quorum has committed a block which keeps the set, at most one proof past the checkpoint.
// The headers may start from a later block that the anchor has signed for.
func (l *Log) CheckCommit(v chain.Verifier, c *Commit, from chain.Header) error {
	blocks := append(slices.Clone(c.Between), c.Certificate.Header)
	if last := blocks[len(blocks)-1]; !l.TakesCommitOf(last) || last.Height > l.Checkpoint().Height+MaxProof {
		return errors.New("the commit's block can't follow this log")
	}
	for _, block := range blocks {
		if block.Height <= from.Height && block != c.Certificate.Header {
			continue
		}
		if err := l.CheckChild(from, block); err != nil {
			return fmt.Errorf("block %d: %w", block.Height, err)
		}
		from = block
	}
	return (&Checker{log: l, verifier: v}).checkQuorums([]chain.Certificate{c.Certificate})
}
