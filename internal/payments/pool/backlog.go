package pool

import (
	"fmt"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// queueStands is how long a payment with its sender's next nonce must have waited
	// to show that more arrive than blocks take. A burst that clears sooner is never refused.
	queueStands = 2 * time.Second
	// congestedFor is how long after a queue last stood at its limit gaps are taken to come from refusals, and so to stay open.
	congestedFor = 10 * time.Second
	// gapFillers is how many times the backlog's limit may wait, counting those below a nonce that is held already.
	gapFillers = 3
	// leastBacklog keeps a tiny share from refusing a handful of payments.
	leastBacklog = 512
)

// A kind sorts own payments by what this node can tell of them. Each kind has its
// own quota and backlog, so that payments behind a gap can't crowd out the rest.
type kind int

const (
	// A due payment has its sender's next nonce, so only a lack of room keeps it out of a batch.
	due kind = iota
	// One that is ahead needs earlier nonces, which may be at other nodes or nowhere.
	ahead
	// A rationed one may pay no fee, or would open an account while those are scarce.
	rationed
	kinds
)

func kindOf(nonce, next uint64) kind {
	if nonce == next {
		return due
	}
	return ahead
}

// backlog is what waits.
type backlog struct {
	// waiting leaves out stuck payments. stalled counts all that have waited behind a gap as long as a queue takes to stand.
	waiting        [kinds]int
	stuck, stalled int
	// oldest is since when a payment has been due, if there is one, and filledAt when the queue was last seen to stand at its limit.
	oldest, filledAt chain.Time
	limit            int
}

func (b *backlog) note(o *ownPayment) {
	if o.stalled >= queueStands {
		b.stalled++
	}
	if o.stuck() {
		b.stuck++
		return
	}
	k := o.kind()
	if k == due && (b.waiting[due] == 0 || o.since < b.oldest) {
		b.oldest = o.since
	}
	b.waiting[k]++
}

func (b *backlog) stands(now chain.Time) bool {
	stands := b.limit > 0 && b.waiting[due] > 0 && now.Sub(b.oldest) > queueStands
	if stands && b.waiting[due]+b.waiting[ahead]+b.stuck >= b.limit {
		b.filledAt = now
	}
	return stands
}

// congested reports that nodes are likely to be refusing payments. A short queue that stands shows only a
// slow turn or a reset. Those open no gaps, and holding back payments that are ahead would cost each a block.
func (b *backlog) congested(now chain.Time) bool {
	b.stands(now)
	return b.filledAt > 0 && now.Sub(b.filledAt) < congestedFor
}

// wary reports that gaps are staying open, so a payment behind one may be spread for nothing.
func (b *backlog) wary(now chain.Time) bool {
	return b.congested(now) || (b.limit > 0 && b.stalled >= b.limit/4)
}

// LimitBacklog sets how many of each kind of payment may wait while the chain is not keeping up.
func (p *Pool) LimitBacklog(limit int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.own.backlog.limit = max(limit, leastBacklog)
}

// QueueStands reports that more payments arrive than blocks take.
func (p *Pool) QueueStands(now chain.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.own.backlog.stands(now)
}

// Pause stops the pool from taking and proposing any payments but the fallback's, or lets it go on.
func (p *Pool) Pause(paused bool) { p.paused.Store(paused) }

// Backlogged returns ErrFull if Submit would refuse a payment because the chain
// is not keeping up. A caller can then skip its signature check.
func (p *Pool) Backlogged(now chain.Time, payment *chain.Payment, id chain.Hash) error {
	p.mu.Lock()
	pressed := p.own.backlog.congested(now) || len(p.own.refused) > 0 || p.paused.Load()
	p.mu.Unlock()
	if !pressed {
		return nil
	}
	account, _, _ := p.head.Head(payment.From)
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, known := p.own.ids[id]; known || payment.Nonce < account.Nonce {
		return nil
	}
	return p.refuseBacklog(now, payment, account.Nonce)
}

var (
	errBacklog = fmt.Errorf("%w: blocks are not keeping up with this node's payments", ErrFull)
	errBehind  = fmt.Errorf("%w, and an earlier nonce of this sender's was refused or is missing; send the lowest first", errBacklog)
	errPaused  = fmt.Errorf("%w: this node's disk has no room for more until a proof is anchored or space is freed", ErrFull)
)

// A refusal is the lowest nonce of a sender's that the backlog has lately turned away.
type refusal struct {
	nonce uint64
	at    chain.Time
}

// lapsed keeps a refusal short, since its signature was never checked and the nonce may go to another node.
func (r refusal) lapsed(now chain.Time) bool { return now.Sub(r.at) > queueStands }

func (p *Pool) refuseBacklog(now chain.Time, payment *chain.Payment, next uint64) error {
	if p.paused.Load() {
		return errPaused
	}
	l := &p.own
	b, k := &l.backlog, kindOf(payment.Nonce, next)
	r, refused := l.refused[payment.From]
	if refused = refused && r.nonce >= next && !r.lapsed(now); refused && payment.Nonce > r.nonce {
		return errBehind
	}
	if b.congested(now) {
		from := l.senders[payment.From]
		// One below a nonce that is held frees payments that were already accepted.
		frees := from.count > 0 && (k == due || (payment.Nonce < from.highest && b.waiting[ahead] < gapFillers*b.limit))
		if !frees && payment.Nonce > max(next, from.runEnd) && (from.stalled || b.waiting[ahead]+b.stuck >= b.limit) {
			return errBehind
		}
		if !frees && b.stands(now) && b.waiting[k] >= b.limit {
			if payment.Nonce >= from.runEnd && len(l.refused) < p.limits.Own {
				l.refused[payment.From] = refusal{payment.Nonce, now}
			}
			return errBacklog
		}
	}
	if refused && payment.Nonce == r.nonce {
		delete(l.refused, payment.From)
	}
	return nil
}
