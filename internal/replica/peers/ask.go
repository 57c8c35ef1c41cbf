package peers

import (
	"maps"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// openQuestions is how many a peer may leave unanswered before the older half is forgotten.
// A peer that lacks a thing stays silent, so they would otherwise pile up.
const openQuestions = 512

// An Ask is a request to send.
type Ask struct {
	To   chain.Key
	Want wire.Want
}

// A Question names a costly answer: its kind, and if it is a batch or a snapshot's piece, which.
type Question struct {
	Kind  wire.Kind
	Batch chain.Hash
	Piece uint64
}

// QuestionOf names the answer to a request.
func QuestionOf(want wire.Want) Question {
	question := Question{Kind: want.Kind}
	switch want.Kind {
	case wire.WantBatch:
		question.Batch = want.ID
	case wire.WantPiece:
		question.Piece = want.Count
	}
	return question
}

// Ask queues a request, and lets the peer answer it once.
func (t *Table) Ask(p *Peer, want wire.Want) {
	t.questions++
	if len(p.asked) >= openQuestions {
		maps.DeleteFunc(p.asked, func(_ Question, number uint64) bool { return number+openQuestions/2 < t.questions })
	}
	p.asked[QuestionOf(want)] = t.questions
	t.asks = append(t.asks, Ask{p.Key, want})
}

// TakeAsks returns the requests queued since the last call.
func (t *Table) TakeAsks() []Ask {
	asks := t.asks
	t.asks = nil
	return asks
}

// Owes reports that a peer was asked, and has not answered.
func (p *Peer) Owes(q Question) bool { return p.asked[q] > 0 }

// Answered uses up a peer's one chance to answer, so that nobody else can crowd out the real answer.
func (p *Peer) Answered(q Question) bool {
	owed := p.Owes(q)
	delete(p.asked, q)
	if owed && q.Kind == wire.WantBatch {
		p.doubtedUntil = 0
	}
	return owed
}
