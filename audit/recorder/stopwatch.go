package recorder

import (
	"context"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

const timedWallets = 4

// startStopwatches has a few wallets make one plain payment after another, and time each until it is final.
func (r *Recorder) startStopwatches(ctx, after context.Context, p *payer) {
	first := r.plainWallets()
	for i, wallet := range r.wallets[first : first+timedWallets] {
		w := &patient{Recorder: r, random: r.Random(400 + uint64(i)), secret: wallet, next: p.next[wallet.Key()]}
		r.every(ctx, tick, func() {
			Sleep(ctx, time.Duration(w.random.IntN(500))*time.Millisecond) // so as not to keep step with the blocks
			w.timePayment(after)
		})
	}
}

func (w *patient) timePayment(ctx context.Context) {
	p, node := w.sign(w.next, 1), w.anyNode(w.random)
	w.next++
	timing := record.Timing{Call: record.Call{Node: node, Asked: record.Now()}, ID: p.Digest(w.Chain)}
	for ctx.Err() == nil {
		if w.placed(p) || w.offer(ctx, node, p).taken {
			if answer, _ := w.askReceipt(ctx, node, timing.ID, "?wait=final&timeout=3s"); spec.Settled(answer.Status) {
				break
			}
		}
		if Sleep(ctx, 200*time.Millisecond); !w.LastPoll(node).Serving() || w.placed(p) {
			node = w.anyNode(w.random)
		}
	}
	timing.Answered = record.Now()
	add(w.Recorder, &w.record.Timings, timing)
}
