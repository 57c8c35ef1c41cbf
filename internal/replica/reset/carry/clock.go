package carry

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/reset/view"
)

const (
	// reportWait outlasts the 4 s by which validators' views of the anchor may differ.
	reportWait = 4500 * time.Millisecond
	// fetchWait is how far a download of claimed batches may fall behind before it is given up.
	// Each batch that arrives buys back a second, or longer if it has the bytes of many payments.
	fetchWait       = 8 * time.Second
	fetchPerBatch   = time.Second
	fetchPerPayment = 25 * time.Microsecond
	// carryWait bounds all the waits together. It runs at every voter at once, so an old set can't use up one voter's after another's.
	carryWait = 2 * fetchWait
	// commitGap is how much later than the idle pace a commit may come, with all its time counted.
	commitGap = 500 * time.Millisecond
	// briefCheck counts against the carry like any wait, or a hostile old set could stop its clock with a stream of tiny batches.
	briefCheck = 100 * time.Millisecond
)

// A clock counts the carry's waits. It runs only for a while after each commit, so a partition doesn't use it up.
type clock struct {
	counted, countUntil chain.Time
	// spent is what counts toward carryWait: the time waited, less that which batches have bought back.
	waited, behind, spent time.Duration
	// onLoan is behind for the bodies that a loan stands in for. Nothing is given up for it, but they buy it back.
	onLoan time.Duration
	// credited is the highest batch that has bought back time.
	credited uint64
	checking checking
}

// tick returns how long it has run since the last call.
func (c *clock) tick(now chain.Time, stands bool) time.Duration {
	passed := max(min(now, c.countUntil).Sub(c.counted), 0)
	c.counted = c.counted.Add(passed)
	if stands {
		return 0
	}
	c.waited += passed
	return passed
}

// earn gives time back for the batches of a path that have newly come. One that a loan covers earns it when its body does.
func (c *clock) earn(h holdings, credit *view.Credit, path []chain.BatchRef) {
	if len(path) > 0 && path[0].Seq <= c.credited {
		path = path[min(c.credited-path[0].Seq+1, uint64(len(path))):]
	}
	for _, ref := range path {
		b, _ := h.Find(ref.ID)
		if h.lent(ref) || !h.Holds(ref) {
			return
		}
		earned := time.Duration(b.Size()) * fetchPerPayment / chain.EntrySize
		left := credit.BuyBack(c.behind+c.onLoan, earned, fetchPerBatch-earned)
		c.credited, c.spent = ref.Seq, c.spent-(c.behind+c.onLoan-left)
		c.behind, c.onLoan = max(left-c.onLoan, 0), min(left, c.onLoan)
	}
}

// checking is the orphan that the carry waits for, while only this node's own cores keep it waiting.
type checking struct {
	ref  chain.BatchRef
	took time.Duration
}

// lessOwnChecks returns how much of some time was spent waiting for others. A check that has come to nothing counts after all.
func (c *checking) lessOwnChecks(h holdings, missing chain.BatchRef, passed time.Duration) time.Duration {
	if !c.ref.ID.IsZero() {
		passed, c.took = min(passed, max(briefCheck-c.took, 0)), c.took+passed
	}
	next, _ := h.Find(missing.ID)
	if c.ref == missing && next.InHand {
		return passed
	}
	if !h.Holds(c.ref) {
		passed += max(c.took-briefCheck, 0)
	}
	*c = checking{}
	if next.InHand {
		c.ref = missing
	}
	return passed
}
