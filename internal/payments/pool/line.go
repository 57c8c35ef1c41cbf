package pool

import (
	"container/heap"
	"math"
	"slices"

	"harbor.example/kestrel/chain"
)

// A line has senders' places, with the one whose next payment is oldest first. However many stand in it, they
// came in few milliseconds, so only those are kept in order.
type line struct {
	cohorts cohorts
	bySince map[chain.Time]*cohort
	places  int
}

// A cohort is the places of one millisecond, in no order.
type cohort struct {
	places []*place
	since  chain.Time
	rank   int
}

// A place is where a sender stands for its nonce payments, or for one queue of its orders.
type place struct {
	sender *sender
	// orders is nil for nonce payments.
	orders *orderQueue
	// line and cohort are nil while it is in none.
	line *line
	*cohort
	index int
}

func (l *line) len() int { return l.places }

// first returns nil if the line is empty.
func (l *line) first() *place {
	if l.places == 0 {
		return nil
	}
	return l.cohorts[0].places[0]
}

// oldest returns when the payment of the first place came, or the end of time.
func (l *line) oldest() chain.Time {
	if l.places == 0 {
		return math.MaxInt64
	}
	return l.cohorts[0].since
}

func (l *line) join(at *place, since chain.Time) {
	its := l.bySince[since]
	if its == nil {
		if l.bySince == nil {
			l.bySince = map[chain.Time]*cohort{}
		}
		its = &cohort{since: since}
		l.bySince[since] = its
		heap.Push(&l.cohorts, its)
	}
	at.line, at.cohort, at.index, its.places = l, its, len(its.places), append(its.places, at)
	l.places++
}

func (at *place) leaveLine() {
	l := at.line
	if l == nil {
		return
	}
	its, last := at.cohort, len(at.places)-1
	its.places[at.index], its.places[last].index = its.places[last], at.index
	its.places[last], its.places = nil, its.places[:last]
	at.line, at.cohort = nil, nil
	l.places--
	if last == 0 {
		heap.Remove(&l.cohorts, its.rank)
		delete(l.bySince, its.since)
	}
}

// peek returns up to n of the oldest places.
func (l *line) peek(n int) []*place {
	places := make([]*place, 0, min(n, l.places))
	var passed []*cohort
	for len(places) < cap(places) {
		oldest := l.cohorts[0]
		// The first, and then the last ones, since no other place has to move when those leave.
		places = append(places, oldest.places[0])
		places = append(places, oldest.places[max(1, len(oldest.places)-cap(places)+len(places)):]...)
		heap.Pop(&l.cohorts)
		passed = append(passed, oldest)
	}
	for _, its := range passed {
		heap.Push(&l.cohorts, its)
	}
	return places
}

// take removes up to n of the oldest places, and returns when the payment of the one after them came.
func (l *line) take(n int) (places []*place, next chain.Time) {
	places = l.peek(n)
	for _, at := range slices.Backward(places) {
		at.leaveLine()
	}
	return places, l.oldest()
}

// cohorts are a heap, with the oldest first.
type cohorts []*cohort

func (c cohorts) Len() int           { return len(c) }
func (c cohorts) Less(i, j int) bool { return c[i].since < c[j].since }

func (c cohorts) Swap(i, j int) {
	c[i], c[j] = c[j], c[i]
	c[i].rank, c[j].rank = i, j
}

func (c *cohorts) Push(added any) {
	its := added.(*cohort)
	its.rank, *c = len(*c), append(*c, its)
}

func (c *cohorts) Pop() any {
	*c = (*c)[:len(*c)-1]
	return nil
}
