package node

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/replica"
)

func (n *node) startChallenging(ctx context.Context, challenge chain.Hash) {
	ctx, stop := context.WithCancel(ctx)
	stopped := make(chan struct{})
	n.reader.stopChallenging = func() { stop(); <-stopped }
	n.tasks.Go(func() error {
		defer close(stopped)
		n.reader.challenge(ctx, challenge)
		return nil
	})
}

// challenge gets the fresh head without which the replica signs nothing. It then
// keeps asking, so that the replica learns of an anchor that has lost entries.
func (r *reader) challenge(ctx context.Context, challenge chain.Hash) {
	r.anchor.SeekLeader()
	for ctx.Err() == nil {
		r.deliverHead(ctx, challenge)
		awaitsHead := make(chan bool, 1)
		if wait.For(ctx, lastRetry) != nil || r.loop.call(ctx, func(rep *replica.Replica) { awaitsHead <- !rep.Poll.Freshness.Fresh() }) != nil {
			return
		}
		if !<-awaitsHead && wait.For(ctx, challengeEvery-lastRetry) != nil {
			return
		}
		r.awaitNeed(ctx)
		challenge = newChallenge()
		_ = r.loop.call(ctx, func(rep *replica.Replica) { rep.Poll.Freshness.Challenge(challenge) })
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
		select {
		case <-r.loaded:
		case <-ctx.Done():
			return ctx.Err()
		}
		<-r.surveyed
		if err := r.checkSigner(head.Handovers); err != nil {
			return err
		}
		err = r.loop.call(ctx, func(rep *replica.Replica) { refusal = rep.Poll.Freshness.Head(head) })
		if refusal != nil {
			_, cause := r.status(ctx)
			refusal = errors.Join(refusal, cause)
		}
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
