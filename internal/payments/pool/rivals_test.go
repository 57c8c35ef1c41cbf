package pool

import (
	"math/rand/v2"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
)

func void(p chain.Payment) chain.Payment {
	p.To, p.Amount, p.Reference = p.From, 0, 0
	return p
}

func voids(payments []chain.Payment) (cancels []chain.Payment) {
	for _, p := range payments {
		cancels = append(cancels, void(p))
	}
	return cancels
}

func TestAVoidBeatsItsPaymentInAnyOrderOfArrival(t *testing.T) {
	old := pay(1, 1)
	steps := []func(*rig, chain.Time){
		func(r *rig, now chain.Time) { r.hand(now, old) },
		func(r *rig, now chain.Time) { r.submit(now, old) },
		func(r *rig, now chain.Time) { r.submit(now, rival(old)) },
		func(r *rig, now chain.Time) { r.deliver(now, Delivery{At: now, Notice: true}, void(old)) },
		func(r *rig, now chain.Time) { r.hand(now, old) },
	}
	for seed := range uint64(200) {
		r := newRig(t, roomy)
		for now, step := range rand.New(rand.NewPCG(seed, 0)).Perm(len(steps)) {
			steps[step](r, chain.Time(now))
			r.checkBooks()
		}
		expect(t, r.linedUp(9, pay(1, 0), old), pay(1, 0), void(old))
		r.hand(9, pay(1, 0))
		expect(t, r.cut(9, 10), pay(1, 0), void(old))
	}
}

func TestACancelledPaymentDoesNotComeBackWhenItsVoidExpires(t *testing.T) {
	r, brief := newRig(t, roomy), void(pay(1, 1))
	brief.Expires = 5
	r.submit(0, pay(1, 1), brief)
	if reason := r.why(0, pay(1, 1)); reason != "" {
		t.Errorf("the reason %q asks its client to post it again", reason)
	}
	r.block(6000, pay(1, 0))
	expect(t, r.handOver(6000, true)[0])
}

func TestOfTwoVoidsTheLongerLivedStays(t *testing.T) {
	r, brief := newRig(t, roomy), void(pay(1, 0))
	brief.Expires = 5
	r.hand(0, brief, void(pay(1, 0)), brief)
	r.submit(0, brief)
	r.block(6000)
	expect(t, r.cut(6000, 10), void(pay(1, 0)))
}

// The queue is as full as a chain can make it, and another sender has had all the rivals that a block allows.
func TestNoLimitKeepsOutAVoidThatCancels(t *testing.T) {
	const limit = 8 * mostReplaced
	door, owner, payments := newRig(t, limit), newRig(t, limit), run(1, 1, 2*limit)
	for _, p := range run(2, 1, mostReplaced) {
		door.submit(0, p, rival(p))
		owner.hand(0, p, rival(p))
	}
	owner.hand(0, payments...)
	payments = slices.DeleteFunc(payments, func(p chain.Payment) bool { return door.post(0, p) != nil })
	posted := door.Stats().Posted
	door.submit(0, voids(payments)...)
	if door.Stats().Posted > posted {
		t.Errorf("voids took the clients' room from %d to %d", posted, door.Stats().Posted)
	}
	owner.hand(0, append(voids(payments), pay(1, 0))...)
	expect(t, owner.cut(0, roomy)[1:][:len(payments)], voids(payments)...)
}

func TestAFloodOfVoidsGoesOnlyToOwnersAndItsRestToAll(t *testing.T) {
	const count, most, mostVoids, others, owners = 90, 90, 10, 9, 3
	r, w := newRig(t, roomy), &web{nodes: make([]*rig, 1+others)}
	tell := func(now chain.Time, want int) []letter {
		t.Helper()
		w.letters = nil
		r.Tell(now, most, mostVoids, post{w, 0})
		if len(w.letters) != want {
			t.Fatalf("at %d ms it sent %d, want %d", now, len(w.letters), want)
		}
		return w.letters
	}
	cancels := voids(run(1, 0, count))
	r.submit(0, cancels...)
	tell(0, count*owners)
	repeated := map[uint64]bool{}
	for beat := range chain.Time(count * owners / most) {
		for _, l := range tell(2000+beat, most) {
			repeated[l.payment.Nonce] = true
		}
	}
	if len(repeated) != count {
		t.Errorf("%d were repeated", len(repeated))
	}
	r.block(2100, cancels[:count-mostVoids]...)
	tell(2100, mostVoids*others)
	tell(2200, 0)
}

func TestOfOtherRivalsTheLastToComeWinsWhicheverIsCheckedFirst(t *testing.T) {
	r, old := newRig(t, roomy), pay(1, 0)
	r.deliver(5, Delivery{At: 2, Notice: true}, rival(old))
	r.deliver(5, Delivery{At: 1}, old)
	expect(t, r.cut(5, 10), rival(old))
}

func TestANoticeIsNotSpread(t *testing.T) {
	r := newRig(t, roomy)
	r.deliver(0, Delivery{Notice: true}, void(pay(1, 0)))
	expect(t, r.cut(0, 10))
}

func TestOfOffersBehindAGapAVoidWinsAndThenTheLast(t *testing.T) {
	offers := []chain.Payment{pay(1, 1), void(pay(1, 1)), rival(pay(1, 1)), pay(1, 2), rival(pay(1, 2)), pay(1, 3), pay(1, 0)}
	expect(t, newRig(t, roomy).linedUp(0, offers...), pay(1, 0), void(pay(1, 1)), rival(pay(1, 2)), pay(1, 3))
}

// A web is pools on one ledger, of which the first four own every sender. Its dice delay, reorder and lose what they send.
type web struct {
	t     *testing.T
	dice  *rand.Rand
	nodes []*rig
	now   chain.Time
	// inOrder keeps each link's messages so, and loss is the chance that one never comes.
	inOrder bool
	loss    float64
	letters []letter
	// spread is all that has been cut or offered with no gap before it.
	spread []chain.Payment
}

type letter struct {
	from, to int
	notice   bool
	payment  chain.Payment
}

// post is one node's view of a web.
type post struct {
	*web
	self int
}

func (p post) Hand(payment *chain.Payment, _ chain.Key, rank int) (Owner, bool) {
	if rank >= 4 {
		return Owner{}, false
	}
	if rank != p.self {
		p.letters = append(p.letters, letter{p.self, rank, false, *payment})
	}
	return Owner{Key: chain.Key{byte(rank)}, Rank: rank, IsSelf: rank == p.self}, true
}

func (post) Share(chain.Key) (int, Health) { return ownersShare, Able }

func (post) Batch() int { return roomy }

func (p post) Tell(payment *chain.Payment, peers []chain.Key, also Audience) (sent int) {
	for to := range p.nodes {
		if to != p.self && (slices.Contains(peers, chain.Key{byte(to)}) || also == AllValidators || (also == ItsOwners && to < 4)) {
			p.letters, sent = append(p.letters, letter{p.self, to, true, *payment}), sent+1
		}
	}
	return sent
}

// run plays some seconds, in each of which one node's run or offers make the block.
func (w *web) run(seconds int) {
	for range 2 * seconds {
		w.now += 500
		for i, n := range w.nodes {
			n.HandOver(w.now, WayOf(w.dice.IntN(2) == 0), roomy, post{w, i})
			n.Tell(w.now, roomy, roomy, post{w, i})
			n.checkBooks()
		}
		w.carry()
		var block []chain.Payment
		for _, i := range w.dice.Perm(len(w.nodes)) {
			n := w.nodes[i]
			offered := n.linedUp(w.now, n.offers(false)...)
			for _, payments := range [][]chain.Payment{n.cut(w.now, roomy), offered} {
				if w.spread = append(w.spread, payments...); block == nil && len(payments) > 0 {
					block = payments
				}
			}
		}
		w.nodes[0].commit(block)
		for _, n := range w.nodes {
			n.block(w.now)
			n.Recall(w.now, n.runs)
		}
	}
}

func (w *web) carry() {
	letters, held := w.letters, map[[2]int]bool{}
	if w.letters = nil; !w.inOrder {
		w.dice.Shuffle(len(letters), func(i, j int) { letters[i], letters[j] = letters[j], letters[i] })
	}
	for i, l := range letters {
		switch link := [2]int{l.from, l.to}; {
		case held[link] || (w.loss > 0 && w.dice.IntN(4) == 0):
			w.letters, held[link] = append(w.letters, l), w.inOrder
		case w.dice.Float64() >= w.loss:
			w.nodes[l.to].deliver(w.now, Delivery{chain.Key{byte(l.from)}, w.now + chain.Time(499*i/len(letters)), l.notice}, l.payment)
		}
	}
}

// A payment waits behind a gap that closes step by step, so it wanders among its owners. A void may be posted at any
// node and time, with copies of the payment before and after. Any other rival is posted where the payment was.
func TestTheWinningRivalIsSpreadInAnyOrderOfDelivery(t *testing.T) {
	const last = 8
	for seed := range uint64(300) {
		cancels := seed%3 > 0
		w := &web{t: t, dice: rand.New(rand.NewPCG(seed, 2)), inOrder: !cancels, loss: 0.3}
		for range 7 {
			n := newRig(t, roomy)
			if w.nodes = append(w.nodes, n); len(w.nodes) > 1 {
				n.nonces = w.nodes[0].nonces
			}
		}
		anywhere := func() *rig { return w.nodes[w.dice.IntN(len(w.nodes))] }
		old, home, next := pay(1, last), anywhere(), uint64(0)
		wander := func() {
			for range w.dice.IntN(3) {
				anywhere().submit(w.now, pay(1, next))
				next++
				w.run(w.dice.IntN(6))
			}
		}
		home.submit(w.now, old)
		wander()
		winner := rival(old)
		if cancels {
			anywhere().submit(w.now, old)
			winner, home = void(old), anywhere()
		}
		wander()
		home.submit(w.now, winner)
		wander()
		if cancels {
			anywhere().submit(w.now, old)
		}
		w.run(w.dice.IntN(4))
		w.loss = 0
		w.run(8)
		late := anywhere()
		for ; next < last; next++ {
			late.submit(w.now, pay(1, next))
		}
		if cancels {
			late.submit(w.now, old) // as a stopped payroll would, if it were run again
		}
		for second := 0; w.nodes[0].nonces[old.From] <= last; second++ {
			if w.run(1); second == 200 {
				t.Fatalf("seed %d never paid", seed)
			}
		}
		if slices.Contains(w.spread, old) || !slices.Contains(w.spread, winner) {
			t.Errorf("seed %d spread the payment that was replaced; by a void is %t", seed, cancels)
		}
	}
}

func TestARivalStandsInForAPaymentInARunWhileItsOwnerHasTheRation(t *testing.T) {
	r := newRig(t, roomy)
	spread := run(1, 0, 3000)
	r.hand(0, spread...)
	expect(t, r.cut(0, len(spread)), spread...)
	standIns := func() (all []chain.Payment) {
		for _, encoded := range r.StandIns(3) {
			for one := range slices.Chunk(encoded.Payments, chain.PaymentSize) {
				all = append(all, chain.DecodePayment(one))
			}
		}
		return all
	}
	r.hand(1, rival(spread[1]), rival(spread[2]), rival(spread[3]))
	r.hand(2, rival(rival(spread[2])), void(spread[3]))
	expect(t, standIns(), rival(spread[1]), rival(rival(spread[2])))

	saved := int(r.cuts.saved.overdrafts)
	for _, overdraft := range spread[10 : 10+saved+5] {
		overdraft.Amount = 1 << 60
		r.hand(3, overdraft)
	}
	for range 2 {
		if got := len(standIns()); got != 2+saved {
			t.Errorf("%d stand in, with a ration of %d overdrafts", got, saved)
		}
	}
	r.Recall(4, r.cuts.standIns[0].in)
	expect(t, standIns())
}
