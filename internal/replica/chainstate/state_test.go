package chainstate_test

import (
	"fmt"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/reclog"
	. "harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/chainstate/chainstatetest"
)

func publishAll(t *testing.T, s *State) {
	t.Helper()
	for more := true; more; {
		var err error
		if _, more, err = s.PublishNext(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestBlockIsPublishedOnlyOnceItAndItsBatchAreOnDisk(t *testing.T) {
	c, s := chainstatetest.New(3)
	c.Commit(s, 3)
	s.Keep(Block{Header: c.Blocks[2]})
	s.Store(c.Batches[1])
	s.Store(c.Batches[2])
	if publishAll(t, s); s.Published() != c.Blocks[1] {
		t.Fatalf("published %d with block 2 unsaved", s.Published().Height)
	}
	s.Saved(c.Blocks[2], reclog.Ref{})
	if publishAll(t, s); s.Published() != c.Blocks[2] {
		t.Fatalf("published %d with batch 3 missing", s.Published().Height)
	}
	if b, _ := s.Block(2); b.Payments != 2 {
		t.Errorf("the running total is %d", b.Payments)
	}
}

func TestResetLeavesOrphansStoredAndUnpublished(t *testing.T) {
	c, s := chainstatetest.New(2)
	c.Commit(s, 2)
	s.Store(c.Batches[1])
	s.Store(c.Batches[2])
	publishAll(t, s)
	s.Unpublish(c.Blocks[1])
	if kept, orphan := s.Batch(c.Batches[1].ID()), s.Batch(c.Batches[2].ID()); !kept.Published || orphan.Published || orphan.Stage != Stored {
		t.Errorf("kept %+v, orphan %+v", kept, orphan)
	}
	forkBlock := chain.Header{Fork: 1, Height: 2}
	s.Keep(Block{Header: forkBlock})
	s.Saved(c.Blocks[2], reclog.Ref{})
	if b, _ := s.Block(2); b.Saved {
		t.Error("the save of a discarded block was credited to the fork block")
	}
}

func TestBlockThatDoesNotFollowIsAnError(t *testing.T) {
	c, s := chainstatetest.New(1)
	s.Keep(Block{Header: chain.Header{Height: 1, Tip: c.Blocks[0].Tip}, Saved: true})
	if _, ok, err := s.PublishNext(); ok || err == nil {
		t.Error("a block with another parent was published")
	}
}

func TestBetween(t *testing.T) {
	c, s := chainstatetest.New(3)
	s.Note(c.Batches[3])
	if path, found := s.Between(c.Blocks[1].Tip, c.Blocks[3].Tip); found != Unplaced || path[0] != c.Blocks[2].Tip {
		t.Errorf("with a header unknown: %v, %d", path, found)
	}
	s.Note(c.Batches[2])
	if path, found := s.Between(c.Blocks[1].Tip, c.Blocks[3].Tip); found != Linked || len(path) != 2 || path[1] != c.Blocks[3].Tip {
		t.Errorf("with all known: %v, %d", path, found)
	}
	if _, found := s.Between(chain.BatchRef{Seq: 1}, c.Blocks[3].Tip); found != Apart {
		t.Errorf("from another ancestor: %d", found)
	}
}

func TestLateJobDoesNotUndoAStoredBatch(t *testing.T) {
	c, s := chainstatetest.New(1)
	header := c.Batches[1]
	s.Note(header)
	s.BeginCheck(header.ID())
	s.Store(header)
	s.WrongBody(header.ID())
	s.Verified(&chain.Batch{Header: header})
	if !s.Holds(header.Ref()) || s.Store(header) {
		t.Error("the batch is no longer stored")
	}
}

func TestUnwantedBodyIsFreed(t *testing.T) {
	c, s := chainstatetest.New(2)
	for _, header := range c.Batches[1:] {
		s.Note(header)
		s.BeginCheck(header.ID())
		s.Verified(&chain.Batch{Header: header})
	}
	s.DropBodies(func(ref chain.BatchRef) bool { return ref.Seq == 1 })
	if s.BeginAdd(c.Batches[1].ID()) == nil || s.BeginAdd(c.Batches[2].ID()) != nil || s.Batch(c.Batches[2].ID()).Stage != Missing {
		t.Error("the wanted body went, or the other stayed")
	}
}

func TestPruneKeepsTheBlockThatHistoryStartsAfter(t *testing.T) {
	c, s := chainstatetest.New(3)
	c.Commit(s, 3)
	for i := 1; i <= 3; i++ {
		s.Saved(c.Blocks[i], reclog.Ref{Segment: uint32(i + 4)})
	}
	segment := s.Prune(c.Blocks[2], nil)
	_, older := s.Block(1)
	if segment != 6 || older || s.Batch(c.Batches[1].ID()).Known() || !s.Batch(c.Batches[2].ID()).Known() {
		t.Errorf("first segment %d, older block kept %t", segment, older)
	}
}

// BenchmarkPrune forgets a thousand blocks of those that a node keeps. The deciding loop waits for that.
func BenchmarkPrune(b *testing.B) {
	for _, kept := range []int{50_000, 500_000} {
		b.Run(fmt.Sprint(kept), func(b *testing.B) {
			s, height := New(), 0
			grow := func(count int) {
				for range count {
					height++
					batch := chain.BatchHeader{Seq: uint64(height)}
					s.Note(batch)
					s.Keep(Block{Header: chain.Header{Height: chain.Height(height), Tip: batch.Ref()}, Ref: reclog.Ref{Segment: uint32(1 + height/10_000)}})
				}
			}
			for grow(kept); b.Loop(); {
				b.StopTimer()
				grow(1000)
				through, _ := s.Block(chain.Height(height - kept))
				b.StartTimer()
				s.Prune(through.Header, nil)
			}
		})
	}
}

func TestPruningFindsBlocksThatCameBelowTheOldestAndBatchesThatItOnceSpared(t *testing.T) {
	c, s := chainstatetest.New(600)
	keep := func(height int, segment uint32) {
		s.Note(c.Batches[height])
		s.Keep(Block{Header: c.Blocks[height], Ref: reclog.Ref{Segment: segment}})
	}
	for height := 1; height <= 600; height++ {
		keep(height, uint32(1+height/100))
	}
	spared := c.Batches[5].ID()
	if segment := s.Prune(c.Blocks[300], map[chain.Hash]bool{spared: true}); segment != 4 || !s.Batch(spared).Known() || len(s.Blocks()) != 301 {
		t.Fatalf("it needs segment %d, and keeps %d blocks", segment, len(s.Blocks()))
	}
	keep(7, 1)
	keep(599, 2)
	if segment := s.Prune(c.Blocks[400], nil); segment != 2 || len(s.Blocks()) != 201 {
		t.Errorf("it needs segment %d, and keeps %d blocks", segment, len(s.Blocks()))
	}
	for seq := 1; seq <= 600; seq++ {
		if known := s.Batch(c.Batches[seq].ID()).Known(); known != (seq >= 400) {
			t.Errorf("batch %d is known: %v", seq, known)
		}
	}
}
