package recorder

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

const (
	tick        = 50 * time.Millisecond
	resendAfter = 5 * record.Second
	maxArray    = 1000
)

type slot struct {
	from  spec.Hash
	nonce uint64
}

// till tracks the payments sent. One that has been in a block is no longer
// resent, so that only the cluster can bring it back after a reset.
type till struct {
	sent    map[spec.Hash]int // its index in the record
	waiting map[slot]waiter
	placed  map[slot]bool
	watched []watch

	patients map[spec.Hash]bool
}

type waiter struct {
	payment spec.Payment
	node    int
	since   record.Time
	patient bool // its sender decides when to send it again
}

// watch is a payment whose receipt is asked for again and again, mostly from one node.
type watch struct {
	id   spec.Hash
	node int
}

func longLived(p spec.Payment) bool { return p.Expiry() > uint64(time.Now().Unix())+60 }

func (t *till) sawInBlock(batch spec.Batch) {
	for _, result := range batch.Payments {
		if t.placed != nil && longLived(result.Payment) {
			t.place(result.Payment)
		}
	}
}

func (t *till) place(p spec.Payment) {
	t.placed[slot{p.From, p.Nonce}] = true
	delete(t.waiting, slot{p.From, p.Nonce})
}

// Pay sends an uneven load, around rate payments a second, until ctx ends.
// Resending and asking go on under `after`, which must outlast it.
func (r *Recorder) Pay(ctx, after context.Context, rate float64) error {
	p, err := r.newPayer(ctx)
	if err != nil {
		return err
	}
	p.fundWhale = rate/whaleShare*r.Net.Genesis.BlockInterval.Seconds() > overdraftRation/2
	r.mu.Lock()
	r.till = till{sent: map[spec.Hash]int{}, waiting: map[slot]waiter{}, placed: map[slot]bool{}, patients: map[spec.Hash]bool{}}
	r.mu.Unlock()
	r.startAsking(after, rate)
	r.startPatients(ctx, after, p)
	r.startClerks(ctx, after, p)
	r.startTreasurers(ctx, after, p)
	r.startGrantor(ctx, after)
	r.startForcer(ctx, after)
	r.startStopwatches(ctx, after, p)
	resending := r.Random(2)
	r.every(after, time.Second, func() { r.send(after, resending, r.stale()) })

	fork := r.Terms().Fork
	for ctx.Err() == nil {
		select {
		case over := <-r.surges:
			r.surge(ctx, after, p)
			over()
		default:
		}
		level := []float64{0, 0.1, 0.5, 1, 1, 1, 3}[p.random.IntN(7)]
		burst := p.random.IntN(8) == 0
		for ticks := 20 + p.random.IntN(100); ticks > 0 && Sleep(ctx, tick); ticks-- {
			count := int(rate*level*tick.Seconds() + p.random.Float64())
			if burst {
				count, burst = int(5*rate), false
			}
			var payments []spec.Payment
			for range count {
				payments = append(payments, p.invent()...)
			}
			if now := r.Terms().Fork; now != fork {
				fork, payments = now, append(payments, p.exploitReset()...)
			}
			r.send(after, p.random, payments)
		}
	}
	return nil
}

// stale lists the payments to send again: those that have waited long, or went to a node that is cut off.
func (r *Recorder) stale() (payments []spec.Payment) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, w := range r.till.waiting {
		if !w.patient && (record.Now()-w.since > resendAfter || r.polls[w.node].CutOff) {
			payments = append(payments, w.payment)
		}
	}
	return payments
}

// anyNode favours the low-numbered nodes, and mostly avoids those that are not ready or are cut off.
func (r *Recorder) anyNode(random *rand.Rand) (node int) {
	for range 3 {
		node = min(random.IntN(len(r.Net.Nodes)), random.IntN(2*len(r.Net.Nodes)))
		if r.LastPoll(node).Serving() {
			break
		}
	}
	return node
}

// send spreads payments over the nodes, so that one sender's nonces arrive out of order.
func (r *Recorder) send(ctx context.Context, random *rand.Rand, payments []spec.Payment) {
	shares := map[int][]spec.Payment{}
	for _, payment := range payments {
		node := r.anyNode(random)
		shares[node] = append(shares[node], payment)
		r.noteSent(payment, node, random.IntN(20) == 0)
	}
	for node, share := range shares {
		for array := range slices.Chunk(share, maxArray) {
			binary := random.IntN(2) == 0
			r.tasks.Go(func() { r.post(ctx, node, array, binary) })
		}
	}
}

func (r *Recorder) noteSent(p spec.Payment, node int, sampled bool) {
	id, at := p.Digest(r.Chain), slot{p.From, p.Nonce}
	r.mu.Lock()
	defer r.mu.Unlock()
	_, contested := r.till.waiting[at]
	if longLived(p) && !r.till.placed[at] {
		r.till.waiting[at] = waiter{p, node, record.Now(), r.till.patients[p.From]}
	}
	if _, again := r.till.sent[id]; !again {
		r.till.sent[id] = len(r.record.Sent)
		r.record.Sent = append(r.record.Sent, p)
		if sampled || contested || r.till.placed[at] || !longLived(p) {
			r.till.watched = append(r.till.watched, watch{id, node})
		}
	}
}

// giveUpIfSpent stops resending a payment whose nonce an anchored block has used, by a rival or while no stream was open.
func (r *Recorder) giveUpIfSpent(ctx context.Context, node int, p spec.Payment) {
	r.mu.Lock()
	_, waiting := r.till.waiting[slot{p.From, p.Nonce}]
	r.mu.Unlock()
	if !waiting {
		return
	}
	if account, err := r.askAccount(ctx, node, p.From); err == nil && account.Final.Nonce > p.Nonce {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.till.waiting, slot{p.From, p.Nonce})
	}
}
