package node

import (
	"context"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/internal/replica/peers"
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

// Blocks implements archive.Source.
func (l *linked) Blocks(ctx context.Context, top chain.Header) (blocks []chain.Header, err error) {
	err = l.tryEach(ctx, func(p *peers.Peer) (err error) {
		if p.Status.Archived >= max(top.Tip.Seq, 1) {
			p.Status.Oldest = 1 // in this copy only, so that its archive's blocks count
		} else if p.Status.Oldest == 0 || p.Status.Oldest > top.Tip.Seq+1 || p.Status.Held < top.Tip.Seq {
			return errNoPeerKeeps
		}
		blocks, err = l.blocksAt(ctx, p, max(top.Height, linkedStretch)-linkedStretch, top)
		if err == nil && len(blocks) < 2 {
			return errNoPeerKeeps
		}
		return err
	})
	return blocks, err
}
