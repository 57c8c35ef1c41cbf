package pool

import (
	"errors"
	"fmt"
	"math"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// ErrFull means that there is no room for a payment now. It may be sent again.
var ErrFull = errors.New("too many payments are waiting at this node")

// A Refusal is an ErrFull with advice for the client.
type Refusal struct {
	// SendFirst is the sender's lowest nonce that is neither used nor here. It means nothing for an order.
	SendFirst uint64
	// RetryAfter is about how long payments are waiting for a block.
	RetryAfter time.Duration
}

func (r *Refusal) Error() string {
	return fmt.Sprintf("%s; the nonce to send first is %d", ErrFull, r.SendFirst)
}

func (r *Refusal) Unwrap() error { return ErrFull }

// horizon is how far ahead of its sender's next nonce a payment may be. In the second half of a queue it halves with
// each equal step, so the tails of chains are refused first, and the last of the room is for whatever closes a gap.
func horizon(waiting, limit int) uint64 {
	switch {
	case waiting >= limit:
		return 0
	case waiting < limit/2:
		return math.MaxUint64
	}
	return uint64(math.Pow(float64(limit), 2*float64(limit-waiting)/float64(limit)))
}

// withinHorizon spares most payments the power.
func withinHorizon(ahead uint64, waiting, limit int) bool {
	return waiting < limit && (ahead == 0 || ahead < horizon(waiting, limit))
}

// Full reports that Submit would refuse nearly any payment.
func (p *Pool) Full() bool {
	stats := p.Stats()
	return stats.Posted >= stats.Room
}

// Screen spares a crowded node the checks of signatures, since it is mostly sent what it must refuse or has already.
// It gives a payment the *Refusal that SubmitLot would, or reports that this very one has been checked.
// It skips those that have a refusal already.
func (p *Pool) Screen(now chain.Time, lot ledger.Lot, refusals []error) (checked []bool) {
	checked = make([]bool, lot.Len())
	if stats := p.Stats(); stats.Waiting < stats.Room/2 && !p.Paused() {
		return checked
	}
	p.visit(lot, func(i int, a *arrival) {
		switch {
		case refusals[i] != nil:
		case isOrder(a.Payment):
			checked[i], refusals[i] = p.screenOrder(a)
		default:
			checked[i], refusals[i] = p.screenByNonce(now, a)
		}
	})
	return checked
}

func (p *Pool) screenByNonce(now chain.Time, a *arrival) (checked bool, err error) {
	if e := a.held(); e != nil {
		return e.Signature == a.Signature, nil // a payment's ID leaves its signature out
	}
	if a.Nonce < a.nextNonce() {
		return false, nil
	}
	return false, p.refuse(now, a)
}

func (a *arrival) nextNonce() uint64 { return orEmpty(a.its.Account).Nonce }

func (p *Pool) refuse(now chain.Time, a *arrival) error {
	top, payment, next := a.top, a.Payment, a.nextNonce()
	hasRoom := (top.isCancelledBy(payment) && top.posted) || withinHorizon(p.placeInChain(a), p.counts.Posted, p.limit)
	if hasRoom && p.takesRival(now, top, payment) && !p.Paused() {
		return nil
	}
	if a.sender != nil {
		next = max(next, a.sender.gap)
	}
	return &Refusal{SendFirst: min(next, payment.Nonce), RetryAfter: p.retryAfter()}
}

// placeInChain is a payment's distance from its sender's next nonce. While payments don't queue for blocks, the
// crowd is of those that can't pay, so a sender that takes less room than theirs may post in any order.
func (p *Pool) placeInChain(a *arrival) uint64 {
	distance, held := a.Nonce-a.nextNonce(), 0
	if !p.yieldsToNearer() {
		return distance
	}
	if a.sender != nil {
		held = a.sender.waiting.len()
	}
	return min(distance, uint64(held)+1)
}

func (p *Pool) retryAfter() time.Duration { return min(max(p.handovers.wait/2, Patience/4), Patience) }

// find looks at an entry and those beneath it.
func (e *entry) find(id chain.Hash) *entry {
	for e != nil && e.id != id {
		e = e.beneath
	}
	return e
}

// SubmitLot keeps each of some clients' payments until its nonce is used, it expires, a void cancels it, or the node gives it up.
// It skips those that have a refusal already, and gives a *Refusal to those that it has no room for.
func (p *Pool) SubmitLot(now chain.Time, lot ledger.Lot, refusals []error) {
	p.visit(lot, func(i int, a *arrival) {
		switch {
		case refusals[i] != nil:
		case isOrder(a.Payment):
			refusals[i] = p.submitOrder(now, a)
		default:
			refusals[i] = p.submitByNonce(now, a)
		}
	})
}

// Submit is SubmitLot for one payment.
func (p *Pool) Submit(now chain.Time, payment *chain.Payment, id chain.Hash) error {
	var refusal [1]error
	p.SubmitLot(now, ledger.LotOf(payment, id), refusal[:])
	return refusal[0]
}

func (p *Pool) submitByNonce(now chain.Time, a *arrival) error {
	if a.Nonce < a.nextNonce() || p.expired(a.Payment, now) {
		return nil
	}
	e := a.held()
	if e == nil {
		if err := p.refuse(now, a); err != nil {
			return err
		}
		if p.outranks(now, a.top, a.Payment, math.MaxInt64) {
			p.replaced++
			p.keepForClient(now, a.top) // as if it had come second, since its own node may have restarted
			return nil
		}
		e = p.insert(now, a)
		if a.top != nil {
			p.succeed(e, a.top)
		}
		p.settleGain(e.sender)
	} else if !e.posted && !e.aside && a.Nonce-a.nextNonce() >= horizon(p.counts.Posted, p.limit) {
		return p.refuse(now, a) // what it holds as an owner would take the clients' room too
	}
	p.keepForClient(now, e)
	return nil
}

func (p *Pool) keepForClient(now chain.Time, e *entry) {
	if !e.posted {
		p.notePosted(e)
	}
	p.publishVoid(e)
	p.answerFor(now, e)
}

// answerFor has a payment handed on until its nonce is used, if it is a client's or has taken the place of one.
// Owning it is not enough, since this node may cease to spread.
func (p *Pool) answerFor(now chain.Time, e *entry) {
	if e.mark == 0 && (isOrder(&e.Payment) || e == e.sender.at(e.Nonce)) && (e.posted || e.beneath != nil) {
		p.offer(now, e, unhanded)
	}
}

// Holds reports whether a client's payment is still waiting here.
func (p *Pool) Holds(payment *chain.Payment, id chain.Hash) bool {
	a := p.newArrival(payment, &id)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lookUp(&a)
	e := a.held()
	return e != nil && e.posted
}

// Why returns what holds up a payment that a client posted here, or "" if only its turn or an earlier nonce does.
func (p *Pool) Why(now chain.Time, payment *chain.Payment, id chain.Hash) chain.Reason {
	if isOrder(payment) {
		return p.whyOrder(now, payment)
	}
	p.mu.Lock()
	account, _, _ := p.head.Head(payment.From)
	top := p.senderOf(payment.From).at(payment.Nonce)
	held := top.find(id) != nil
	cancelled := !held && top != nil && top.IsVoid()
	p.mu.Unlock()
	switch {
	case payment.Nonce < account.Nonce || p.expired(payment, now) || cancelled:
		return ""
	case !held && !p.isOwed(payment):
		return chain.ReasonGivenUp
	case payment.Nonce > account.Nonce:
		return ""
	}
	return p.rationFor(payment, account.Balance)
}
