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
	Batches []Body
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
	// These are as of a stock. Of the orphans that there is room for, opened have been read, and have held payments.
	// ahead is the room of those among them that no instalment has read.
	// unread are the next reading's, and lacked are runs of rising numbers that are not in hand.
	opened      []wanted
	held, ahead int
	unread      []*parted
	lacked      [][]wanted
	asOf        int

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

// byNeed visits each orphan that is not settled, once for each stock.
func (m *memory) byNeed(visit func(wanted)) {
	each := func(l *line, batches []*parted) {
		for _, b := range batches {
			if !b.settled && b.fitted != m.asOf {
				b.fitted = m.asOf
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
	if m.asOf == m.stock {
		return
	}
	m.asOf, m.opened, m.held, m.ahead, m.unread, m.lacked = m.stock, nil, 0, 0, nil, nil
	used, toRead, served, evicted := 0, 0, 0, false
	m.byNeed(func(b wanted) {
		b.room = mostHeld - used
		switch {
		case used >= mostHeld && b.open != nil:
			b.open, b.body, b.evicted, evicted = nil, nil, true, true
		case used >= mostHeld:
			b.body = nil
		case b.open != nil:
			used += ledger.WaitingRoom(b.open.Len(), b.open.Cost(), m.in.Resumes)
			m.held, m.opened = m.held+b.open.Len(), append(m.opened, b)
			if a := m.ledger.Owed.Of(b.fork); a != nil && b.header.Seq >= a.Next {
				m.ahead += b.open.Cost().Room
			}
		case b.isInHand():
			if toRead < largestBatch {
				m.unread = append(m.unread, b.parted)
			}
			used, toRead = used+b.unread(), toRead+b.unread()
		default:
			m.lack(b)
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
	if evicted {
		m.restock()
	}
}

func (m *memory) lack(b wanted) {
	if last := len(m.lacked) - 1; last >= 0 {
		if before := m.lacked[last][len(m.lacked[last])-1]; before.fork == b.fork && before.header.Seq < b.header.Seq {
			m.lacked[last] = append(m.lacked[last], b)
			return
		}
	}
	m.lacked = append(m.lacked, []wanted{b})
}

func (m *memory) nextReading() *Reading {
	m.fit()
	if m.reading || len(m.unread) == 0 {
		return nil
	}
	chosen, batches := m.unread, make([]Body, len(m.unread))
	for i, b := range chosen {
		batches[i].Batch = &chain.Batch{Header: b.header}
		if b.body != nil {
			batches[i], b.body.Read = *b.body, nil
		}
	}
	m.reading = true
	return &Reading{batches, func(reads []Read) {
		for i, b := range chosen {
			if !b.settled {
				b.open, b.restated, b.reviewed, b.evicted = reads[i].Orphan, reads[i].Restated, false, false
			}
		}
		m.reading, m.dirty = false, true
		m.restock()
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
	for _, b := range m.opened {
		if a := m.ledger.Owed.Of(b.fork); review.Reserves || (a == nil && !b.reviewed) || (a != nil && b.header.Seq < a.Next) {
			chosen, review.Orphans = append(chosen, b.parted), append(review.Orphans, b.open)
			review.leftBehind = append(review.leftBehind, a != nil && m.seemsSettled(a, b.header.Seq))
		}
	}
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
		if left[i] != b.open || left[i].Len() == 0 {
			m.changed = true
			m.restock()
		}
		b.open, b.reviewed, open = left[i], true, open+left[i].Cost().Room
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
