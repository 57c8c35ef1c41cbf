package peers

import (
	"maps"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// openQuestions is how many a peer may leave unanswered before the older half is forgotten.
const openQuestions = 512

// An Ask is a request to send.
type Ask struct {
	To   chain.Key
	Want wire.Want
}

// A Question names an answer: its kind, and which it is if several of that kind may be open at once.
type Question struct {
	Kind  wire.Kind
	Batch chain.Hash
	Piece uint64
}

// QuestionOf names the answer to a request.
func QuestionOf(want wire.Want) Question {
	switch want.Kind {
	case wire.WantSurvey:
		return Question{Kind: want.Kind}
	case wire.WantPiece:
		return Question{Kind: want.Kind, Piece: want.Count}
	}
	return Question{Kind: want.Kind, Batch: want.ID}
}

// asked is a question that a peer has been put.
type asked struct {
	number    uint64
	want      wire.Want
	refusedAt chain.Time
}

// Ask queues a request, and lets the peer answer it once.
func (t *Table) Ask(p *Peer, want wire.Want) {
	t.questions++
	if len(p.asked) >= openQuestions {
		maps.DeleteFunc(p.asked, func(_ Question, a asked) bool { return a.number+openQuestions/2 < t.questions })
	}
	if p.asked == nil {
		p.asked = map[Question]asked{}
	}
	p.asked[QuestionOf(want)] = asked{number: t.questions, want: want}
	t.asks = append(t.asks, Ask{p.Key, want})
}

// TakeAsks ends a step, and returns the requests queued in it.
func (t *Table) TakeAsks() []Ask {
	t.pullErrands()
	t.flight.recount(t.clock.Now())
	asks := t.asks
	t.asks = nil
	return asks
}

// Owes reports that a peer was asked, and has neither answered nor refused.
func (p *Peer) Owes(q Question) bool {
	a, open := p.asked[q]
	return open && a.refusedAt == 0
}

// Answered uses up a peer's one chance to answer, so that nobody else can crowd out the real answer.
func (p *Peer) Answered(q Question) bool {
	_, open := p.asked[q] // its refusal may have been of an earlier try
	delete(p.asked, q)
	if len(p.asked) == 0 {
		p.asked = nil // most peers are asked only at a start, and an empty map takes a kilobyte
	}
	if open && q.Batch != (chain.Hash{}) {
		p.doubtedUntil = 0
	}
	return open
}

// Refused takes a peer's word that no answer will come.
func (t *Table) Refused(p *Peer, want wire.Want) {
	if a := p.asked[QuestionOf(want)]; a.number > 0 && a.want == want && a.refusedAt == 0 {
		a.refusedAt = t.clock.Now()
		p.asked[QuestionOf(want)] = a
	}
}

// refusedAt returns when the peer refused the last request for a thing, or zero.
func (p *Peer) refusedAt(want wire.Want) chain.Time {
	if a := p.asked[QuestionOf(want)]; a.want == want {
		return a.refusedAt
	}
	return 0
}
