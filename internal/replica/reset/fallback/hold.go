package fallback

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/reset/view"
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
	// holeWait is how long the chain goes on, with nothing to feed, before batches pass a missing one. They wait at all
	// since a payment may spend what an earlier one brought, and as long as a carry would.
	holeWait = 16 * time.Second
	// mostReserved payments are read ahead of a hole, since a hostile old set can put any number there. They buy
	// a hold for the hole's whole wait, with some to spare, and that guards the rest.
	mostReserved = int((holeWait + holdBack) / holdBackPerPayment)
)

// hold is how long other payments have been kept back for orphans that are still to come, less what those have bought back.
type hold struct {
	// own is for this node's holds, and all for any validator's.
	own, all time.Duration
	heldAt   chain.Time
	// The reserved payments buy their time before they are fed. advanced is how much of that is used, and not yet earned.
	reserved int
	advanced time.Duration
}

func (h *hold) lasts() bool { return h.prepaid() > 0 || (h.own < holdBack && h.all < allHolds) }

func (h *hold) prepaid() time.Duration { return max(worth(h.reserved)-h.advanced, 0) }

func worth(payments int) time.Duration { return time.Duration(payments) * holdBackPerPayment }

// advance returns how much of a wait the reserved payments pay for.
func (h *hold) advance(wait time.Duration) time.Duration {
	paid := min(wait, h.prepaid())
	h.advanced += paid
	return paid
}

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

// earn gives time back for some batches, which have made so many payments ready to pay their fees.
func (h *hold) earn(c *view.Credit, paying, batches int) {
	repaid := min(worth(paying), h.advanced)
	h.advanced -= repaid
	h.buyBack(c, worth(paying)-repaid, time.Duration(batches)*holdBackPerBatch)
}

// excuse gives time back for reading payments that are settled, blocked or likely to fail. Those cost a hostile old set nothing, so they take credit.
func (h *hold) excuse(c *view.Credit, payments int) { h.buyBack(c, 0, worth(payments)) }

func (h *hold) buyBack(c *view.Credit, earned, asked time.Duration) {
	behind := max(h.own, h.all)
	bought := behind - c.BuyBack(behind, earned, asked)
	h.own, h.all = max(h.own-bought, 0), max(h.all-bought, 0)
}
