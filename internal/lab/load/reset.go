package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/chain"
)

const (
	// probeSize receipts are asked for across a whole carry, and at least minProbe for each of its blocks.
	probeSize  = 1000
	minProbe   = 50
	probeWidth = 16
	// probeLimit is how long a receipt has to come into line before its block counts as never known.
	probeLimit = 30 * time.Second
	// Resends and respends are spread over rounds, to meet the nodes at each stage of the switch.
	meddleRounds = 10
	meddleGap    = 200 * time.Millisecond
	// batchPoll is far shorter than a replay's batch, so that a quick replay meets as many rivals as a slow one.
	batchPoll = 5 * time.Millisecond
)

// A place is a payment in a batch.
type place struct {
	number uint32
	batch  chain.Hash
	paid   bool
}

// sample draws up to n different payments from the batches.
func sample(batches []Batch, n int) (places []place) {
	total := countPayments(batches)
	var picks []int
	for picked := map[int]bool{}; len(picks) < min(n, total); {
		if pick := rand.IntN(total); !picked[pick] {
			picked[pick], picks = true, append(picks, pick)
		}
	}
	slices.Sort(picks)
	passed := 0
	for _, pick := range picks {
		for pick >= passed+batches[0].Len() {
			passed, batches = passed+batches[0].Len(), batches[1:]
		}
		if b, i := &batches[0], pick-passed; i < len(b.Paid) {
			places = append(places, place{b.Paid[i], b.ID, true})
		} else {
			places = append(places, place{b.Failed[i-len(b.Paid)], b.ID, false})
		}
	}
	rand.Shuffle(len(places), func(i, j int) { places[i], places[j] = places[j], places[i] })
	return places
}

// probe asks the node that announced a block for a sample of the receipts that it carried.
func (r *run) probe(ctx context.Context, node, block int, carried []Batch) {
	var fork chain.Fork
	var rolledBack int
	r.with(func() { fork, rolledBack = r.record.Blocks[block].Fork, r.rolledBack })
	payments := countPayments(carried)
	places := sample(carried, max(minProbe, 1+(probeSize*payments-1)/max(rolledBack, payments)))
	probe := &Probe{Asked: len(places)}
	asking, stop := context.WithTimeout(ctx, probeLimit)
	defer stop()
	var confirming errgroup.Group
	confirming.SetLimit(probeWidth)
	for _, place := range places {
		confirming.Go(func() error {
			tries, agreed := r.confirm(asking, node, fork, place)
			r.with(func() {
				if tries > 1 || agreed == Never {
					probe.Late++
				}
				probe.Agreed = max(probe.Agreed, agreed)
			})
			return nil
		})
	}
	_ = confirming.Wait() // none fails
	r.with(func() { r.record.Blocks[block].Probe = probe })
}

// confirm asks until a receipt puts the payment in its place on the fork, or a later one.
func (r *run) confirm(ctx context.Context, node int, fork chain.Fork, p place) (tries int, agreed time.Duration) {
	id := r.signAgain([]uint32{p.number})[0].id
	for tries = 1; ; tries++ {
		if r.roster.shunned(node) {
			node = r.roster.pick(node)
		}
		receipt, err := r.client.Receipt(ctx, r.roster.urls[node], id)
		if err != nil {
			node = r.roster.pick(node)
		} else if receipt.Fork >= fork && receipt.Batch == p.batch && receipt.Status.Decided() && receipt.Status.Paid() == p.paid {
			return tries, r.now()
		}
		if !pause(ctx, retryGap) {
			return tries, Never
		}
	}
}

// onReset acts on the first word of each reset.
func (r *run) onReset(ctx context.Context, fork chain.Fork, first chain.Height) {
	var discarded []Batch
	var last chain.Height
	var known int
	r.with(func() {
		known = len(r.record.Batches)
		if last = r.height; fork > r.fork {
			discarded = r.batchesIn(first, last)
			r.rolledBack = countPayments(discarded)
			r.switchTo(fork, first)
		}
	})
	if len(discarded) > 0 {
		r.say("reset to fork %d: a node discarded blocks %d to %d", fork, first, last)
		r.tasks.Go(func() {
			if r.HoldersAway == nil || !r.HoldersAway() {
				r.meddle(ctx, discarded, func() bool { return pause(ctx, meddleGap) })
			} else if r.awaitReplay(ctx, discarded, known) {
				r.meddle(ctx, discarded, func() bool { return r.awaitBatch(ctx) })
			}
		})
	}
}

// awaitReplay reports whether, before ctx ends, a batch after the known ones has a discarded payment, or none is owed.
func (r *run) awaitReplay(ctx context.Context, discarded []Batch, known int) bool {
	owed := map[uint32]bool{}
	for _, p := range sample(discarded, probeSize) {
		owed[p.number] = true
	}
	hasOwed := func(b Batch) bool {
		return slices.ContainsFunc(b.Paid, func(number uint32) bool { return owed[number] })
	}
	for r.awaitBatch(ctx) {
		var news []Batch
		r.with(func() { news, known = r.record.Batches[known:], len(r.record.Batches) })
		if slices.ContainsFunc(news, hasOwed) || len(r.unsettledIf(1, func(_ uint32, s *slot) bool { return s.seen })) == 0 {
			return true
		}
	}
	return false
}

// awaitBatch returns at the next batch, or after meddleGap. It reports that ctx has not ended.
func (r *run) awaitBatch(ctx context.Context) bool {
	batches := func() (count int) {
		r.with(func() { count = len(r.record.Batches) })
		return count
	}
	for known, waited := batches(), time.Duration(0); pause(ctx, batchPoll); waited += batchPoll {
		if batches() != known || waited >= meddleGap {
			return true
		}
	}
	return false
}

// meddle resends rolled-back payments, and tries to spend their nonces on others. It goes on while between returns true.
func (r *run) meddle(ctx context.Context, discarded []Batch, between func() bool) {
	var numbers []uint32
	for _, p := range sample(discarded, r.Resend) {
		numbers = append(numbers, p.number)
	}
	resends := len(numbers)
	for _, p := range sample(discarded, r.Respend) {
		numbers = append(numbers, p.number|Respent)
	}
	r.with(func() {
		r.record.Traffic.Duplicates += resends
		r.record.Traffic.Respends += len(numbers) - resends
	})
	rand.Shuffle(len(numbers), func(i, j int) { numbers[i], numbers[j] = numbers[j], numbers[i] })
	for some := range slices.Chunk(numbers, 1+len(numbers)/meddleRounds) {
		payments := r.signAgain(some)
		r.expect(payments)
		r.scatter(ctx, payments)
		rivals := map[uint32]bool{}
		for _, number := range some {
			if number&Respent != 0 {
				rivals[number&^Respent] = true
			}
		}
		raced := r.unsettledIf(len(some), func(number uint32, _ *slot) bool { return rivals[number] })
		r.with(func() { r.record.Traffic.Raced += len(raced) })
		if !between() {
			return
		}
	}
}
