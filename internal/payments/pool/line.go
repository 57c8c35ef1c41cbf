package pool

import (
	"container/heap"
	"math"

	"harbor.example/kestrel/chain"
)

// A line is a heap of senders' places, with the one whose next payment is oldest first.
type line []*place

// A place is where a sender stands for its nonce payments, or for one queue of its orders.
type place struct {
	sender *sender
	// orders is nil for nonce payments.
	orders *orderQueue
	// line is nil while it is in none.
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

func (l *line) Push(at any) { *l = append(*l, at.(*place)) }

func (l *line) Pop() any {
	last := len(*l) - 1
	at := (*l)[last]
	(*l)[last], *l, at.line = nil, (*l)[:last], nil
	return at
}

func (l *line) join(at *place, since chain.Time) {
	at.line, at.rank, at.since = l, len(*l), since
	heap.Push(l, at)
}

func (at *place) leaveLine() {
	if at.line != nil {
		heap.Remove(at.line, at.rank)
	}
}

// take removes up to n of the oldest places, and returns when the payment of the one after them came.
func (l *line) take(n int) (places []*place, next chain.Time) {
	for len(*l) > 0 && len(places) < n {
		places = append(places, heap.Pop(l).(*place))
	}
	if len(*l) == 0 {
		return places, math.MaxInt64
	}
	return places, (*l)[0].since
}
