package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/replica/spread"
)

// Payments wait behind gaps, and are cancelled at one node: too many to tell every validator in the time. Soon after,
// another node is given them again, with those that close the gaps. Wallets wait 3 s before they close one.
func TestALateCopyLosesToALargeCancel(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for name, c := range map[string]struct {
		validators, payments, door, unlinked int
		wait                                 time.Duration
	}{
		"at validators":                        {32, 240, 0, 0, 3 * time.Second},
		"once the voids are no longer offered": {32, 240, 0, 0, 6 * time.Second},
		"at followers":                         {32, 240, 32, 0, 3 * time.Second},
		"at a follower that lacks some owners": {32, 240, 32, 8, 3 * time.Second},
		"among 150":                            {150, 500, 0, 0, 3 * time.Second},
		"among 150, later":                     {150, 500, 0, 0, 6 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			if c.validators > 32 && !slowCases {
				t.Skip("it takes a minute; pass -tags faults")
			}
			t.Parallel()
			payments := c.payments
			shape := func(p *plan) {
				noWallets(p)
				p.validators, p.maxValidators, p.spares, p.epoch, p.alwaysBusy = c.validators, c.validators, 2, time.Minute, false
				// The late node's payments are just few enough to be offered.
				p.maxBatch, p.extraWallets, p.rich, p.bulky = payments*25/3, payments, true, true
			}
			once(t, 0, shape, func(w *world) {
				w.commitBlocks(3)
				door, late := w.nodes[c.door].process, w.nodes[c.door+1].process
				each(w.nodes[:c.unlinked], func(n *node) { w.sever(door.node, n) })
				sign := func(nonce, amount uint64) (signed []*payment) {
					for sender := payingWallets; sender < payingWallets+payments; sender++ {
						to := w.genesis.FeeAccount
						if amount == 0 {
							to = w.wallets.keys[sender].Public()
						}
						signed = append(signed, w.signPayment(sender, chain.Payment{To: to, Amount: amount, Nonce: nonce, Expires: w.now.Add(longLife).Seconds()}))
					}
					return signed
				}
				post := func(at *process, some []*payment, then time.Duration) {
					for _, pay := range some {
						w.expect(at.post(pay), "a payment was refused")
					}
					w.runFor(then)
				}
				const closing, cancelled = 1, 1000
				waiting, before := sign(1, cancelled), w.headAccount(w.wallets.keys[payingWallets].Public()).Balance
				post(door, waiting, 5*time.Second)
				post(door, sign(1, 0), c.wait)
				post(late, waiting, 0)
				post(late, sign(0, closing), 5*time.Second)
				w.severed = nil
				w.relink(door.node)
				paid := 0
				for _, pay := range waiting {
					account := w.headAccount(pay.From)
					w.expect(account.Nonce == 2, "a sender is at nonce %d", account.Nonce)
					if before-account.Balance >= cancelled {
						paid++
					}
				}
				w.expect(paid == 0, "%d of %d cancelled payments paid", paid, payments)
			})
		})
	}
}

// A void can't stop a payment that is in a run, so runs must not hold much more than is about to commit.
func TestACancelSoonStopsAPayrollWhenBatchesAreSmall(t *testing.T) {
	t.Parallel()
	const batch, rows, mostBatches = 100, 3000, 5
	shape := func(p *plan) {
		noWallets(p)
		p.maxBatch, p.extraWallets, p.rich, p.bulky, p.epoch, p.alwaysBusy = batch, 1, true, true, time.Minute, true
	}
	once(t, 0, shape, func(w *world) {
		w.commitBlocks(2)
		door, payer := w.nodes[0].process, w.wallets.keys[payingWallets].Public()
		for nonce := range uint64(rows) {
			door.post(w.signFeePayment(payingWallets, nonce, 1000, longLife))
		}
		w.runFor(3 * time.Second)
		before := w.headAccount(payer)
		for nonce := before.Nonce; nonce < rows; nonce++ {
			door.post(w.signPayment(payingWallets, chain.Payment{To: payer, Nonce: nonce, Expires: w.now.Add(longLife).Seconds()}))
		}
		w.within(rows/batch*time.Second+commitLimit, "the last nonce", func() bool { return w.headAccount(payer).Nonce == rows })
		paid := (before.Balance - w.headAccount(payer).Balance) / 1000
		w.expect(paid <= mostBatches*batch, "%d rows paid after their cancel", paid)
	})
}

// A follower holds more voids than it repeats in half a minute. Their owner then lacks them, and is handed the payments.
func TestALargeCancelReachesAnOwnerThatMissedIt(t *testing.T) {
	t.Parallel()
	const batch, rows, stake = 500, 4000, 1000
	for name, upset := range map[string]func(w *world, owner, joiner *node){
		"it restarts": func(w *world, owner, _ *node) {
			owner.kill()
			owner.start()
			w.awaitLevel(owner, commitLimit)
		},
		"it joins": func(w *world, _, joiner *node) {
			w.expect(w.register(joiner.key, stake), "the registration was not posted")
			w.within(commitLimit, "the join", func() bool { return w.model.head().Cursor == 1 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shape := func(p *plan) {
				noWallets(p)
				p.spares, p.maxBatch, p.extraWallets, p.rich, p.bulky, p.epoch = 3, batch, 100, true, true, time.Minute
			}
			once(t, 0, shape, func(w *world) {
				w.commitBlocks(3)
				door, late, joiner, sender := w.nodes[4].process, w.nodes[5].process, w.nodes[6], payingWallets
				joined := chain.NewSet(w.members.stakesAfter(&chain.Registration{Key: joiner.id, Stake: stake}), w.plan.maxValidators)
				for spread.OwnersOf(joined, w.wallets.keys[sender].Public())[0] != joiner.id {
					sender++
				}
				payer := w.wallets.keys[sender].Public()
				before := w.headAccount(payer).Balance
				for nonce := uint64(1); nonce < rows; nonce++ {
					door.post(w.signPayment(sender, chain.Payment{To: payer, Nonce: nonce, Expires: w.now.Add(longLife).Seconds()}))
				}
				w.runFor(3 * time.Second)
				upset(w, w.byKey[w.firstOwnerOf(sender)][0], joiner)
				w.runFor(time.Second)
				for nonce := range uint64(rows) {
					late.post(w.signFeePayment(sender, nonce, min(nonce, 1), longLife))
				}
				w.within(time.Minute, "the last nonce", func() bool { return w.headAccount(payer).Nonce == rows })
				paid := before - w.headAccount(payer).Balance - rows*w.genesis.Fee
				w.expect(paid == 0, "%d cancelled rows paid", paid)
			})
		})
	}
}

// A validator takes a payroll of each of several senders as it is cut off, and owns some of them. The others get the voids.
func TestAValidatorThatComesBackSpreadsNothingCancelled(t *testing.T) {
	t.Parallel()
	const senders = 8
	seeds := 4
	if slowCases {
		seeds = 60
	}
	for _, rows := range []uint64{4, 300} {
		t.Run(fmt.Sprint(rows, " rows"), func(t *testing.T) {
			shape := func(p *plan) {
				noWallets(p)
				p.maxBatch, p.extraWallets, p.rich, p.bulky, p.epoch, p.latency = 2000, senders, true, true, time.Minute, 4*time.Millisecond
			}
			play(t, seeds, shape, func(w *world) {
				w.commitBlocks(3)
				away, door := w.byKey[w.firstOwnerOf(payingWallets)][0], w.nodes[0]
				if door == away {
					door = w.nodes[1]
				}
				payer := func(i int) chain.Key { return w.wallets.keys[payingWallets+i].Public() }
				before := w.headAccount(payer(0)).Balance
				heal := w.cut([]*node{away}, false, true)
				for i := range senders {
					for nonce := range rows {
						away.process.post(w.signFeePayment(payingWallets+i, nonce, min(nonce, 1), longLife))
						if nonce > 0 {
							door.process.post(w.signPayment(payingWallets+i, chain.Payment{To: payer(i), Nonce: nonce, Expires: w.now.Add(longLife).Seconds()}))
						}
					}
				}
				w.runFor(w.dice.span(8*time.Second, 12*time.Second))
				heal()
				for i := range senders {
					w.within(time.Minute, "the last nonce", func() bool { return w.headAccount(payer(i)).Nonce == rows })
					paid := before - w.headAccount(payer(i)).Balance - rows*w.genesis.Fee
					w.expect(paid == 0, "%d of %d cancelled rows paid", paid, rows-1)
				}
			})
		})
	}
}

// Until stand-ins are switched on, no newer rival can stop a payment in a run, so all owners together must keep to a few batches.
func TestANewerRivalSoonWinsInABacklogOfSmallBatches(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	const mostBatches = 4
	play(t, 3, func(p *plan) { backlogOfRivals(p); p.protocol = release.StandIns - 1 }, func(w *world) {
		late := w.countOlderRivalsThatPayLate(w.nodes[0])
		w.expect(late <= mostBatches*rivalsBatch, "%d payments paid after their rivals came", late)
	})
}

// A proposer may have taken one batch before the rivals came.
func TestANewerRivalBeatsOneThatIsInARun(t *testing.T) {
	t.Parallel()
	for name, door := range map[string]int{"at a validator": 0, "at a follower": 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			seeds := 4
			if door > 0 {
				needsFaultsTag(t)
			} else if !slowCases {
				seeds = 1
			}
			play(t, seeds, func(p *plan) { backlogOfRivals(p); p.spares = door / 4 }, func(w *world) {
				late := w.countOlderRivalsThatPayLate(w.nodes[door])
				w.expect(late <= rivalsBatch, "%d payments paid after their rivals came", late)
			})
		})
	}
}

const rivalsBatch, rivalSenders = 100, 100

func backlogOfRivals(p *plan) {
	noWallets(p)
	p.maxBatch, p.extraWallets, p.rich, p.bulky, p.epoch, p.alwaysBusy = rivalsBatch, rivalSenders, true, true, time.Minute, true
}

func (w *world) countOlderRivalsThatPayLate(at *node) int {
	const rows = 30
	w.commitBlocks(2)
	door := at.process
	postAll := func(amount uint64) {
		for nonce := range uint64(rows) {
			for sender := payingWallets; sender < payingWallets+rivalSenders; sender++ {
				if nonce >= w.headAccount(w.wallets.keys[sender].Public()).Nonce {
					door.post(w.signFeePayment(sender, nonce, amount, longLife))
				}
			}
		}
	}
	countOlder := func() int {
		return len(slices.DeleteFunc(w.committedPayments(), func(p chain.Payment) bool { return p.Amount != 1 }))
	}
	postAll(1)
	w.commitBlocks(rows - 10) // a node takes 1,024 rivals between blocks
	before := countOlder()
	postAll(2)
	w.within(time.Minute, "all commit", func() bool { return len(w.committedPayments()) == rivalSenders*rows })
	return countOlder() - before
}
