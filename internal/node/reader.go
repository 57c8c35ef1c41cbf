package node

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/replica"
)

const (
	firstRetry = 50 * time.Millisecond
	lastRetry  = time.Second
	// headPatience is how long the first request for a head may take.
	headPatience = 10 * time.Second
	// challengeEvery is the time between checks that the anchor still has its history.
	challengeEvery = 10 * time.Second
)

// A reader brings the anchor's log to the replica.
type reader struct {
	anchor *remote.Client
	loop   *loop
	log    *slog.Logger
}

// follow hands over new entries until ctx ends.
func (r *reader) follow(ctx context.Context) {
	for ctx.Err() == nil {
		r.persist(ctx, "read the anchor's log", func() (refusal error) {
			var from uint64
			if err := r.loop.call(ctx, func(rep *replica.Replica) { from = rep.Anchor().Len() }); err != nil {
				return err
			}
			entries, err := r.anchor.Entries(ctx, from)
			if err != nil {
				return err
			}
			if r.loop.contact.HeardAnchor(); len(entries) == 0 {
				return nil
			}
			err = r.loop.call(ctx, func(rep *replica.Replica) { refusal = rep.AnchorEntries(entries) })
			return errors.Join(err, refusal)
		})
	}
}

// challenge gets the fresh head without which the replica signs nothing. It then
// keeps asking, since an anchor that has lost entries shows that in no other way.
func (r *reader) challenge(ctx context.Context, challenge chain.Hash) {
	for ctx.Err() == nil {
		r.deliverHead(ctx, challenge)
		_ = wait.For(ctx, challengeEvery)
		challenge = newChallenge()
		_ = r.loop.call(ctx, func(rep *replica.Replica) { rep.ChallengeAnchor(challenge) })
	}
}

func newChallenge() (challenge chain.Hash) {
	_, _ = cryptorand.Read(challenge[:]) // documented never to fail
	return challenge
}

func (r *reader) deliverHead(ctx context.Context, challenge chain.Hash) {
	patience := headPatience
	r.persist(ctx, "get a fresh head from the anchor", func() (refusal error) {
		head, err := r.head(ctx, challenge, &patience)
		if err != nil {
			return err
		}
		err = r.loop.call(ctx, func(rep *replica.Replica) { refusal = rep.AnchorHead(head) })
		return errors.Join(err, refusal)
	})
}

// head doubles its patience when that runs out: the connection may have died in
// silence, or this reader may lag by more than that.
func (r *reader) head(ctx context.Context, challenge chain.Hash, patience *time.Duration) (anchor.Head, error) {
	ctx, cancel := context.WithTimeout(ctx, *patience)
	defer cancel()
	head, err := r.anchor.Head(ctx, challenge)
	if ctx.Err() != nil {
		*patience *= 2
	}
	return head, err
}

// persist retries until attempt succeeds or ctx ends. A long outage logs once a minute.
func (r *reader) persist(ctx context.Context, task string, attempt func() error) {
	var warned time.Time
	for retry := firstRetry; ; retry = min(2*retry, lastRetry) {
		err := attempt()
		if ctx.Err() != nil {
			return
		}
		if err == nil {
			if !warned.IsZero() {
				r.log.Info("able again to " + task)
			}
			return
		}
		if time.Since(warned) > time.Minute {
			warned = time.Now()
			r.log.Warn("can't "+task+"; still trying", "cause", err)
		}
		_ = wait.For(ctx, retry/2+rand.N(retry/2))
	}
}
