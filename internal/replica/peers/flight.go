package peers

import (
	"maps"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// MostOwed is how many long answers one peer may owe. It is as many disk reads as a node lets a peer have waiting.
	MostOwed = 32
	// MostOrphansOwed is how many requests for orphans a node keeps in line for one peer.
	MostOrphansOwed = openQuestions / 2
	// A node asks for up to mostLead bytes more than have come in the last flightTime. That
	// fills a fast link within a few round trips.
	mostLead   = 8 << 20
	flightTime = 300 * time.Millisecond
	// On a slow one it would queue many timeouts' worth, so the window starts at leastRoom.
	leastRoom = 1 << 20
	// queuedAfter is longer than an answer takes over any path, unless it has waited behind others.
	queuedAfter = 2 * time.Second
	// sourceDraws is how many sources are drawn by stake, of which the one that owes least is asked.
	// So a stalling or crowded peer gets few requests, and cheap seats at most this many times their share.
	sourceDraws = 6
)

// flight is the window: it shares the node's link among all long answers.
type flight struct {
	// open has the requests on their way, with who owes each. bytes is their sum, and owed counts them by peer.
	open  map[*Request]*Peer
	bytes int
	owed  map[*Peer]int
	// room is how many bytes may be on their way. It grows until answers queue.
	room int
	// took is how long the last answer did, and overtaken when the newest request that has been answered was made.
	took      time.Duration
	overtaken chain.Time
	// recent are the answers of the last flightTime, and landed is their sum.
	recent []landing
	landed int
}

type landing struct {
	at    chain.Time
	bytes int
}

// recount forgets old answers, and the requests that their callers no longer pull.
func (f *flight) recount(now chain.Time) {
	for ; len(f.recent) > 0 && now.Sub(f.recent[0].at) >= flightTime; f.recent = f.recent[1:] {
		f.landed -= f.recent[0].bytes
	}
	f.room = min(f.room, mostLead+f.landed)
	for q := range f.open {
		if now.Sub(q.pulledAt) > flightTime {
			f.place(q, nil)
		}
	}
	maps.DeleteFunc(f.owed, func(_ *Peer, count int) bool { return count == 0 })
}

// place says who owes a request, or with nil that nobody does.
func (f *flight) place(q *Request, p *Peer) {
	if before := f.open[q]; before != nil {
		f.bytes -= q.bytes
		f.owed[before]--
		delete(f.open, q)
	}
	if p != nil {
		f.bytes += q.bytes
		f.owed[p]++
		f.open[q] = p
	}
}

// Land notes that the answer to a request has come, if one was on its way, and fits the window to the time that it took.
func (t *Table) Land(q *Request) {
	f, now, asked := &t.flight, t.clock.Now(), q.askedAt
	if f.open[q] == nil {
		return
	}
	if q.last.Owes(QuestionOf(q.want)) {
		asked = q.began // an earlier source has answered
	}
	f.place(q, nil)
	f.took, f.overtaken = now.Sub(asked), max(f.overtaken, asked)
	f.recent, f.landed = append(f.recent, landing{now, q.bytes}), f.landed+q.bytes
	switch {
	case f.took < RetryBulk/2:
		f.room += q.bytes
	case f.took < queuedAfter:
		f.room += q.bytes / 4
	default:
		f.room = max(f.room/2, leastRoom)
	}
}

// Prompt reports that the last long answer did not have to queue.
func (t *Table) Prompt() bool { return t.flight.overtaken > 0 && t.flight.took < queuedAfter }

func (t *Table) leastOwing(claims func(*Peer) bool) *Peer {
	owed, best := t.flight.owed, t.Pick(claims)
	for i := 1; i < sourceDraws && owed[best] > 0; i++ {
		if p := t.Pick(claims); owed[p] < owed[best] {
			best = p
		}
	}
	return best
}
