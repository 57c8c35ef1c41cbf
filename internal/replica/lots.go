package replica

import (
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/spread"
)

// A longCheck is a whole batch with more than a lot of signatures. They are checked only while the batch is
// wanted, so that a hostile proposer can use the cores in no round but its own.
type longCheck struct {
	whole   *chain.Batch
	ref     chain.BatchRef
	claims  []chain.Claim
	running bool
}

// checkSignatures checks all of a batch but its execution, leaving out the signatures that the pool has checked.
func (r *Replica) checkSignatures(whole *chain.Batch, verifier chain.Verifier) {
	r.jobs.Beside(func() func() {
		unchecked := &putOff{Verifier: verifier}
		err := whole.Verify(r.chainID, r.cfg.Pool.VerifierFor(whole, unchecked))
		if err == nil && len(unchecked.claims) > spread.Lot {
			return func() {
				r.longChecks = append(r.longChecks, &longCheck{whole: whole, ref: whole.Header.Ref(), claims: unchecked.claims})
			}
		}
		if err == nil {
			err = checkLot(verifier, unchecked.claims)
		}
		return func() { r.settleCheck(whole, err) }
	})
}

func checkLot(verifier chain.Verifier, claims []chain.Claim) error {
	if len(verifier.Forged(claims)) > 0 {
		return errors.New("a payment has a bad signature")
	}
	return nil
}

// continueChecks starts the next lot of each batch that is wanted, and drops those that no proposal can still need.
func (r *Replica) continueChecks() {
	r.longChecks = slices.DeleteFunc(r.longChecks, func(c *longCheck) bool {
		switch {
		case c.running:
		case r.chain.Batch(c.ref.ID).Stage != chainstate.Checking || len(c.claims) == 0:
			r.nextBodies.take(c.ref.ID)
			return true
		case c.ref == r.height.wanted || c.ref == r.chain.Head().Tip || r.catchUp.Needs(c.ref) || r.isInPlay(c.ref):
			r.runLot(c)
		case !r.spread.Receiver.Expects(c.ref):
			r.nextBodies.take(c.ref.ID)
			r.chain.WrongBody(c.ref.ID) // so that it is fetched again, should it be wanted after all
			return true
		}
		return false
	})
}

// isInPlay reports that the present round may yet commit a batch, or that a quorum has prevoted for it.
func (r *Replica) isInPlay(ref chain.BatchRef) bool {
	prop := r.proposalAt(r.height.round())
	return (prop != nil && prop.signed.Header.Tip == ref) || r.hasQuorum(ref)
}

func (r *Replica) hasQuorum(ref chain.BatchRef) bool {
	return r.height.valid != nil && r.height.valid.Header.Tip == ref
}

func (r *Replica) runLot(c *longCheck) {
	lot := c.claims[:min(len(c.claims), spread.Lot)]
	c.running = true
	r.jobs.Beside(func() func() {
		err := checkLot(r.cfg.Verifier, lot)
		return func() {
			if c.running, c.claims = false, c.claims[len(lot):]; err != nil || len(c.claims) == 0 {
				c.claims = nil
				r.settleCheck(c.whole, err)
			}
		}
	})
}

// nearlyChecked reports that no more than a lot's work is left on a batch that is all here.
func (r *Replica) nearlyChecked(b chainstate.Batch) bool {
	ref, count := b.Header.Ref(), int(b.Header.Count)
	if effort, inParts := r.spread.Receiver.EffortLeft(ref); inParts {
		return effort <= spread.Lot
	}
	signatures := max(count-r.cfg.Pool.Owed(), 0)
	if i := slices.IndexFunc(r.longChecks, func(c *longCheck) bool { return c.ref == ref }); i >= 0 {
		signatures = len(r.longChecks[i].claims)
	} else if b.Stage >= chainstate.Checked {
		signatures = 0
	}
	return spread.Effort(signatures, count) <= spread.Lot
}
