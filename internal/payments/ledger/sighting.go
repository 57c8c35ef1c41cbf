package ledger

import (
	"iter"
	"slices"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
)

// stretchPayments is about how many payments one core looks up at a time. Fewer would not repay waking it.
const stretchPayments = 2048

func stretchesFor(payments int) int { return (payments + stretchPayments - 1) / stretchPayments }

// A Portion is payments that share a ration. Places and Ration may be nil.
type Portion struct {
	Payments []chain.Payment
	Places   []Places
	// Ration keeps out the payments that are beyond it.
	Ration *Ration
}

// A sighting is what a state holds for up to half a window of payments. It does not depend on
// the payments before them in the batch, so other cores make it ahead of the execution.
type sighting struct {
	position
	payments []chain.Payment
	// found holds the state's indexes: sender, payee, sender, …
	found [window]int
	// senders holds their accounts in the state, or zero.
	senders [window / 2]chain.Account
	known   tableAnswers
}

// A position is a payment's, by its portion and its index there.
type position struct{ portion, first int }

// sight finds a window's accounts together, because their cache misses are most of the cost.
func (s *State) sight(w *sighting, places []Places) {
	var addresses [window]chain.Key
	payments, found := w.payments, w.found[:2*len(w.payments)]
	for i := range payments {
		addresses[2*i], addresses[2*i+1] = payments[i].From, payments[i].To
		found[2*i], found[2*i+1] = absent, absent
		if i < len(places) {
			found[2*i], found[2*i+1] = places[i].below(s.sharedLen)
		}
	}
	if len(places) > 0 {
		s.shared.confirm(addresses[:len(found)], found)
	}
	s.findRest(addresses[:len(found)], found)
	var senders [window / 2]int
	for i := range payments {
		senders[i] = found[2*i]
	}
	s.accounts.gather(senders[:len(payments)], w.senders[:])
	orders := recentOrders{table: s.orders}
	orders.lookUp(w.senders[:len(payments)], func(i int) (*chain.Payment, int) { return &payments[i], senders[i] })
	w.known = orders.known
}

// A stretch is the sightings of some payments in a row.
type stretch struct {
	sightings []sighting
	// decoded is room for the payments of a batch's body.
	decoded []chain.Payment
}

var spareStretches = sync.Pool{New: func() any { return new(stretch) }}

func (t *stretch) add(s *State, at position, payments []chain.Payment, places []Places) {
	for first := 0; first < len(payments); first += window / 2 {
		t.sightings = resized(t.sightings, len(t.sightings)+1)
		w := &t.sightings[len(t.sightings)-1]
		w.position, w.payments = position{at.portion, at.first + first}, payments[first:min(first+window/2, len(payments))]
		s.sight(w, places[min(first, len(places)):])
	}
}

// resized leaves old elements in the room that it takes.
func resized[T any](s []T, length int) []T { return slices.Grow(s, max(length-len(s), 0))[:length] }

func (t *stretch) release() {
	for i := range t.sightings {
		t.sightings[i].payments = nil
	}
	clear(t.decoded) // or the handles would keep their batch in memory
	t.sightings, t.decoded = t.sightings[:0], t.decoded[:0]
	spareStretches.Put(t)
}

// sightPortions looks portions up on all cores.
func (s *State) sightPortions(portions []Portion) iter.Seq[*stretch] {
	type piece struct {
		position
		end int
	}
	var stretches [][]piece
	room := 0
	for i, p := range portions {
		for first := 0; first < len(p.Payments); {
			if room == 0 {
				stretches, room = append(stretches, nil), stretchPayments
			}
			end, last := min(first+room, len(p.Payments)), &stretches[len(stretches)-1]
			*last, room, first = append(*last, piece{position{i, first}, end}), room-(end-first), end
		}
	}
	return cores.Ahead(len(stretches), func(i int) *stretch {
		t := spareStretches.Get().(*stretch)
		for _, at := range stretches[i] {
			p := &portions[at.portion]
			t.add(s, at.position, p.Payments[at.first:at.end], p.Places[min(at.first, len(p.Places)):])
		}
		return t
	})
}

// sightBatch looks a batch up on all cores, as one portion.
func (s *State) sightBatch(batch *chain.Batch) iter.Seq[*stretch] {
	return cores.Ahead(stretchesFor(batch.Len()), func(i int) *stretch {
		t, first := spareStretches.Get().(*stretch), i*stretchPayments
		t.decoded = resized(t.decoded, min(stretchPayments, batch.Len()-first))
		for j := range t.decoded {
			t.decoded[j].Decode(batch.Body[(first+j)*chain.EntrySize:])
		}
		t.add(s, position{first: first}, t.decoded, nil)
		return t
	})
}
