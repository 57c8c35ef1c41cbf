package chainstate_test

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/chainstate/chainstatetest"
)

func TestLoanAnswersOnlyForBatchesBelowIt(t *testing.T) {
	c, s := chainstatetest.New(6)
	for _, header := range c.Batches {
		s.Note(header)
	}
	s.Borrow(chain.BatchHeader{Seq: 4, Parent: c.Batches[6].ID()})
	s.CountLoan(true)
	for _, header := range c.Batches[1:] {
		if s.Holds(header.Ref()) {
			t.Errorf("a false loan at batch 4, whose parent is batch 6, answers for batch %d", header.Seq)
		}
	}
}

func TestALoanCountsAsSupply(t *testing.T) {
	c, s := chainstatetest.New(6)
	before := s.StoredSoFar()
	if s.Borrow(c.Batches[4]); s.StoredSoFar() == before {
		t.Error("the wait for a renewal would go on from before the loan came")
	}
}
