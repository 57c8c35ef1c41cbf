package load

import (
	"context"
	"fmt"
	"time"

	"harbor.example/kestrel/chain"
)

// Progress is what the clients know so far. Its counts include overdrafts.
type Progress struct {
	Elapsed                time.Duration
	Fork                   chain.Fork
	Height, FinalHeight    chain.Height
	Sent, Committed, Final int
	Resent, Refused        int
	// Forsaken were given up by their clients, and are in no block.
	Forsaken int
	// WorstWait is the longest wait that ended since the last report, or is still running.
	WorstWait time.Duration
	// FinalIn is how long the oldest payment of the newest final block took, or 0 if none has become final since the last report.
	FinalIn time.Duration
}

func (p Progress) String() string {
	line := fmt.Sprintf("%4.0fs  fork %d  height %d (final %d)  sent %d  committed %d  final %d  longest wait %.2fs",
		p.Elapsed.Seconds(), p.Fork, p.Height, p.FinalHeight, p.Sent, p.Committed, p.Final, p.WorstWait.Seconds())
	if p.FinalIn > 0 {
		line += fmt.Sprintf("  final in %.2fs", p.FinalIn.Seconds())
	}
	if p.Resent+p.Refused > 0 {
		line += fmt.Sprintf("  refused %d  resent %d", p.Refused, p.Resent)
	}
	if p.Forsaken > 0 {
		line += fmt.Sprintf("  given up %d", p.Forsaken)
	}
	return line
}

func (t *tracker) progress() Progress {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := Progress{Elapsed: t.now(), Fork: t.fork, Height: t.height, FinalHeight: t.finalHeight,
		Sent: t.record.Sent, Resent: t.record.Traffic.Resends, WorstWait: t.worstWait, FinalIn: t.finalIn, Forsaken: t.forsaken,
		Committed: countPayments(t.batchesIn(0, t.height)), Final: countPayments(t.batchesIn(0, t.finalHeight))}
	if due, _ := t.record.Plan.Due(t.firstUnseen()); t.oldest < t.record.Sent {
		p.WorstWait = max(p.WorstWait, p.Elapsed-due)
	}
	for _, refused := range t.record.Traffic.Refusals {
		p.Refused += refused
	}
	return p
}

func (r *run) report(ctx context.Context) {
	for r.Progress != nil && pause(ctx, max(r.now(), 0).Truncate(time.Second)+time.Second-r.now()) {
		p := r.progress()
		r.with(func() { r.worstWait, r.finalIn = 0, 0 })
		r.Progress(p)
	}
}
