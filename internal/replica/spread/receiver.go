package spread

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/peers"
)

const (
	// shardSilence is how long after the last shard a batch is pulled instead.
	shardSilence   = 350 * time.Millisecond
	silencePerPeer = 2 * time.Millisecond
	// shardPatience is how long after its proposal a batch is pulled as well, however its shards keep coming.
	shardPatience = 700 * time.Millisecond
	// A node that lacks only some runs of a committed batch goes on pulling those for runsPatience, or until runsBy after
	// the commit before, which keeps a hostile proposer's turn within its bound. Pulling it whole would swamp a slow link.
	runsPatience = time.Second
	runsBy       = 2500 * time.Millisecond
	// wholePerPayment is added to the waits for each payment, since pulling and checking a large batch whole takes about as long.
	wholePerPayment = 2 * time.Microsecond
)

// A Receiver rebuilds proposed batches from shards and parts, and relays its share of them.
type Receiver struct {
	Config
	goal       Goal
	deliveries []*delivery
	streams    []*stream
	runs       *Runs
	// headAt is when head became the head's height.
	head   chain.Height
	headAt chain.Time
}

// A delivery is the fresh batch of one proposal, on its way.
type delivery struct {
	assembly
	proposal *wire.Proposal
	at       chain.Position
	came     chain.Time
	// runsUntil is set at the commit.
	runsUntil chain.Time
}

func (d *delivery) tip() chain.BatchRef { return d.proposal.Header.Tip }

// Expect starts on a signed proposal's fresh batch. It reports false if there is none that could follow
// parent: memory goes only to what a full batch needs, and a header out of place would never be pruned.
func (r *Receiver) Expect(p *wire.Proposal, proposer chain.Key, parent chain.BatchRef) bool {
	most := r.Packer.LargestBatch()
	if p.Instalment != nil && p.Shards.Size == 0 {
		most = chain.LargestReplay(most)
	}
	if p.Batch == nil || p.Batch.Ref() != p.Header.Tip || p.Batch.ParentRef() != parent || int(p.Batch.Count) > most ||
		int(p.Shards.Size) > chain.MostContent(min(int(p.Batch.Count)*chain.MaxRoom, r.Packer.LargestBatch())) || len(p.Parts) > maxParts {
		return false
	}
	r.deliveries = append(r.deliveries, &delivery{
		assembly: assembly{layout: p.Shards, source: proposer, cover: p},
		proposal: p, at: p.Vote().Position, came: r.Clock.Now(),
	})
	return true
}

func (r *Receiver) find(match func(*delivery) bool) *delivery {
	if i := slices.IndexFunc(r.deliveries, match); i >= 0 {
		return r.deliveries[i]
	}
	return nil
}

func (r *Receiver) deliveryAt(at chain.Position) *delivery {
	return r.find(func(d *delivery) bool { return d.at == at })
}

func (r *Receiver) stageOf(d *delivery) chainstate.Stage { return r.Chain.Batch(d.tip().ID).Stage }

// OnShard takes a shard of the proposal at a position. It may return a message to pass to all.
func (r *Receiver) OnShard(from chain.Key, at chain.Position, m wire.Share) (toAll *wire.Message, err error) {
	if d := r.deliveryAt(at); d != nil {
		d.done = d.done || r.stageOf(d) >= chainstate.Checked
		toAll, _, err = r.collect(from, &d.assembly, m)
	}
	return toAll, err
}

// TakeWhole reports whether to check a body that came with its proposal. Only the proposer may send one, once.
func (r *Receiver) TakeWhole(from chain.Key, at chain.Position, ref chain.BatchRef) bool {
	d := r.deliveryAt(at)
	if d == nil || d.source != from || d.tip() != ref || d.done {
		return false
	}
	d.done = true
	return true
}

// Retain forgets the proposals that are not kept, and the parts that no proposal can use.
func (r *Receiver) Retain(kept func(chain.Position) bool) {
	if head := r.Chain.Head().Height; head != r.head {
		if d := r.find(func(d *delivery) bool { return d.proposal.Header == r.Chain.Head() }); d != nil {
			d.runsUntil = min(r.Clock.Now().Add(runsPatience), r.headAt.Add(runsBy))
		}
		r.head, r.headAt = head, r.Clock.Now()
	}
	r.deliveries = slices.DeleteFunc(r.deliveries, func(d *delivery) bool { return !kept(d.at) && !r.stillUnpacking(d) })
	r.dropOldStreams()
}

// stillUnpacking reports that a block has lately committed while its parts wait to be
// executed here. Pulling the batch instead would make a slow node check it all again.
func (r *Receiver) stillUnpacking(d *delivery) bool {
	committed, _ := r.Chain.Block(d.at.Height)
	return (r.isAssembled(d) || r.pullsRuns(d)) && committed.Header == d.proposal.Header && d.at.Height+r.Chain.Tempo().BlocksIn(farBehind) >= r.head
}

func (r *Receiver) pullsRuns(d *delivery) bool {
	return len(d.proposal.Parts) > 0 && r.progressOf(d) == runsComing && !r.Clock.Reached(d.runsUntil)
}

// Expects reports that a kept proposal has the batch as its fresh one.
func (r *Receiver) Expects(ref chain.BatchRef) bool {
	return r.find(func(d *delivery) bool { return d.tip() == ref }) != nil
}

// Assembled reports that all of a batch has arrived, and waits only for this node's cores.
func (r *Receiver) Assembled(ref chain.BatchRef) bool {
	return r.find(func(d *delivery) bool { return d.tip() == ref && r.isAssembled(d) }) != nil
}

func (r *Receiver) isAssembled(d *delivery) bool {
	return d.join != nil || (len(d.proposal.Parts) > 0 && r.stageOf(d) == chainstate.Missing && r.progressOf(d) == allHere)
}

// Arriving reports that shards of the present round's fresh batch are still coming.
func (r *Receiver) Arriving(ref chain.BatchRef) bool {
	d := r.deliveryAt(r.Turns.Present())
	return d != nil && d.tip() == ref && r.flowing(d)
}

// flowing gives no start to an indirect proposer, whose shards may never begin.
func (r *Receiver) flowing(d *delivery) bool {
	heard := d.heard
	if s := r.streamAt(d.at); s != nil && len(d.proposal.Parts) > 0 {
		switch r.progressOf(d) {
		case partsBroken:
			return false
		case runsComing:
			return !r.Clock.Reached(d.came.Add(runsPatience)) // they may be more than this node will ever take
		case allHere:
			return true
		case partsComing:
			heard = s.heard
		}
	}
	if p := r.Peers.Get(d.source); p == nil || !p.Indirect {
		heard = max(heard, d.came)
	}
	return !r.Clock.Reached(heard.Add(r.Peers.Paced(r.Turns.Set(), shardSilence, silencePerPeer)))
}

// Awaits reports that it is too soon to pull a batch. Shards put that off only up to a
// fixed bound, and hardly at all once a quorum has committed it, since others then have it.
func (r *Receiver) Awaits(ref chain.BatchRef) bool {
	if r.Assembled(ref) || r.find(func(d *delivery) bool { return d.tip() == ref && r.pullsRuns(d) }) != nil {
		return true
	}
	if !r.Expects(ref) || r.Peers.Remote(r.Turns.Set()) {
		return false
	}
	whole := time.Duration(r.Chain.Batch(ref.ID).Header.Count) * wholePerPayment
	if head := r.Chain.Head(); ref == head.Tip {
		// The slowest third are often a moment behind the commit, and a pull would double their load.
		d := r.find(func(d *delivery) bool { return d.proposal.Header == head })
		return d != nil && r.flowing(d) && !r.Clock.Reached(r.headAt.Add(peers.InFlight+whole))
	}
	return r.Arriving(ref) && !r.Clock.Reached(r.deliveryAt(r.Turns.Present()).came.Add(shardPatience+whole))
}

// A Body is a batch whose shards are all here.
type Body struct {
	Ref chain.BatchRef
	// Rebuild is to be run off the loop.
	Rebuild func() ([]byte, error)
}

// NextBody returns a missing batch whose shards are here, if there is one. The caller begins to check it, and calls again.
func (r *Receiver) NextBody() (Body, bool) {
	for _, d := range r.deliveries {
		stage := r.stageOf(d)
		if stage >= chainstate.Checked {
			d.join = nil
		}
		// While it is being checked, a pulled body may yet prove wrong.
		if join := d.join; join != nil && stage == chainstate.Missing {
			d.join = nil
			return Body{d.tip(), join}, true
		}
	}
	return Body{}, false
}
