package node

import (
	"context"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/keys"
)

// anchorKeys returns those that the node knew at its last step.
func (n *node) anchorKeys() anchor.Keys {
	return anchor.Keys{ChainID: n.chainID, First: n.home.Genesis.Anchor, Handovers: n.loop.contact.Handovers()}
}

// confirmAnchored returns the first block from a proof's on that the node's own log or the anchor's newest key vouches for.
func (n *node) confirmAnchored(ctx context.Context, e *anchor.Entry) (vouched chain.Header, err error) {
	var known anchor.Keys
	var isHeld, isNewest bool
	for {
		if err := n.loop.call(ctx, func(r *replica.Replica) {
			own := r.Anchor().Entries(e.Index, 1)
			isHeld = len(own) > 0 && own[0].Proof != nil && *own[0].Proof == *e.Proof
			known, isNewest = r.Poll.Freshness.Keys()
		}); err != nil {
			return vouched, fmt.Errorf("wait for the anchor to name its key: %w", err)
		}
		if isHeld {
			return *e.Proof, nil
		} else if isNewest {
			break
		}
		_ = wait.For(ctx, firstRetry)
	}
	if e.Verify(n.chainID, known.Current(), keys.Verifier{}) == nil {
		return *e.Proof, nil
	}
	again, err := n.env.anchor.FirstProof(ctx, e.Proof.Height, 0)
	if err != nil {
		return vouched, fmt.Errorf("ask the anchor for block %d, which a retired key signed: %w", e.Proof.Height, err)
	} else if again.Proof == nil {
		return vouched, fmt.Errorf("its block %d is %w, and the anchor does not know it", e.Proof.Height, anchor.ErrRetired)
	}
	return *again.Proof, again.Verify(n.chainID, known.Current(), keys.Verifier{})
}
