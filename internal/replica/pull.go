package replica

import (
	"cmp"
	"maps"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	retrySmall = 400 * time.Millisecond
	retryBulk  = 1200 * time.Millisecond
	// inFlightGrace is how long what a peer already has may still be on its way here.
	inFlightGrace = 150 * time.Millisecond
)

// A request is one thing being pulled, from one peer after another.
type request struct {
	want  wire.Want
	armed bool
	next  chain.Time
	tries int
}

// A question is a costly answer that one peer was asked for: of a kind, and if it is a batch, which.
type question struct {
	kind  wire.Kind
	batch chain.Hash
}

// pull keeps asking for want, starting patience after some peer first has it.
// Callers repeat the call on every Step for as long as they lack the thing.
func (r *Replica) pull(q *request, want wire.Want, patience time.Duration, has func(*peer) bool) {
	if q.want != want {
		*q = request{want: want}
	}
	if !r.reached(q.next) {
		return
	}
	// Anyone can be a guest and claim anything, so guests get one turn in four.
	p := r.pickPeer(has, q.tries%4 != 3)
	switch {
	case p == nil:
		q.armed = false
		return
	case !q.armed && patience > 0:
		q.armed, q.next = true, r.now.Add(patience)
	default:
		retry := retrySmall
		if want.Kind == wire.WantBatch || want.Kind == wire.WantPiece {
			retry = retryBulk
		}
		q.tries++
		q.next = r.now.Add(retry)
		r.ask(p, want)
	}
	r.reached(q.next)
}

func (r *Replica) ask(p *peer, want wire.Want) {
	asked := question{kind: want.Kind}
	if want.Kind == wire.WantBatch {
		asked.batch = want.ID
		// A peer that lacks a batch stays silent, so such questions would pile up.
		maps.DeleteFunc(p.asked, func(old question, _ bool) bool {
			b := r.batches[old.batch]
			return old.kind == wire.WantBatch && (b == nil || b.state >= stored)
		})
	}
	p.asked[asked] = true
	r.cfg.Env.Send(p.key, &wire.Message{Want: &want})
}

// answered uses up a peer's one chance to answer, so that nobody else can crowd out the real answer.
func (p *peer) answered(q question) bool {
	asked := p.asked[q]
	delete(p.asked, q)
	return asked
}

// pickPeer draws evenly from the live peers that match, so that no liar is asked for ever.
func (r *Replica) pickPeer(match func(*peer) bool, guestsLast bool) *peer {
	var picked [2]*peer
	var matches [2]uint64
	for _, p := range r.connected {
		if !match(p) || r.now.Sub(p.heard) > goneAfter {
			continue
		}
		class := 0
		if guestsLast && !r.links.wanted[p.key] {
			class = 1
		}
		if matches[class]++; r.draw()%matches[class] == 0 {
			picked[class] = p
		}
	}
	return cmp.Or(picked[0], picked[1])
}

func (r *Replica) draw() uint64 { return r.dice.Uint64() }
