package sim

import (
	"time"

	"harbor.example/kestrel/chain"
)

// smallCheck is the most signatures that slip in between larger checks, as a certificate's do.
const smallCheck = 150

// cores do a process's costly work, one piece after another. Only a large check of signatures
// waits for them, and so it waits for all else that they have been charged.
type cores struct {
	// claims counts those that the present job has checked.
	claims    int
	busyUntil chain.Time
	// owed is the work that is too short for the clock to show.
	owed time.Duration
	// used is all the work so far.
	used time.Duration
	// executed are the batches that they have been charged for, if the ledger waits.
	executed map[chain.BatchRef]bool
}

// charge gives the cores work.
func (p *process) charge(count int, each time.Duration) {
	if each == 0 {
		return
	}
	c := &p.cores
	work := time.Duration(float64(count) * float64(each) * (1 + p.slowerBy))
	c.used += work
	whole := (c.owed + work).Truncate(time.Millisecond)
	c.owed += work - whole
	c.busyUntil = max(c.busyUntil, p.w.now).Add(whole)
}

// chargeChecks returns how long the present job's checks keep it from ending.
func (p *process) chargeChecks() time.Duration {
	p.charge(p.cores.claims, p.w.plan.signatureTime)
	if p.cores.claims <= smallCheck || p.w.plan.signatureTime == 0 {
		return 0
	}
	return p.cores.busyUntil.Sub(p.w.now)
}

// chargeNewBatches returns how long the batches that the present job has stored keep it from ending.
func (p *process) chargeNewBatches() (wait time.Duration) {
	if !p.w.plan.ledgerWaits || p.syncs == 0 {
		return 0
	}
	for _, batch := range p.store.Stored() {
		if c := &p.cores; !c.executed[batch.Ref()] {
			c.executed[batch.Ref()] = true
			p.charge(int(batch.Count), p.w.plan.paymentTime)
			wait = c.busyUntil.Sub(p.w.now)
		}
	}
	return wait
}

// chargeMessage is for one that is sent or received.
func (p *process) chargeMessage(size int) {
	p.charge(1, p.w.plan.messageTime+time.Duration(size)*p.w.plan.kilobyteTime/1000)
}

type meteredVerifier struct {
	chain.Verifier
	cores *cores
}

func (v meteredVerifier) Forged(claims []chain.Claim) []int {
	v.cores.claims += len(claims)
	return v.Verifier.Forged(claims)
}

func (p *process) verifier() chain.Verifier { return meteredVerifier{p.w.verifier(), &p.cores} }
