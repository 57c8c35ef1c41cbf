package pool

import (
	"slices"
	"sort"

	"harbor.example/kestrel/chain"
)

// issueTicket dates the payment at an index. Payments with no gap between them hold their tickets oldest first, so one
// that closes a gap takes the turn of those that waited for it. None crosses a gap, or junk far ahead would buy a place in line.
func (s *sender) issueTicket(now chain.Time, at int) {
	s.tickets[at] = now
	missingBefore := func(i int) uint64 { return s.waiting[i].Nonce - uint64(i) }
	behind := sort.Search(len(s.waiting)-at-1, func(i int) bool { return missingBefore(at+1+i) > missingBefore(at) })
	if behind == 0 || s.waiting[at].Nonce < s.unsent {
		return
	}
	later := s.tickets[at+1:][:behind]
	first := sort.Search(at, func(i int) bool {
		return missingBefore(i) == missingBefore(at) && s.waiting[i].Nonce >= s.unsent && s.tickets[i] > later[0]
	})
	mergeInPlace(s.tickets[first:at+1+behind], at+1-first)
	if s.waiting[first].Nonce == s.unsent {
		s.leaveLine()
	}
}

// mergeInPlace sorts tickets that are sorted before and from an index. It copies only the shorter side, and moves the other in blocks.
func mergeInPlace(tickets []chain.Time, mid int) {
	if mid <= len(tickets)-mid {
		merged, later := tickets[:0], tickets[mid:]
		for _, ticket := range slices.Clone(tickets[:mid]) {
			older, _ := slices.BinarySearch(later, ticket)
			merged, later = append(append(merged, later[:older]...), ticket), later[older:]
		}
		return
	}
	for i, ticket := range slices.Backward(slices.Clone(tickets[mid:])) {
		older, _ := slices.BinarySearch(tickets[:mid], ticket)
		copy(tickets[older+i+1:], tickets[older:mid])
		tickets[older+i], mid = ticket, older
	}
}
