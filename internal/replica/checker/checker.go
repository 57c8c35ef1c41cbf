// Package checker checks all of a whole batch but its execution: its hashes and its signatures. Bodies
// go in, from whatever source. It decides when the cores work on which, and moves each batch to its next stage.
package checker

import (
	"errors"
	"log/slog"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/jobs"
)

// Config is all that the checker may touch.
type Config struct {
	ChainID chain.Hash
	// Lot is how many of a proposer's signatures are checked in one job.
	Lot      int
	Verifier chain.Verifier
	Jobs     *jobs.Runner
	// Cores is as in replica.Config.
	Cores int
	Chain *chainstate.State
	Log   *slog.Logger
	// Old reports that a batch is one of many that the node is catching up on.
	Old func(chain.BatchRef) bool
	// Wanted reports that a batch is worth the cores now, and Expected that it may be later.
	Wanted, Expected func(chain.BatchRef) bool
	// OrphansPress reports that the next instalment lacks orphans.
	OrphansPress func() bool
	// Hastens reports that a batch may be executed before its signatures are checked. Read returns it once it is stored.
	Hastens func(chain.BatchRef) bool
	Read    func(chain.Hash) (*chain.Batch, error)
	// Dir keeps what is owed, and a forgery that was found, for the next start.
	Dir disk.Dir
	// Refetch says that every body that came was wrong, and Invalid that the batch itself is.
	Refetch func(chain.BatchRef)
	Invalid func(chain.BatchRef, error)
}

// A Body makes a batch's Content, off the loop.
type Body func() ([]byte, error)

// A Checker works on one body of a batch at a time.
type Checker struct {
	cfg Config
	// long are the fresh batches with over a lot of signatures, in order of arrival.
	long []*check
	// old are the old batches that have yet to start, oldest first, and oldJobs counts the jobs on others.
	old     []*check
	oldJobs int
	// inLine has a retry for each body that came while another was being checked. Were they dropped,
	// liars could get a wrong body in just ahead of every true one. Each source gets in line once.
	inLine map[line][]func()
	// orphans has the checks of those that the replay has fetched, by their senders.
	orphans *jobs.Spare[chain.Key]
	senders map[chain.Key]*sender
	owed    owed
	mark    mark
	// forged has the numbers of the batches that failed on a signature, and may yet be anchored.
	forged map[chain.Hash]uint64
}

// A line is for a batch of the chain, or for an orphan that the replay has fetched.
type line struct {
	batch  chain.Hash
	orphan bool
}

// New returns an idle checker.
func New(cfg Config) *Checker {
	c := &Checker{cfg: cfg, inLine: map[line][]func(){}, senders: map[chain.Key]*sender{}, forged: map[chain.Hash]uint64{}}
	c.orphans = jobs.NewSpare(cfg.Jobs, cfg.Cores, c.nextSliceOf)
	return c
}

// Check takes a body for a batch that the chain knows.
func (c *Checker) Check(ref chain.BatchRef, body Body) {
	c.begin(&check{ref: ref, whole: &chain.Batch{Header: c.cfg.Chain.Batch(ref.ID).Header}, body: body})
}

// CheckHashed is Check for a batch that has passed VerifyHashes.
func (c *Checker) CheckHashed(whole *chain.Batch) {
	c.begin(&check{ref: whole.Header.Ref(), whole: whole, hashed: true})
}

func (c *Checker) begin(k *check) {
	ref := k.ref
	if !c.cfg.Chain.BeginCheck(ref.ID) {
		if c.isChecking(ref) {
			c.wait(line{batch: ref.ID}, func() { c.begin(k) })
		}
		return
	}
	c.cfg.Log.Debug("batch arrived", "seq", ref.Seq, "payments", k.whole.Header.Count)
	if c.cfg.Old(ref) {
		c.queueOld(k)
	} else {
		c.startFresh(k)
	}
}

// CatchingUp reports that the cores are at work on old batches.
func (c *Checker) CatchingUp() bool { return c.oldJobs > 0 }

// SignaturesLeft counts those of a fresh batch that is being checked a lot at a time.
func (c *Checker) SignaturesLeft(ref chain.BatchRef) (count int, long bool) {
	i := slices.IndexFunc(c.long, func(k *check) bool { return k.ref == ref })
	if i < 0 {
		return 0, false
	}
	return c.long[i].left.Len(), true
}

// settle acts on a finished check.
func (c *Checker) settle(k *check) {
	waiting := c.takeLine(line{batch: k.ref.ID})
	switch {
	case !c.isChecking(k.ref):
	case k.err == nil:
		if k.hasty && k.whole.Len() > 0 {
			c.Owe(k.ref)
		}
		c.cfg.Chain.Verified(k.whole)
	case errors.Is(k.err, chain.ErrWrongBody) && k.whole.Header.Count > 0:
		c.cfg.Chain.WrongBody(k.ref.ID)
		if len(waiting) == 0 {
			c.cfg.Refetch(k.ref)
		}
		retry(waiting)
	default:
		c.noteIfForged(k.ref, k.err)
		c.cfg.Invalid(k.ref, k.err)
	}
}

func (c *Checker) isChecking(ref chain.BatchRef) bool {
	return c.cfg.Chain.Batch(ref.ID).Stage == chainstate.Checking
}

func (c *Checker) wait(at line, again func()) { c.inLine[at] = append(c.inLine[at], again) }

func (c *Checker) takeLine(at line) []func() {
	waiting := c.inLine[at]
	delete(c.inLine, at)
	return waiting
}

func retry(waiting []func()) {
	for _, again := range waiting {
		again()
	}
}
