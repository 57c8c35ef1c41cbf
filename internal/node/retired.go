package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/keys"
)

// sparingSurveyEvery is for a follower whose tree brings it the log.
const sparingSurveyEvery = 5 * time.Minute

var errMisled = errors.New("this node's copy of the anchor's log is a second history, by a key that the anchor has replaced")

// errMisledLately means that the node's final blocks are true all the same.
var errMisledLately = fmt.Errorf("%w, after its last final block", errMisled)

// watchKey keeps asking the members for their keys. It ends with errMisled, or with ctx.
func (r *reader) watchKey(ctx context.Context) error {
	for surveyed := time.Now(); wait.For(ctx, lastRetry) == nil; {
		if since := time.Since(surveyed); since >= sparingSurveyEvery || (since >= challengeEvery && !r.loop.sparesAnchor.Load()) {
			r.anchor.Survey(ctx)
			surveyed = time.Now()
		}
		if !r.loop.contact.KeyRetired() {
			continue
		}
		if verdict := r.judgeOwnLog(ctx); verdict != nil {
			return verdict
		}
	}
	return nil
}

// judgeOwnLog goes only by a later key's signed word that the node's log is no part of its own. A restore that lost
// the log's end looks the same, so while the final blocks may be true, the node first asks for a waiver.
func (r *reader) judgeOwnLog(ctx context.Context) (verdict error) {
	q := anchor.Question{Challenge: newChallenge()}
	var line anchor.Keys
	var final chain.Header
	read := func(rep *replica.Replica) {
		q.Since, line, final = rep.Anchor().Whole(), rep.Anchor().Keys(), rep.Anchor().Checkpoint()
	}
	if isRead := r.loop.call(ctx, read) == nil; !isRead || !r.isDisowned(ctx, q, &line) {
		return nil
	}
	proof, err := r.anchor.FirstProof(ctx, final.Height, 0)
	refusal, _ := errors.AsType[*api.Error](err)
	isSigned := err == nil && proof.Proof != nil && proof.Verify(r.chainID, line.Current(), keys.Verifier{}) == nil
	switch unwaived := r.unwaived.Load(); {
	case final.Height == 0 || (isSigned && *proof.Proof != final) || (refusal != nil && refusal.Code == api.CodeNotFound):
		verdict = errMisled
	case unwaived == nil || *unwaived != q.Since.Hash:
	case isSigned:
		verdict = errMisledLately
	case refusal != nil && refusal.Code == api.CodeGone:
		verdict = errMisled
	}
	return verdict
}

// isDisowned asks a later key about the log, and brings line up to that key.
func (r *reader) isDisowned(ctx context.Context, q anchor.Question, line *anchor.Keys) bool {
	terms, err := r.anchor.Terms(ctx, q)
	if err != nil {
		return false
	}
	q.Handovers, line.Handovers = line.Handovers, terms.Handovers
	if len(line.Handovers) <= len(q.Handovers) || r.anchor.CheckNewest(*line) != nil {
		r.anchor.PassOver()
		return false
	}
	return errors.Is(terms.Check(r.chainID, line.First, keys.Verifier{}, q), anchor.ErrDiverged)
}

// checkSigner goes by a head's own list, since a thief's status can show the true one.
func (r *reader) checkSigner(shown []chain.Handover) error {
	err := r.anchor.CheckNewest(anchor.Keys{ChainID: r.chainID, First: r.genesis.Anchor, Handovers: shown})
	return r.passOver("head", err)
}

func (r *reader) passOver(what string, fault error) error {
	if fault == nil {
		return nil
	}
	r.anchor.PassOver()
	return fmt.Errorf("the anchor's %s is %w", what, fault)
}
