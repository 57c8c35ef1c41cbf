package replica

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/blocklog"
	"harbor.example/kestrel/internal/replica/reset/fallback"
)

// relayedTail is enough of the log for a peer that was in step to switch without asking.
const relayedTail = 4

// reset leaves the old fork. It touches no account and no batch: the discarded
// blocks' batches stay on disk, and the head state stays at their tip, ready for the carry.
func (r *Replica) reset() {
	old, cut := r.fork, r.anchor.Base(r.fork+1)
	r.enterFork()
	r.requireOnChain(cut)
	r.cfg.Log.Warn("reset: the anchor requires a new fork", "old_fork", old, "fork", r.fork,
		"checkpoint", cut.Height, "blocks_discarded", max(r.chain.Head().Height, cut.Height)-cut.Height)
	r.counters.Resets++

	for _, cert := range []*chain.Certificate{r.chain.HeadCert(), r.height.evidence.Valid()} {
		if cert != nil && r.abandoned(cert.Header) {
			r.keepOrphan(cert)
		}
	}
	if r.abandoned(r.chain.Published()) {
		r.keepPublishedOrphan()
		r.chain.Unpublish(cut)
	}
	r.chain.Discard(r.abandoned)
	r.holdReset(untoldReset{old: old, fork: r.fork, cut: cut})
	r.jumpTo(r.anchor.Checkpoint())

	if r.carrying() {
		r.announceReset()
	}
}

func (r *Replica) enterFork() {
	r.fork = r.anchor.Fork()
	r.prover.Close()
	r.openProver()
	r.orphans.headers, r.orphans.sizes = nil, fallback.Sizes{}
	r.orphans.worker.Open(r.fork, r.now)
	r.orphans.Open(r.fork, r.now)
	r.openGate()
}

// keepPublishedOrphan matters when the ledger trails the head. If the head's
// batches can't be had, the ones that this node gave receipts for can still be carried.
func (r *Replica) keepPublishedOrphan() {
	if r.chain.Published() == r.chain.Head() {
		return
	}
	read, _ := r.blockLog.Commits(r.chain.Published().Height, 1)
	var certs []chain.Certificate
	r.jobs.Run(Durable, "read an orphan's certificate", func() (err error) {
		certs, err = read()
		return err
	}, func() {
		for i := range certs {
			r.keepOrphan(&certs[i])
		}
	})
}

// jumpTo makes an anchored block the head. It needs no certificate, and any
// blocks that it skips are filled in later by their hashes.
func (r *Replica) jumpTo(anchored chain.Header) {
	r.requireOnChain(anchored)
	if _, ok := r.chain.Block(anchored.Height); !ok {
		r.blockLog.Keep(blocklog.Record{Header: anchored})
	}
	r.chain.JumpTo(anchored)
	r.carryChanged()
	r.enterHeight()
}

func (r *Replica) requireOnChain(anchored chain.Header) {
	if err := r.chain.Contradicts(anchored); err != nil {
		r.jobs.Fail(err)
	}
}
