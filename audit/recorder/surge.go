package recorder

import (
	"context"
	"slices"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

const (
	// maxSurge is the most payments a second that a surge sends, so that the record stays small enough to check.
	maxSurge    = 20_000
	surgeLength = 10 * time.Second

	ballastWallets = 8
	ballastPost    = 1024
	calmBallast    = 10 * time.Second
	// A node takes over half a queue of each wave, and gives some up only once they overflow it.
	calmWaves, waveGap = 4, 6 * time.Second
)

// Surge has the load overrun the chain once, if its batches are small enough for that, and waits until the backlog has gone.
func (r *Recorder) Surge(ctx context.Context) {
	surging, over := context.WithTimeout(ctx, time.Minute)
	defer over()
	r.surges <- over
	<-surging.Done()
	end := record.Now()
	Await(ctx, time.Minute, func() bool { return r.sentAndWaiting(end) == 0 })
}

func (r *Recorder) sentAndWaiting(before record.Time) (count int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, w := range r.till.waiting {
		if record.Time(w.payment.Expiry()-longLife)*record.Second <= before {
			count++
		}
	}
	return count
}

// surge fills one node's queue with ballast while all is calm. It does so again, and sends that node twice what blocks can take.
func (r *Recorder) surge(ctx, after context.Context, p *payer) {
	g := r.Net.Genesis
	rate := 2 * float64(g.MaxBatch) / max(g.BlockInterval, tick).Seconds()
	if rate > maxSurge {
		r.Say("no surge: blocks can take %.0f payments a second", rate/2)
		return
	}
	node := r.anyNode(p.random)
	r.Say("a surge of %.0f payments a second at node %d", rate, node)
	defer r.Fault(record.Surge, -1, record.Now())
	for wave := range calmWaves {
		r.postBallast(after, node, uint64(1+wave*r.ballastEach()), calmBallast+time.Duration(calmWaves-1-wave)*waveGap)
		Sleep(ctx, waveGap)
	}
	Sleep(ctx, calmBallast+2*time.Second-waveGap)
	r.postBallast(after, node, 2, surgeLength+5*time.Second)
	end := time.Now().Add(surgeLength)
	for ticks := time.Tick(tick); time.Now().Before(end) && ctx.Err() == nil; <-ticks {
		if !r.LastPoll(node).Serving() {
			node = r.anyNode(p.random)
		}
		var payments []spec.Payment
		for range int(rate * tick.Seconds()) {
			payments = append(payments, p.invent()...)
		}
		for _, payment := range payments {
			r.noteSent(payment, node, p.random.IntN(20) == 0)
		}
		to := node
		r.tasks.Go(func() { r.post(after, to, payments, true) })
	}
}

func (r *Recorder) ballastEach() int { return r.Net.Genesis.QueueLimit() * 5 / 4 / ballastWallets }

// postBallast does as clients who send long chains, but never the nonces below first. It sends a quarter more than a queue holds.
func (r *Recorder) postBallast(ctx context.Context, node int, first uint64, life time.Duration) {
	last := len(r.wallets) - 1
	expires := uint64(time.Now().Add(life).Unix())
	for _, wallet := range r.wallets[last-ballastWallets : last] {
		r.tasks.Go(func() {
			payments := make([]spec.Payment, r.ballastEach())
			for i := range payments {
				payments[i] = spec.Payment{From: wallet.Key(), To: r.wallets[0].Key(), Amount: 1, Nonce: first + uint64(i), Expires: expires}
				payments[i].Signature = wallet.Sign(payments[i].Digest(r.Chain))
			}
			for post := range slices.Chunk(payments, ballastPost) {
				r.postUnlisted(ctx, node, post)
			}
			for time.Now().Unix() < int64(expires) && Sleep(ctx, 500*time.Millisecond) {
				_, _ = r.askReceipt(ctx, node, payments[ballastPost-1].Digest(r.Chain), "") // to see it given up
			}
		})
	}
}

// postUnlisted records how many payments of a post were refused, but only its first and its last.
func (r *Recorder) postUnlisted(ctx context.Context, node int, post []spec.Payment) {
	ballast := record.Ballast{At: record.Now(), Expires: record.Time(post[0].Expires) * record.Second, Payments: len(post)}
	ids := make([]spec.Hash, len(post))
	for i, p := range post {
		ids[i] = p.Digest(r.Chain)
	}
	r.noteSent(post[0], node, true)
	r.noteSent(post[len(post)-1], node, true)
	answers := r.exchange(ctx, node, post, ids, true)
	for _, answer := range answers {
		if answer.Code != "" {
			ballast.Refused++
		}
	}
	add(r, &r.record.Ballast, ballast)
	if answers != nil {
		add(r, &r.record.Receipts, answers[0], answers[len(post)-1])
	}
}
