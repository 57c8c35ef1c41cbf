package catchup

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/chainstate/chainstatetest"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/peers/peerstest"
)

// anchored is an anchor that has a proof for every block.
type anchored []chain.Header

func (a anchored) Len() uint64                           { return uint64(len(a)) }
func (a anchored) Checkpoint() chain.Header              { return a[len(a)-1] }
func (a anchored) Anchored() []chain.Header              { return a }
func (a anchored) AnchoredAt(h chain.Height) (int, bool) { return int(h), h < chain.Height(len(a)) }

// endless is a snapshot that always lacks one more piece.
type endless struct {
	block chain.Header
	held  uint64
}

func (s *endless) Block() chain.Header               { return s.block }
func (s *endless) Like() chain.BatchRef              { return s.block.Tip }
func (s *endless) Missing(int) []uint64              { return []uint64{s.held} }
func (s *endless) Done() bool                        { return false }
func (s *endless) Install() error                    { return nil }
func (s *endless) Accept(*store.SnapshotPiece) error { s.held++; return nil }

type rig struct {
	*Machine
	chainstatetest.Chain
	net   *peerstest.Net
	state *chainstate.State
	goal  Goal
}

const guest = 1000

// newRig has a chain of 100 blocks, of which the node has committed some and holds no batch.
func newRig(committed, validators int) *rig {
	r := &rig{net: peerstest.New(slices.Repeat([]chain.Stake{1}, validators)...)}
	r.Chain, r.state = chainstatetest.New(100)
	r.Commit(r.state, committed)
	r.goal = Goal{Set: r.net.Set, Awaited: func(chain.BatchRef) bool { return false }}
	r.Machine = New(Config{
		Clock: r.net.Clock, Peers: r.net.Table, Chain: r.state, Anchor: anchored(r.Blocks[:committed+1]), SnapshotEvery: 16,
		NewSnapshot: func(block chain.Header) Snapshot { return &endless{block: block} }, Log: slog.New(slog.DiscardHandler),
	})
	return r
}

// step lets time pass, and returns what is then asked for of one kind.
func (r *rig) step(d time.Duration, kind wire.Kind) []peers.Ask {
	r.net.Wait(d)
	r.Step(r.goal)
	return slices.DeleteFunc(r.net.TakeAsks(), func(a peers.Ask) bool { return a.Want.Kind != kind })
}

// answerPieces steps once, and has every piece that is asked for arrive.
func (r *rig) answerPieces(d time.Duration) {
	for _, ask := range r.step(d, wire.WantPiece) {
		piece := &store.SnapshotPiece{Height: chain.Height(ask.Want.From), Index: ask.Want.Count}
		snapshot := r.OnPiece(r.net.Get(ask.To), piece)
		r.PieceChecked(snapshot, piece.Index, snapshot.Accept(piece) == nil)
	}
}

func listsOnly(heights ...chain.Height) wire.Status {
	return wire.Status{Oldest: 90, Snapshots: heights}
}

func TestBatchesAreFetchedAWindowAheadAndAddedInOrder(t *testing.T) {
	r := newRig(100, 4)
	r.net.Say(1, wire.Status{Oldest: 1, Held: 100})
	if asks := r.step(0, wire.WantBatch); len(asks) != readsEach || asks[0].Want.ID != r.Batches[1].ID() {
		t.Fatalf("it asked for %d batches", len(asks))
	}
	for _, seq := range []int{2, 1} {
		r.state.BeginCheck(r.Batches[seq].ID())
		r.state.Verified(&chain.Batch{Header: r.Batches[seq]})
		if add := r.Step(r.goal).Add; !slices.Equal(add, map[int][]chain.BatchRef{1: {r.Blocks[1].Tip, r.Blocks[2].Tip}}[seq]) {
			t.Errorf("with batch %d checked, it adds %v", seq, add)
		}
	}
}

func TestAFarTipIsKeptWhileBlocksOutrunItsHeaders(t *testing.T) {
	r := newRig(0, 4)
	r.net.Say(1, wire.Status{Oldest: 1, Held: 100})
	for _, height := range []int{40, 60} {
		r.state.Keep(chainstate.Block{Header: r.Blocks[height]})
		r.state.JumpTo(r.Blocks[height])
		r.step(10*time.Millisecond, wire.WantBatchHeaders)
	}
	if taken := r.OnBatchHeaders([]chain.BatchHeader{r.Batches[40], r.Batches[39]}); len(taken) != 2 {
		t.Errorf("it took %d headers of the answer to its first request", len(taken))
	}
	// The caller takes any doomed tip but the head's for one that has not committed.
	for _, header := range r.Batches[1:41] {
		r.state.Note(header)
	}
	r.state.Refuse(r.Batches[1].ID())
	if doomed := r.Step(r.goal).Doomed; doomed != r.Blocks[60].Tip {
		t.Errorf("an invalid batch dooms batch %d", doomed.Seq)
	}
}

func TestBodiesStayWantedWhileANewTipIsTraced(t *testing.T) {
	r := newRig(10, 4)
	r.step(0, wire.WantBatch)
	r.state.Keep(chainstate.Block{Header: r.Blocks[11]})
	r.state.JumpTo(r.Blocks[11])
	if asks := r.step(0, wire.WantBatchHeaders); len(asks) != 1 || asks[0].Want.Count != 1 || !r.Needs(r.Blocks[1].Tip) {
		t.Errorf("it asked %v, and needs the first batch: %t", asks, r.Needs(r.Blocks[1].Tip))
	}
	sent := []chain.BatchHeader{r.Batches[11], r.Batches[10], r.Batches[5]}
	if taken := r.OnBatchHeaders(sent, chain.BatchRef{}); len(taken) != 2 || len(r.OnBatchHeaders(sent[1:], chain.BatchRef{})) != 0 {
		t.Errorf("it took %d headers, or some that it did not lack", len(taken))
	}
}

func TestWrongBodyIsAskedOfAnotherPeerAtOnce(t *testing.T) {
	r := newRig(1, 3)
	r.net.Say(1, wire.Status{Oldest: 1, Held: 1})
	r.net.Say(2, wire.Status{Oldest: 1, Held: 1})
	first := r.step(0, wire.WantBatch)
	r.WrongBody(r.Blocks[1].Tip)
	if second := r.step(time.Millisecond, wire.WantBatch); len(second) != 1 || second[0].To == first[0].To {
		t.Errorf("it asked %v, and then %v", first, second)
	}
}

func TestGapIsFilledOnlyByItsHashes(t *testing.T) {
	r := newRig(0, 4)
	r.state.Keep(chainstate.Block{Header: r.Blocks[5]})
	r.state.JumpTo(r.Blocks[5])
	r.net.Say(1, wire.Status{Height: 5})
	if asks := r.step(0, wire.WantHeaders); len(asks) != 1 || asks[0].Want.From != 4 || asks[0].Want.Count != 4 {
		t.Fatalf("it asked %v", asks)
	}
	if taken := r.OnHeaders([]chain.Header{r.Blocks[4], r.Blocks[3], {Height: 2}}); len(taken) != 2 {
		t.Errorf("it took %d headers", len(taken))
	}
}

func TestLiarsThatClaimACommitCostOneTry(t *testing.T) {
	r := newRig(0, 150)
	for i := 1; i <= 50; i++ {
		r.net.Say(i, wire.Status{Height: 1})
	}
	r.step(0, wire.WantCommits)
	first, second := r.step(peers.InFlight, wire.WantCommits), r.step(peers.RetrySmall, wire.WantCommits)
	if len(first) != 1 || len(second) != 50 {
		t.Fatalf("it asked %d of the 50, and then %d", len(first), len(second))
	}
	for _, ask := range second {
		r.OnCommits(r.net.Get(ask.To), []chain.Certificate{{Header: r.Blocks[1]}}, false)
	}
	if r.Step(r.goal).Commits == nil || r.Step(r.goal).Commits != nil {
		t.Fatal("answers are not verified one at a time")
	}
	r.Commit(r.state, 1)
	if r.CommitsDone(); r.Step(r.goal).Commits != nil {
		t.Error("the same commit is verified again")
	}
}

func TestGuestThatAlternatesSnapshotsNeverPausesBatches(t *testing.T) {
	r := newRig(100, 4)
	heights := map[chain.Height]bool{}
	for i := range 100 {
		r.net.Say(guest, listsOnly(chain.Height(80+i/2%2)))
		r.step(considerEvery, wire.WantPiece)
		if heights[r.download.height] = true; r.Paused() {
			t.Fatal("a guest's snapshot paused the fetching of batches")
		}
	}
	if !heights[80] || !heights[81] {
		t.Errorf("it tried only %v", heights)
	}
}

func TestDrippedSnapshotGivesWayToValidatorsListing(t *testing.T) {
	r := newRig(100, 4)
	r.net.Say(guest, listsOnly(99))
	r.answerPieces(0)
	r.net.Say(1, listsOnly(95))
	if r.answerPieces(time.Second); r.download.height != 95 || r.Paused() {
		t.Fatalf("with one validator's listing it fetches %d, paused %t", r.download.height, r.Paused())
	}
	r.net.Say(2, listsOnly(96))
	if r.answerPieces(time.Second); r.download.height != 95 {
		t.Fatal("one other validator made it throw its pieces away")
	}
	r.net.Say(3, listsOnly(96))
	if r.answerPieces(time.Second); r.download.height != 96 || !r.Paused() {
		t.Errorf("with half the stake's listing it fetches %d, paused %t", r.download.height, r.Paused())
	}
}

func TestSnapshotsPauseBatchesOnlyUpToAFixedBound(t *testing.T) {
	r := newRig(100, 4)
	for second := range 40 {
		height := chain.Height(95 + second/10)
		r.net.Say(1, listsOnly(height))
		r.net.Say(2, listsOnly(height))
		if r.answerPieces(time.Second); r.Paused() != (second < 30) {
			t.Fatalf("after %d s, paused is %t", second, r.Paused())
		}
	}
}

func TestPieceIsTakenOnlyFromThePeerThatWasAsked(t *testing.T) {
	r := newRig(100, 4)
	asked, other := r.net.Say(1, listsOnly(95)), r.net.Get(peerstest.Key(2))
	r.step(0, wire.WantPiece)
	if piece := (&store.SnapshotPiece{Height: 95}); r.OnPiece(other, piece) != nil || r.OnPiece(asked, piece) == nil || r.OnPiece(asked, piece) != nil {
		t.Error("an unasked or repeated piece was taken, or the asked one was not")
	}
}

func TestFollowerWithHistoryJumpsOnlyIfItMust(t *testing.T) {
	r := newRig(100, 4)
	r.goal.Follower = true
	r.state.Rebase(r.Blocks[1])
	r.net.Say(1, wire.Status{Oldest: 1, Held: 100, Snapshots: []chain.Height{95}})
	if r.step(0, wire.WantPiece); r.Downloading() {
		t.Fatal("it jumps although a peer keeps its batches")
	}
	if !r.jumpsWithin(historyPatience+time.Second, wire.Status{Oldest: 1, Held: 100, Snapshots: []chain.Height{95}}) {
		t.Error("it never jumps although nobody serves its batches")
	}
}

func TestDrippingBlockHeadersKeepsNoTurnAndSpoilsNoAnswer(t *testing.T) {
	r := newRig(0, 4)
	r.state.Keep(chainstate.Block{Header: r.Blocks[9]})
	r.state.JumpTo(r.Blocks[9])
	r.net.Say(1, wire.Status{Height: 9})
	liar := r.step(0, wire.WantHeaders)[0].To
	r.state.Keep(chainstate.Block{Header: r.OnHeaders(r.Blocks[8:9])[0]})
	if asks := r.step(peers.RetrySmall/2, wire.WantHeaders); len(asks) > 0 {
		t.Errorf("one header bought a new try: %v", asks)
	}
	r.net.Say(2, wire.Status{Height: 9})
	if asks := r.step(peers.RetrySmall/2, wire.WantHeaders); len(asks) != 1 || asks[0].To == liar || asks[0].Want.From != 7 {
		t.Errorf("it then asked %v", asks)
	}
	if taken := r.OnHeaders([]chain.Header{r.Blocks[8], r.Blocks[7], r.Blocks[6]}); len(taken) != 2 {
		t.Errorf("it took %d headers of an answer whose first had come already", len(taken))
	}
}
