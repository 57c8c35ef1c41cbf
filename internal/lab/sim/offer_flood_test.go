package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// 18 keys with no stake and no money (the default is 32 guests) try to stop forwarded payments.
//
// Each offers half the room that the others have left. Their junk names a real sender with a nonce gap,
// so it is never verified and they are never barred. A follower's payment must still commit in time.
func TestGuestsFillTheOfferPool(t *testing.T) {
	t.Parallel()
	for _, guests := range []int{0, 18} {
		t.Run(fmt.Sprint(guests, "_guests"), func(t *testing.T) {
			once(t, 0, func(p *plan) { p.spares, p.paymentGap = 1, 24*time.Hour }, func(w *world) {
				w.wallets.stopped = true
				w.commitBlocks(2)
				validators, follower := w.nodes[:4], w.nodes[4]
				room := 1 << 17
				var junk []byte
				for i := range uint64(room) {
					p := chain.Payment{From: w.wallets.keys[2].Public(), Nonce: 1000 + i, Expires: w.now.Add(longLife).Seconds()}
					junk = p.Append(junk)
				}
				fill := func(n *node) {
					for guest, at, size := 0, 0, room/2; guest < guests; guest, at, size = guest+1, at+size, max(size/2, 1) {
						asGuest(n, byte(guest), nil)
						asGuest(n, byte(guest), &wire.Message{Payments: junk[at*chain.PaymentSize : (at+size)*chain.PaymentSize]})
					}
				}
				// The draw is public, so the guests need only send to the next few proposers, once for each turn.
				sent := 0
				aim := func() {
					for ahead := range chain.Height(2) {
						fill(w.nodeOf(w.rota(0, w.model.head().Height+1+ahead)[0]))
						sent++
					}
				}
				w.drop(func(from, to *node, m *wire.Message) bool {
					if m.Proposal != nil && m.Batch != nil && to == validators[(from.index+1)%len(validators)] {
						fill(from) // it has just emptied its pool
					}
					return false
				})
				each(validators, fill)
				w.runFor(100 * time.Millisecond)
				pay := w.newPaymentFor(1, 0, longLife)
				follower.process.submit(pay)
				began, from := w.now, w.model.head().Height
				for len(w.committedPayments()) == 0 && w.now.Sub(began) < 40*time.Second {
					aim()
					w.runFor(500 * time.Millisecond)
				}
				if wait := w.now.Sub(began); wait > commitLimit {
					t.Errorf("the payment waited %s and %d blocks; committed: %t", wait, w.model.head().Height-from, len(w.committedPayments()) > 0)
				} else {
					t.Logf("the payment took %s", wait)
				}
			})
		})
	}
}
