package coalition

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
)

// A pitch is the proposal that a camp gets.
type pitch uint8

const (
	pitchNothing pitch = iota
	// pitchMalformed is refused at once, which puts its camp ahead of the other in time.
	pitchMalformed
	pitchIdle
	pitchFresh
	// pitchRival is a second fresh block.
	pitchRival
	// pitchDripped is the fresh block, with data that is always about to arrive.
	pitchDripped
	// pitchStale is a block that honest nodes backed in an earlier round.
	pitchStale
)

// A drip has this many parts of this many shards, and each part stays a shard short.
const (
	dripParts  = 8
	dripShards = 32
)

func (c *Coalition) propose(h *height, r *round) {
	plan := h.line.opening
	if len(h.backed) > 0 {
		plan = h.line.sequel
	}
	if c.division() != nil {
		plan = proposing{pitches: [camps]pitch{pitchFresh, pitchFresh}}
	}
	if r.number == 0 && c.strategy.draws > 0 && c.division() == nil {
		plan = proposing{pitches: [camps]pitch{pitchIdle, pitchIdle}, delay: 300 * time.Millisecond}
		h.line.prevote, h.line.precommit = echoing, echoing
		c.world.After(0, func() { c.buyNextTurn(h) })
	}
	if plan.pitches[theFew] != plan.pitches[theRest] {
		c.world.Played(splitProposal)
	}
	// Nodes that have yet to commit the parent would throw the proposal away.
	c.world.After(plan.delay+100*time.Millisecond, func() {
		t := turn{Coalition: c, h: h, r: r, leader: h.Rota.Proposer(r.number), drips: slices.Contains(plan.pitches[:], pitchDripped)}
		for side := range camps {
			t.pitch(plan.pitches[side], c.honestIn(h.Set, r.split, side))
		}
	})
}

// A turn is one round that a member leads.
type turn struct {
	*Coalition
	h      *height
	r      *round
	leader chain.Key
	drips  bool
	// fresh is made once, so that both camps can get the same block. drops is its data, piece by piece.
	fresh *wire.Message
	drops []*wire.Message
}

func (t *turn) pitch(kind pitch, to []chain.Key) {
	header := t.h.Idle
	switch kind {
	case pitchNothing:
		return
	case pitchMalformed:
		header.SetHash = chain.Hash{1}
	case pitchStale:
		if backed := t.h.backed; len(backed) > 0 {
			t.world.Played(staleProposal)
			if stale, known := t.h.blocks[backed[max(len(backed)-2, 0)]]; known {
				header = stale
			}
		}
	case pitchRival:
		t.send(t.freshBlock(false), to)
		return
	case pitchFresh, pitchDripped:
		if t.fresh == nil {
			t.fresh = t.freshBlock(t.drips)
		}
		if kind == pitchDripped && len(t.drops) > 0 {
			t.world.Played(drippedShards)
			t.drip(t.drops, to, pick[time.Duration](t.dice, 100, 250, 300)*time.Millisecond)
		} else {
			t.send(t.fresh, to)
		}
		return
	}
	t.send(t.signed(&wire.Proposal{Header: header}, nil), to)
}

// freshBlock falls back to an idle block if no batch can be built.
func (t *turn) freshBlock(dripped bool) *wire.Message {
	p := &wire.Proposal{Header: t.h.Idle}
	batch := t.world.Batch(p.Header.Tip)
	if batch != nil {
		p.Header.Tip, p.Header.Carrying, p.Batch = batch.Header.Ref(), false, &batch.Header
		if dripped && batch.Len() > 0 {
			pick(t.dice, t.cutIntoDrops, t.nameMissingRun, t.misnameRuns)(p)
		}
	}
	return t.signed(p, batch)
}

// cutIntoDrops makes a proposal depend on parts that never become whole.
func (t *turn) cutIntoDrops(p *wire.Proposal) {
	t.drops = []*wire.Message{{Proposal: p}}
	for i := range dripParts {
		layout, shards := shard.Split(slices.Repeat([]byte{byte(i)}, chain.PaymentSize), dripShards)
		part := t.signedPart(i, layout)
		p.Parts = append(p.Parts, layout)
		for k := range layout.Needed() - 1 {
			t.drops = append(t.drops, &wire.Message{Part: part, Shard: &shards[k]})
		}
	}
}

func (t *turn) drip(drops []*wire.Message, to []chain.Key, gap time.Duration) {
	if len(drops) > 0 {
		t.send(drops[0], to)
		t.world.After(gap, func() { t.drip(drops[1:], to, gap) })
	}
}

func (t *turn) signed(p *wire.Proposal, batch *chain.Batch) *wire.Message {
	p.Round = t.r.number
	p.Signature = t.sign(t.leader, p.Vote().Ballot).Signature
	t.h.blocks[p.Header.Hash()] = p.Header
	return &wire.Message{Proposal: p, Batch: batch}
}

func (t *turn) send(m *wire.Message, to []chain.Key) {
	t.Coalition.send(t.leader, m, to...)
}
