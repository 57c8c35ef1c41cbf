package pool

import (
	"fmt"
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
)

// ownList holds clients' payments in order of arrival.
type ownList struct {
	payments []ownPayment
	ids      map[chain.Hash]struct{}
	senders  map[chain.Key]sender
	turns    []turn
	pruned   chain.Time
	backlog  backlog
}

type ownPayment struct {
	chain.Payment
	id      chain.Hash
	arrived chain.Time
	// next is the sender's next nonce when last seen, and stalled is how long it has stood there.
	next    uint64
	stalled time.Duration
	// sent has the mark of each turn that the payment was forwarded for.
	sent uint8
	// proposed says that it is in the batch being voted on.
	proposed bool
}

func (o *ownPayment) kind() kind  { return kindOf(o.Nonce, o.next) }
func (o *ownPayment) stuck() bool { return o.stalled >= stuckAfter }

type sender struct {
	count int
	// runEnd is the nonce after the sender's payments that arrived here with no gap.
	runEnd uint64
}

// Submit keeps a client's payment, whose signature the caller has checked, until
// its nonce is used or it expires. A crowded pool also lets go of stuck payments.
// Payments may compete for one nonce. The only error is ErrFull.
func (p *Pool) Submit(now chain.Time, payment *chain.Payment) error {
	next, exists := p.head.HeadNonce(payment.From)
	if payment.Nonce < next || payment.ExpiredAt(now) {
		return nil
	}
	id := payment.ID(p.chainID)

	p.mu.Lock()
	defer p.mu.Unlock()
	if _, known := p.own.ids[id]; known {
		return nil
	}
	if err := p.own.refuseBacklog(now, payment, next); err != nil {
		return err
	}
	from := p.own.senders[payment.From]
	gapless := exists && payment.Nonce == max(next, from.runEnd)
	switch count := len(p.own.payments); {
	case count >= p.limits.Own:
		return fmt.Errorf("%w: this node holds its limit of %d", ErrFull, count)
	case count >= p.limits.crowded() && !gapless:
		return fmt.Errorf("%w: this node has room only for payments in nonce order, and the sender's next is %d",
			ErrFull, max(next, from.runEnd))
	case from.count >= p.limits.perSender() && (!gapless || payment.Nonce != next):
		// The payment that unblocks the sender's others always gets past this limit.
		return fmt.Errorf("%w: this node holds %d from this sender, whose next nonce is %d", ErrFull, from.count, next)
	}
	from.count++
	if gapless {
		from.runEnd = payment.Nonce + 1
	}
	p.own.senders[payment.From] = from
	p.own.ids[id] = struct{}{}
	p.own.payments = append(grow(p.own.payments, 1), ownPayment{Payment: *payment, id: id, arrived: now, next: next})
	p.own.backlog.note(&p.own.payments[len(p.own.payments)-1])
	return nil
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
func (l Limits) crowded() int   { return l.Own - l.Own/4 }

func (p *Pool) pruneOwn(now chain.Time) (used int) {
	nonces := p.ownNonces(view(p, &p.own.payments))

	p.mu.Lock()
	defer p.mu.Unlock()
	step := min(max(now.Sub(p.own.pruned), 0), longestStep)
	p.own.pruned = now
	surplus := 0
	if len(p.own.payments) >= p.limits.crowded() {
		surplus = len(p.own.payments) - p.limits.Own/2
	}
	p.own.payments = filter(p.own.payments, func(i int, o *ownPayment) bool {
		if i >= len(nonces) {
			return true
		}
		next, exists := nonces[i], nonces[i] != ledger.NoAccount
		if !exists {
			next = 0
		}
		if o.Nonce < next {
			used++
			p.own.forget(o)
			return false
		}
		if next < o.next {
			p.own.endRun(o.From, next) // a reset opened a gap before the run
		}
		if next != o.next || (exists && p.own.reachable(o, next)) {
			o.next, o.stalled = next, 0
		} else {
			o.stalled += step
		}
		if o.ExpiredAt(now) || (o.stuck() && surplus > 0) {
			surplus--
			p.own.endRun(o.From, o.Nonce)
			p.own.forget(o)
			return false
		}
		return true
	})
	p.own.backlog.waiting = [kinds]int{}
	for i := range p.own.payments {
		if o := &p.own.payments[i]; !o.stuck() {
			p.own.backlog.note(o)
		}
	}
	p.own.rescan()
	return used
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
