package replica

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/checker"
	"harbor.example/kestrel/internal/replica/spread"
)

func (r *Replica) openChecker() {
	r.checker = checker.New(checker.Config{
		ChainID: r.chainID, Lot: spread.Lot, Verifier: r.cfg.Verifier,
		Jobs: r.jobs, Chain: r.chain, Log: r.cfg.Log, Checked: r.cfg.Pool.Checked,
		Old: r.catchUp.Backlog, Expected: r.spread.Receiver.Expects, Refetch: r.catchUp.WrongBody, Invalid: r.markInvalid,
		Wanted: func(ref chain.BatchRef) bool {
			return ref == r.height.wanted || ref == r.chain.Head().Tip || r.catchUp.Needs(ref) || r.isInPlay(ref) || r.tree.Expects(ref) || r.probed(ref)
		},
	})
}

// checkWhole takes a body as it came from a peer, which may have packed it.
func (r *Replica) checkWhole(ref chain.BatchRef, body []byte) {
	count := int(r.chain.Batch(ref.ID).Header.Count)
	r.checker.Check(ref, func() ([]byte, error) { return r.cfg.Store.WholeBody(body, count) })
}

// isInPlay reports that the present round may yet commit a batch, or that a quorum has prevoted for it.
func (r *Replica) isInPlay(ref chain.BatchRef) bool {
	prop := r.proposalAt(r.height.round())
	return (prop != nil && prop.Signed.Header.Tip == ref) || r.height.evidence.Backs(ref)
}

// nearlyChecked reports that no more than a lot's work is left on a batch that is all here.
func (r *Replica) nearlyChecked(b chainstate.Batch) bool {
	ref, count := b.Header.Ref(), int(b.Header.Count)
	if effort, inParts := r.spread.Receiver.EffortLeft(ref); inParts {
		return effort <= spread.Lot
	}
	signatures := max(count-r.cfg.Pool.Owed(), 0)
	if left, long := r.checker.SignaturesLeft(ref); long {
		signatures = left
	} else if b.Stage >= chainstate.Checked {
		signatures = 0
	}
	return spread.Effort(signatures, count) <= spread.Lot
}
