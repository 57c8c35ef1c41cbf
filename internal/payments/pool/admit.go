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
	kinds
)

func kindOf(nonce, next uint64) kind {
	if nonce == next {
		return due
	}
	return ahead
}

// backlog is what waits, leaving out stuck payments.
type backlog struct {
	waiting [kinds]int
	// oldest is when the oldest due payment arrived, if there is one.
	oldest chain.Time
	limit  int
}

func (b *backlog) note(o *ownPayment) {
	k := o.kind()
	if k == due && b.waiting[due] == 0 {
		b.oldest = o.arrived
	}
	b.waiting[k]++
}

func (b *backlog) stands(now chain.Time) bool {
	return b.limit > 0 && b.waiting[due] > 0 && now.Sub(b.oldest) > queueStands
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

// Backlogged returns ErrFull if Submit would refuse a payment because the chain
// is not keeping up. A caller can then skip its signature check.
func (p *Pool) Backlogged(now chain.Time, payment *chain.Payment, id chain.Hash) error {
	if !p.QueueStands(now) {
		return nil
	}
	next, _ := p.head.HeadNonce(payment.From)
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, known := p.own.ids[id]; known || payment.Nonce < next {
		return nil
	}
	return p.own.refuseBacklog(now, payment, next)
}

var errBacklog = fmt.Errorf("%w: blocks are not keeping up with this node's payments", ErrFull)

func (l *ownList) refuseBacklog(now chain.Time, payment *chain.Payment, next uint64) error {
	b, k := &l.backlog, kindOf(payment.Nonce, next)
	if !b.stands(now) || b.waiting[k] < b.limit {
		return nil
	}
	if k == due && l.senders[payment.From].count > 0 {
		return nil // it frees payments that were already accepted
	}
	return errBacklog
}
