package ready

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/network"
	"harbor.example/kestrel/internal/replica/peers"
)

// Surveyed yields no peer for a follower, whose few links could never be a quorum.
func (w *Watch) Surveyed(yield func(chain.Key) bool) {
	if w.Tree.InMesh() {
		w.Net.Keys(yield)
	}
}

// Greet asks a peer that has just come up for a survey, if one is needed.
func (w *Watch) Greet(p *network.Peer) {
	if question, ask := w.Start.Linked(w.Now(), p.Key); ask && w.Tree.InMesh() {
		w.Peers.Ask(p.Peer, question)
	}
}

// SurveyFor answers a starting peer.
func (w *Watch) SurveyFor(p *network.Peer, challenge chain.Hash) *wire.Survey {
	return w.Start.Answer(w.View(), p.Key, challenge, p.Newest)
}

// OnSurvey takes a peer's answer, if this node asked for it.
func (w *Watch) OnSurvey(p *network.Peer, survey *wire.Survey) {
	if w.Start.Answers(survey) && p.Answered(peers.Question{Kind: wire.WantSurvey}) {
		w.Start.Answered(p.Key, survey, w.Signing.Record().Last.Position)
	}
}
