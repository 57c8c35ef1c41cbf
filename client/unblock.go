package client

import (
	"cmp"
	"context"
	"time"

	"harbor.example/kestrel/chain"
)

// signedGrace is how long a payment that Sign handed out may hold up later ones. Its caller has crashed, most likely.
const signedGrace = 10 * time.Second

// void returns the live void for a nonce, which it signs if there is none.
func (w *Wallet) void(b *book, nonce uint64, now time.Time) *chain.Payment {
	if b.gaps[nonce] == nil {
		b.write(page{Gaps: []gapNote{{nonce, w.payment(&Order{To: w.key.Public()}, nonce, now)}}})
	}
	return b.gaps[nonce]
}

// unblock sends what the book has for the unused nonces below some payments, and reports whether there is anything.
// It leaves alone a nonce that the book never had, whose payment a reset may be carrying.
// If a stopped payroll's rows are among them, it sends nothing and halts the errand.
func (e *errand) unblock(ctx context.Context, node string, own []posting) bool {
	w := e.Wallet
	if !w.unblocking.TryLock() { // one call does it for all
		return true
	}
	defer w.unblocking.Unlock()
	reading, cancel := context.WithTimeout(ctx, 2*w.client.patience)
	defer cancel()
	v, err := w.readAccount(reading)
	if err != nil {
		return false
	}
	e.halt = e.stoppedPayroll(ctx, &v, own[len(own)-1].payment.Nonce)
	if e.halt != nil {
		return false
	}
	posted := map[uint64]bool{}
	for _, p := range own {
		posted[p.payment.Nonce] = true
	}
	var ahead []posting
	now, awaited := w.client.now(), map[string]time.Time{}
	err = w.shelf.use(ctx, func(b *book) {
		from := max(v.Committed.Nonce, b.Floor)
		for nonce := from; nonce < min(own[len(own)-1].payment.Nonce, from+window); nonce++ {
			if posted[nonce] {
				continue
			}
			_, wanted := b.gaps[nonce]
			holders := b.holders(nonce)
			wanted = wanted && (holders == nil || b.gaps[nonce] != nil)
			for _, entry := range holders {
				switch {
				case entry.State == Sent || w.decided(b, entry.Payment, chain.TimeOf(now)):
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
	if err != nil || len(ahead) == 0 {
		return len(awaited) > 0
	}
	a, _ := w.client.attempt(ctx, node, ahead, window) // the caller's next try comes here again
	return w.learn(ctx, a.proofs) == nil
}
