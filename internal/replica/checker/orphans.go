package checker

import (
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/replica/jobs"
)

// sliceSignatures is the most that a Verifier checks on one core.
const sliceSignatures = 2047

// An orphanCheck is one body of a batch that is no part of the chain.
type orphanCheck struct {
	check
	done func()
	// slices counts its jobs that are under way.
	slices int
}

// A sender has the bodies from one peer that have slices yet to start. They go in turn, since the replay needs the first soonest.
type sender struct {
	opened, unopened []*orphanCheck
}

// CheckOrphan takes a batch that is no part of the chain, and passes done its payments or its fault. Many true
// copies cost one check, and done is not called for those that came during it.
func (c *Checker) CheckOrphan(from chain.Key, whole *chain.Batch, done func(*ledger.Orphan, error)) {
	at := line{batch: whole.Header.ID(), orphan: true}
	if _, checking := c.inLine[at]; checking {
		c.wait(at, func() { c.CheckOrphan(from, whole, done) })
		return
	}
	c.inLine[at] = nil
	its, k := c.senderOf(from), &orphanCheck{check: check{whole: whole, isOrphan: true}}
	k.done = func() {
		done(k.orphan, k.err)
		if waiting := c.takeLine(at); errors.Is(k.err, chain.ErrWrongBody) {
			retry(waiting)
		}
	}
	its.unopened = append(its.unopened, k)
	c.orphans.Ready(from)
}

func (c *Checker) senderOf(key chain.Key) *sender {
	if c.senders[key] == nil {
		c.senders[key] = &sender{}
	}
	return c.senders[key]
}

func (c *Checker) nextSliceOf(from chain.Key) jobs.Job {
	its := c.senderOf(from)
	its.opened = slices.DeleteFunc(its.opened, func(k *orphanCheck) bool { return k.left.Len() == 0 })
	if len(its.opened) > 0 {
		return c.checkSlice(its.opened[0])
	}
	if len(its.unopened) == 0 {
		delete(c.senders, from)
		return nil
	}
	size, work := 0, 0
	for _, k := range its.unopened {
		if work += k.mostWork(); work > sliceSignatures {
			break
		}
		size++
	}
	run := slices.Clone(its.unopened[:max(size, 1)])
	its.unopened = slices.Delete(its.unopened, 0, len(run))
	if size == 0 {
		return c.openOrphan(from, run[0])
	}
	checks := make([]*check, size)
	for i, k := range run {
		checks[i] = &k.check
	}
	return c.checkTogether(checks, func() {
		for _, k := range run {
			k.done()
		}
	})
}

// mostWork is about the most signatures that a body has room for, or has entries to hash.
func (k *orphanCheck) mostWork() int {
	return 1 + k.whole.Len() + len(k.whole.Attached)/len(chain.Signature{})
}

func (c *Checker) openOrphan(from chain.Key, k *orphanCheck) jobs.Job {
	return func() func() {
		if k.open(c.cfg.ChainID) {
			k.addSignatures(c.cfg.ChainID, &k.left)
		}
		return func() {
			if k.err != nil || k.left.Len() == 0 {
				k.done()
				return
			}
			its := c.senderOf(from)
			its.opened = append(its.opened, k)
		}
	}
}

// checkSlice cuts what is left into even slices, since a signature costs more in a small one.
func (c *Checker) checkSlice(k *orphanCheck) jobs.Job {
	left := k.left.Len()
	count := (left + sliceSignatures - 1) / sliceSignatures
	var slice ledger.Signatures
	slice, k.left = k.left.Cut((left + count - 1) / count)
	k.slices++
	return func() func() {
		err := slice.Check(c.cfg.Verifier)
		return func() {
			if err != nil {
				k.err, k.left = err, ledger.Signatures{}
			}
			k.slices--
			if k.slices == 0 && k.left.Len() == 0 {
				k.done()
			}
		}
	}
}
