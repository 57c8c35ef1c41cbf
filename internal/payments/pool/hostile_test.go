package pool

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/slow"
)

// selfOwned plays one block at a node that owns all its senders, and returns how many of some honest posts it took.
func (r *rig) selfOwned(now chain.Time, honest int) (taken int) {
	for sender := range honest {
		if r.post(now, pay(1000+sender, r.nonces[key(1000+sender)])) == nil {
			taken++
		}
	}
	r.HandOver(now, ToOwners, roomy, &fourOwners{isSelf: true})
	r.block(now+1000, r.cut(now, roomy)...)
	r.Recall(now+1000, r.runs)
	return taken
}

// 64 empty accounts post chains of overdrafts, and then replace what the ration lets through, so that each nonce
// keeps moving. No fee is paid. In the control the accounts have the money.
func TestEmptyAccountsCannotCloseTheDoor(t *testing.T) {
	slow.NeedsFaultsTag(t)
	if testing.Short() {
		t.Skip("it is slow")
	}
	const accounts, honest, seconds = 64, 5000, 60
	for name, balance := range map[string]uint64{"control": plenty, "attack": 0} {
		t.Run(name, func(t *testing.T) {
			r, next, taken, posts := newRig(t, DefaultLimit(1<<16)), [accounts]uint64{}, 0, 0
			fill := func(now chain.Time) {
				for took := true; took; now++ {
					took = false
					for i := range 4 * accounts {
						a := i % accounts
						r.balances[key(a)] = balance
						if r.post(now, pay(a, next[a])) == nil {
							next[a], took, posts = next[a]+1, true, posts+1
						}
					}
				}
			}
			fill(0)
			for second := range chain.Time(seconds) {
				now := 1000 * (second + 1)
				if balance == 0 {
					fill(now)
				}
				taken += r.selfOwned(now+900, honest)
			}
			t.Logf("%d hostile posts; %d of %d honest payments were taken; %+v", posts, taken, honest*seconds, r.Stats())
			if taken < honest*seconds*9/10 {
				t.Error("payments that can pay at once are refused for those that never will")
			}
		})
	}
}

// A guest hands an owner the same two chains, behind a gap, after each block. In the control a client posts them.
func TestAGuestsHandOversCannotCloseTheDoor(t *testing.T) {
	slow.Test(t)
	const honest, seconds = 1000, 10
	for _, name := range []string{"control", "attack"} {
		t.Run(name, func(t *testing.T) {
			r, taken := newRig(t, DefaultLimit(1<<16)), 0
			junk := append(run(1, 1, 1<<17), run(2, 1, 1<<15)...)
			for second := range chain.Time(seconds) {
				now := 1000 * second
				if name == "attack" {
					r.hand(now, junk...)
				} else {
					for _, p := range junk {
						_ = r.post(now, p)
					}
				}
				taken += r.selfOwned(now, honest)
			}
			if taken < honest*seconds*9/10 {
				t.Errorf("%d of %d honest payments were taken", taken, honest*seconds)
			}
		})
	}
}

// A first owner with three tenths of the senders sits on each payment a little longer than on the last, in
// the hope that patience grows with it. In the control it withholds for good.
func TestADrippingOwnerCannotStretchItsOwnPatience(t *testing.T) {
	for _, name := range []string{"control", "attack"} {
		t.Run(name, func(t *testing.T) {
			r, due, posted := newRig(t, roomy), map[chain.Time][]chain.Payment{}, map[chain.Key]chain.Time{}
			var worst time.Duration
			for second := range 400 {
				now := chain.Time(1000 * second)
				for i := range 10 {
					r.submit(now, pay(10*second+i, 0))
				}
				for i := range 3 {
					posted[key(10*second+i)] = now
				}
				for rank, payments := range r.handOver(now, true) {
					for _, p := range payments {
						_, hostile := posted[p.From]
						switch {
						case !hostile || rank > 0:
							due[now+1000] = append(due[now+1000], p)
						case name == "attack":
							at := now + 1000*chain.Time(2+(second+int(p.From[7])%2*4)/8)
							due[at] = append(due[at], p)
						}
					}
				}
				for _, p := range due[now+1000] {
					if at, hostile := posted[p.From]; r.nonces[p.From] == 0 {
						if r.nonces[p.From]++; hostile {
							worst = max(worst, (now + 1000).Sub(at))
						}
					}
				}
				r.block(now + 1000)
			}
			t.Logf("the longest wait is %s", worst)
			if worst > 10*time.Second {
				t.Error("one hostile owner holds its senders up for far over 3 s")
			}
		})
	}
}

// The replay is about to bring this payment back.
func TestAnOwedPaymentIsNotReportedAsGivenUp(t *testing.T) {
	r := newRig(t, roomy)
	r.submit(0, pay(1, 0), pay(2, 0))
	r.block(1000, pay(1, 0))
	r.nonces[key(1)] = 0 // a reset
	r.reserve(pay(1, 0))
	if control := r.why(2000, pay(2, 0)); control != "" {
		t.Fatalf("the control has the reason %q", control)
	}
	if got := r.why(2000, pay(1, 0)); got != "" {
		t.Errorf("it has the reason %q", got)
	}
	if got := r.why(2000, pay(3, 0)); got != chain.ReasonGivenUp {
		t.Errorf("one that is neither here nor owed has the reason %q", got)
	}
}

// An owner with a hundredth of the stake opens one account a second. One client posts a chain of 400 openings
// first, which by age alone would have them all for ten minutes. In the control the chain has 3.
func TestOneLongChainCannotTakeEveryScarceOpening(t *testing.T) {
	for name, length := range map[string]int{"control": 3, "attack": 400} {
		t.Run(name, func(t *testing.T) {
			r, payments := newRig(t, roomy), append(run(1, 0, length), pay(2, 0))
			r.closed[key(-1)] = true
			r.Prune(0, 0)
			r.opened += 1 << 18
			r.Prune(1000, 1000)
			r.hand(1000, payments[:length]...)
			r.hand(1001, payments[length])
			for second := range chain.Time(600) {
				now := 1000 * (second + 2)
				cut := r.Cut(now, uint32(second+1), roomy, 0, Shares{0.01, 0.01}).Payments
				if slices.Contains(cut, payments[length]) {
					return
				}
				r.block(now, cut...)
			}
			t.Errorf("%d accounts were opened for one sender, and none for the honest payer", r.nonces[key(1)])
		})
	}
}

// If the rest went on to all four owners, each would spread it once the overdraft had had its turn.
func TestPaymentsBehindARationStayWithTheirOwner(t *testing.T) {
	r, payments := newRig(t, roomy), run(1, 0, 4)
	payments[1].Amount = 2 * plenty
	r.submit(0, payments...)
	r.handOver(0, true)
	r.block(1000, payments[0])
	r.Reached(10_000, true)
	expect(t, r.handOver(10_000, true)[1], payments[1])
}

// This node may leave the set before it has spread the rival.
func TestAHandedRivalOfAClientsPaymentIsHandedOn(t *testing.T) {
	r, rival := newRig(t, roomy), pay(1, 0)
	rival.Reference++
	r.submit(0, pay(1, 0))
	r.hand(0, rival)
	expect(t, r.handOver(0, true)[0], rival)
}

// A thousand funded accounts post chains behind gaps until the node refuses more. A wallet then posts 10,000 in reverse.
func TestChainsBehindGapsSoonKeepOutNoOtherThatIsOutOfOrder(t *testing.T) {
	slow.Test(t)
	const accounts = 1000
	r, honest := newRig(t, DefaultLimit(1<<16)), run(-2, 0, 10_000)
	for i := 0; r.post(0, pay(i%accounts, uint64(1+i/accounts))) == nil; i++ {
	}
	slices.Reverse(honest)
	if !slices.ContainsFunc(honest[:len(honest)/10], func(p chain.Payment) bool { return r.post(0, p) != nil }) {
		t.Fatal("the node is not crowded")
	}
	for second := range chain.Time(6) {
		r.handOver(1000*second, true)
		r.block(1000 * (second + 1))
	}
	r.submit(6000, honest...)
}

func TestAccountsBehindGapsKeepOutNoSenderThatTakesLessRoom(t *testing.T) {
	r := newRig(t, DefaultLimit(1))
	for nonce := range uint64(40) {
		for sender := range 1000 {
			_ = r.post(0, pay(10+sender, 1+nonce)) // the last are refused
		}
	}
	r.submit(0, pay(1, 0), pay(1, 50))
	if r.post(0, pay(10, 50)) == nil {
		t.Error("one of the crowd got more room")
	}
}
