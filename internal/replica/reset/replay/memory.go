package replay

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

const (
	// largestBatch can be built and checked well within a round.
	largestBatch = 1 << 17
	// mostHeld is the room of the payments in memory: all that an instalment may find waiting, and two batches ahead of them.
	mostHeld = ledger.MostWaiting + 2*largestBatch
	// mostServed are kept whole for peers.
	mostServed = 2 * mostHeld
	// restPerPayment spaces out the looks at payments that wait, which then take a twentieth of the ledger's time.
	restPerPayment = 2 * time.Microsecond
	// runsLast outlasts a run that no batch takes.
	runsLast = 30 * time.Second
)

// A Reading turns some orphans into their payments. A batch with no body is on disk.
type Reading struct {
	Batches []chain.Batch
	// Done takes what Read has made of each.
	Done func([]Read)
}

// A Read is one orphan's payments, and its own fees if it is a replay's.
type Read struct {
	*ledger.Orphan
	Restated *chain.Fees
}

// A Review takes the payments that the state after Tip has closed out of some orphans.
type Review struct {
	Tip     chain.BatchRef
	Orphans []*ledger.Orphan
	// Reserves says that the pool is to keep the rest, and no others, from their rivals.
	Reserves bool
	// leftBehind says of each orphan that its payments are not kept from them after all.
	leftBehind []bool
	// Done takes what is left of each, or nil if the ledger could not go to the tip.
	Done func([]*ledger.Orphan)
}

// Reserved returns those of what is left of the orphans that the pool is to guard.
func (r *Review) Reserved(left []*ledger.Orphan) (reserved []*ledger.Orphan) {
	for i, o := range left {
		if !r.leftBehind[i] {
			reserved = append(reserved, o)
		}
	}
	return reserved
}

// memory decides which orphans are kept read. A hostile old set can make any number, so those that the next instalments need come first.
type memory struct {
	*plan
	// wanted are the unread orphans that there is room for, and held counts the read payments. Both are as of a version.
	wanted []wanted
	held   int
	asOf   int

	reading, reviewing bool
	// dirty says that orphans have been read or the arrears have changed since the last review, which was at reviewedAt.
	dirty      bool
	reviewedAt chain.BatchRef
	restUntil  chain.Time
	// reserves says that the pool keeps some payments from their rivals, and last heard of new ones at reservedAt.
	reserves   bool
	reservedAt chain.Time
}

type wanted struct {
	*parted
	fork chain.Fork
	// room is what the orphans in hand that come before it leave of mostHeld.
	room int
}

// byNeed visits each orphan that is not settled.
func (m *memory) byNeed(visit func(wanted)) {
	seen := map[*parted]bool{}
	each := func(l *line, batches []*parted) {
		for _, b := range batches {
			if !b.settled && !seen[b] {
				seen[b] = true
				visit(wanted{parted: b, fork: l.fork})
			}
		}
	}
	for _, l := range m.lines {
		if a := m.arrearsOf(l); a != nil {
			each(l, l.from(a.Window))
		}
	}
	for _, l := range m.lines {
		each(l, l.batches)
	}
}

// fit lets go of what there is no room for.
func (m *memory) fit() {
	if m.asOf == m.version {
		return
	}
	m.wanted, m.held = m.wanted[:0], 0
	used, served := 0, 0
	m.byNeed(func(b wanted) {
		b.room = mostHeld - used
		switch {
		case used >= mostHeld && b.open != nil:
			b.open, b.body, b.evicted, m.version = nil, nil, true, m.version+1
		case used >= mostHeld:
			b.body = nil
		case b.open != nil:
			used, m.held = used+ledger.WaitingRoom(b.open.Len(), b.open.Cost(), m.in.Resumes), m.held+b.open.Len()
		case b.isInHand():
			used += b.unread()
			fallthrough
		default:
			m.wanted = append(m.wanted, b)
		}
		if b.body != nil {
			if served += b.unread(); served > mostServed && b.open != nil {
				b.body = nil
			}
		}
	})
	for _, l := range m.lines { // peers must read a settled orphan too, until the ledger has left it behind
		for _, b := range slices.Backward(l.batches) {
			if b.settled && b.body != nil {
				if served += b.unread(); served > mostServed {
					b.body = nil
				}
			}
		}
	}
	m.asOf = m.version
}

func (m *memory) nextReading() *Reading {
	m.fit()
	if m.reading {
		return nil
	}
	var chosen []*parted
	var batches []chain.Batch
	room := largestBatch
	for _, b := range m.wanted {
		if room <= 0 || !b.isInHand() {
			continue
		}
		chosen, batches, room = append(chosen, b.parted), append(batches, chain.Batch{Header: b.header}), room-b.unread()
		if b.body != nil {
			batches[len(batches)-1] = *b.body
		}
	}
	if len(chosen) == 0 {
		return nil
	}
	m.reading = true
	return &Reading{batches, func(reads []Read) {
		for i, b := range chosen {
			if !b.settled {
				b.open, b.restated, b.reviewed, b.evicted = reads[i].Orphan, reads[i].Restated, false, false
			}
		}
		m.reading, m.dirty, m.version = false, true, m.version+1
	}}
}

func (m *memory) awaitsReview() bool {
	return m.dirty && m.held > 0 && m.reviewedAt != m.ledger.Tip && !m.ledger.Owed.Pauses() && !m.unsure && !m.view.Carrying()
}

// nextReview looks in a pause only at the orphans that instalments have left payments in, and at another fork's new ones.
func (m *memory) nextReview() *Review {
	if m.reviewing || m.in.Ledger == nil || (m.held == 0 && !m.reserves && !m.dirty) {
		return nil
	}
	if !m.dirty && (m.reviewedAt == m.ledger.Tip || !m.view.Reached(m.restUntil)) && m.held > 0 {
		return nil
	}
	review, chosen := &Review{Tip: m.ledger.Tip, Reserves: !m.ledger.Owed.Pauses()}, []*parted{}
	m.byNeed(func(b wanted) {
		if a := m.ledger.Owed.Of(b.fork); b.open != nil && (review.Reserves || (a == nil && !b.reviewed) || (a != nil && b.header.Seq < a.Next)) {
			chosen, review.Orphans = append(chosen, b.parted), append(review.Orphans, b.open)
			review.leftBehind = append(review.leftBehind, a != nil && m.seemsSettled(a, b.header.Seq))
		}
	})
	fresh := m.dirty
	m.dirty, m.reviewedAt = false, review.Tip
	if len(chosen) == 0 && (!review.Reserves || !m.reserves) {
		return nil
	}
	m.reviewing, m.reserves = true, m.reserves || review.Reserves
	review.Done = func(left []*ledger.Orphan) {
		m.reviewing = false
		if len(left) == len(chosen) {
			m.noteReview(review, chosen, left, fresh)
		}
	}
	return review
}

// seemsSettled reports that the arrears have settled an orphan with this number, and that no header says whether it is this one.
// Nobody need serve headers once all is settled, and a transaction that was left out would bar its payer until it expired.
func (m *memory) seemsSettled(a *chain.Arrears, seq uint64) bool {
	l := m.lineThrough(a.Fork, a.Tip)
	return l != nil && !l.whole && a.From <= seq && seq < min(l.first(), a.Tip.Seq) && !a.Owes(seq)
}

func (m *memory) noteReview(review *Review, chosen []*parted, left []*ledger.Orphan, fresh bool) {
	open := 0
	for i, b := range chosen {
		if b.open != review.Orphans[i] {
			continue
		}
		m.changed, open = m.changed || left[i] != b.open || left[i].Len() == 0, open+left[i].Cost().Room
		b.open, b.reviewed = left[i], true
		if b.open.Len() == 0 {
			b.open, b.settled = nil, true
		}
	}
	if review.Reserves {
		m.reserves = slices.ContainsFunc(left, func(o *ledger.Orphan) bool { return o.Len() > 0 })
	}
	if fresh {
		m.reservedAt = m.view.Now
	}
	m.noteSettled(review.Tip)
	m.sure = m.sure || open > 0
	m.restUntil = m.view.Now.Add(time.Duration(open) * restPerPayment)
}
