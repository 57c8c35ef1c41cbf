// Package anchorcopy owns a node's copy of the anchor's log: the part that it still needs, the
// anchor's summaries of the rest, its newest notice, and the files that hold them. Entries, summaries and notices go in.
// Out come the folded log, and jobs that write those files and no others.
package anchorcopy

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/reclog"
)

// maxSegmentBytes is less than the entries between two summaries, so that a start reads little that was forgotten.
const maxSegmentBytes = 512 << 10

// A Job writes to the disk. Jobs may run beside the Copy's other calls, but one at a time and in order.
type Job = func() error

// A Copy is a log, and the summaries that end within it.
type Copy struct {
	log      *anchor.Log
	verifier chain.Verifier
	// summaries are oldest first. The log starts from the first, unless it starts at entry 0.
	summaries []*anchor.Summary
	saved     atomic.Uint64
	// promised is what the file of promises held at the start.
	promises promisesFile
	promised Promises
	// passedOver is the damage that Open met. It breaks the run of entries.
	passedOver   []error
	mended       []error
	lostToDamage bool

	// Only jobs use these. starts has the first entry of each file, for the present run of entries.
	store  *reclog.Log
	starts []fileStart
}

type fileStart struct {
	segment uint32
	entry   uint64
}

// Open reads the last unbroken run of entries, from the oldest summary that leads into it.
func Open(g *chain.Genesis, v chain.Verifier, dir disk.Dir, segmentBytes int64) (c *Copy, err error) {
	c = &Copy{log: anchor.NewLog(g), verifier: v}
	var run []anchor.Entry
	var next uint64
	c.store, c.mended, c.passedOver, err = reclog.OpenWithCopies(dir, reclog.Name{Chain: g.ChainID(), Log: "anchor"}, min(segmentBytes, maxSegmentBytes), func(ref reclog.Ref, record []byte) error {
		e, summary, err := anchor.DecodeRecord(record)
		switch {
		case err != nil:
			return err
		case summary != nil && summary.Len() <= next:
			c.summaries = append(c.summaries, summary)
			return nil
		case summary != nil:
			run, c.starts, c.summaries = nil, nil, []*anchor.Summary{summary}
		case len(run) > 0 && run[0].Index < e.Index && e.Index < next: // see Waive
			run = run[:e.Index-run[0].Index]
		case e.Index != next:
			run, c.starts, c.summaries = nil, nil, nil
		}
		run, next = append(run, e), e.Index+1
		c.note(ref, e.Index)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := c.fold(run); errors.Is(err, anchor.ErrTooOld) {
		return nil, errors.Join(err, c.store.Close())
	} else if err != nil {
		return nil, errors.Join(fmt.Errorf("the saved copy of the anchor's log is not this chain's: %w", err), c.store.Close())
	}
	c.promises, c.promised, err = openPromises(dir)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the anchor's saved notice: %w", err), c.store.Close())
	}
	c.saved.Store(c.log.Len())
	c.lostToDamage = len(c.passedOver) > 0 && c.log.Len() == 0
	return c, nil
}

func (c *Copy) fold(run []anchor.Entry) error {
	if len(run) > 0 && run[0].Index > 0 {
		c.summaries = slices.DeleteFunc(c.summaries, func(s *anchor.Summary) bool { return s.Last.Index < run[0].Index })
		if len(c.summaries) == 0 {
			return nil // the files are an older copy that ends before its summary, so all is fetched again
		}
		if err := c.log.CheckSummary(c.verifier, c.summaries[0]); err != nil {
			return err
		}
		if err := c.log.StartFrom(c.summaries[0]); err != nil {
			return err
		}
	}
	_, err := c.log.Extend(c.verifier, run)
	return err
}

// Damage lists what Open mended or got round, for the operator's log.
func (c *Copy) Damage() []error { return slices.Concat(c.mended, c.passedOver) }

// LostToDamage reports that the damage left Open no entry.
func (c *Copy) LostToDamage() bool { return c.lostToDamage }

// ShowsLoss reports that the log is empty, or that Open has passed over damage.
func (c *Copy) ShowsLoss() bool { return c.log.Len() == 0 || len(c.passedOver) > 0 }

// Log returns the live log, for reading only.
func (c *Copy) Log() *anchor.Log { return c.log }

// Extend is the log's, and returns the job that saves what was new, or nil.
func (c *Copy) Extend(entries []anchor.Entry) (Job, error) {
	added, err := c.log.Extend(c.verifier, entries)
	if len(added) == 0 {
		return nil, err
	}
	return func() error {
		for i := range added {
			ref, err := c.store.Append(codec.Encode(&added[i]))
			if err != nil {
				return err
			}
			c.note(ref, added[i].Index)
		}
		return c.syncUpTo(added[len(added)-1].Index + 1)
	}, err
}

func (c *Copy) syncUpTo(length uint64) error {
	err := c.store.Sync()
	if err == nil {
		c.saved.Store(length)
	}
	return err
}

// Saved counts the entries that are on the disk, or that a summary there stands for.
func (c *Copy) Saved() uint64 { return c.saved.Load() }

// ProofSaved reports that the entry which anchors a block, or a summary past it, is on the disk.
func (c *Copy) ProofSaved(height chain.Height) bool {
	e := c.log.ProofOf(height)
	return c.Saved() == c.log.Len() || (e != nil && e.Index < c.Saved())
}

// SavedStart returns the record that the log lets a key sign by, if that entry is on the disk and among so many, and otherwise zero.
func (c *Copy) SavedStart(key chain.Key, among uint64) chain.Hash {
	starts := func(e anchor.Entry) bool { return e.Started != nil && *e.Started == key }
	if c.log.Unstarted(key) || slices.ContainsFunc(c.log.Entries(max(min(c.Saved(), among), c.log.First()), math.MaxInt), starts) {
		return chain.Hash{}
	}
	return c.log.ListedRecord(key)
}

func (c *Copy) note(ref reclog.Ref, entry uint64) {
	if len(c.starts) == 0 || c.starts[len(c.starts)-1].segment != ref.Segment {
		c.starts = append(c.starts, fileStart{ref.Segment, entry})
	}
}

// Newest returns the newest summary, or nil.
func (c *Copy) Newest() *anchor.Summary {
	if len(c.summaries) == 0 {
		return nil
	}
	return c.summaries[len(c.summaries)-1]
}

// Base returns the summary that the log starts from, or nil if it is whole.
func (c *Copy) Base() *anchor.Summary {
	if c.log.First() == 0 {
		return nil
	}
	return c.summaries[0]
}

// Summarized counts the entries that the newest summary stands for.
func (c *Copy) Summarized() uint64 {
	if s := c.Newest(); s != nil {
		return s.Len()
	}
	return 0
}

// Keep files a summary that ends within the log, and returns nil if it is no news.
func (c *Copy) Keep(s *anchor.Summary) (Job, error) {
	if s.Len() <= c.Summarized() || s.Len() > c.log.Len() {
		return nil, nil
	}
	if err := c.log.CheckSummary(c.verifier, s); err != nil {
		return nil, err
	}
	c.summaries = append(c.summaries, s)
	return func() error {
		_, err := c.store.Append(s.Record())
		return errors.Join(err, c.store.Sync())
	}, nil
}

// SkipTo starts the log afresh from a summary that lies past its end, if the bridge shows that it extends the log.
func (c *Copy) SkipTo(s *anchor.Summary, bridge *anchor.Bridge) (Job, error) {
	if err := cmp.Or(c.log.CheckSummary(c.verifier, s), c.log.CheckBridge(c.verifier, s, bridge)); err != nil {
		return nil, err
	}
	return c.startFrom(s)
}

// SkipGap is SkipTo when the anchor has lost the log's last entry, and so can sign no bridge.
func (c *Copy) SkipGap(s *anchor.Summary) (Job, error) {
	if err := c.log.CheckSummary(c.verifier, s); err != nil {
		return nil, err
	}
	if err := c.log.CheckSkip(s); err != nil {
		return nil, err
	}
	return c.startFrom(s)
}

func (c *Copy) startFrom(s *anchor.Summary) (Job, error) {
	if err := c.log.StartFrom(s); err != nil {
		return nil, err
	}
	c.summaries = []*anchor.Summary{s}
	return func() error {
		ref, err := c.store.Append(s.Record())
		if err = errors.Join(err, c.syncUpTo(s.Len())); err != nil {
			return err
		}
		c.starts = []fileStart{{ref.Segment, s.Last.Index}}
		return c.store.DropBefore(ref.Segment)
	}, nil
}

// Waive returns the job that saves a waiver's entry, which at the next Open replaces those from its index on. No job may follow it.
func (c *Copy) Waive(w *anchor.Waiver, needs uint64) (Job, error) {
	if err := c.log.CheckWaiver(c.verifier, w, max(needs, c.Summarized())); err != nil {
		return nil, err
	}
	return func() error {
		_, err := c.store.Append(codec.Encode(&w.Next))
		return errors.Join(err, c.store.Sync())
	}, nil
}

// Forget drops all that it can without losing the proof of an anchored block, or of any later one.
func (c *Copy) Forget(oldest chain.Height) (Job, error) {
	later := slices.IndexFunc(c.summaries, func(s *anchor.Summary) bool { return s.Last.Proof.Height > oldest })
	if later < 0 {
		later = len(c.summaries)
	}
	if later == 0 || c.summaries[later-1].Last.Index == c.log.First() {
		return nil, nil
	}
	s := c.summaries[later-1]
	if err := c.log.StartFrom(s); err != nil {
		return nil, err
	}
	c.summaries = slices.Delete(c.summaries, 0, later-1)
	// A summary is saved after its last entry, so the file with that entry and those after it hold both.
	return func() error {
		for len(c.starts) > 1 && c.starts[1].entry <= s.Last.Index {
			c.starts = c.starts[1:]
		}
		return c.store.DropBefore(c.starts[0].segment)
	}, nil
}

// Sync is a Job that waits for those before it.
func (c *Copy) Sync() error { return c.store.Sync() }

// Close releases the files. No job may be running.
func (c *Copy) Close() error { return errors.Join(c.store.Close(), c.promises.Close()) }
