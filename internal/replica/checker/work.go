package checker

import (
	"cmp"
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/replica/jobs"
)

const (
	// mostOldJobs is how many jobs check old batches at once. Each uses every core, and a
	// second fills the gaps. More would only put a vote's or a proposal's check behind them.
	mostOldJobs = 2
	// oldSignatures end a job's run of old batches.
	oldSignatures = 16_000
)

// A check is one body of a batch. While a job has it, the loop reads only ref and left.
type check struct {
	ref   chain.BatchRef
	whole *chain.Batch
	// body is nil once whole has it.
	body Body
	// hashed says that the hashes are known to be right.
	hashed bool
	// hasty says that its signatures are left for later.
	hasty bool
	err   error
	// left are a long check's signatures that have yet to pass.
	left    ledger.Signatures
	running bool
	// isOrphan has its payments put in orphan, since they are decoded for their signatures anyway.
	isOrphan bool
	orphan   *ledger.Orphan
}

func (k *check) addSignatures(chainID chain.Hash, to *ledger.Signatures) {
	if k.isOrphan {
		k.orphan, k.err = to.AddOrphan(chainID, k.whole)
	} else {
		k.err = to.AddBatch(chainID, k.whole)
	}
}

func (k *check) readBody() {
	if k.body == nil {
		return
	}
	content, err := k.body()
	read := chain.BatchOf(k.whole.Header, content)
	k.whole.Body, k.whole.Attached, k.body = read.Body, read.Attached, nil
	if err != nil {
		k.err = errors.Join(chain.ErrWrongBody, err)
	}
}

// open checks the hashes, and reports whether the signatures are worth checking.
func (k *check) open(chainID chain.Hash) bool {
	k.readBody()
	if k.err == nil && !k.hashed {
		k.err = k.whole.VerifyHashes(chainID)
	}
	return k.err == nil && !k.hasty
}

// startFresh checks a batch that a vote may be waiting for. One with over a lot of signatures is left
// to Step, so that a hostile proposer can use the cores in no round but its own.
func (c *Checker) startFresh(k *check) {
	c.cfg.Jobs.Beside(func() func() {
		k.readBody()
		if k.err != nil {
			return func() { c.settle(k) }
		}
		return func() { c.openFresh(k) }
	})
}

func (c *Checker) openFresh(k *check) {
	k.hasty = c.cfg.Hastens(k.ref)
	c.cfg.Jobs.Beside(func() func() {
		if k.open(c.cfg.ChainID) {
			k.addSignatures(c.cfg.ChainID, &k.left)
		}
		if k.err == nil {
			if k.left.Len() > c.cfg.Lot {
				return func() { c.long = append(c.long, k) }
			}
			k.err = k.left.Check(c.cfg.Verifier)
		}
		return func() { c.settle(k) }
	})
}

// Step starts the next lot of each long check that is wanted, and drops those that no proposal can still need.
func (c *Checker) Step() {
	c.advanceMark()
	c.long = slices.DeleteFunc(c.long, func(k *check) bool {
		switch {
		case k.running:
		case !c.isChecking(k.ref) || k.left.Len() == 0:
			c.takeLine(line{batch: k.ref.ID})
			return true
		case c.cfg.Hastens(k.ref):
			k.hasty = true
			c.settle(k)
			return true
		case c.cfg.Wanted(k.ref):
			c.checkLot(k)
		case !c.cfg.Expected(k.ref):
			c.takeLine(line{batch: k.ref.ID})
			c.cfg.Chain.WrongBody(k.ref.ID) // so that it is fetched again, should it be wanted after all
			return true
		}
		return false
	})
	c.orphans.Step(c.cfg.OrphansPress())
}

func (c *Checker) checkLot(k *check) {
	lot, rest := k.left.Cut(c.cfg.Lot)
	k.running = true
	c.cfg.Jobs.Beside(func() func() {
		k.err = lot.Check(c.cfg.Verifier)
		return func() {
			k.running, k.left = false, rest
			if k.err != nil || rest.Len() == 0 {
				k.left = ledger.Signatures{}
				c.settle(k)
			}
		}
	})
}

func (c *Checker) queueOld(k *check) {
	at, _ := slices.BinarySearchFunc(c.old, k, func(a, b *check) int { return cmp.Compare(a.whole.Header.Seq, b.whole.Header.Seq) })
	c.old = slices.Insert(c.old, at, k)
	c.startOld()
}

func (c *Checker) startOld() {
	most := mostOldJobs
	if _, borrowed := c.cfg.Chain.Loan(); borrowed {
		most = 1 // no vote waits for these, and votes need the cores
	}
	for c.oldJobs < most && len(c.old) > 0 {
		size, signatures := 0, 0
		for size < len(c.old) && signatures < oldSignatures {
			c.old[size].hasty = c.cfg.Hastens(c.old[size].ref)
			signatures += int(c.old[size].whole.Header.Count)
			size++
		}
		run := slices.Clone(c.old[:size])
		c.old = slices.Delete(c.old, 0, size)
		c.oldJobs++
		c.cfg.Jobs.Beside(c.checkTogether(run, func() {
			c.oldJobs--
			for _, k := range run {
				c.settle(k)
			}
			c.startOld()
		}))
	}
}

// checkTogether returns the job that does all of some checks.
func (c *Checker) checkTogether(run []*check, done func()) jobs.Job {
	return func() func() {
		var opened []*check
		count := 0
		for _, k := range run {
			if k.open(c.cfg.ChainID) {
				opened = append(opened, k)
				count += k.whole.Len()
			}
		}
		var all ledger.Signatures
		all.Grow(count)
		for _, k := range opened {
			k.addSignatures(c.cfg.ChainID, &all)
		}
		for _, forged := range all.Forged(c.cfg.Verifier) {
			opened[forged.Group].err = ledger.ErrForged
		}
		return done
	}
}
