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
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/peers/peerstest"
)

// batchOf returns a batch that follows the head.
func (r *rig) batchOf(count int) *chain.Batch {
	built := &chain.Batch{Header: chain.BatchHeader{Seq: 1, Parent: r.state.Head().Tip.ID, Count: uint32(count)}}
	for i := range count {
		payment := bytes.Repeat(binary.BigEndian.AppendUint16(nil, uint16(i+1)), chain.PaymentSize)[:chain.PaymentSize]
		built.Body = append(append(built.Body, payment...), 0)
	}
	return built
}

// propose has the receiver expect a batch, and returns its shards.
func (r *rig) propose(t *testing.T, built *chain.Batch, plan Plan) (*wire.Proposal, []Send) {
	t.Helper()
	p := &wire.Proposal{Header: chain.Header{Height: 1, Tip: built.Header.Ref()}, Batch: &built.Header}
	if plan.Describe(p); !r.Receiver.Expect(p, proposer, r.state.Head().Tip) {
		t.Fatal("a sound proposal was refused")
	}
	r.state.Note(built.Header)
	shards, _ := plan.Messages(p)
	return p, shards
}

// deliver hands over shards as their relays pass them on.
func (r *rig) deliver(t *testing.T, shards ...Send) {
	t.Helper()
	for _, s := range shards {
		if _, err := r.Receiver.OnShard(peerstest.Key(2), r.Present(), s.Message.AsShare()); err != nil {
			t.Fatal(err)
		}
	}
}

// drip sends a shard every 100 ms, and returns for how long that put off the pull.
func (r *rig) drip(t *testing.T, ref chain.BatchRef, shards []Send) (awaited time.Duration) {
	t.Helper()
	for ; r.Receiver.Awaits(ref); awaited += 10 * time.Millisecond {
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
		r.Receiver.Retain(func(chain.Position) bool { return true })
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
		built := r.batchOf(maxBatch)
		p, shards := r.propose(t, built, r.planner().Batch(built))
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
		built := r.batchOf(1)
		p := &wire.Proposal{Batch: &built.Header}
		spoil(p)
		if p.Header.Tip = p.Batch.Ref(); r.Receiver.Expect(p, proposer, r.state.Head().Tip) {
			t.Errorf("%s: it is expected", name)
		}
	}
}

func TestRelayPassesOnWhatItsStakeIsDealtAndLittleMore(t *testing.T) {
	for stake, want := range map[chain.Stake]int{100: 2, 600: 8} {
		r := newRig(append([]chain.Stake{stake}, slices.Repeat([]chain.Stake{100}, 19)...)...)
		built := r.batchOf(maxBatch)
		_, shards := r.propose(t, built, r.planner().Batch(built))
		relayed := 0
		for _, s := range shards {
			if toAll, _ := r.Receiver.OnShard(proposer, r.Present(), s.Message.AsShare()); toAll != nil {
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
	for i := range uint32(2 * maxParts) {
		for _, streamer := range []chain.Key{peerstest.Key(5), proposer} {
			layout, shards := shard.Split(bytes.Repeat([]byte{byte(i)}, picksBytes/16), 1)
			part := &wire.Part{Streamer: streamer, Height: 1, Index: i, Shards: layout}
			if _, _, err := r.Receiver.OnPart(streamer, wire.PartShare{Part: part, Share: wire.Share{Shard: &shards[0]}}); err != nil {
				t.Fatal(err)
			}
		}
	}
	if s := r.Receiver.streams; len(s) != 1 || s[0].streamer != proposer || s[0].bytes != picksBytes {
		t.Errorf("it keeps %d streams, the first of %d bytes", len(s), s[0].bytes)
	}
	r.state.JumpTo(chain.Header{Height: 2})
	if r.Receiver.Retain(nil); len(r.Receiver.streams) > 0 {
		t.Error("parts outlive their height")
	}
}

// A liar's two stories about ceding can make two validators each think that a turn is theirs.
func TestANodesOwnPartJoinsNoOtherStreamersParts(t *testing.T) {
	other, r := newRigOf(proposer, maxBatch, equalStakes...), newEqualRig()
	other.show(2, runOf(10, 1, 0))
	other.confirm()
	r.takePart(t, other.lastPart())
	r.show(3, runOf(20, 2, 0))
	r.confirm()
	r.checkRuns()
	r.Streamer.LastPart(Batch{Parent: r.state.Head().Tip, Time: r.Clock.Now(), Limit: maxBatch, Proposes: true}, r.planner)()()
	if w := r.follow(nil); len(r.execute(w)) != 2 || w.Proposer != self {
		t.Errorf("its own part stands for a proposal of %s", w.Proposer)
	}
}
