package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/peer/mesh"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/keys"
)

const (
	// handoverGrace is how long a ready node answers on, since the news of a hand-over can outrun its entry.
	handoverGrace = 2 * time.Second
	// sparingSurveyEvery is for a follower whose tree brings it the log.
	sparingSurveyEvery = 5 * time.Minute
)

var errMisled = errors.New("this node's copy of the anchor's log is a second history, by a key that the anchor has replaced")

// A keyWatch trades hand-overs with peers, and notices that the log ends under a retired key. Only the loop uses it.
type keyWatch struct {
	anchor     *remote.Client
	mesh       *mesh.Mesh
	hearsPeers bool
	// own are the log's keys at the last step.
	own anchor.Keys
	// soundAt is when the node was last ready with no news against its key.
	soundAt time.Time
}

func (w *keyWatch) receive(e mesh.Event) {
	switch {
	case e.Kind == mesh.Up && len(w.own.Handovers) > 0,
		e.Kind == mesh.Received && len(e.Message.Handovers) > 0 && len(e.Message.Handovers) < len(w.own.Handovers):
		w.mesh.Send(e.Peer, wire.News{Handovers: w.own.Handovers}.Alone())
	case e.Kind == mesh.Received && w.hearsPeers && len(e.Message.Handovers) > len(w.own.Handovers):
		// One is enough to end the log's key, and bounds the work.
		_, _ = w.anchor.Retired.Hear(w.own, e.Message.Handovers[:len(w.own.Handovers)+1])
	}
}

// step reports that the node must not answer from its log.
func (w *keyWatch) step(own anchor.Keys, isReady bool, now time.Time) (isRetired bool) {
	if len(own.Handovers) > len(w.own.Handovers) {
		w.mesh.Broadcast(wire.News{Handovers: own.Handovers}.Alone())
	}
	w.own = own
	if w.anchor.Knows(own); w.anchor.Retired.Outdate(own) {
		return now.Sub(w.soundAt) > handoverGrace
	}
	if isReady {
		w.soundAt = now
	}
	return false
}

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

// checkSuccessors keeps a disputed hand-over out of the log, where it would stay for good.
func (r *reader) checkSuccessors(line anchor.Keys, page *remote.Page) error {
	if page.Summary != nil && len(page.Summary.Handovers) > len(line.Handovers) {
		line.Handovers = slices.Clip(page.Summary.Handovers)
	}
	for i := range page.Entries {
		if h := page.Entries[i].Handover(); h != nil && !line.Has(h.Key) {
			line.Handovers = append(line.Handovers, *h)
		}
	}
	return r.passOver("page", r.anchor.CheckUndisputed(line))
}

func (r *reader) passOver(what string, fault error) error {
	if fault == nil {
		return nil
	}
	r.anchor.PassOver()
	return fmt.Errorf("the anchor's %s is %w", what, fault)
}
