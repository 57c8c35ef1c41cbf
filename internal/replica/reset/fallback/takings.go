package fallback

import (
	"maps"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/reset/view"
)

// fullBatchWorth is for a chain whose batches are too small to hold a second's worth.
const fullBatchWorth = time.Second

// takings counts the owed payments that have committed and paid. Only those cost a hostile old set anything.
type takings struct {
	// stored has the number that paid in each batch that may yet commit.
	stored map[chain.BatchRef]int
	// paid counts those in committed batches, and stale says that the pool has since followed the head.
	paid  int
	stale bool
	// closed is Input.Closed as last seen, and full says that owed payments have since been enough for a batch.
	closed int
	full   bool
}

// A settlement is some owed payments that have just left the pool.
type settlement struct {
	closed int
	// pays says that at least half have paid, or half a full batch, and keepsUp that they also were worth a round.
	pays, keepsUp bool
	earned        time.Duration
}

func (t *takings) collect(v *view.View) {
	var newest uint64
	for ref, paid := range t.stored {
		if b, _ := v.Batches.Find(ref.ID); b.Published || ref == v.Head.Tip {
			if t.stale {
				t.paid, t.stale = 0, false
			}
			t.paid, newest = t.paid+paid, max(newest, ref.Seq)
		}
	}
	maps.DeleteFunc(t.stored, func(ref chain.BatchRef, _ int) bool { return ref.Seq <= newest })
}

func (t *takings) step(v *view.View, in *Input, full int) (s settlement) {
	t.collect(v)
	s.closed = in.Closed - t.closed
	if s.closed > 0 {
		paid := min(t.paid, s.closed)
		s.pays, s.earned = 2*paid >= min(s.closed, full), worth(paid)
		if paid >= full {
			s.earned = max(s.earned, fullBatchWorth)
		}
		s.keepsUp = (t.full && s.pays) || s.earned >= refusalCost
		t.closed, t.paid, t.full = in.Closed, t.paid-paid, false
	}
	t.full, t.stale = t.full || in.Owed >= full, t.stale || in.Level
	return s
}
