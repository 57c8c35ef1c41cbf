package replica

import (
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/wire"
)

// relayedTail is enough of the log for a peer that was in step to switch without asking.
const relayedTail = 4

// AnchorEntries takes a run of the anchor's log, from the anchor or from a peer.
// Nothing else can start a reset.
func (r *Replica) AnchorEntries(entries []anchor.Entry) error {
	known := r.anchor.Len()
	added, err := r.anchor.Extend(r.cfg.Verifier, entries)
	if len(added) == 0 {
		return err
	}
	// This write is the switch. The lane puts it ahead of any signature for the new fork.
	r.run(Durable, "save the anchor's log", func() error {
		for i := range added {
			if _, err := r.anchorLog.Append(codec.Encode(&added[i])); err != nil {
				return err
			}
		}
		return r.anchorLog.Sync()
	}, nil)

	checkpoint := r.anchor.Checkpoint()
	switch {
	case r.anchor.Fork() > r.fork:
		r.start.forkOpenedAfter = known
		r.reset()
	case checkpoint.Height > r.head.Height:
		r.jumpTo(checkpoint)
	default:
		r.requireOnChain(checkpoint)
	}
	return err
}

// reset leaves the old fork. It touches no account and no batch: the discarded
// blocks' batches stay on disk, and the head state stays at their tip, ready for the carry.
func (r *Replica) reset() {
	old, cut := r.fork, r.anchor.Base(r.fork+1)
	r.fork = r.anchor.Fork()
	r.requireOnChain(cut)
	r.cfg.Log.Warn("reset: a registration missed its deadline", "old_fork", old, "fork", r.fork,
		"checkpoint", cut.Height, "blocks_discarded", max(r.head.Height, cut.Height)-cut.Height)
	r.counters.Resets++

	for _, cert := range []*chain.Certificate{r.headCert, r.height.valid} {
		if cert != nil && r.abandoned(cert.Header) {
			r.keepOrphan(cert)
		}
	}
	if r.abandoned(r.published) {
		r.keepPublishedOrphan()
		r.unpublish(cut)
	}
	for h := r.head.Height; h > cut.Height; h-- {
		if b := r.blocks[h]; b != nil && r.abandoned(b.header) {
			delete(r.blocks, h)
		}
	}
	r.cfg.Observer.Reset(old, r.fork, cut)
	r.carry, r.fallback, r.prover, r.seen = carry{}, fallback{}, prover{}, seenRegistrations{}
	r.jumpTo(r.anchor.Checkpoint())

	if r.carrying() {
		m := &wire.Message{Report: r.report()}
		if r.cfg.Relay {
			m.Entries = r.anchor.Entries(max(r.anchor.Len(), relayedTail)-relayedTail, relayedTail)
		}
		r.broadcast(m)
	}
}

// keepPublishedOrphan matters when the ledger trails the head. If the head's
// batches can't be had, the ones that this node gave receipts for can still be carried.
func (r *Replica) keepPublishedOrphan() {
	if r.published == r.head {
		return
	}
	read, _ := r.commitReader(r.published.Height, 1)
	var certs []chain.Certificate
	r.run(Durable, "read an orphan's certificate", func() (err error) {
		certs, err = read()
		return err
	}, func() {
		for i := range certs {
			r.keepOrphan(&certs[i])
		}
	})
}

// abandoned reports whether a later fork has cut this block off.
func (r *Replica) abandoned(block chain.Header) bool {
	return block.Fork < r.fork && block.Height > r.anchor.Base(block.Fork+1).Height
}

// jumpTo makes an anchored block the head. It needs no certificate, and any
// blocks that it skips are filled in later by their hashes.
func (r *Replica) jumpTo(anchored chain.Header) {
	r.requireOnChain(anchored)
	if r.blocks[anchored.Height] == nil {
		r.keepBlocks([]blockRecord{{Header: anchored}})
	}
	r.head, r.headCert = anchored, nil
	r.enterHeight()
}

func (r *Replica) requireOnChain(anchored chain.Header) {
	if b := r.blocks[anchored.Height]; b != nil && b.header != anchored {
		r.fail(fmt.Errorf("the anchor holds block %s at height %d, but this node committed %s: a third of the stake or more has signed both",
			anchored.Hash(), anchored.Height, b.header.Hash()))
	}
}
