package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

// The load is that of scenarios/burst.toml: three fifths of the limit, and twice the limit for 10 s. That leaves a
// backlog which the spare rate clears in 25 s, or in 33 s with resends held to half the rate.
func TestABurstIsWorkedOff(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	const recovery, judged, usual = 45 * time.Second, 10 * time.Second, 2 * time.Second
	for _, c := range []struct{ validators, limit int }{{4, 2000}, {20, 20_000}} {
		t.Run(fmt.Sprintf("%d validators, limit %d", c.validators, c.limit), func(t *testing.T) {
			if c.limit > 2000 && !slowCases {
				t.Skip("it takes a minute; pass -tags faults")
			}
			once(t, 0, loaded(c.validators, c.limit), func(w *world) {
				w.commitBlocks(2)
				crowd, steady := w.gatherCrowd(), c.limit*3/5
				crowd.logEvery(t, 5*time.Second)
				expectUsual := func(when string, from, to chain.Time) {
					p99 := crowd.wait(0.99, from, to)
					w.expect(p99 <= usual, "%s the burst, the p99 is %s", when, describeWait(p99))
				}
				began := w.now
				crowd.offer(steady, judged)
				expectUsual("before", began.Add(usual), w.now.Add(-usual))
				crowd.offer(2*c.limit, 10*time.Second)
				w.expect(crowd.unpaid > 8*c.limit, "the burst left only %d unpaid", crowd.unpaid)
				ended := w.now
				crowd.offer(steady, recovery+judged)
				crowd.offer(0, 2*usual)
				expectUsual("after", ended.Add(recovery), ended.Add(recovery+judged))
				w.expect(crowd.unpaid == 0, "%d payments are unpaid", crowd.unpaid)
			})
		})
	}
}

// The clients send all that is overdue again at once, which comes to ten times the limit. The machines are full, so
// each resend that a node takes or checks needlessly is at the cost of a block.
func TestABurstIsWorkedOffUnderAStormOfResends(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	const limit, steady, recovery, judged = 2000, 800, 120 * time.Second, 10 * time.Second
	once(t, 0, loaded(4, limit), func(w *world) {
		w.commitBlocks(2)
		crowd := w.gatherCrowd()
		crowd.senders, crowd.eager = 1000, true
		crowd.logEvery(t, 10*time.Second)
		crowd.offer(steady, 3*time.Second)
		crowd.offer(3*limit, 10*time.Second)
		w.expect(crowd.unpaid > 20*limit, "the burst left only %d unpaid", crowd.unpaid)
		ended := w.now
		crowd.offer(steady, recovery+2*judged)
		p99 := crowd.wait(0.99, ended.Add(recovery), ended.Add(recovery+judged))
		w.expect(p99 <= 2*time.Second, "the p99 is %s, and %d are unpaid", describeWait(p99), crowd.unpaid)
	})
}

// A burst overfills every queue. The client then goes round its unpaid payments in any order, at twice what blocks take.
// Its first round takes 50 s, and full blocks 100 s more.
func TestAClientThatResendsInAnyOrderCatchesUp(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	const batch, senders, each, seconds = 2000, 100, 2000, 170
	shape := func(p *plan) {
		noWallets(p)
		p.maxBatch, p.extraWallets, p.rich, p.bulky, p.epoch = batch, senders, true, true, time.Minute
	}
	once(t, 0, shape, func(w *world) {
		w.commitBlocks(2)
		var unpaid, round []*payment
		for i := range senders * each {
			p := chain.Payment{To: w.genesis.FeeAccount, Amount: 1, Nonce: uint64(i / senders), Expires: w.now.Add(longLife).Seconds()}
			unpaid = append(unpaid, w.signPayment(payingWallets+i%senders, p))
		}
		isPaid := func(pay *payment) bool { return pay.Nonce < w.headAccount(pay.From).Nonce }
		for second, most := 0, len(unpaid); second < seconds && len(unpaid) > 0; second, most = second+1, 2*batch {
			if len(round) == 0 {
				round = slices.Clone(unpaid)
				w.dice.Shuffle(len(round), func(i, j int) { round[i], round[j] = round[j], round[i] })
			}
			for ; most > 0 && len(round) > 0; round = round[1:] {
				if !isPaid(round[0]) {
					w.nodes[most%len(w.nodes)].process.post(round[0])
					most--
				}
			}
			w.runFor(time.Second)
			if second%10 == 9 {
				unpaid = slices.DeleteFunc(unpaid, isPaid)
				t.Logf("%3d s: %6d unpaid; %+v", second+1, len(unpaid), w.nodes[0].process.pool.Stats())
			}
		}
		w.expect(len(unpaid) == 0, "%d are unpaid after %d s", len(unpaid), seconds)
	})
}
