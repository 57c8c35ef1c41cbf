package poll

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
)

// acknowledged is what the anchor was last told of the node's commits.
type acknowledged struct {
	block chain.Header
	// entries counts those that were saved when this was last looked at, and told when the anchor was.
	entries, told uint64
}

// Begin follows the opening of the chain, when all its known batches are those on the disk.
// It finds every commit that an earlier process may have acknowledged, before any roll call is answered.
func (p *Poller) Begin() {
	p.keepCommits(func(tip chain.BatchRef) bool { return p.Chain.Batch(tip.ID).Known() })
}

// Step acknowledges each commit once it is saved. A roll call hears of no more, or its hand-backs would chase the chain.
func (p *Poller) Step() {
	p.Feed.Inherit(p.Ready.Start.InheritedRoll())
	if !p.Feed.IsAnswering() {
		p.keepCommits(p.Chain.Keeps)
	}
	was, entries := p.acknowledged, p.Copy.Saved()
	if (was.block == p.kept && was.entries == entries) || !p.Anchor.TakesCommitOf(p.kept) {
		return
	}
	p.acknowledged.block, p.acknowledged.entries = p.kept, entries
	if was.block == p.kept {
		if needs := p.Anchor.LenForCommit(p.kept); needs > 0 && was.told >= needs {
			return
		}
	}
	p.acknowledged.told = entries
	if p.Anchor.SetAt(p.kept.Cursor).Has(p.Self) {
		p.Acknowledge()
	}
}

// keepCommits stops at a block whose batch the node lacks, since a restored anchor would make final what nobody may have.
func (p *Poller) keepCommits(has func(chain.BatchRef) bool) {
	for checkpoint := p.Anchor.Checkpoint(); ; {
		b, _ := p.Chain.Block(max(p.Kept(), checkpoint.Height) + 1)
		if !b.Saved || !b.Certified || !p.Anchor.TakesCommitOf(b.Header) || (b.Header.Tip != checkpoint.Tip && !has(b.Header.Tip)) {
			return
		}
		p.kept = b.Header
	}
}

// Kept is as in remote.Holding.
func (p *Poller) Kept() chain.Height {
	switch {
	case p.Anchor.TakesCommitOf(p.kept):
		return p.kept.Height
	case p.Anchor.TakesCommits():
		return p.Anchor.Checkpoint().Height
	}
	return 0
}

// Commit returns the one to hand back to an anchor whose checkpoint is at a height, or nil. It reads one record from the disk.
func (p *Poller) Commit(refused remote.Holding, anchored chain.Height) *anchor.Commit {
	first, last := max(anchored, p.Anchor.Checkpoint().Height)+1, min(refused.Kept, anchored+anchor.MaxProof)
	if last < first {
		return nil
	}
	read, count := p.BlockLog.Commits(last, 1)
	certs, err := read()
	if count == 0 || err != nil {
		return nil // its answer counts once another validator has handed back as much
	}
	commit := &anchor.Commit{Certificate: certs[0]}
	for height := first; height < last; height++ {
		b, _ := p.Chain.Block(height)
		commit.Between = append(commit.Between, b.Header)
	}
	return commit
}
