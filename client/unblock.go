package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"harbor.example/kestrel/chain"
)

// signedGrace is how long a payment that Sign handed out may hold up later ones. Its caller has crashed, most likely.
const signedGrace = 10 * time.Second

// void returns a void for a nonce. It lasts as long as the payments that it is to stop, which nodes would otherwise take again.
func (w *Wallet) void(b *book, nonce uint64, now time.Time) *chain.Payment {
	// No node takes what a wrong clock has dated past latest.
	least, latest := uint64(now.Unix()), uint64(now.Add(chain.MaxExpiry+clockSlack).Unix())
	for _, e := range b.holders(nonce) {
		if e.Payment.Expiry() <= latest {
			least = max(least, e.Payment.Expiry())
		}
	}
	gap := b.gapAt(nonce)
	inBlock := gap.Certified != nil && gap.Certified.Fork >= b.Fork
	if gap.Void == nil || (!inBlock && (gap.Void.Expiry() < least || gap.Void.Expiry() > latest)) {
		void := &chain.Payment{To: w.key.Public(), Nonce: nonce, Expires: max(least, uint64(now.Add(2*DefaultExpiry).Unix()))}
		void.Sign(w.client.ChainID(), w.key)
		b.write(page{Gaps: []gapNote{gap.with(void, nil)}})
	}
	return b.gaps[nonce].Void
}

// stillWaiting returns the nonces for which an up-to-date node has a payment that can pay, if another book's is in a gap below a nonce.
// The nodes may have lost that one since the book met it. It returns nil if they were not asked, or did not say.
func (w *Wallet) stillWaiting(ctx context.Context, v *view, below uint64) map[uint64]bool {
	inGap := false
	_ = w.shelf.use(ctx, func(b *book) { // an error comes again with the next use
		for nonce, gap := range b.gaps {
			inGap = inGap || (nonce >= v.Committed.Nonce && nonce < below && gap.Void == nil && b.unproven[nonce] != nil)
		}
	})
	if !inGap {
		return nil
	}
	found, _, err := w.listUnanchored(ctx, v, v.Committed.Nonce)
	if err != nil {
		return nil
	}
	listed, now := map[uint64]bool{}, chain.TimeOf(w.client.now())
	for p, current := range found {
		listed[p.Nonce] = listed[p.Nonce] || (current && !p.ExpiredAt(now))
	}
	return listed
}

// takeOverWait reports, once, that an earlier call's wait would be over by now. Otherwise short calls would never get to unblock.
func (w *Wallet) takeOverWait() bool {
	since := w.leftStuck.Load()
	return since != nil && time.Since(*since) >= w.client.patience && w.leftStuck.CompareAndSwap(since, nil)
}

// unblock sends what the book has for the unused nonces below some payments, and reports whether there is anything.
// It leaves alone a nonce that the book never had, whose payment a reset may be carrying.
// If a stopped payroll's rows are among them, it sends nothing and halts the errand.
func (e *errand) unblock(ctx context.Context, node string, own []posting) (busy bool, err error) {
	w := e.Wallet
	if !w.unblocking.TryLock() { // one call does it for all
		return true, nil
	}
	defer w.unblocking.Unlock()
	reading, cancel := context.WithTimeout(ctx, 4*w.client.patience)
	defer cancel()
	v, err := w.survey(reading, false)
	if err != nil {
		return false, nil //nolint:nilerr // the payment's own error says more
	}
	last := own[len(own)-1].payment.Nonce
	_, err = w.recall(ctx, node, func(entry *Entry) bool {
		return entry.State == Sent && (entry.Payroll == "" || e.resumes) && entry.Payment.Nonce < last && !e.onlyVoids && !w.attends(entry)
	})
	if err != nil {
		return false, nil //nolint:nilerr // the payment's own error says more
	}
	if e.outdated(ctx, own) {
		return true, nil
	}
	if e.halt = e.stoppedPayroll(ctx, v.Committed.Nonce, last); e.halt != nil {
		return false, nil
	}
	posted := map[uint64]bool{}
	for _, p := range own {
		posted[p.payment.Nonce] = true
	}
	listed := w.stillWaiting(reading, &v, last)
	var ahead []posting
	var inWay error
	now, awaited := w.client.now(), map[string]time.Time{}
	err = w.shelf.use(ctx, func(b *book) {
		from := max(v.Committed.Nonce, b.Floor)
		for nonce := from; nonce < min(last, from+window); nonce++ {
			if posted[nonce] {
				continue
			}
			gap, wanted := b.gaps[nonce]
			holders := b.holders(nonce)
			spared := b.unproven[nonce] != nil && (listed == nil || listed[nonce])
			wanted = wanted && ((holders == nil && !spared) || gap.Void != nil)
			for _, entry := range holders {
				switch {
				case entry.State == Sent && e.onlyVoids:
					inWay = cmp.Or(inWay, fmt.Errorf("the cancel waits behind the order %q, which is in no block; repeat that one, or cancel it too", entry.Key))
				case entry.State == Sent:
					ahead = append(ahead, posting{entry.Payment, Final})
				case entry.State == Cancelling:
					wanted = true
				default:
					awaited[entry.Key] = cmp.Or(w.blockedSince[entry.Key], time.Now())
					wanted = wanted || time.Since(awaited[entry.Key]) >= signedGrace
				}
			}
			if wanted {
				ahead = append(ahead, posting{w.void(b, nonce, now), Final})
			}
		}
	})
	w.blockedSince = awaited
	inWay = e.tellWaiting(inWay)
	if err != nil || len(ahead) == 0 {
		return len(awaited) > 0, inWay
	}
	if waited, err := e.shield(ctx, ahead); err != nil || waited || e.halt != nil {
		return true, err // The book may have changed meanwhile, so the caller's next try reads it again.
	}
	a, _ := w.client.attempt(ctx, node, ahead, window) // the caller's next try comes here again
	return w.learn(ctx, a.proofs) == nil, inWay
}
