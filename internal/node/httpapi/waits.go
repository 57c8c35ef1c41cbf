package httpapi

import (
	"context"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/payments/ledger"
)

// The waits are sampled, so that a payment costs nothing more on its way in (journal/silent-faults.md).
const (
	sampleEvery = 5 * time.Second
	sampleSize  = 1024
)

// waiting has some pending payments that could pay, and since when each has been seen so.
type waiting map[chain.Hash]chain.Time

func (con *console) watchWaits(ctx context.Context) {
	for seen := (waiting{}); wait.For(ctx, sampleEvery) == nil; {
		con.sampleWaits(seen, con.Now())
	}
}

func (con *console) sampleWaits(seen waiting, now chain.Time) {
	if len(seen) < sampleSize {
		for _, id := range con.History.SomePending(sampleSize) {
			if _, known := seen[id]; !known {
				seen[id] = now
			}
		}
	}
	var longest, longestToOpen time.Duration
	for id, since := range seen {
		p, pending := con.History.Remembered(id)
		// What the pool has given up is still pending, but is no sign of the present.
		if !pending || !con.couldPay(&p, now) || !con.Pool.Holds(&p, id) {
			delete(seen, id)
		} else if _, exists, _ := con.Store.Head(p.To); exists {
			longest = max(longest, now.Sub(since))
		} else {
			longestToOpen = max(longestToOpen, now.Sub(since))
		}
	}
	con.vitals.paymentWait.Store(longest.Milliseconds())
	con.vitals.newAccountWait.Store(longestToOpen.Milliseconds())
}

// couldPay leaves out the waits that a client causes: for a missing nonce, or behind an overdraft's ration.
func (con *console) couldPay(p *chain.Payment, now chain.Time) bool {
	sender, _, _ := con.Store.Head(p.From)
	return con.headStanding(p) == ledger.Ready && ledger.Timely(p, now) && con.Pool.CostOf(p) <= sender.Balance
}
