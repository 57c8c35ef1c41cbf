package pool

import (
	"fmt"
	"maps"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

const (
	// stuckAfter is how long a payment waits behind a gap, while blocks pass and
	// its sender's nonce stands still, before it counts as stuck.
	stuckAfter = 10 * time.Second
	// longestStep is the most that one block adds to that wait, so that a halt
	// of the whole chain makes nothing look stuck.
	longestStep = time.Second
	// fewPayments is how many a sender may hold, in any order, in a crowded pool.
	fewPayments = 16
	// rationedPerSender is how many rationed payments a sender may hold with none that can pay, not counting those in farther bands.
	rationedPerSender = 256
)

// ownList holds clients' payments in order of arrival.
type ownList struct {
	payments []ownPayment
	ids      map[chain.Hash]struct{}
	senders  map[chain.Key]sender
	turns    []turn
	pruned   chain.Time
	walks    uint32
	backlog  backlog
	// rationed counts the payments of that kind.
	rationed int
	refused  map[chain.Key]refusal
	// lastRun is this node's newest run, and recalled the last that no proposer picks from any more.
	lastRun, recalled uint32
	// relieving says that Forward takes the payments in runs too, and waryAt is when Relieve last saw cause for that.
	relieving bool
	waryAt    chain.Time
}

type ownPayment struct {
	chain.Payment
	id chain.Hash
	// since is when it arrived, or when it became due if that was later.
	since chain.Time
	// next is the sender's next nonce when last seen, and stalled is how long it has stood there.
	next    uint64
	stalled time.Duration
	// balance is the sender's when last seen.
	balance uint64
	// run is the number of the last run that it was spread in.
	run uint32
	// sent has the mark of each turn that the payment was forwarded for.
	sent uint8
	// proposed says that it is in the batch being voted on.
	proposed bool
	// rationed says that it may pay no fee, or would open an account while those are scarce.
	rationed bool
}

func (o *ownPayment) kind() kind {
	if o.rationed {
		return rationed
	}
	return kindOf(o.Nonce, o.next)
}

func (o *ownPayment) stuck() bool { return o.stalled >= stuckAfter }

type sender struct {
	count    int
	rationed bands
	// runEnd is the nonce after the sender's payments that arrived here with no gap, and can pay.
	runEnd uint64
	// highest is the highest nonce that it has had here.
	highest uint64
	// next is its next nonce at the last walk, and pace about how many a block has lately used.
	next, pace uint64
	// spent is what its payments that can pay will cost.
	spent uint64
	// stalled says that its payments here have waited behind a gap for as long as a queue takes to stand.
	stalled bool
	// tallied is the walk of the list that last worked out rationed, spent and stalled.
	tallied uint32
}

// Submit keeps a client's payment, whose signature the caller has checked, until
// its nonce is used or it expires. A crowded pool also lets go of stuck and rationed payments.
// Payments may compete for one nonce. The only error is ErrFull.
func (p *Pool) Submit(now chain.Time, payment *chain.Payment) error {
	account, exists, _ := p.head.Head(payment.From)
	next := account.Nonce
	if payment.Nonce < next || payment.ExpiredAt(now) {
		return nil
	}
	id, opens := payment.ID(p.chainID), p.opensScarce(payment)

	p.mu.Lock()
	defer p.mu.Unlock()
	if _, known := p.own.ids[id]; known {
		return nil
	}
	if err := p.refuseBacklog(now, payment, next); err != nil {
		return err
	}
	from := p.own.senders[payment.From]
	o := ownPayment{Payment: *payment, id: id, since: now, next: next, balance: account.Balance}
	o.rationed = opens || !charge(&from.spent, o.balance, payment, p.fee)
	gapless := exists && payment.Nonce == max(next, from.runEnd)
	if err := p.refuseRoom(&o, from, gapless); err != nil {
		return err
	}
	if from.count++; o.rationed {
		from.rationed.add(&o)
		p.own.rationed++
	} else if gapless {
		from.runEnd = payment.Nonce + 1
	}
	if from.count == 1 {
		from.next = next
	}
	from.highest = max(from.highest, payment.Nonce)
	p.own.senders[payment.From] = from
	p.own.ids[id] = struct{}{}
	p.own.payments = append(grow(p.own.payments, 1), o)
	p.own.backlog.note(&o)
	return nil
}

// refuseRoom shares out the pool. The less sure a payment is to pay a fee, the sooner it is
// refused, and a sender that holds little here is refused later than one that holds much.
func (p *Pool) refuseRoom(o *ownPayment, from sender, gapless bool) error {
	count, limits := len(p.own.payments), p.limits
	// The payment that unblocks the sender's others gets past the limits on its sender.
	unblocks := gapless && o.Nonce == o.next && from.count > 0 && (!o.rationed || from.rationed.asNearAs(o) == 0)
	// So do a few of the nearest, or far nonces that came first would keep them out for good.
	spare := limits.perSender() / 8
	near := o.Nonce-o.next < uint64(spare) && from.count < limits.perSender()+spare
	switch {
	case count >= limits.Own:
		return fmt.Errorf("%w: this node holds its limit of %d", ErrFull, count)
	case o.rationed && !p.hasRationFor(o, from):
		return fmt.Errorf("%w: this node holds its limit of payments that the sender's balance of %d does not cover, "+
			"or that open an account while many are being opened", ErrFull, o.balance)
	case count >= limits.crowded() && (!gapless || o.rationed) && (from.count >= fewPayments || count >= limits.Own-limits.Own/4):
		return fmt.Errorf("%w: this node has room only for payments in nonce order that can pay, and the sender's next is %d",
			ErrFull, max(o.next, from.runEnd))
	case from.count >= limits.perSender() && !unblocks && !near:
		return fmt.Errorf("%w: this node holds %d from this sender, whose next nonce is %d", ErrFull, from.count, o.next)
	}
	return nil
}

// hasRationFor keeps half of the room for rationed payments for the first of each sender that has money, and for
// its next nonce. A payment is refused only for those of its sender's that are about as near, which don't wait for it.
func (p *Pool) hasRationFor(o *ownPayment, from sender) bool {
	room, held, asNear := p.limits.Own/8, from.rationed.all(), from.rationed.asNearAs(o)
	switch {
	case o.balance >= p.fee && (held == 0 || (o.Nonce == o.next && asNear == 0)):
	case o.Nonce-o.next < rationedPerSender:
		room /= 2
	default:
		room = room * 3 / 8
	}
	return p.own.rationed < room && asNear < rationedPerSender+(from.count-held)/paidPerRationed
}

// Full reports whether Submit would refuse any new payment, so that a caller can
// skip its signature check.
func (p *Pool) Full() bool {
	own, _ := p.Len()
	return own >= p.limits.Own
}

// Holds reports whether a client's payment is still waiting here.
func (p *Pool) Holds(id chain.Hash) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, known := p.own.ids[id]
	return known
}

func (l Limits) perSender() int { return max(1, l.Own/4) }
func (l Limits) crowded() int   { return l.Own - 3*l.Own/8 }

func (p *Pool) pruneOwn(now chain.Time) (used int) {
	accounts := p.ownAccounts(view(p, &p.own.payments))

	p.mu.Lock()
	defer p.mu.Unlock()
	step := min(max(now.Sub(p.own.pruned), 0), longestStep)
	p.own.pruned = now
	surplus := 0
	if len(p.own.payments) >= p.limits.crowded() {
		surplus = len(p.own.payments) - p.limits.Own/2
	}
	p.own.payments = filter(p.own.payments, func(i int, o *ownPayment) bool {
		if i >= len(accounts) {
			return true
		}
		next, exists := accounts[i].Nonce, accounts[i].Nonce != ledger.NoAccount
		if !exists {
			next = 0
		}
		if o.Nonce < next {
			used++
			p.own.forget(o)
			return false
		}
		o.balance = accounts[i].Balance
		if next < o.next {
			p.own.endRun(o.From, next) // a reset opened a gap before the run
		}
		if next != o.next && next == o.Nonce {
			o.since = now
		}
		if next != o.next || (exists && p.own.reachable(o, next)) {
			o.next, o.stalled = next, 0
		} else {
			o.stalled += step
		}
		if o.ExpiredAt(now) || (surplus > 0 && (o.stuck() || (o.rationed && o.Nonce != next))) {
			surplus--
			p.own.endRun(o.From, o.Nonce)
			p.own.forget(o)
			return false
		}
		return true
	})
	p.tallyOwn()
	maps.DeleteFunc(p.own.refused, func(_ chain.Key, r refusal) bool { return r.lapsed(now) })
	p.own.rescan()
	return used
}

// tallyOwn works out afresh which payments can pay, since balances change under them.
func (p *Pool) tallyOwn() {
	l := &p.own
	l.walks++
	l.backlog, l.rationed = backlog{limit: l.backlog.limit, filledAt: l.backlog.filledAt}, 0
	for i := range l.payments {
		o := &l.payments[i]
		from := l.senders[o.From]
		if from.tallied != l.walks {
			from = sender{count: from.count, runEnd: from.runEnd, highest: from.highest, tallied: l.walks,
				next: o.next, pace: max(from.pace/2, o.next-min(o.next, from.next))}
		}
		if o.rationed = p.opensScarce(&o.Payment) || !charge(&from.spent, o.balance, &o.Payment, p.fee); o.rationed {
			from.runEnd = min(from.runEnd, o.Nonce)
			from.rationed.add(o)
			l.rationed++
		}
		from.stalled = from.stalled || o.stalled >= queueStands
		l.senders[o.From] = from
		l.backlog.note(o)
	}
}

// rescan makes Forward look again at the payments that it passed over.
func (l *ownList) rescan() {
	for i := range l.turns {
		l.turns[i].scanned = 0
	}
}

// reachable reports whether o is known to wait on no payment outside this pool.
func (l *ownList) reachable(o *ownPayment, next uint64) bool {
	return o.Nonce == next || o.Nonce < l.senders[o.From].runEnd
}

func (l *ownList) endRun(key chain.Key, gap uint64) {
	from := l.senders[key]
	from.runEnd = min(from.runEnd, gap)
	l.senders[key] = from
}

func (l *ownList) forget(o *ownPayment) {
	delete(l.ids, o.id)
	from := l.senders[o.From]
	if from.count--; from.count == 0 {
		delete(l.senders, o.From)
	} else {
		l.senders[o.From] = from
	}
}
