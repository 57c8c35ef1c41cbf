package pool

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

const (
	// mostSwept bounds the senders and payments that one block visits, however many wait.
	mostSwept = 1 << 16
	// sendersAtOnce are read from the ledger together.
	sendersAtOnce = 256
)

// Prune drops what the ledger's head or the time has settled, and makes room in a crowded queue. Call it whenever the head moves.
func (p *Pool) Prune(now chain.Time) {
	p.pruneOwed(now)
	p.mu.Lock()
	p.scarce.Store(p.openings.observe(now, p.head.HeadSize()))
	// A line that left all at once would end the plenty with one batch, and the rest of it would be spread for nothing.
	p.rationsOpenings.Store(p.Scarce() || p.opening.Len() > 0)
	p.replaced = 0
	left := len(p.all)
	p.mu.Unlock()
	for work := 0; left > 0 && work < mostSwept; left -= sendersAtOnce {
		work += p.sweep(now, min(left, sendersAtOnce))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.handovers.endBlock(p.hadRoom.Load() || p.counts.Posted == 0)
}

// sweep visits the next senders. It goes backward, since the last sender takes the place of one that leaves.
func (p *Pool) sweep(now chain.Time, count int) (work int) {
	p.mu.Lock()
	defer p.unlock()
	for count > 0 && len(p.all) > 0 {
		if p.swept == 0 || p.swept > len(p.all) {
			p.swept = len(p.all)
		}
		senders := slices.Clone(p.all[max(0, p.swept-count):p.swept])
		p.swept -= len(senders)
		count -= len(senders)
		p.refresh(now, senders)
		for _, s := range slices.Backward(senders) {
			work += 1 + p.shed(now, s)
			p.settle(s)
		}
	}
	return work
}

// payable counts a sender's first payments that need neither an earlier nonce nor more of a ration than they earn.
func (p *Pool) payable(s *sender) int {
	balance, ration := s.account.Balance, ledger.Ration{}
	for i, e := range s.waiting[:s.gapless()] {
		if !p.spend(&ration, &balance, &e.Payment) {
			return i
		}
	}
	return s.gapless()
}

// shed drops a sender's expired payments. A crowded queue also gives up those that are not next to pay, if younger ones
// have passed them. Age alone would free room in a stall, for resends that each cost a check. It returns how many it looked at.
func (p *Pool) shed(now chain.Time, s *sender) (work int) {
	manyPosted, manyOwned := p.counts.Posted >= p.limit/2, p.counts.Owned >= p.ownerLimit()/2
	if len(s.waiting) == 0 || (!manyPosted && !manyOwned && !s.waiting[0].ExpiredAt(now)) {
		return 0
	}
	work = len(s.waiting)
	ready := p.payable(s)
	// A sender that has moved is closing its gaps. That counts only for a while, or a drip would keep junk here for good.
	spared := s.movedAt.Add(2 * Patience)
	stuck := func(e *entry) bool {
		return p.isOverdue(max(e.arrived, min(spared, e.arrived.Add(2*longestWait))), 1)
	}
	for _, e := range s.waiting[ready:] {
		if manyPosted && e.owned && !e.guards {
			p.keepOnlyAsOwner(e, stuck)
		}
	}
	p.dropWhere(now, s, func(i int, e *entry) bool {
		crowded := (e.posted && manyPosted) || (e.owned && manyOwned)
		return e.ExpiredAt(now) || (crowded && i >= ready && stuck(e))
	})
	return work
}

// keepOnlyAsOwner frees the clients' room that a stuck payment and the rivals beneath it take.
// The payment itself stays: other nodes give up their copies too, and count on the owner's.
func (p *Pool) keepOnlyAsOwner(e *entry, stuck func(*entry) bool) {
	if e.posted && stuck(e) {
		p.dropPosted(e)
	}
	for e.beneath != nil && !stuck(e.beneath) {
		e = e.beneath
	}
	for ; e.beneath != nil; e.beneath = e.beneath.beneath {
		p.counts.GivenUp++
		p.forget(e.beneath)
	}
}
