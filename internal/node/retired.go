package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/keys"
)

// sparingSurveyEvery is for a follower whose tree brings it the log.
const sparingSurveyEvery = 5 * time.Minute

var errMisled = errors.New("this node's copy of the anchor's log is a second history, by a key that the anchor has replaced")

// watchKey keeps asking the members for their keys. It ends with errMisled, or with ctx.
func (r *reader) watchKey(ctx context.Context) error {
	for surveyed := time.Now(); wait.For(ctx, lastRetry) == nil; {
		if since := time.Since(surveyed); since >= sparingSurveyEvery || (since >= challengeEvery && !r.loop.sparesAnchor.Load()) {
			r.anchor.Survey(ctx)
			surveyed = time.Now()
		}
		if r.loop.contact.KeyRetired() && r.isMisled(ctx) {
			return errMisled
		}
	}
	return nil
}

// isMisled goes only by a later key's signed word that the node's log is no part of its own.
func (r *reader) isMisled(ctx context.Context) bool {
	q := anchor.Question{Challenge: newChallenge()}
	var line anchor.Keys
	if r.loop.call(ctx, func(rep *replica.Replica) { q.Since, line = rep.Anchor().Whole(), rep.Anchor().Keys() }) != nil {
		return false
	}
	terms, err := r.anchor.Terms(ctx, q)
	if err != nil {
		return false
	}
	q.Handovers, line.Handovers = line.Handovers, terms.Handovers
	if len(line.Handovers) <= len(q.Handovers) || r.anchor.CheckNewest(line) != nil {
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
