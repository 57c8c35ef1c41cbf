package reset

import (
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// holdBack is how far the fallback may fall behind before other payments are let past it. Each
	// orphan that brings owed payments buys back time, so a holder must keep up 20,000 a second.
	holdBack           = 4 * time.Second
	holdBackPerBatch   = 100 * time.Millisecond
	holdBackPerPayment = 50 * time.Microsecond
	// allHolds bounds every validator's holds together, or liars could promise orphans to one after another.
	allHolds = 3 * holdBack
	// leastHold is what the briefest counts for among those, since it may have cost a whole turn.
	leastHold = time.Second
)

// hold is how long other payments have been kept back for orphans that are still to come, less what those have bought back.
type hold struct {
	// own is for this node's holds, and all for any validator's.
	own, all time.Duration
	heldAt   chain.Time
}

func (h *hold) lasts() bool { return h.own < holdBack && h.all < allHolds }

// ebbs reports that the hold may run out, while there is still time to ask twice for a batch.
func (h *hold) ebbs() bool { return h.own >= holdBack/4 || h.all >= allHolds-holdBack*3/4 }

func (h *hold) heldLately(now chain.Time) bool { return now < h.heldAt.Add(leastHold) }

// count takes some time in which this node has awaited orphans, or any validator has held payments back.
func (h *hold) count(passed time.Duration, awaited, anyHeld bool) {
	if awaited {
		h.own = min(h.own+passed, holdBack)
	}
	if anyHeld {
		h.all = min(h.all+passed, allHolds)
	}
}

// earn gives time back for the owed payments that some batches have brought.
func (h *hold) earn(c *credit, owed, batches int) {
	behind := max(h.own, h.all)
	earned := behind - c.buyBack(behind, time.Duration(owed)*holdBackPerPayment, time.Duration(min(owed, batches))*holdBackPerBatch)
	h.own, h.all = max(h.own-earned, 0), max(h.all-earned, 0)
}
