package reports

import (
	"cmp"
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/reset/orphan"
	"harbor.example/kestrel/internal/replica/reset/view"
)

const (
	// guestShare is the weight of all peers with no stake together, when one peer is drawn to be asked.
	guestShare = 0.02
	// These bound the memory that passing guests can take.
	forgetGuestAfter = 10 * time.Second
	guestsKept       = 64
	// RepeatEvery is how often a report goes out while it matters, since links come and go. A large set takes longer.
	RepeatEvery   = 500 * time.Millisecond
	repeatPerPeer = 2500 * time.Microsecond
)

// A Roster has the reporters, and the small requests that are due to them.
type Roster struct {
	view  *view.View
	book  *orphan.Book
	draw  func() uint64
	list  []*Reporter
	byKey map[chain.Key]*Reporter
	// sets are those whose members may hold orphans. It is nil when it must be worked out again.
	sets []*chain.Set
	asks []peers.Ask
}

// NewRoster takes a source of random numbers.
func NewRoster(v *view.View, book *orphan.Book, draw func() uint64) *Roster {
	return &Roster{view: v, book: book, draw: draw, byKey: map[chain.Key]*Reporter{}}
}

// Open forgets what was said for earlier forks.
func (r *Roster) Open() {
	r.sets = nil
	for _, p := range r.list {
		*p = Reporter{Key: p.Key, inbox: p.inbox}
	}
}

// BookChanged says that certificates have come or gone.
func (r *Roster) BookChanged() { r.sets = nil }

// All returns every reporter.
func (r *Roster) All() []*Reporter { return r.list }

// Get returns nil for a node that has not reported.
func (r *Roster) Get(key chain.Key) *Reporter { return r.byKey[key] }

// Period is the time between one node's reports.
func (r *Roster) Period() time.Duration {
	return max(RepeatEvery, time.Duration(r.view.Links)*repeatPerPeer)
}

// Lately reports that what a reporter last said still counts.
func (r *Roster) Lately(p *Reporter) bool { return r.view.Now.Sub(p.heard) < 4*r.Period() }

// Ask queues a request.
func (r *Roster) Ask(p *Reporter, want wire.Want) {
	r.asks = append(r.asks, peers.Ask{To: p.Key, Want: want})
}

// TakeAsks empties that queue.
func (r *Roster) TakeAsks() (asks []peers.Ask) {
	asks, r.asks = r.asks, nil
	return asks
}

func (r *Roster) putLast(p *Reporter) {
	if i := slices.Index(r.list, p); i >= 0 {
		r.list = append(slices.Delete(r.list, i, i+1), p)
	}
}

func (r *Roster) add(key chain.Key, now chain.Time) *Reporter {
	if r.byKey[key] == nil {
		p := &Reporter{Key: key}
		// Members need no room, and a look at all for each of them would cost a large set more than its reports do.
		if r.Share(p) == 0 || len(r.list)%guestsKept == 0 {
			r.forgetGuests(now)
		}
		r.byKey[key], r.list = p, append(r.list, p)
	}
	return r.byKey[key]
}

// forgetGuests makes room for one more. A guest that stays repeats its report, so the longest silent go first.
func (r *Roster) forgetGuests(now chain.Time) {
	guests := slices.DeleteFunc(slices.Clone(r.list), func(p *Reporter) bool { return r.Share(p) > 0 })
	slices.SortStableFunc(guests, func(a, b *Reporter) int { return cmp.Compare(b.heard, a.heard) })
	for i, p := range guests {
		if i+1 >= guestsKept || now.Sub(p.heard) > forgetGuestAfter {
			delete(r.byKey, p.Key)
		}
	}
	r.list = slices.DeleteFunc(r.list, func(p *Reporter) bool { return r.byKey[p.Key] == nil })
}

// Share returns a peer's greatest part of the stake of the new set or an old one. A guest has none.
func (r *Roster) Share(p *Reporter) (share float64) {
	if r.sets == nil {
		cursors := append(r.book.OldCursors(), r.view.NewCursor())
		for _, o := range r.book.Certs() {
			cursors = append(cursors, o.Header.SetCursor)
		}
		slices.Sort(cursors)
		for _, cursor := range slices.Compact(cursors) {
			r.sets = append(r.sets, r.view.Anchor.SetAt(cursor))
		}
	}
	for _, set := range r.sets {
		if i, ok := set.Index(p.Key); ok {
			share = max(share, float64(set.At(i).Stake)/float64(set.Total()))
		}
	}
	return share
}

// choose draws a peer to ask. It goes by stake, so that many small seats or guests
// gain nothing, and each failure to answer leaves a peer a sixteenth of its chance.
func (r *Roster) choose(candidates []*Reporter) (chosen *Reporter) {
	shares, guests := make([]float64, len(candidates)), 0.0
	for i, p := range candidates {
		shares[i] = r.Share(p)
		if shares[i] == 0 {
			guests++
		}
	}
	var total float64
	for i, p := range candidates {
		if shares[i] == 0 {
			shares[i] = guestShare / guests
		}
		weight := math.Ldexp(shares[i], -4*min(p.Failures, 16))
		if total += weight; math.Ldexp(float64(r.draw()>>11), -53) < weight/total {
			chosen = p
		}
	}
	return chosen
}

// Choose draws the peers to ask for a small thing after so many tries. They grow so fast that
// the one honest peer among any number of liars is reached well within the carry's waits.
func (r *Roster) Choose(candidates []*Reporter, tries int) (chosen []*Reporter) {
	count := peers.Widened(tries)
	if count >= len(candidates) {
		return candidates
	}
	for left := slices.Clone(candidates); len(chosen) < count; {
		p := r.choose(left)
		chosen, left = append(chosen, p), slices.DeleteFunc(left, func(other *Reporter) bool { return other == p })
	}
	return chosen
}
