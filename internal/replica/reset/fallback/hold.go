package fallback

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/reset/view"
)

const (
	// holdBack is how far the fallback may fall behind before other payments are let past it. Each new orphan buys the time back
	// on credit. Owed payments that have committed and paid earn it, so a holder that keeps up 20,000 a second needs no credit.
	holdBack           = 4 * time.Second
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
	// cameAt is when an orphan was last read.
	cameAt chain.Time
	// filled is how long owed payments have been enough for a full batch. It counts only if they turn out not to pay.
	filled time.Duration
	// The reserved payments buy their time before they pay. advanced is how much of that is used, and not yet earned.
	reserved int
	advanced time.Duration
	// borrowed is what lender has lent, and owed payments may yet repay.
	lender   *view.Credit
	borrowed time.Duration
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

// earn gives back the time that owed payments have paid for.
func (h *hold) earn(earned time.Duration) {
	repaid := min(earned, h.advanced)
	h.advanced, earned = h.advanced-repaid, earned-repaid
	if repaid = min(earned-h.behind(), h.borrowed); repaid > 0 {
		h.borrowed -= repaid
		h.lender.Repay(repaid)
	}
	h.giveBack(earned)
}

// borrow gives all the time back, as far as a credit goes. An orphan that is fed also renews the advance, since its hole is being filled.
func (h *hold) borrow(c *view.Credit, fed bool) {
	if c != h.lender {
		h.lender, h.borrowed = c, 0
	}
	lent := c.Lend(h.behind())
	h.giveBack(lent)
	h.borrowed += lent
	if fed {
		h.advanced -= c.Lend(h.advanced)
	}
}

func (h *hold) behind() time.Duration { return max(h.own, h.all) }

func (h *hold) giveBack(d time.Duration) { h.own, h.all = max(h.own-d, 0), max(h.all-d, 0) }
