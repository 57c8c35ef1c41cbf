package peers

import (
	"slices"

	"harbor.example/kestrel/internal/peer/wire"
)

// Widened is how many peers to ask for a thing after so many tries: one twice, and then four times as many each time.
func Widened(tries int) int { return 1 << (2 * min(max(tries-1, 0), 8)) }

// widen asks more of the validators that claim a batch or its header. Unless the claimants are a quorum,
// nearly all may be liars, and one try for each would outlast the carry's wait. Those asked are passed over
// until they answer, so all other requests turn to the true holder, and only one body at a time need be widened.
// Headers take no part in those turns, or the pull of one that nobody has would keep them all.
func (t *Table) widen(q *Request, from Sources) {
	more := t.width(q, from) - 1
	if more <= 0 {
		return
	}
	if q.want.Kind == wire.WantBatch {
		t.widenedUntil = q.next
	}
	for range more {
		p := t.Pick(func(p *Peer) bool {
			return !p.Guest() && from.Claims(p) && !slices.Contains(q.sources, p)
		})
		if p == nil {
			q.swept = q.tries
			break
		}
		q.sources = append(q.sources, p)
		t.Ask(p, q.want)
		if q.want.Kind == wire.WantBatch {
			p.doubtedUntil = q.next.Add(passOver)
		}
	}
}

// width is how many to ask in the present try. Overtime counts as the tries that it took the place of, so a dripper can't slow the search.
func (t *Table) width(q *Request, from Sources) int {
	skipped, before := int(q.overtime/from.timeout(q.want)), q.skipped
	tries := q.tries + skipped
	q.skipped = skipped
	switch {
	case q.tries == 1 || (q.want.Kind != wire.WantBatch && q.want.Kind != wire.WantBatchHeaders):
		return 1
	case from.Retry > 0:
		return from.Copies
	case t.IncludeQuorum(from.Claims):
		return 1 + skipped - before
	case q.want.Kind == wire.WantBatchHeaders:
		return Widened(tries - max(q.swept-1, 1)) // liars can name many, so it starts small again once all have been asked
	case t.clock.Now() < t.widenedUntil:
		return 1
	}
	return Widened(tries - 1)
}
