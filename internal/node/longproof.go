package node

import (
	"context"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/replica"
)

// nextProofWithin is short, since the archive asks again for as long as it has the gap.
const nextProofWithin = 5 * time.Second

// nextProof is as in archive.Config. It goes by the node's own log, and before that begins by the anchor's answer.
func (n *node) nextProof(ctx context.Context, after chain.Height) (entry *anchor.Entry) {
	logged := false
	if err := n.loop.call(ctx, func(r *replica.Replica) {
		log := r.Anchor()
		logged = after >= log.Anchored()[0].Height
		if i, _ := log.AnchoredAt(after + 1); logged && i < len(log.Anchored()) {
			entry = log.ProofOf(log.Anchored()[i].Height)
		}
	}); err != nil || logged {
		return entry
	}
	ctx, cancel := context.WithTimeout(ctx, nextProofWithin)
	defer cancel()
	if first, err := n.env.anchor.FirstProof(ctx, after+1, 0); err == nil && first.Proof != nil {
		return &first
	}
	return nil
}
