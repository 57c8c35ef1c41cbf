package pool

import (
	"container/heap"
	"math"

	"harbor.example/kestrel/chain"
)

// A line is a heap of senders, with the one whose next payment is oldest first.
type line []*sender

// A place is a sender's in a line. The zero place is in none.
type place struct {
	line  *line
	rank  int
	since chain.Time
}

func (l line) Len() int           { return len(l) }
func (l line) Less(i, j int) bool { return l[i].since < l[j].since }

func (l line) Swap(i, j int) {
	l[i], l[j] = l[j], l[i]
	l[i].rank, l[j].rank = i, j
}

func (l *line) Push(s any) { *l = append(*l, s.(*sender)) }

func (l *line) Pop() any {
	last := len(*l) - 1
	s := (*l)[last]
	(*l)[last], *l, s.place = nil, (*l)[:last], place{}
	return s
}

func (l *line) join(s *sender, since chain.Time) {
	s.place = place{l, len(*l), since}
	heap.Push(l, s)
}

func (s *sender) leaveLine() {
	if s.line != nil {
		heap.Remove(s.line, s.rank)
	}
}

// take removes up to n of the oldest senders, and returns when the payment of the one after them came.
func (l *line) take(n int) (senders []*sender, next chain.Time) {
	for len(*l) > 0 && len(senders) < n {
		senders = append(senders, heap.Pop(l).(*sender))
	}
	if len(*l) == 0 {
		return senders, math.MaxInt64
	}
	return senders, (*l)[0].since
}
