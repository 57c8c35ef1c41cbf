package pool

import (
	"container/heap"
	"slices"

	"harbor.example/kestrel/chain"
)

// tickets are a heap of places in line. A sender has one for each of its unsent payments with no gap before it, and
// spends the oldest first, so a payment that closes a gap takes the turn of those that waited for it. None counts while
// it is behind a gap, or junk far ahead would buy a place in line.
type tickets []chain.Time

func (t tickets) Len() int           { return len(t) }
func (t tickets) Less(i, j int) bool { return t[i] < t[j] }
func (t tickets) Swap(i, j int)      { t[i], t[j] = t[j], t[i] }

// Push and Pop only change the length, since passing a number through them would allocate.
func (t *tickets) Push(any) { *t = append(*t, 0) }
func (t *tickets) Pop() any { *t = (*t)[:len(*t)-1]; return nil }

func (t *tickets) add(ticket chain.Time) {
	*t = append(*t, ticket)
	heap.Fix(t, len(*t)-1)
}

func (t *tickets) spend() chain.Time {
	oldest := (*t)[0]
	heap.Pop(t)
	return oldest
}

// closeGaps moves a sender's gap past the payments that are here, and takes their tickets.
func (s *sender) closeGaps() {
	for e := range s.waiting.between(s.gap, noNonce) {
		if e.Nonce != s.gap {
			return
		}
		if s.line != nil && e.ticket < s.tickets[0] {
			s.leaveLine()
		}
		s.tickets.add(e.ticket)
		s.gap++
	}
}

// returnTickets gives them back to the payments, oldest first, before some of those leave. retakeTickets must follow.
func (s *sender) returnTickets() {
	slices.Sort(s.tickets)
	for e := range s.waiting.between(s.unsent, s.gap) {
		e.ticket = s.tickets[e.Nonce-s.unsent]
	}
}

func (s *sender) retakeTickets() {
	s.leaveLine()
	s.tickets, s.gap = s.tickets[:0], s.unsent
	s.closeGaps()
}
