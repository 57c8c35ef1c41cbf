package replica

import (
	"cmp"
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
)

const (
	// backlogChecks is how many jobs check old batches at once. Each uses every core, and a
	// second fills the gaps. More would only put a vote's or a proposal's check behind them.
	backlogChecks = 2
	// backlogClaims end a job's run of batches. A signature costs less in a larger check.
	backlogClaims = 16_000
)

// backlog is the work that a node has in hand while it catches up on many batches.
type backlog struct {
	// waiting are the checks that have yet to start, oldest batch first.
	waiting  []waitingCheck
	checking int
}

type waitingCheck struct {
	whole *chain.Batch
	body  bodySource
}

// checkInTurn checks an old batch when its turn comes.
func (r *Replica) checkInTurn(check waitingCheck) {
	b := &r.backlog
	at, _ := slices.BinarySearchFunc(b.waiting, check, func(a, b waitingCheck) int { return cmp.Compare(a.whole.Header.Seq, b.whole.Header.Seq) })
	b.waiting = slices.Insert(b.waiting, at, check)
	r.startChecks()
}

func (r *Replica) startChecks() {
	most := backlogChecks
	if _, borrowed := r.chain.Loan(); borrowed {
		most = 1 // no vote waits for these, and votes need the cores
	}
	for b := &r.backlog; b.checking < most && len(b.waiting) > 0; b.checking++ {
		size, claims := 0, 0
		for ; size < len(b.waiting) && claims < backlogClaims; size++ {
			claims += min(int(b.waiting[size].whole.Header.Count), r.cfg.Genesis.MaxBatch)
		}
		run := slices.Clone(b.waiting[:size])
		b.waiting = slices.Delete(b.waiting, 0, size)
		r.jobs.Beside(func() func() {
			errs := checkTogether(r.chainID, r.cfg.Verifier, run, claims)
			return func() {
				b.checking--
				for i := range run {
					r.settleCheck(run[i].whole, errs[i])
				}
				r.startChecks()
			}
		})
	}
}

// checkTogether is Verify for each batch, with about so many signatures in one check.
func checkTogether(chainID chain.Hash, verifier chain.Verifier, run []waitingCheck, claims int) []error {
	errs, ends := make([]error, len(run)), make([]int, len(run))
	all := &putOff{Verifier: verifier, claims: make([]chain.Claim, 0, claims)}
	for i, check := range run {
		if _, errs[i] = check.body.into(check.whole); errs[i] == nil {
			errs[i] = check.whole.Verify(chainID, all)
		}
		ends[i] = len(all.claims)
	}
	for _, forged := range verifier.Forged(all.claims) {
		i, _ := slices.BinarySearch(ends, forged+1)
		errs[i] = errors.New("a payment has a bad signature")
	}
	return errs
}

// putOff collects the claims that it is asked about, for its caller to check.
type putOff struct {
	chain.Verifier
	claims []chain.Claim
}

func (p *putOff) Forged(claims []chain.Claim) []int {
	p.claims = append(p.claims, claims...)
	return nil
}
