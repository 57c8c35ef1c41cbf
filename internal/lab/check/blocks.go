package check

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/load"
)

// A Link is a block's place and name.
type Link struct {
	Fork   chain.Fork   `json:"fork"`
	Height chain.Height `json:"height"`
	Hash   chain.Hash   `json:"hash"`
}

type position struct {
	fork   chain.Fork
	height chain.Height
}

func (j *judge) findForks() {
	for _, r := range j.log.resets {
		j.firstHeights[r.fork] = r.baseHeight() + 1
	}
	for _, part := range j.Parts {
		for _, b := range part.Record.Blocks {
			if first, known := j.firstHeights[b.Fork]; !known || b.Height < first {
				j.firstHeights[b.Fork] = b.Height
			}
		}
	}
}

// discardedBy returns the fork whose reset discarded a block, or 0 if the block survived.
func (j *judge) discardedBy(fork chain.Fork, height chain.Height) (by chain.Fork) {
	for later, first := range j.firstHeights {
		if later > fork && first <= height && (by == 0 || later < by) {
			by = later
		}
	}
	return by
}

func (j *judge) survived(b *load.Block) bool { return j.discardedBy(b.Fork, b.Height) == 0 }

// checkBlocks sets side by side every block that a node announced, called final or served, or that the anchor accepted.
func (j *judge) checkBlocks() {
	hashes := map[position]chain.Hash{}
	note := func(l Link) {
		if other, known := hashes[position{l.Fork, l.Height}]; known && other != l.Hash {
			j.add(Agreement, "fork %d has two blocks at height %d: %s and %s", l.Fork, l.Height, other, l.Hash)
			return
		}
		hashes[position{l.Fork, l.Height}] = l.Hash
	}
	for _, p := range j.log.proofs {
		note(Link{p.header.Fork, p.header.Height, p.header.Hash()})
		if by := j.discardedBy(p.header.Fork, p.header.Height); by != 0 {
			j.add(Finality, "fork %d replaced the anchored block %d of fork %d", by, p.header.Height, p.header.Fork)
		}
	}
	for _, part := range j.Parts {
		for _, b := range part.Record.Blocks {
			note(Link{b.Fork, b.Height, b.Hash})
		}
		for _, final := range part.Record.Finals {
			note(Link(final.Final))
		}
		if part.Inspection != nil {
			for _, link := range part.Inspection.Chain {
				note(link)
			}
			j.checkServed(part.Inspection.Chain)
		}
	}
	for _, part := range j.Parts {
		for i := range part.Record.Blocks {
			j.checkParent(&part.Record.Blocks[i], hashes)
		}
	}
}

func (j *judge) checkParent(b *load.Block, hashes map[position]chain.Hash) {
	if parent, known := hashes[position{b.Fork, b.Height - 1}]; known && parent != b.Parent {
		j.add(Agreement, "block %d of fork %d builds on %s, not on %s", b.Height, b.Fork, b.Parent, parent)
	}
	if b.Fork == 0 || len(j.log.entries) == 0 {
		return
	}
	if b.Fork > chain.Fork(len(j.log.resets)) {
		j.add(Finality, "fork %d was started though no deadline called for it", b.Fork)
	} else if base := j.log.resets[b.Fork-1].base; base != nil && b.Height == base.Height+1 && b.Parent != base.Hash() {
		j.add(Finality, "the fork block of fork %d does not build on the anchored block %d", b.Fork, base.Height)
	}
}

// checkServed looks for the anchored blocks in the chain that the nodes served at the end.
func (j *judge) checkServed(served []Link) {
	for _, p := range j.log.proofs {
		if h := p.header.Height; h > 0 && h <= chain.Height(len(served)) && served[h-1].Hash != p.header.Hash() {
			j.add(Finality, "the nodes serve block %s in place of the anchored block %d", served[h-1].Hash, h)
		}
	}
}

func (j *judge) checkFinals(r *load.Record) {
	for _, final := range r.Finals {
		if by := j.discardedBy(final.Fork, final.Height); by != 0 {
			j.add(Finality, "block %d of fork %d was called final, and fork %d discarded it", final.Height, final.Fork, by)
		} else if !j.log.anchoredBy(final.Height, r.Origin().Add(final.Known)) {
			j.add(Finality, "block %d of fork %d was called final before the anchor accepted it", final.Height, final.Fork)
		}
	}
}
