package history

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A reach says which runs could hold a payment whose nonce or order is unused after a batch.
// Such a payment is in none of that batch's ancestors, so only the other batches count.
type reach struct {
	// at is the batch, and summary tells whether the chain has changed since.
	at      chain.BatchRef
	summary *Chain
	// laterRun is the oldest run with a batch of the chain that is not an ancestor.
	laterRun uint32
	// orphanRun is the oldest with such an orphan, and none of those holds a payment that expires after orphanExpiry.
	orphanRun    uint32
	orphanExpiry uint64
}

// watchNew starts to watch clients' payments, each from the oldest run that could hold it. No
// run could hold a new one, even in the midst of a reset, so taking payments searches nothing.
// It returns their standings in the head state.
func (h *History) watchNew(payments []chain.Payment, watches []Watch) []ledger.Standing {
	standings, at := h.store.HeadStandingsAt(payments)
	h.mu.RLock()
	defer h.mu.RUnlock()
	r := h.lastReach.Load()
	if r == nil || r.at != at || r.summary != h.inbox.summary.Load() {
		r = h.reachAfter(at)
		h.lastReach.Store(r)
	}
	for i, standing := range standings {
		if standing.Closed() {
			continue
		}
		w := &watches[i]
		w.fromRun = min(r.laterRun, h.firstHiddenRun)
		if payments[i].Expiry() <= r.orphanExpiry {
			w.fromRun = min(w.fromRun, r.orphanRun)
		}
		if w.fromRun == lastRun || !h.index.mayHold(w.id, w.fromRun) {
			w.foundNothing()
		}
	}
	return standings
}

// reachAfter needs the lock.
func (h *History) reachAfter(at chain.BatchRef) *reach {
	r := &reach{at: at, summary: h.inbox.summary.Load(), orphanRun: lastRun}
	// The ledger may be a batch ahead of the announced chain, or still at the tip that a reset discarded.
	ancestors := map[chain.Hash]bool{}
	for !h.line.holds(at) {
		header, kept := h.store.BatchHeader(at.ID)
		if !kept || at.Seq <= h.line.baseSeq() {
			return r // any run could
		}
		ancestors[at.ID], at = true, header.ParentRef()
	}
	r.laterRun, _ = runsOf(h.line.between(at.Seq, h.line.head().tip.Seq))
	for id, b := range h.line.orphans {
		if !ancestors[id] {
			r.orphanRun, r.orphanExpiry = min(r.orphanRun, b.run), max(r.orphanExpiry, b.maxExpires)
		}
	}
	return r
}
