package peers

import (
	"cmp"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// An Errand is a pull that the table keeps going itself, for a caller that is not stepped with it.
type Errand struct {
	Want wire.Want
	From Sources
	// Tries is how many it gets. It also ends once nobody is left to ask.
	Tries int
	// Answers picks its answer out. The caller checks it.
	Answers func(*wire.Message) bool
	// Done is called once, with no message if none came.
	Done func(from chain.Key, m *wire.Message)

	request Request
}

// Asked reports that there was a peer to ask.
func (e *Errand) Asked() bool { return e.request.tries > 0 }

// Run begins an errand.
func (t *Table) Run(e *Errand) { t.errands = append(t.errands, e) }

func (t *Table) pullErrands() {
	t.errands = slices.DeleteFunc(t.errands, func(e *Errand) bool {
		q, from := &e.request, e.From
		from.Claims = func(p *Peer) bool { return e.From.Claims(p) && q.tries < e.Tries }
		t.Pull(q, e.Want, from)
		if q.last == nil {
			e.Done(chain.Key{}, nil)
		}
		return q.last == nil
	})
}

// Deliver ends the errands that a message answers.
func (t *Table) Deliver(p *Peer, m *wire.Message) {
	t.errands = slices.DeleteFunc(t.errands, func(e *Errand) bool {
		answered := e.Answers(m) && (p.Answered(QuestionOf(e.Want)) || p == e.request.last)
		if answered {
			t.Land(&e.request)
			e.Done(p.Key, m)
		}
		return answered
	})
}

// Blame passes over a peer whose answer was wrong.
func (t *Table) Blame(key chain.Key) {
	if p := t.byKey[key]; p != nil {
		p.passedOverUntil = t.clock.Now().Add(passOver)
	}
}

// InTurn returns copies of the serving peers, for a caller that must try one after another. Guests
// come after validators, and among each, the later a peer has failed the later it comes.
func (t *Table) InTurn() (order []Peer) {
	for _, i := range t.dice.Perm(len(t.connected)) {
		if p := t.connected[i]; t.Serves(p) {
			order = append(order, *p)
		}
	}
	slices.SortStableFunc(order, func(a, b Peer) int {
		return cmp.Or(cmp.Compare(min(b.weight, 1), min(a.weight, 1)), cmp.Compare(a.passedOverUntil, b.passedOverUntil))
	})
	return order
}
