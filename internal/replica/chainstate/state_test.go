package chainstate_test

import (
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
