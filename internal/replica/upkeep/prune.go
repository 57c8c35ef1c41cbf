package upkeep

import (
	"maps"
	"math"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/jobs"
)

// collectFor is how long a block stays once it is final, so that the clients who wait for that can fetch their proofs.
// After an outage of the provers, more can become final at once than the node retains.
const collectFor = 3 * time.Second

// newlyFinal lists the steps of the anchored state that are under collectFor old, oldest first.
type newlyFinal []finalStep

type finalStep struct {
	first chain.Height
	at    chain.Time
}

func (n newlyFinal) asOf(now chain.Time) newlyFinal {
	for len(n) > 0 && now.Sub(n[0].at) >= collectFor {
		n = n[1:]
	}
	return n
}

// retains reports whether a block must stay although RetainBytes would let it go.
// Only what the node's own archive has yet to take stays even when the disk is short.
func (m *Machine) retains(block chain.Header) bool {
	if block.Tip.Seq >= m.mayPrune() {
		return true
	}
	if m.status.Shedding {
		return false
	}
	if steps := m.newlyFinal.asOf(m.now()); len(steps) > 0 && block.Height >= steps[0].first {
		return true
	}
	if m.cfg.RetainFor > 0 && m.now().Sub(m.cfg.Chain.Batch(block.Tip.ID).Header.Time) < m.cfg.RetainFor {
		return true
	}
	return m.cfg.Unchecked != nil && m.cfg.Unchecked(block.Tip.Seq)
}

func (m *Machine) mayPrune() uint64 {
	if m.cfg.MayPrune == nil {
		return math.MaxUint64
	}
	return m.cfg.MayPrune()
}

// within reports that a block ends before a batch. A full node also lets the oldest snapshot's own go:
// that may be a carry which fills its disk, and the chain may need its vote to make any later batch.
func (m *Machine) within(block chain.Header, limit uint64) bool {
	if block.Tip.Seq != limit || !m.status.Full {
		return block.Tip.Seq < limit
	}
	snapshots := m.cfg.Store.Snapshots()
	return len(snapshots) > 0 && block.Height <= snapshots[0]
}

// shed frees bytes at the cost of history, since a node that stops serves none.
func (m *Machine) shed(bytes int64) {
	room, dropForgotten := m.budget().room(), m.dropBatches(min(m.cfg.Chain.Oldest().Tip.Seq, m.mayPrune()), m.cfg.Spared(), false)
	room.Lacking = bytes
	var limit uint64
	m.save(makingRoom, "make room on the disk", func() (err error) {
		// Batches from before a fetched snapshot are still on disk, though no block leads to them.
		if err = dropForgotten(); err == nil {
			limit, err = m.cfg.Store.Shed(room)
		}
		return err
	}, func() { m.prune(limit) })
}

// prune forgets history up to a batch.
func (m *Machine) prune(limit uint64) {
	through := m.cfg.Chain.Oldest()
	for through.Height < m.cfg.Chain.Final().Height { // the store may be further on
		b, kept := m.cfg.Chain.Block(through.Height + 1)
		if !kept || !m.within(b.Header, limit) || m.retains(b.Header) {
			break
		}
		through = b.Header
	}
	if through == m.cfg.Chain.Oldest() {
		return
	}
	if m.status.Shedding {
		m.cfg.Log.Warn("the disk is short of room, so this node deletes its oldest history", "through_height", through.Height)
	}
	spared, retains := m.spare(through)
	firstSegment := m.cfg.Chain.Prune(through, spared)
	m.cfg.Pruned(through)
	m.cfg.Jobs.Run(jobs.Final, "prune batches", m.dropBatches(through.Tip.Seq, spared, retains), nil)
	if firstSegment > 0 {
		m.cfg.DropBlocks(firstSegment)
	}
}

// spare also keeps an orphan, while there is room, for as long as the block that settled it: a dropped payment's receipt needs both.
func (m *Machine) spare(through chain.Header) (spared map[chain.Hash]bool, retains bool) {
	retained := m.cfg.SettledAfter(through.Height)
	if len(retained) == 0 || m.status.Shedding {
		return m.cfg.Spared(), false
	}
	maps.Copy(retained, m.cfg.Spared())
	return retained, true
}

// dropBatches returns the job that deletes the files below a batch.
func (m *Machine) dropBatches(below uint64, spared map[chain.Hash]bool, retains bool) func() error {
	judged := m.cfg.Chain.Oldest() // a payment that expired later keeps its receipt while there is room
	if m.status.Shedding {
		judged = m.cfg.Chain.Final()
	}
	tip, _ := m.cfg.Store.BatchHeader(judged.Tip.ID)
	listed, othersMayGo := m.cfg.Listed()
	return func() error {
		if err := m.cfg.Store.Prune(below, spared); err != nil || retains || !othersMayGo {
			return err
		}
		return m.cfg.Store.PruneSettled(below, spared, listed, tip.Time)
	}
}
