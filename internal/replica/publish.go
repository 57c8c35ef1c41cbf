package replica

import "harbor.example/kestrel/chain"

// publish announces each committed block once it and its batches are on disk.
func (r *Replica) publish() {
	r.tellResets()
	for !r.catchUp.Installing() && r.chain.Published().Height < r.chain.Head().Height && r.publishNext() {
	}
}

func (r *Replica) publishNext() bool {
	added, ok, err := r.chain.PublishNext()
	// Until the block is anchored a reset may discard it, and this node may be in the set that replaces a hostile one.
	if err != nil && r.chain.Published().Height < r.anchor.Checkpoint().Height {
		r.jobs.Fail(err)
	}
	if !ok {
		return false
	}
	r.counters.Blocks++
	for _, batch := range added {
		r.counters.Payments += uint64(batch.Count)
	}
	if block := r.chain.Published(); block.Fork == r.fork {
		r.prover.custody.Published(block, len(added))
	}
	r.cfg.Observer.Committed(r.chain.Published(), added)
	return true
}

// rebase starts history at an anchored block whose state the store holds.
func (r *Replica) rebase(base chain.Header) {
	if tip, ok := r.cfg.Store.BatchHeader(base.Tip.ID); ok {
		r.chain.Store(tip)
	}
	r.chain.Rebase(base)
	r.ledger.Found(r.cfg.Store.Base().Tip.Seq)
	r.catchUp.Retrace()
	r.carryChanged()
	r.tellResets()
	r.cfg.Observer.Rebased(base)
}
