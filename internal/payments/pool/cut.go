package pool

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// cuts is what this node has spread as an owner, and has yet to see the end of.
type cuts struct {
	byNumber map[uint32][]*entry
	saved    savings
}

// A cut is a run in the making.
type cut struct {
	*Pool
	now     chain.Time
	number  uint32
	most    int
	entries []*entry
}

// Cut returns up to most payments for the run with a number, oldest first. Each follows the ledger's nonce or this
// node's earlier runs with no gap.
func (p *Pool) Cut(now chain.Time, number uint32, most int, shares Shares) (run ledger.Lot) {
	p.mu.Lock()
	defer p.unlock()
	c, saved := &cut{Pool: p, now: now, number: number, most: most}, &p.cuts.saved
	saved.refill(now, shares)
	c.serve(&p.overdrawn, 1, func() bool { return saved.overdrafts >= 1 })
	c.serve(&p.opening, 1, func() bool { return saved.openings >= 1 || !p.Scarce() })
	c.serve(&p.ready, sendersAtOnce, func() bool { return true })
	if len(c.entries) == 0 {
		return run
	}
	p.cuts.byNumber[number] = c.entries
	run.Payments, run.IDs = make([]chain.Payment, len(c.entries)), make([]chain.Hash, len(c.entries))
	for i, e := range c.entries {
		run.Payments[i], run.IDs[i] = e.Payment, e.id
	}
	return run
}

func (c *cut) serve(l *line, atOnce int, affordable func() bool) {
	for l.Len() > 0 && len(c.entries) < c.most && affordable() {
		senders, next := l.take(min(atOnce, c.most-len(c.entries)))
		c.refresh(c.now, senders) // another owner may have had them too
		for _, s := range senders {
			c.takeFrom(s, next)
			c.settle(s)
		}
	}
}

// takeFrom takes a sender's next payments that came by some time, up to one that must wait for a ration.
func (c *cut) takeFrom(s *sender, by chain.Time) {
	saved := &c.cuts.saved
	first, _ := s.search(s.unsent)
	for _, e := range s.waiting[first:] {
		if e.Nonce != s.unsent || !e.owned || e.arrived > by || len(c.entries) == c.most {
			return
		}
		if !ledger.Timely(&e.Payment, c.now) {
			c.dropWhere(c.now, s, func(_ int, e *entry) bool { return !ledger.Timely(&e.Payment, c.now) })
			return
		}
		needs := c.rationFor(&e.Payment, s.account.Balance-min(s.spent, s.account.Balance))
		switch {
		case needs == chain.ReasonOverdraft && saved.overdrafts < 1:
			c.overdrawn.join(s, e.arrived)
			return
		case needs == chain.ReasonNewAccount && saved.openings < 1:
			c.opening.join(s, e.arrived)
			return
		case needs == chain.ReasonOverdraft:
			saved.overdrafts--
		case needs == chain.ReasonNewAccount:
			saved.openings--
			fallthrough
		default:
			saved.overdrafts += 1.0 / ledger.PaidPerOverdraft
			e.cost = e.Amount + c.fee
		}
		e.run = c.number
		s.unsent, s.spent = s.unsent+1, s.spent+e.cost
		c.entries = append(c.entries, e)
	}
}

// Recall ends the run with a number, from which proposers take no more. Whatever is left of it will be cut again.
func (p *Pool) Recall(now chain.Time, number uint32) {
	p.mu.Lock()
	defer p.unlock()
	var left []*entry
	var senders []*sender
	for _, e := range p.cuts.byNumber[number] {
		if e.gone {
			e = e.sender.at(e.Nonce) // a rival may have its place
		}
		if e != nil && e.run == number {
			left, senders = append(left, e), append(senders, e.sender)
		}
	}
	delete(p.cuts.byNumber, number)
	p.refresh(now, senders)
	for _, e := range left {
		if !e.gone {
			e.sender.rewind(e.Nonce)
			p.counts.Recalled++
		}
		p.settle(e.sender)
	}
}
