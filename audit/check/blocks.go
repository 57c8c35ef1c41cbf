package check

import (
	"fmt"
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

type place struct{ fork, height uint64 }

// commit is the first evidence that a block was committed at some place.
type commit struct {
	hash   spec.Hash
	source string
}

type chainView struct {
	commits map[place]commit
	blocks  map[spec.Hash]record.Block
	headers map[spec.Hash]spec.Header
	final   map[uint64]record.Block // by height, up to the last checkpoint
}

// committed takes in evidence of a commit, and holds the first half of the first promise.
func (a *audit) committed(at place, hash spec.Hash, source string) {
	if first, ok := a.commits[at]; !ok {
		a.commits[at] = commit{hash, source}
	} else if first.hash != hash {
		a.violate(Agreement, "two blocks at fork %d height %d: %v (%s) and %v (%s)", at.fork, at.height, first.hash, first.source, hash, source)
	}
}

func (a *audit) checkBlocks() {
	a.commits, a.blocks, a.headers = map[place]commit{}, map[spec.Hash]record.Block{}, map[spec.Hash]spec.Header{}
	for _, header := range append([]spec.Header{a.Genesis.Header()}, a.Headers...) {
		a.headers[header.Hash()] = header
	}
	for _, c := range a.certificates() {
		a.headers[c.Header.Hash()] = c.Header
	}
	for _, reset := range a.resets {
		header := a.log.ForkBlock(reset.Terms)
		a.headers[header.Hash()] = header
	}
	for _, proof := range a.proofs {
		header := proof.Checkpoint
		a.headers[header.Hash()] = header
		a.committed(place{header.Fork, header.Height}, header.Hash(), "the anchor")
		a.checkHeader(header)
	}
	for _, block := range slices.Concat(a.Blocks, a.Finals) {
		if block.Height > 0 {
			a.committed(place{block.Fork, block.Height}, block.Hash, a.who(block.Call))
		}
	}
	for _, block := range a.Blocks {
		if first, ok := a.blocks[block.Hash]; !ok {
			a.blocks[block.Hash] = block
			a.checkBlock(block)
		} else if first.Parent != block.Parent || first.Fork != block.Fork || first.Height != block.Height || !slices.Equal(first.Batches, block.Batches) {
			a.violate(Agreement, "%s and %s differ on what block %v holds", a.who(first.Call), a.who(block.Call), block.Hash)
		}
	}
}

func (a *audit) checkBlock(block record.Block) {
	a.count("blocks")
	name := fmt.Sprintf("block %d of fork %d (%s)", block.Height, block.Fork, a.who(block.Call))
	if !a.openedBy(block.Fork, block.Answered) {
		a.violate(Finality, "%s is of a fork that the anchor had not required", name)
		return
	}
	if block.Fork > 0 {
		first := a.log.ForkBlock(a.resets[block.Fork-1].Terms)
		if block.Height < first.Height || block.Height == first.Height && (block.Hash != first.Hash() || len(block.Batches) > 0) {
			a.violate(Finality, "%s does not follow from the fork block on checkpoint %d", name, first.Height-1)
		}
	}
	header, ok := a.headers[block.Hash]
	if !ok {
		a.count("unchecked: headers never seen")
		return
	}
	if header.Fork != block.Fork || header.Height != block.Height || header.Parent != block.Parent ||
		len(block.Batches) > 0 && header.Tip.ID != block.Batches[len(block.Batches)-1] {
		a.violate(Agreement, "%s is not the header that its hash names", name)
	}
	if parent, ok := a.headers[header.Parent]; ok && header.Tip.Seq != parent.Tip.Seq+uint64(len(block.Batches)) {
		a.violate(Agreement, "%s lists %d batches, but moves the tip from %d to %d", name, len(block.Batches), parent.Tip.Seq, header.Tip.Seq)
	}
	a.checkHeader(header)
}

// checkHeader holds a committed header to the registrations that it claims to include.
func (a *audit) checkHeader(h spec.Header) {
	if h.Cursor > a.log.Posted || h.CursorHash != a.log.CursorHash(h.Cursor) || h.SetHash != a.log.Set(h.SetCursor).Hash() {
		a.violate(Registrations, "block %d of fork %d names registrations or a set that the anchor's log does not give", h.Height, h.Fork)
	}
	if parent, ok := a.headers[h.Parent]; ok && parent.Fork == h.Fork && (h.SetCursor != parent.Cursor || h.Cursor < parent.Cursor) {
		a.violate(Registrations, "block %d of fork %d does not go on from its parent's cursor", h.Height, h.Fork)
	}
}

func (a *audit) certificates() []spec.Certificate {
	all := slices.Clone(a.Certificates)
	for _, proof := range a.Proofs {
		if proof.Certificate != nil {
			all = append(all, *proof.Certificate)
		}
	}
	return all
}
