package spread

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/chainstate/chainstatetest"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/peers/peerstest"
)

const maxBatch = 64

var self, proposer = peerstest.Key(0), peerstest.Key(1)

// A rig is a node in round 0 of the height after its head, where validator i proposes at height i.
// It is also its pool, and a signer and verifier for whom every signature is good.
type rig struct {
	*peerstest.Net
	state    *chainstate.State
	cfg      Config
	receiver *Receiver
	// waiting are the pool's payments, and verified counts signature checks.
	waiting  []byte
	verified int
	pending  uint64
}

func newRig(stakes ...chain.Stake) *rig {
	r := &rig{Net: peerstest.New(stakes...)}
	_, r.state = chainstatetest.New(0)
	r.cfg = Config{
		Genesis: &chain.Genesis{MaxBatch: maxBatch, BlockInterval: time.Second}, Self: self,
		Verifier: r, Clock: r.Clock, Peers: r.Table, Chain: r.state, Turns: r,
	}
	r.receiver = NewReceiver(r.cfg, func(chain.BatchRef) bool { return false })
	return r
}

func newEqualRig() *rig { return newRig(slices.Repeat([]chain.Stake{100}, 20)...) }

func (r *rig) Present() chain.Position {
	return chain.Position{Height: r.state.Head().Height + 1, Step: chain.Propose}
}
func (r *rig) Set() *chain.Set                                 { return r.Net.Set }
func (r *rig) Streamers(h chain.Height) []chain.Key            { return []chain.Key{r.FirstUp(h, 0)} }
func (r *rig) FirstUp(h chain.Height, _ chain.Round) chain.Key { return peerstest.Key(int(h)) }

func (r *rig) Public() chain.Key                 { return proposer }
func (r *rig) Sign(chain.Hash) chain.Signature   { return chain.Signature{} }
func (r *rig) Verify(chain.Claim) bool           { return true }
func (r *rig) Forged(claims []chain.Claim) []int { r.verified += len(claims); return nil }

func (r *rig) Len() (own, offered int)                  { return len(r.waiting) / chain.PaymentSize, maxBatch }
func (r *rig) Unchecked() int                           { return 0 }
func (r *rig) Check(int)                                {}
func (r *rig) Stream(uint64, int, int) []byte           { return r.waiting }
func (r *rig) OfferOwn(chain.Time, uint64, uint64, int) {}
func (r *rig) QueueStands(chain.Time) bool              { return false }
func (r *rig) Forward(_, pending uint64, _ int) []byte  { r.pending = pending; return r.waiting }

func (r *rig) planner() Planner {
	return Planner{Relays: r.Relays(peers.Progress{Set: r.Set()}), DirectBytes: 1}
}

// batchOf returns a batch that follows the head, and its payments without their results.
func (r *rig) batchOf(count int) (built *chain.Batch, payments []byte) {
	built = &chain.Batch{Header: chain.BatchHeader{Seq: 1, Parent: r.state.Head().Tip.ID, Count: uint32(count)}}
	for i := range count {
		payment := bytes.Repeat(binary.BigEndian.AppendUint16(nil, uint16(i+1)), chain.PaymentSize)[:chain.PaymentSize]
		payments, built.Body = append(payments, payment...), append(append(built.Body, payment...), 0)
	}
	return built, payments
}

// propose has the receiver expect a batch, and returns its shards.
func (r *rig) propose(t *testing.T, built *chain.Batch, plan Plan) (*wire.Proposal, []Send) {
	t.Helper()
	p := &wire.Proposal{Header: chain.Header{Height: 1, Tip: built.Header.Ref()}, Batch: &built.Header}
	if plan.Describe(p); !r.receiver.Expect(p, proposer, r.state.Head().Tip) {
		t.Fatal("a sound proposal was refused")
	}
	r.state.Note(built.Header)
	shards, _ := plan.Messages(wire.Message{Proposal: p})
	return p, shards
}

// deliver hands over shards as their relays pass them on.
func (r *rig) deliver(t *testing.T, shards ...Send) {
	t.Helper()
	for _, s := range shards {
		var err error
		if s.Message.Part != nil {
			_, err = r.receiver.OnPart(peerstest.Key(2), s.Message)
		} else {
			_, err = r.receiver.OnShard(peerstest.Key(2), r.Present(), s.Message)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestStreamedBatchIsRebuiltFromHalfItsShardsAndVerifiedOnce(t *testing.T) {
	r := newEqualRig()
	built, payments := r.batchOf(maxBatch)
	r.waiting = payments[:50*chain.PaymentSize]
	theirs := r.cfg
	theirs.Self = proposer
	streamer := NewStreamer(theirs, r, r, r.planner)
	partShards, _ := streamer.Next(1)()()
	streamed, _ := streamer.Close()
	_, shards := r.propose(t, built, r.planner().Batch(built, streamed))
	r.deliver(t, slices.Concat(partShards[len(partShards)/2:], shards[len(shards)/2:])...)

	if _, ok := r.receiver.NextBody(); ok || !r.receiver.Assembled(built.Header.Ref()) || !r.receiver.Streaming(proposer) {
		t.Fatal("the batch does not wait for just its part's check")
	}
	r.receiver.NextCheck()()()
	body, ok := r.receiver.NextBody()
	if !ok {
		t.Fatal("no body came of it")
	}
	got, verifier, err := body.Rebuild()
	verifier.Forged(make([]chain.Claim, maxBatch))
	if err != nil || !bytes.Equal(got, built.Body) || r.verified != maxBatch || streamer.Next(1) != nil {
		t.Errorf("rebuilt %d bytes with %d signature checks, or it streams after its turn: %v", len(got), r.verified, err)
	}
}

// drip sends a shard every 100 ms, and returns for how long that put off the pull.
func (r *rig) drip(t *testing.T, ref chain.BatchRef, shards []Send) (awaited time.Duration) {
	t.Helper()
	for ; r.receiver.Awaits(ref); awaited += 10 * time.Millisecond {
		if r.Wait(10 * time.Millisecond); awaited%(100*time.Millisecond) == 0 && len(shards) > 0 {
			r.deliver(t, shards[0])
			shards = shards[1:]
		}
	}
	return awaited
}

func TestShardsPutOffAPullOnlyUpToAFixedBound(t *testing.T) {
	indirect := func(count int) func(*rig, *wire.Proposal) {
		return func(r *rig, _ *wire.Proposal) {
			for i := range count {
				r.Up(peerstest.Key(1+i), true)
			}
		}
	}
	commit := func(r *rig, p *wire.Proposal) {
		r.state.Commit(&chain.Certificate{Header: p.Header})
		r.receiver.Retain(func(chain.Position) bool { return true })
	}
	for name, c := range map[string]struct {
		shards int
		then   func(*rig, *wire.Proposal)
		want   time.Duration
	}{
		"no shards":          {0, indirect(0), shardSilence},
		"dripped":            {7, indirect(0), shardPatience},
		"dripped, committed": {7, commit, peers.InFlight},
		"indirect proposer":  {0, indirect(1), 0},
		"few direct links":   {7, indirect(7), 0},
	} {
		r := newEqualRig()
		built, _ := r.batchOf(maxBatch)
		p, shards := r.propose(t, built, r.planner().Batch(built, Streamed{}))
		c.then(r, p)
		if got := r.drip(t, p.Header.Tip, shards[:c.shards]); got != c.want {
			t.Errorf("%s: the pull waited %s, want %s", name, got, c.want)
		}
	}
}

func TestBatchThatIsOutOfPlaceOrTooLargeIsNotExpected(t *testing.T) {
	for name, spoil := range map[string]func(*wire.Proposal){
		"far ahead":      func(p *wire.Proposal) { p.Batch.Seq = 1 << 60 },
		"over max_batch": func(p *wire.Proposal) { p.Batch.Count = maxBatch + 1 },
		"huge shards":    func(p *wire.Proposal) { p.Shards.Size = 1 << 30 },
		"many parts":     func(p *wire.Proposal) { p.Parts = make([]shard.Layout, maxParts+1) },
	} {
		r := newEqualRig()
		built, _ := r.batchOf(1)
		p := &wire.Proposal{Batch: &built.Header}
		spoil(p)
		if p.Header.Tip = p.Batch.Ref(); r.receiver.Expect(p, proposer, r.state.Head().Tip) {
			t.Errorf("%s: it is expected", name)
		}
	}
}

func TestRelayPassesOnWhatItsStakeIsDealtAndLittleMore(t *testing.T) {
	for stake, want := range map[chain.Stake]int{100: 2, 600: 8} {
		r := newRig(append([]chain.Stake{stake}, slices.Repeat([]chain.Stake{100}, 19)...)...)
		built, _ := r.batchOf(maxBatch)
		_, shards := r.propose(t, built, r.planner().Batch(built, Streamed{}))
		relayed := 0
		for _, s := range shards {
			if toAll, _ := r.receiver.OnShard(proposer, r.Present(), s.Message); toAll != nil {
				relayed++
			}
		}
		if relayed != want {
			t.Errorf("with a stake of %d it passed on %d of %d shards, want %d", stake, relayed, len(shards), want)
		}
	}
}

func TestPartsAreBoundedAndDroppedWithTheirHeight(t *testing.T) {
	r := newEqualRig()
	for i := range 2 * maxParts {
		for _, streamer := range []chain.Key{proposer, peerstest.Key(5)} {
			layout, shards := shard.Split(bytes.Repeat([]byte{byte(i)}, chain.PaymentSize), 1)
			r.deliver(t, Send{Message: &wire.Message{Part: &wire.Part{Streamer: streamer, Height: 1, Shards: layout}, Shard: &shards[0]}})
		}
	}
	if len(r.receiver.parts) != maxParts {
		t.Errorf("it keeps %d parts", len(r.receiver.parts))
	}
	r.state.JumpTo(chain.Header{Height: 2})
	if r.receiver.Retain(nil); len(r.receiver.parts) > 0 || r.receiver.NextCheck() != nil {
		t.Error("parts outlive their height")
	}
}

func TestPaymentsGoToTheNextProposerOnceAProposalIsDue(t *testing.T) {
	r := newEqualRig()
	_, r.waiting = r.batchOf(1)
	f, round := NewForwarder(r.cfg, r), Round{Due: r.Clock.Now().Add(time.Second)}
	if sends, _ := f.Step(round); len(sends) != 1 || sends[0].To != proposer {
		t.Fatalf("before it is due, it sends %v", sends)
	}
	r.Wait(forwardSoon)
	if sends, _ := f.Step(round); len(sends) > 0 {
		t.Error("long before it is due, it does not gather payments")
	}
	r.Wait(time.Second)
	if sends, _ := f.Step(round); len(sends) != 1 || sends[0].To != peerstest.Key(2) || r.pending != Slot(0, 1, proposer) {
		t.Errorf("once it is due, it sends %v", sends)
	}
}
