package pool

import (
	"cmp"
	"slices"

	"harbor.example/kestrel/chain"
)

// maxTurns is how many slots are remembered, each with one bit of ownPayment.sent.
const maxTurns = 8

// reliefPerDue keeps most of a pile of due payments off the proposer's link during relief, since runs carry those well.
const reliefPerDue = 4

// A turn records what was forwarded for one slot.
type turn struct {
	slot uint64
	mark uint8
	sent [kinds]int
	// Every payment before index scanned was sent, held back, skipped or over the quota.
	scanned int
	skipped uint8
	quota   int
}

// rationLeft is how many more rationed payments the slot may be sent.
func (t *turn) rationLeft() int {
	return max(0, min(t.quota, ration(t.sent[due]+t.sent[ahead]))-t.sent[rationed])
}

// NoSlot is a slot that nothing is forwarded for.
const NoSlot = 0

// Forward returns, in binary form, the own payments that were not yet returned for
// slot, which names one proposer's turn, nor for the slot pending, whose batch may hold them.
// While pending has had its whole quota, it returns none, and while it has had its whole ration, no rationed ones.
// They are in order of arrival. A slot gets at most quota of each kind, and only a ration of those that
// may pay no fee. Stuck payments wait until their sender's nonce moves, and those in a run until it is recalled, or Relieve says so.
func (p *Pool) Forward(slot, pending uint64, quota int) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	t := p.own.turnFor(slot)
	var skipped uint8
	rationsWait := false
	if i := p.own.turnIndex(pending); i >= 0 {
		before := &p.own.turns[i]
		if max(before.sent[due], before.sent[ahead]) >= before.quota {
			return nil // it will leave some out, and newer payments must not get ahead of those
		}
		skipped, rationsWait = before.mark, before.rationLeft() == 0
	}
	if skipped != t.skipped || quota > t.quota {
		t.scanned = 0
	}
	t.skipped, t.quota = skipped, quota
	var chosen [kinds][]int
	payments := p.own.payments
	for i := t.scanned; i < len(payments); i++ {
		if o := &payments[i]; o.sent&(t.mark|skipped) == 0 && !o.stuck() && !o.proposed && (p.own.relieving || !p.own.inRun(o)) {
			chosen[o.kind()] = append(chosen[o.kind()], i)
		}
	}
	t.scanned = len(payments)
	for k, indexes := range chosen {
		room := max(0, quota-t.sent[k])
		switch {
		case kind(k) == due && p.own.relieving:
			room = max(0, quota/reliefPerDue-t.sent[k])
		case kind(k) == rationed && rationsWait:
			room = 0
		case kind(k) == rationed:
			room = t.rationLeft()
		}
		chosen[k] = p.own.best(kind(k), indexes, room)
		t.sent[k] += len(chosen[k])
	}
	all := slices.Concat(chosen[:]...)
	if len(all) == 0 {
		return nil
	}
	slices.Sort(all)
	raw := make([]byte, 0, len(all)*chain.PaymentSize)
	for _, i := range all {
		payments[i].sent |= t.mark
		raw = payments[i].Append(raw)
	}
	return raw
}

// Relieve reports that payments should be forwarded as well as spread, since gaps have lately stayed open although
// batches have room to spare. Runs then crawl: no origin can tell which of its payments are blocked, and those fill its window.
// A proposer sees what all nodes hold, and checks nothing behind a gap. See journal/scattered-backlogs.md.
func (p *Pool) Relieve(now chain.Time, spare bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := &p.own
	if l.backlog.wary(now) {
		l.waryAt = now
	}
	relieving := spare && l.waryAt > 0 && now.Sub(l.waryAt) < congestedFor
	if relieving != l.relieving {
		l.relieving = relieving
		l.rescan()
	}
	return relieving
}

// best returns as many payments of one kind as there is room for: the oldest that are due, and of
// the rest those nearest their sender's next nonce. Among rationed ones, the richest senders' go first.
func (l *ownList) best(k kind, indexes []int, room int) []int {
	if len(indexes) > room && room > 0 && k != due {
		distance := func(i int) uint64 { return l.payments[i].Nonce - l.payments[i].next }
		slices.SortFunc(indexes, func(a, b int) int {
			richer := 0
			if k == rationed {
				richer = cmp.Compare(l.payments[b].balance, l.payments[a].balance)
			}
			return cmp.Or(cmp.Compare(distance(a), distance(b)), richer, a-b)
		})
	}
	return indexes[:min(len(indexes), room)]
}

// Resend has Forward start a slot afresh, because its proposer will drop what it was sent.
func (p *Pool) Resend(slot uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if i := p.own.turnIndex(slot); i >= 0 {
		t := &p.own.turns[i]
		*t = turn{slot: slot, mark: t.mark}
		p.own.unmark(t.mark)
	}
}

func (l *ownList) unmark(mark uint8) {
	for i := range l.payments {
		l.payments[i].sent &^= mark
	}
}

func (l *ownList) turnIndex(slot uint64) int {
	return slices.IndexFunc(l.turns, func(t turn) bool { return t.slot == slot })
}

// turnFor finds or starts a slot's turn. Turns are kept in order of last use, and
// a new one takes over the mark of the stalest.
func (l *ownList) turnFor(slot uint64) *turn {
	t := turn{slot: slot, mark: 1 << len(l.turns)}
	if i := l.turnIndex(slot); i >= 0 {
		t = l.turns[i]
		l.turns = slices.Delete(l.turns, i, i+1)
	} else if len(l.turns) == maxTurns {
		t.mark = l.turns[0].mark
		l.turns = slices.Delete(l.turns, 0, 1)
		l.unmark(t.mark)
	}
	l.turns = append(l.turns, t)
	return &l.turns[len(l.turns)-1]
}
