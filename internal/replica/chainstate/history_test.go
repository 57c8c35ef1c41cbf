package chainstate_test

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/chainstate/chainstatetest"
)

func TestAFetchedSnapshotPartsHistoryFromTheBlocksBeforeIt(t *testing.T) {
	made, known := chainstatetest.New(6)
	made.Commit(known, 6)
	skipped := []chain.Hash{made.Batches[3].ID(), made.Batches[4].ID()}
	history := chainstate.History{State: known, Genesis: made.Blocks[0], HasBody: func(id chain.Hash) bool { return !slices.Contains(skipped, id) }}
	start := history.Start(made.Blocks[6])
	var earlier []chain.BatchHeader
	for _, added := range history.Earlier(start) {
		earlier = append(earlier, added...)
	}
	if start.Height != 4 || !slices.Equal(earlier, made.Batches[1:3]) {
		t.Errorf("history starts after block %d, and %d batches lie before", start.Height, len(earlier))
	}
}

func TestOrphansAreListedOnceAndOnlyIfTheyMeetTheChain(t *testing.T) {
	made, known := chainstatetest.New(5)
	for _, seq := range []int{1, 2, 3, 5} {
		known.Store(made.Batches[seq])
	}
	tips := []chain.BatchRef{made.Batches[2].Ref(), made.Batches[5].Ref(), made.Batches[3].Ref()}
	if got := (chainstate.History{State: known}).Orphaned(tips); !slices.Equal(got, made.Batches[1:4]) {
		t.Errorf("it lists %v", got)
	}
}
