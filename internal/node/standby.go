package node

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/internal/replica/signer"
)

// anchorCheckTimeout is short, since the standby asks again at once, and by then another member.
const anchorCheckTimeout = time.Second

// A presentKey signs for the anchor: by the node's own key while it stands by, and by the validator's otherwise.
type presentKey struct {
	key atomic.Pointer[statement.Signer]
}

func (p *presentKey) set(key statement.Signer) { p.key.Store(&key) }
func (p *presentKey) Public() chain.Key        { return (*p.key.Load()).Public() }

func (p *presentKey) Sign(s statement.Statement) (chain.Signature, error) {
	return (*p.key.Load()).Sign(s)
}

// standBy applies for the lease until it has taken over, or ctx ends.
func (w *signerWatch) standBy(ctx context.Context) error {
	for nonce := newChallenge(); w.rest(ctx) == nil; {
		var standing *signer.Standby
		if !w.isLoaded() || w.loop.call(ctx, func(r *replica.Replica) { standing = r.Standing() }) != nil || standing == nil {
			continue
		}
		granted, err := w.signing.lease.Apply(nonce, standing)
		if errors.Is(w.signing.lease.Failure(), signer.ErrDue) && w.anchorSigns(ctx) {
			standing.AnchorSigns = true
			granted, err = w.signing.lease.Apply(nonce, standing)
		}
		if err != nil {
			return err
		}
		if granted {
			return w.takeOver(ctx)
		}
	}
	return nil
}

func (n *node) anchorSigns(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, anchorCheckTimeout)
	defer cancel()
	status, err := n.reader.status(ctx)
	return err == nil && status.Waiting == "" && (status.Group == nil || status.Group.Leader != "")
}

func (w *signerWatch) takeOver(ctx context.Context) (err error) {
	lease, challenge := w.signing.lease, newChallenge()
	w.log.Warn("taking over as the validator", "key", lease.Public(), "record_trusted", !lease.Copy().Record().Recovering)
	w.reader.stopChallenging()
	_ = w.loop.call(ctx, func(r *replica.Replica) { // only a stop fails it
		if err = w.env.TakeOver(w.client.Identity(lease)); err == nil {
			r.TakeOver(lease, challenge)
			w.signing.statements.set(lease)
		}
	})
	w.standsBy = false
	w.startChallenging(ctx, challenge)
	return err
}
