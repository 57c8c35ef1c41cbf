package intake

import (
	"context"
	"errors"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/wait"
)

const (
	// doubtCheck is how soon a gate looks again while callers wait for the registry.
	doubtCheck = 50 * time.Millisecond
	// postWithin is the time that one round of posts gets.
	postWithin = 10 * time.Second
	// The pause between rounds grows with the wait, up to longestPause. A longer wait is worth a warning.
	longestPause = time.Minute
)

var errNotTaken = errors.New("the anchor's log has no room for it, or this server reads that log late")

// A Registry keeps a server's revoked keys where no restore of its machine reaches.
type Registry interface {
	// Revoked returns their marks, with an error if it can't yet tell that it has them all.
	Revoked(context.Context) ([]chain.Hash, error)
	Revoke(context.Context, chain.Hash) error
}

// Doubt has the gate take none of the file's keys until Follow has heard from a registry,
// since the home may be an old backup. A machine that has heard one before remembers what it said.
func (g Gate) Doubt() {
	if g.gate != nil {
		g.doubts.Store(!g.memory.IsVouchedFor())
	}
}

// staysInDoubt waits a moment first, since the registry may have its answer and not have been asked yet.
func (g Gate) staysInDoubt(ctx context.Context) bool {
	for began := time.Now(); g.doubts.Load(); {
		if time.Since(began) > 2*doubtCheck || wait.For(ctx, doubtCheck/5) != nil {
			return true
		}
	}
	return false
}

// Follow has the gate refuse the keys that a registry lists, and tells that of the server's own, until ctx ends.
func (g Gate) Follow(ctx context.Context, r Registry) {
	if g.gate == nil {
		return
	}
	var lackedSince, postAt time.Time
	for remembered := -1; ctx.Err() == nil; {
		pause, file := rereadEvery, g.keys.Load()
		logged, err := r.Revoked(ctx)
		if err == nil || len(logged) > 0 {
			g.logged.Store(&logged)
		}
		if err != nil && !file.isEmpty {
			pause = doubtCheck
		} else if err == nil {
			g.doubts.Store(false)
			if len(logged) != remembered && !file.isEmpty { // a server with no keys need leave no trace
				remembered = len(logged)
				g.remember(logged)
			}
			lacked := slices.DeleteFunc(slices.Clone(file.marks), func(mark chain.Hash) bool { return slices.Contains(logged, mark) })
			if len(lacked) == 0 || lackedSince.IsZero() {
				lackedSince, postAt = time.Now(), time.Time{}
			}
			if waited := time.Since(lackedSince); len(lacked) > 0 && time.Now().After(postAt) {
				g.post(ctx, r, lacked, waited > longestPause)
				postAt = time.Now().Add(min(waited/4, longestPause))
			}
		}
		_ = wait.For(ctx, pause)
	}
}

func (g Gate) remember(logged []chain.Hash) {
	_, err := g.memory.Recall(slices.Clone(logged))
	if err == nil {
		err = g.memory.Vouch()
	}
	if err != nil {
		g.log.Warn("revoked API keys can't be remembered, so the next start waits for the anchor", "error", err)
	}
}

func (g Gate) post(ctx context.Context, r Registry, marks []chain.Hash, isOverdue bool) {
	limited, cancel := context.WithTimeout(ctx, postWithin)
	defer cancel()
	var err error
	for i := 0; i < len(marks) && err == nil; i++ {
		err = r.Revoke(limited, marks[i])
	}
	if err == nil {
		err = errNotTaken
	}
	if isOverdue && ctx.Err() == nil {
		g.warnNowAndThen.Do(func() {
			g.log.Warn("the anchor has yet to log some revoked API keys, so an old backup could bring them back", "keys", len(marks), "cause", err)
		})
	}
}
