package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// busyCrowd pays at three fifths of the limit, from the first half of the extra wallets.
func (w *world) busyCrowd(limit int) *crowd {
	w.commitBlocks(2)
	crowd := w.gatherCrowd()
	crowd.senders = limit
	crowd.offer(limit*3/5, 5*time.Second)
	return crowd
}

// idleSendersOf returns wallets that a node owns, and that are not a busy crowd's.
func (w *world) idleSendersOf(n *node, count int) (senders []int) {
	for sender := payingWallets + w.plan.extraWallets/2; len(senders) < count; sender++ {
		if w.firstOwnerOf(sender) == n.id {
			senders = append(senders, sender)
		}
	}
	return senders
}

func (w *world) signFeePayment(sender int, nonce, amount uint64, life time.Duration) *payment {
	return w.signPayment(sender, chain.Payment{To: w.genesis.FeeAccount, Amount: amount, Nonce: nonce, Expires: w.now.Add(life).Seconds()})
}

// Every two seconds, a guest has each owner spread a long chain, and offers the proposers a rival of its first payment
// that empties the account. That costs one fee, and the rest are overdrafts.
func TestADrainingRivalBurnsLittleHonestCredit(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	const limit, length, rounds = 2000, 1000, 20
	shape := func(p *plan) { loaded(4, limit)(p); p.spares = 1 }
	once(t, 0, shape, func(w *world) {
		crowd, owners, guest := w.busyCrowd(limit), w.nodes[:4], w.nodes[4]
		w.linkAsGuest(guest, owners...)
		senders := map[*node][]int{}
		for _, n := range owners {
			senders[n] = w.idleSendersOf(n, rounds)
		}
		w.runFor(time.Duration(1400-w.now%1000) * time.Millisecond)
		began := w.now
		for round := range rounds {
			var rivals []byte
			for _, n := range owners {
				sender := senders[n][round]
				for nonce := range uint64(length) {
					n.process.submit(w.signFeePayment(sender, nonce, 1, longLife))
				}
				all := w.headAccount(w.wallets.keys[sender].Public()).Balance - w.genesis.Fee
				rivals = w.signFeePayment(sender, 0, all, longLife).Append(rivals)
			}
			for range 2 {
				each(owners, func(n *node) { n.process.receive(guest.id, &wire.Message{Payments: rivals}) })
				w.runFor(time.Second)
			}
		}
		drained := 0
		for _, n := range owners {
			for _, sender := range senders[n] {
				if w.headAccount(w.wallets.keys[sender].Public()).Balance == 0 {
					drained++
				}
			}
		}
		w.expect(drained == len(owners)*rounds, "only %d accounts were drained", drained)
		p99 := crowd.wait(0.99, began.Add(10*time.Second), w.now.Add(-10*time.Second))
		w.expect(p99 <= 2*time.Second, "after the first 10 s, the p99 is %s", describeWait(p99))
	})
}

func TestPaymentsThatExpireSoonAllPayOnABusyChain(t *testing.T) {
	t.Parallel()
	const limit, count = 2000, 100
	once(t, 0, loaded(4, limit), func(w *world) {
		w.busyCrowd(limit)
		sender := w.idleSendersOf(w.nodes[0], 1)[0]
		for nonce := range uint64(count) {
			w.nodes[1].process.submit(w.signFeePayment(sender, nonce, 1, 3*time.Second))
		}
		w.runFor(6 * time.Second)
		paid := w.headAccount(w.wallets.keys[sender].Public()).Nonce
		w.expect(paid == count, "%d of %d paid, in batches with room", paid, count)
	})
}

// The quorum needs the owner of a sender. Every node has been posted the same long chain of that sender's, behind a gap.
func TestABacklogAtEveryNodeDoesNotSwampItsOwner(t *testing.T) {
	t.Parallel()
	const limit, length = 2000, 12_000
	shape := func(p *plan) { loaded(7, limit)(p); p.unevenStake, p.spares = false, 4 }
	script := func(w *world) {
		w.commitBlocks(2)
		each(w.nodes[5:7], (*node).kill)
		owner, crowd := w.nodes[0], w.gatherCrowd()
		crowd.senders, crowd.rate = limit, limit/10
		sender, began := w.idleSendersOf(owner, 1)[0], w.now
		for nonce := range uint64(length) {
			pay := w.signFeePayment(sender, nonce+1, 1, longLife)
			each(w.nodesWhere((*node).running), func(n *node) { n.process.submit(pay) })
		}
		w.runFor(20 * time.Second)
		p99 := crowd.wait(0.99, began, began.Add(10*time.Second))
		w.expect(p99 <= commitLimit/2, "the others' p99 is %s", describeWait(p99))
	}
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if seed > 1 {
				needsFaultsTag(t)
			}
			once(t, seed, shape, script)
		})
	}
}
