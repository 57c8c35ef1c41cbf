package recorder

import (
	"context"
	"errors"

	"harbor.example/audit/guest"
	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

var errLiar = errors.New("a liar is not asked")

// Distrust marks a node as a liar from now on. Nothing is promised of its answers, so clients leave it alone.
func (r *Recorder) Distrust(node int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.liars[node] = record.Now()
}

// Lies says whether the node is a liar.
func (r *Recorder) Lies(node int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, lies := r.liars[node]
	return lies
}

func (r *Recorder) liarCount() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.liars)
}

// validVotes keeps only what a liar really signed, since that can still make a quorum.
func (r *Recorder) validVotes(m guest.Message, key spec.Hash) (valid guest.Message) {
	for _, vote := range m.Votes {
		if spec.Verify(key, vote.Digest(r.Chain), vote.Signature) {
			valid.Votes = append(valid.Votes, vote)
		}
	}
	if m.Proposal != nil && spec.Verify(key, m.Proposal.Vote().Digest(r.Chain), m.Proposal.Signature) {
		valid.Proposal = m.Proposal
	}
	return valid
}

func (r *Recorder) askEvidence(ctx context.Context, node int) {
	var answer struct{ Evidence []record.Evidence }
	call, _ := r.ask(ctx, node, "/v1/evidence", nil, &answer) // The checker objects to evidence that was never shown.
	for _, pair := range answer.Evidence {
		pair.Call = call
		add(r, &r.record.Evidence, pair)
	}
}
