package spread

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/peer/pack"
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
)

// A Receiver rebuilds proposed batches from shards and parts, and relays its share of them.
type Receiver struct {
	Config
	// needs reports that the node is working toward holding a batch.
	needs      func(chain.BatchRef) bool
	deliveries []*delivery
	parts      map[partName]*part
	unchecked  []*part
	checking   *part
	// headAt is when head became the head's height.
	head   chain.Height
	headAt chain.Time
}

// A delivery is the fresh batch of one proposal, on its way.
type delivery struct {
	assembly
	proposal *wire.Proposal
	at       chain.Position
	// came is when the proposal did, and partHeard when a shard of one of its unfinished parts last did.
	came, partHeard chain.Time
	// assembled says that all it is made of has arrived, and waits only for the parts' signature checks.
	assembled bool
}

func (d *delivery) tip() chain.BatchRef { return d.proposal.Header.Tip }

// NewReceiver takes a test of whether the node is working toward a batch, whose parts are then checked first.
func NewReceiver(cfg Config, needs func(chain.BatchRef) bool) *Receiver {
	return &Receiver{Config: cfg, needs: needs, parts: map[partName]*part{}}
}

// Expect starts on a signed proposal's fresh batch. It reports false if there is none that could follow
// parent: memory goes only to what a full batch needs, and a header out of place would never be pruned.
func (r *Receiver) Expect(p *wire.Proposal, proposer chain.Key, parent chain.BatchRef) bool {
	if p.Batch == nil || p.Batch.Ref() != p.Header.Tip || p.Batch.ParentRef() != parent || int(p.Batch.Count) > r.Genesis.MaxBatch ||
		int(p.Shards.Size) > pack.MaxSize(int(p.Batch.Count)) || len(p.Parts) > maxParts {
		return false
	}
	r.deliveries = append(r.deliveries, &delivery{
		assembly: assembly{layout: p.Shards, source: proposer, cover: wire.Message{Proposal: p}},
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
func (r *Receiver) OnShard(from chain.Key, at chain.Position, m *wire.Message) (toAll *wire.Message, err error) {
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
		r.head, r.headAt = head, r.Clock.Now()
	}
	r.deliveries = slices.DeleteFunc(r.deliveries, func(d *delivery) bool { return !kept(d.at) && !r.stillUnpacking(d) })
	r.dropOldParts()
}

// stillUnpacking reports that a block has lately committed while its parts wait to be
// checked here. Pulling the batch instead would make a slow node check it all again.
func (r *Receiver) stillUnpacking(d *delivery) bool {
	committed, _ := r.Chain.Block(d.at.Height)
	return d.join != nil && committed.Header == d.proposal.Header && d.at.Height+HeightsStreamed >= r.head
}

// Expects reports that a kept proposal has the batch as its fresh one.
func (r *Receiver) Expects(ref chain.BatchRef) bool {
	return r.find(func(d *delivery) bool { return d.tip() == ref }) != nil
}

// Assembled reports that all of a batch has arrived, and waits only for this node's cores.
func (r *Receiver) Assembled(ref chain.BatchRef) bool {
	return r.find(func(d *delivery) bool { return d.assembled && d.tip() == ref }) != nil
}

// Arriving reports that shards of the present round's fresh batch are still coming.
func (r *Receiver) Arriving(ref chain.BatchRef) bool {
	d := r.deliveryAt(r.Turns.Present())
	return d != nil && d.tip() == ref && r.flowing(d)
}

// flowing gives no start to an indirect proposer, whose shards may never begin.
func (r *Receiver) flowing(d *delivery) bool {
	heard := max(d.heard, d.partHeard)
	if p := r.Peers.Get(d.source); p == nil || !p.Indirect {
		heard = max(heard, d.came)
	}
	return !r.Clock.Reached(heard.Add(r.Peers.Paced(r.Turns.Set(), shardSilence, silencePerPeer)))
}

// Awaits reports that it is too soon to pull a batch. Shards put that off only up to a
// fixed bound, and hardly at all once a quorum has committed it, since others then have it.
func (r *Receiver) Awaits(ref chain.BatchRef) bool {
	if r.Assembled(ref) {
		return true
	}
	if !r.Expects(ref) || r.Peers.Remote(r.Turns.Set()) {
		return false
	}
	if head := r.Chain.Head(); ref == head.Tip {
		// The slowest third are often a moment behind the commit, and a pull would double their load.
		d := r.find(func(d *delivery) bool { return d.proposal.Header == head })
		return d != nil && r.flowing(d) && !r.Clock.Reached(r.headAt.Add(peers.InFlight))
	}
	return r.Arriving(ref) && !r.Clock.Reached(r.deliveryAt(r.Turns.Present()).came.Add(shardPatience))
}

// A Body is a batch whose bytes are all here.
type Body struct {
	Ref chain.BatchRef
	// Rebuild is to be run off the loop. Its verifier skips the signatures that were checked in parts.
	Rebuild func() ([]byte, chain.Verifier, error)
}

// NextBody returns a missing batch whose shards are here and whose parts have been checked, if there is one.
// The caller begins to check it, and calls again.
func (r *Receiver) NextBody() (Body, bool) {
	for _, d := range r.deliveries {
		stage := r.stageOf(d)
		if d.assembled = false; stage >= chainstate.Checked {
			d.join = nil
		}
		// While it is being checked, a pulled body may yet prove wrong.
		if d.join == nil || stage != chainstate.Missing {
			continue
		}
		parts, ready := r.partsOf(d)
		if !ready {
			continue
		}
		join, count := d.join, int(d.proposal.Batch.Count)
		d.join, d.assembled = nil, false
		return Body{d.tip(), func() ([]byte, chain.Verifier, error) {
			packed, err := join()
			if err != nil || len(parts) == 0 {
				return packed, r.Verifier, err
			}
			body, unsent, err := pack.Unpack(packed, parts, count)
			return body, pool.OnlyAt{Verifier: r.Verifier, Indexes: unsent}, err
		}}, true
	}
	return Body{}, false
}

func (r *Receiver) partsOf(d *delivery) (checked [][]byte, all bool) {
	unchecked := 0
	for _, layout := range d.proposal.Parts {
		switch held := r.parts[partName{d.source, d.at.Height, layout}]; {
		case held == nil:
		case held.payments != nil:
			checked = append(checked, held.payments)
		case held.join != nil:
			unchecked++
		default:
			d.partHeard = max(d.partHeard, held.heard)
		}
	}
	d.assembled = len(checked)+unchecked == len(d.proposal.Parts)
	return checked, len(checked) == len(d.proposal.Parts)
}
