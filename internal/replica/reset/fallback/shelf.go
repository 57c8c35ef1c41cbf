package fallback

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// mostBlocked payments stay in the pool while they can't enter, since a hostile old set can make any number for nothing.
	mostBlocked = 1 << 19
	// shelfWait is how long the rest lie before they are read again, if nothing suggests sooner that they can enter.
	shelfWait = 15 * time.Second
)

// A shelf has the batches that the pool has let go, with all their payments blocked. They are still owed.
type shelf struct {
	batches []*parted
	// The last went at a time, and left the pool so many payments.
	at   chain.Time
	kept int
}

// shelve ends a reading in which the pool has let some batches go. Their bodies must be fetched again.
func (s *shelf) shelve(q *backlog, ids []chain.Hash, kept int, now chain.Time) {
	gone := map[*parted]bool{}
	for _, id := range ids {
		if b := q.known[id]; b != nil && b.stage == fed && !gone[b] {
			b.body, gone[b], s.batches = nil, true, append(s.batches, b)
		}
	}
	q.recent = slices.DeleteFunc(q.recent, func(b *parted) bool { return gone[b] })
	q.reading, s.kept, s.at = idle, kept, now
}

// follows reports that a shelved batch comes after one that is being read, and so may have waited for it.
func (s *shelf) follows(read *parted) bool {
	return slices.ContainsFunc(s.batches, func(b *parted) bool { return b.header.Seq > read.header.Seq })
}

// unshelve queues the shelved batches again.
func (s *shelf) unshelve(q *backlog) {
	for _, b := range s.batches {
		b.stage = lacked
		if b.stored {
			b.stage = inHand
		}
	}
	q.queue, *s = append(q.queue, s.batches...), shelf{}
	q.sortQueue()
}

func (s *shelf) expire(firstLive chain.Fork) {
	s.batches = slices.DeleteFunc(s.batches, func(b *parted) bool { return b.fork < firstLive })
}
