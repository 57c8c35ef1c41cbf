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
	// passOver is how long others are asked first, after a peer failed to send what it claimed to have.
	passOver = 5 * time.Second
)

// A request is one thing being pulled, from one peer after another.
type request struct {
	want  wire.Want
	armed bool
	next  chain.Time
	tries int
	// last is who was asked last, and guessed says that it never claimed to have the thing.
	last             *peer
	guessed, hurried bool
}

// A question is a costly answer that one peer was asked for: of a kind, and if it is a batch, which.
type question struct {
	kind  wire.Kind
	batch chain.Hash
	piece uint64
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
	if q.last != nil && !q.guessed {
		q.last.passedOverUntil = q.next.Add(passOver)
	}
	q.last, q.guessed = nil, false
	// Anyone can be a guest and claim anything, so all guests together get one turn in four.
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
		q.last = p
		q.next = r.now.Add(retry)
		r.ask(p, want)
	}
	r.reached(q.next)
}

func (r *Replica) ask(p *peer, want wire.Want) {
	asked := question{kind: want.Kind}
	if want.Kind == wire.WantPiece {
		asked.piece = want.Count
	}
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

// pickPeer draws by stake from the live, directly linked peers that match. Those that lately
// failed to answer come after the rest, and guests come after validators unless it is their turn.
func (r *Replica) pickPeer(match func(*peer) bool, guestsLast bool) *peer {
	var picked [4]*peer
	var sums [4]uint64
	for _, p := range r.connected {
		if p.indirect || r.now.Sub(p.heard) > goneAfter || !match(p) {
			continue
		}
		weight, class := r.weight(p), 0
		switch passedOver := r.now < p.passedOverUntil; {
		case weight > 0 && passedOver:
			class = 1
		case weight == 0 && passedOver:
			class = 3
		case weight == 0:
			class = 2
		}
		weight = max(weight, 1)
		if sums[class] += weight; r.draw()%sums[class] < weight {
			picked[class] = p
		}
	}
	if !guestsLast && picked[2] != nil {
		return picked[2]
	}
	return cmp.Or(picked[:]...)
}

func (r *Replica) draw() uint64 { return r.dice.Uint64() }
