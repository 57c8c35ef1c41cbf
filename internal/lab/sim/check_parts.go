package sim

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
)

const checkProposed = "votes are for proposed blocks"

type turnOf struct {
	at       chain.Position
	proposer chain.Key
}

// A stream is the signed parts of one turn, as the model has read them off the links.
type stream struct {
	parts []*sentPart
	// blocks are those that voters have made of it, or that an honest proposer has signed for it.
	blocks []chain.Header
}

type sentPart struct {
	wire.Part
	shards []*shard.Shard
	// step is nil until the part is whole, and if it can't be read.
	step *pack.Step
}

func (m *model) sawPart(message *wire.Message) {
	announced, piece := message.Part, message.Shard
	if announced == nil || piece == nil || announced.Round > 0 {
		return
	}
	turn := turnOf{announced.Position(), announced.Streamer}
	if m.streams[turn] == nil {
		m.streams[turn] = new(stream)
	}
	s := m.streams[turn]
	i := slices.IndexFunc(s.parts, func(p *sentPart) bool { return p.Part == *announced })
	if i < 0 {
		if !m.w.verifier().Verify(announced.Claim(m.w.chainID)) {
			return
		}
		i, s.parts = len(s.parts), append(s.parts, &sentPart{Part: *announced})
	}
	s.parts[i].add(piece)
}

func (p *sentPart) add(piece *shard.Shard) {
	isKnown := slices.ContainsFunc(p.shards, func(s *shard.Shard) bool { return s.Index == piece.Index })
	if isKnown || len(p.shards) == p.Shards.Needed() || p.Shards.Check(piece) != nil {
		return
	}
	if p.shards = append(p.shards, piece); len(p.shards) == p.Shards.Needed() {
		if whole, err := shard.Join(p.Shards, p.shards); err == nil {
			p.step, _ = pack.Decode(whole)
		}
	}
}

func (p *sentPart) proposes() bool { return p.step != nil && p.step.Last && p.step.Proposes }

// stories counts the ways to take one part for each index. An honest proposer tells one.
func (s *stream) stories() int {
	versions, stories := map[uint32]int{}, 1
	for _, p := range s.parts {
		versions[p.Index]++
	}
	for _, count := range versions {
		stories = min(stories*count, 1<<20)
	}
	return stories
}

// noteBlock demands that the same parts give the same block everywhere.
func (m *model) noteBlock(n *node, s *stream, block chain.Header) {
	if !slices.Contains(s.blocks, block) {
		s.blocks = append(s.blocks, block)
	}
	if len(s.blocks) > s.stories() {
		m.w.fail(checkProposed, "%s made %s from the parts that gave %s", n, describeBlock(block), describeBlock(s.blocks[0]))
	}
}

// noteOwnProposal holds an honest proposer to the block that its parts have promised.
func (m *model) noteOwnProposal(n *node, p *wire.Proposal) {
	s := m.streams[turnOf{p.Vote().Position, n.id}]
	if s != nil && slices.ContainsFunc(s.parts, func(part *sentPart) bool { return part.proposes() && slices.Contains(p.Parts, part.Shards) }) {
		m.noteBlock(n, s, p.Header)
	}
}

// notePresumed counts a block that a node has made from parts as proposed, once the parts on the links bear it out.
func (m *model) notePresumed(p *process) {
	h := &p.replica.Height
	if h.State == nil || p.doomed() {
		return
	}
	prop := h.ProposalAt(0)
	if prop == nil || !prop.Presumed {
		return
	}
	block, s := prop.Signed.Header, m.streams[turnOf{prop.Vote.Position, prop.Proposer}]
	if s != nil && slices.Contains(s.blocks, block) {
		return
	}
	if s == nil || !slices.ContainsFunc(s.parts, func(last *sentPart) bool { return m.promises(last, block) }) {
		m.w.fail(checkProposed, "%s made %s, which no part has promised", p, describeBlock(block))
	}
	if !s.offersAllOf(p, m.bodies[block.Tip.ID]) {
		m.w.fail(checkProposed, "%s made %s with a payment that is in no part", p, describeBlock(block))
	}
	m.noteBlock(p.node, s, block)
	m.sawHeader(block)
	m.w.counts["block made from its parts"]++
}

// promises reports that a block is the child of the decided one, with no registration and the batch that a part ends.
func (m *model) promises(last *sentPart, block chain.Header) bool {
	parent, decided := m.decided[slot{last.Fork, last.Height - 1}]
	batch := m.bodies[block.Tip.ID]
	if !last.proposes() || !decided || batch == nil {
		return false
	}
	dated := max(last.step.Time, m.batch(parent.Tip.ID).header.Time) // times never fall
	return last.step.Parent == parent.Tip && batch.Header.ParentRef() == parent.Tip && batch.Header.Time == dated && block == chain.Header{
		Fork: last.Fork, Height: last.Height, Parent: parent.Hash(), Cursor: parent.Cursor, CursorHash: parent.CursorHash,
		SetCursor: parent.Cursor, SetHash: m.w.members.sets[parent.Cursor].Hash(), Tip: batch.Header.Ref(),
	}
}

// offersAllOf can tell only for plain payments that are spelled out. The rest are held to the proposer's own block.
func (s *stream) offersAllOf(voter *process, batch *chain.Batch) bool {
	offered := map[string]bool{}
	for _, p := range s.parts {
		if p.step == nil || len(p.step.Picks) > 0 || len(batch.Attached) > 0 {
			return true
		}
		payments, _, _ := voter.store.Unpack(p.step.Spelled, voter.store.LargestBatch())
		for i := range payments {
			offered[string(payments[i].Append(nil))] = true
		}
	}
	for i := range batch.Len() {
		if !offered[string(new(batch.Payment(i)).Append(nil))] {
			return false
		}
	}
	return true
}
