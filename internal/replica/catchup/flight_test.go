package catchup

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate/chainstatetest"
	"harbor.example/kestrel/internal/replica/peers/peerstest"
)

// download800 plays 800 batches of 3,000 payments down one link, from 99 peers a tenth of a second away, with
// cores that take no time. It returns how long that took, and how many requests were repeats.
func download800(t *testing.T, bytesPerMs int, stalls func(chain.Key) bool) (took time.Duration, repeats int) {
	const length, count, tick = 800, 3000, 10 * time.Millisecond
	r := newRig(0, 100)
	r.Chain, r.state = chainstatetest.NewOf(length, count)
	r.Machine.Chain = r.state
	r.Commit(r.state, length)
	for i := 1; i < 100; i++ {
		r.net.Say(i, wire.Status{Oldest: 1, Held: length})
	}
	type answer struct {
		batch chain.Hash
		ready time.Duration
	}
	var queue []answer
	var carried int
	for ; !r.state.Holds(r.Blocks[length].Tip); took += tick {
		if took > time.Minute {
			t.Fatal("the download does not end")
		}
		r.net.Wait(tick)
		for _, ref := range r.Step(r.goal).Add {
			r.state.Store(r.Batches[ref.Seq])
		}
		for _, ask := range r.net.TakeAsks() {
			if repeats++; !stalls(ask.To) {
				queue = append(queue, answer{ask.Want.ID, took + 100*time.Millisecond})
			}
		}
		if len(queue) > 0 && queue[0].ready <= took {
			carried += bytesPerMs * int(tick.Milliseconds())
		}
		for ; len(queue) > 0 && queue[0].ready <= took && carried >= count*chain.EntrySize; queue = queue[1:] {
			carried -= count * chain.EntrySize
			r.state.BeginCheck(queue[0].batch)
			r.state.Verified(&chain.Batch{Header: r.state.Batch(queue[0].batch).Header})
		}
	}
	return took, repeats - length
}

func TestDownloadFillsAFastLinkAndDoesNotSwampASlowOne(t *testing.T) {
	for _, bytesPerMs := range []int{125_000, 12_500} {
		least := time.Duration(2_400_000*chain.EntrySize/bytesPerMs) * time.Millisecond
		took, repeats := download800(t, bytesPerMs, func(chain.Key) bool { return false })
		if t.Log(took, least); took > least+500*time.Millisecond || repeats > 0 {
			t.Errorf("a link that needs %s took %s, with %d repeats", least, took, repeats)
		}
	}
}

func TestStallingFifthCostsADownloadLittle(t *testing.T) {
	took, _ := download800(t, 125_000, func(key chain.Key) bool { return key[1]%5 == 0 })
	if t.Log(took); took > 5500*time.Millisecond {
		t.Errorf("it took %s, where the link needs 3.1 s", took)
	}
}

func TestBatchesAfterASnapshotAreFetchedBesideItButNotAdded(t *testing.T) {
	r := newRig(100, 4)
	for i := 1; i < 4; i++ {
		r.net.Say(i, wire.Status{Oldest: 90, Held: 100, Snapshots: []chain.Height{95}})
	}
	asks := r.step(0, wire.WantBatch)
	if !r.Paused() || len(asks) != 5 || asks[0].Want.ID != r.Batches[96].ID() {
		t.Fatalf("beside the snapshot of block 95 it asked for %d batches", len(asks))
	}
	r.state.BeginCheck(r.Batches[96].ID())
	r.state.Verified(&chain.Batch{Header: r.Batches[96]})
	if _, next := r.Next(); len(r.Step(r.goal).Add) > 0 || next {
		t.Fatal("it executes a batch before it has the state")
	}
	r.Installed()
	r.state.Store(r.Batches[95])
	r.state.Rebase(r.Blocks[95])
	if add := r.Step(r.goal).Add; !slices.Equal(add, []chain.BatchRef{r.Blocks[96].Tip}) {
		t.Errorf("with the state it adds %v", add)
	}
}

func TestNewestSnapshotThatAnHonestValidatorListsIsTaken(t *testing.T) {
	r := newRig(100, 4)
	r.net.Say(1, listsOnly(92, 95, 99))
	r.net.Say(2, listsOnly(92, 95))
	r.net.Say(3, listsOnly(92))
	if asks := r.step(0, wire.WantPiece); len(asks) != 1 || asks[0].Want.From != 95 || asks[0].To == peerstest.Key(3) {
		t.Errorf("it asked %v", asks)
	}
}

func TestDownloadGoesOnPastAHeadThatMovesAlongIt(t *testing.T) {
	r := newRig(10, 4)
	for _, header := range r.Batches {
		r.state.Note(header)
	}
	r.net.Say(1, wire.Status{Oldest: 1, Held: 100})
	r.goal.Through = r.Blocks[20].Tip
	if asks := r.step(0, wire.WantBatch); len(asks) != 20 {
		t.Errorf("it asked for %d batches", len(asks))
	}
}

func TestALargeBatchThatKeepsArrivingIsAskedForAgainEverMoreSlowly(t *testing.T) {
	r := newRig(0, 4)
	r.Chain, r.state = chainstatetest.NewOf(1, 40_000)
	r.Machine.Chain = r.state
	r.Commit(r.state, 1)
	for i := 1; i < 4; i++ {
		r.net.Say(i, wire.Status{Oldest: 1, Held: 1})
	}
	var asked []int
	var source chain.Key
	for tenth := range 300 {
		if asks := r.step(100*time.Millisecond, wire.WantBatch); len(asks) > 0 {
			asked, source = append(asked, tenth), asks[0].To
		}
		r.Peers.Arriving(source, frameBytes)
	}
	if !slices.Equal(asked, []int{0, 36, 108, 252}) {
		t.Errorf("it asked at tenths %v", asked)
	}
}

// A carry waits 8 s for an orphan, and at the slower pace two silent liars would use that up.
func TestSilentSourcesOfALargeOrphanCostOneTimeoutEach(t *testing.T) {
	r := newRig(0, 4)
	r.Chain, r.state = chainstatetest.NewOf(1, 1<<17)
	r.Machine.Chain, r.goal.Fork = r.state, 1
	r.Commit(r.state, 1)
	for i := 1; i < 4; i++ {
		r.net.Say(i, wire.Status{Oldest: 1, Held: 1})
	}
	tries := 0
	for range 80 {
		tries += len(r.step(100*time.Millisecond, wire.WantBatch))
	}
	if tries < 7 {
		t.Errorf("it asked %d times in 8 s", tries)
	}
}

func TestARunOfBatchesEndsWhereTheDiskIsFull(t *testing.T) {
	const length, count = 10, 1000
	for room, want := range map[int64]int{0: length, 1: 1, 3 * count * chain.EntrySize: 3, 1 << 40: length} {
		r := newRig(0, 4)
		r.Chain, r.state = chainstatetest.NewOf(length, count)
		r.Machine.Chain, r.goal.Room = r.state, room
		r.Commit(r.state, length)
		for _, header := range r.Batches[1 : length+1] {
			r.state.BeginCheck(header.ID())
			r.state.Verified(&chain.Batch{Header: header})
		}
		if got := len(r.Step(r.goal).Add); got != want {
			t.Errorf("with room for %d bytes it stores %d batches, want %d", room, got, want)
		}
	}
}
