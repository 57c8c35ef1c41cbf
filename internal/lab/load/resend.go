package load

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/api"
)

const (
	// blockPatience is how long a wallet waits for a block before it sends the payment
	// to another node. It doubles after every second node that took it.
	blockPatience = 2 * time.Second
	maxDoublings  = 3
	// retryGap is the first pause after a refusal, and the agenda's tick.
	retryGap = 50 * time.Millisecond
	// When the whole cluster is slow, a copy on another node only adds to its work. So
	// a payment that a live node holds, and that was not passed over, is spared for a while.
	spareFor  = 500 * time.Millisecond
	maxSpared = 30
	// strandedPerNode bounds the stranded payments in unanswered posts. With more, slow nodes or a slow client would time them all out.
	strandedPerNode = 4 * api.MaxPayments
	// inBacklog is the retry tick of a payment that is overdue already.
	inBacklog = math.MaxUint32
)

// An agenda files payments under the tick at which they need attention. The tracker's lock guards it.
type agenda struct {
	next       uint32
	overdue    map[uint32][]uint32
	duplicates map[uint32][]uint32
	backlog    backlog
	// spares says that a held payment is spared while the whole cluster is slow.
	spares bool
	// stranded are overdue because their node is gone or silent. Separate wallets would each go elsewhere at once, so no share holds them back.
	stranded oldestFirst
	// isShunned tells a node that is known to fail, which it takes no budget to leave.
	isShunned func(node int) bool
}

func newAgenda(habits Habits, roster *roster) agenda {
	a := agenda{isShunned: roster.shunned, overdue: map[uint32][]uint32{}, duplicates: map[uint32][]uint32{}, backlog: &oldestFirst{}, spares: true}
	if habits.AnyOrder {
		a.backlog, a.spares = &anyOrder{}, false
	}
	return a
}

func (a *agenda) tick(at time.Duration) uint32 { return max(uint32(max(at, 0)/retryGap), a.next) }

// watch replaces the time at which a payment is overdue.
func (a *agenda) watch(number uint32, s *slot, at time.Duration) {
	s.retryTick, s.hedges = a.tick(at), false
	a.overdue[s.retryTick] = append(a.overdue[s.retryTick], number)
}

// repeat plans a duplicate, which is sent even if the payment has committed.
func (a *agenda) repeat(number uint32, at time.Duration) {
	a.duplicates[a.tick(at)] = append(a.duplicates[a.tick(at)], number)
}

// hasten makes all that a node was given overdue now.
func (a *agenda) hasten(node int, now time.Duration, slotOf func(uint32) *slot) {
	var given []uint32
	for tick, numbers := range a.overdue {
		for _, number := range numbers {
			if s := slotOf(number); !s.seen && s.retryTick == tick && int(s.node) == node {
				given = append(given, number)
			}
		}
	}
	for _, number := range given {
		slotOf(number).held, slotOf(number).stranded = false, true
		a.watch(number, slotOf(number), now)
	}
}

// advance moves the payments that have become overdue to the backlog, and returns the duplicates that are due.
func (a *agenda) advance(now time.Duration, h *hedging, slotOf func(uint32) *slot) (duplicates []uint32) {
	for ; time.Duration(a.next)*retryGap <= now; a.next++ {
		for _, number := range a.overdue[a.next] {
			switch s := slotOf(number); {
			case s.seen || s.gaveUp || s.retryTick != a.next:
			case s.hedges && !s.stranded && (!h.isPrompt() || !a.isShunned(int(s.node)) && !h.budgetOf(s).Spend()):
				a.watch(number, s, now+max(blockPatience-h.commit.Limit(), retryGap))
			case s.stranded, s.hedges:
				s.retryTick = inBacklog
				a.stranded.push(number)
			case a.spares && s.held && s.spared < maxSpared && !passedOver(number, slotOf):
				s.spared++
				a.watch(number, s, now+spareFor)
			default:
				s.retryTick = inBacklog
				a.backlog.push(number)
			}
		}
		duplicates = append(duplicates, a.duplicates[a.next]...)
		delete(a.overdue, a.next)
		delete(a.duplicates, a.next)
	}
	return duplicates
}

// passedOver reports whether the cluster has committed a fair share of the payments sent just before and after one.
func passedOver(number uint32, slotOf func(uint32) *slot) bool {
	const each, enough = 8, 4
	seen := 0
	for other := max(number, each) - each; other <= number+each; other++ {
		if slotOf(other).seen {
			seen++
		}
	}
	return seen >= enough
}

// take returns up to limit overdue payments.
func (a *agenda) take(limit int, slotOf func(uint32) *slot) []uint32 {
	return a.takeFrom(a.backlog, limit, slotOf)
}

// takeStranded is take for the stranded ones.
func (a *agenda) takeStranded(limit int, slotOf func(uint32) *slot) []uint32 {
	return a.takeFrom(&a.stranded, limit, slotOf)
}

func (a *agenda) takeFrom(b backlog, limit int, slotOf func(uint32) *slot) (numbers []uint32) {
	for len(numbers) < limit {
		number, ok := b.pop()
		if !ok {
			break
		}
		if a.claim(slotOf(number)) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// claim reports whether a payment is still waiting to be sent again, and notes that it no longer is.
func (a *agenda) claim(s *slot) bool {
	if s.seen || s.gaveUp || s.retryTick != inBacklog {
		return false
	}
	s.retryTick = a.next
	return true
}

// resendAll sends overdue payments and duplicates until ctx ends.
func (r *run) resendAll(ctx context.Context) {
	var allowed float64
	var unanswered atomic.Int64
	for last := r.now() - time.Hour; pause(ctx, retryGap); {
		var stranded, overdue, duplicates []uint32
		r.with(func() {
			now := r.now()
			_, phase := r.Plan.Due(r.record.Sent)
			rate := r.retryRate(r.Plan.Phases[phase], r.Plan.parts())
			allowed = min(allowed+rate*(now-last).Seconds(), rate*blockPatience.Seconds())
			last = now
			r.giveUp(now)
			duplicates = r.agenda.advance(now, r.hedging, r.slot)
			if up := r.roster.countUp(); up > 0 {
				overdue = r.agenda.take(int(allowed), r.slot)
				stranded = r.agenda.takeStranded(strandedPerNode*up-int(unanswered.Load()), r.slot)
			}
			allowed -= float64(len(overdue))
			r.record.Traffic.Resends += len(stranded) + len(overdue)
			r.record.Traffic.Duplicates += len(duplicates)
		})
		unanswered.Add(int64(len(stranded)))
		for node, some := range r.assign(r.signAgain(stranded)).posts {
			r.tasks.Go(func() {
				r.post(ctx, node, some, true)
				unanswered.Add(-int64(len(some)))
			})
		}
		r.deliver(ctx, r.signAgain(overdue))
		r.scatter(ctx, r.signAgain(duplicates))
	}
}

// giveUp ends the resending of payments that are too old. It needs the lock.
func (r *run) giveUp(now time.Duration) {
	for ; r.GiveUp > 0 && r.aged < r.record.Sent; r.aged++ {
		if due, _ := r.Plan.Due(r.aged); now < due+r.GiveUp {
			return
		}
		if s := r.slot(uint32(r.aged)); !s.seen {
			s.gaveUp = true
			r.forsaken++
			r.record.Traffic.GaveUp++
		}
	}
}

// refused plans a payment's next try, as the node advises if the client is careful. It needs the lock.
func (r *run) refused(p *signed, s *slot, cause *api.Error, now time.Duration) {
	delay := min(retryGap<<s.refusals, blockPatience)
	s.held, s.refusals = false, min(s.refusals+1, 10)
	if r.AnyOrder {
		r.agenda.watch(p.number, s, now+delay/2+rand.N(delay))
		return
	}
	at := now + cmp.Or(time.Duration(cause.RetryAfterMS)*time.Millisecond, delay)
	r.agenda.watch(p.number, s, at)
	if cause.SendFirst == nil || *cause.SendFirst >= p.payment.Nonce {
		return
	}
	back := p.payment.Nonce - *cause.SendFirst
	number, found := r.findUnpaid(order{s.sender, s.nonce - uint32(back)})
	if !found || back > uint64(s.nonce) {
		return
	}
	first := r.slot(number)
	s.pinned = true
	first.node, first.pinned, first.held = s.node, true, false
	if first.retryTick != inBacklog && first.retryTick > r.agenda.tick(at) {
		r.agenda.watch(number, first, at)
	}
}

// signAgain rebuilds payments that were sent before, or their respends.
func (r *run) signAgain(numbers []uint32) []signed {
	orders := make([]order, len(numbers))
	r.with(func() {
		for i, number := range numbers {
			orders[i] = r.slot(number).order
		}
	})
	return r.purse.sign(numbers, orders)
}
