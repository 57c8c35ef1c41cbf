package upkeep

import (
	"errors"
	"math/bits"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/jobs"
)

// leastSnapshotGap is the fewest bytes of payments that call for a snapshot ahead of SnapshotEvery.
const leastSnapshotGap = 512 << 20

// restingAfter is how long the checkpoint stands still before its state is worth a snapshot.
const restingAfter = 10 * time.Second

// Between the snapshots that it serves, a node takes one after restartPayments, which a start executes in about a second.
// At the highest rates it waits for leastRestartGap, since each also restates a share of the ledger.
const (
	restartPayments = 1_000_000
	leastRestartGap = 8 * time.Second
)

// retryAfter spaces out the large writes that a disk keeps failing.
const retryAfter = 10 * time.Second

func (m *Machine) mendDue() bool {
	return (m.cfg.Store.Damaged() || m.startNeedsDamagedBatch()) && m.cfg.Clock.Every(&m.flawedAt, retryAfter)
}

// NoteDamagedBatch has a snapshot taken past a batch, since no peer may have that when a start would execute it.
func (m *Machine) NoteDamagedBatch(seq uint64) { m.damagedSeq = max(m.damagedSeq, seq) }

func (m *Machine) startNeedsDamagedBatch() bool {
	if m.damagedSeq == 0 || m.cfg.Chain.Final().Tip.Seq < m.damagedSeq {
		return false
	}
	newest, _ := m.cfg.Chain.Block(m.cfg.Store.NewestSnapshot())
	if newest.Header.Tip.Seq >= m.damagedSeq {
		m.damagedSeq = 0
	}
	return m.damagedSeq > 0
}

func (m *Machine) savesChanges() bool { return m.cfg.Anchor.Allows(release.SnapshotsOfChanges) }

// restartSnapshotDue reports whether to take a snapshot at an anchored block only so that a start is quick.
func (m *Machine) restartSnapshotDue(block chain.Header) bool {
	if !m.savesChanges() || m.saving != idle || m.now().Sub(m.savedAt) < leastRestartGap {
		return false
	}
	newest := m.cfg.Store.NewestSnapshot()
	if newest == 0 && m.cfg.Store.SnapshotBytes() > leastSnapshotGap {
		return true // the opening balances take far longer to read
	}
	if saved := m.cfg.Store.SavedHead().Seq; saved > 0 && saved <= block.Tip.Seq {
		return true // its file stays until then
	}
	return m.bytesBetween(newest, block.Height) >= restartPayments*chain.EntrySize
}

func (m *Machine) bytesBetween(since, height chain.Height) int64 {
	from, _ := m.cfg.Chain.Block(min(max(since, m.cfg.Chain.Oldest().Height), height))
	to, _ := m.cfg.Chain.Block(height)
	return int64(to.Bytes - from.Bytes)
}

// restingSnapshotDue reports whether to take a snapshot of a checkpoint that a reset has gone back to, or may.
// Joiners and restarted nodes then replay only the orphans, and not also the blocks since the last snapshot.
func (m *Machine) restingSnapshotDue(fork chain.Fork) bool {
	final := m.cfg.Chain.Final()
	if m.finalSince == 0 {
		m.finalSince = m.now()
	}
	if final.Height == m.weighed || final != m.cfg.Anchor.Checkpoint() || (final.Fork == fork && m.now().Sub(m.finalSince) < restingAfter) {
		return false
	}
	m.weighed = final.Height
	var since chain.Height
	if kept := m.cfg.Store.Snapshots(); len(kept) > 0 {
		since = kept[len(kept)-1]
	}
	// A shorter replay costs less than the snapshot would.
	return m.bytesBetween(since, final.Height) > m.cfg.Store.NextSnapshotBytes()/4
}

// snapshotDue reports whether to take a snapshot at an anchored block, given the one before.
// That follows from the chain alone, so it is the same block on every node.
func (m *Machine) snapshotDue(before, block chain.Header) bool {
	if m.endsPeriod(before.Tip, block.Tip) {
		return true
	}
	gap := int64(leastSnapshotGap)
	if !m.savesChanges() {
		// A large ledger waits for at least its own size. Rounding keeps nodes whose heads differ in step.
		gap = max(gap, int64(1)<<bits.Len64(uint64(m.cfg.Store.SnapshotBytes())))
	}
	longest := chainstate.Quickest(m.cfg.BlockInterval()).In(time.Duration(m.cfg.SnapshotEvery) * time.Second)
	for tip := block.Tip; tip.Seq > before.Tip.Seq; {
		header, known := m.cfg.Store.BatchHeader(tip.ID)
		if !known {
			return false
		}
		if endsStretch(header, longest, gap, m.cfg.Store.BatchHeader) {
			return true
		}
		tip = header.ParentRef()
	}
	return false
}

// endsPeriod reports that SnapshotEvery has come round between two batches, and that the anchor is not yet far beyond.
func (m *Machine) endsPeriod(before, tip chain.BatchRef) bool {
	every, checkpoint := m.cfg.SnapshotEvery, m.cfg.Anchor.Checkpoint().Tip
	quickest := uint64(chainstate.Quickest(m.cfg.BlockInterval()))
	if quickest <= 1 || !m.cfg.Anchor.Allows(release.Rests) { // earlier builds count batches, and must choose the same blocks
		return tip.Seq/every > before.Seq/every && tip.Seq/every+1 >= checkpoint.Seq/every
	}
	from, _ := m.cfg.Store.BatchHeader(before.ID)
	to, _ := m.cfg.Store.BatchHeader(tip.ID)
	ended := (to.Time-m.cfg.Began).Seconds()/every > (from.Time-m.cfg.Began).Seconds()/every
	if to.Time == from.Time { // dates stand still after clocks have fallen back
		ended = tip.Seq/(quickest*every) > before.Seq/(quickest*every)
	}
	return ended && tip.Seq+2*quickest*every > checkpoint.Seq
}

// endsStretch reports whether a batch ends an aligned run of gap bytes. The run's length is the largest power
// of two that divides the batch's number, so no count since the last snapshot is needed, which nodes might not share.
// For the same reason it goes by headers, which leave out transactions' own bytes. restartSnapshotDue counts those.
func endsStretch(last chain.BatchHeader, longest uint64, gap int64, headerOf func(chain.Hash) (chain.BatchHeader, bool)) bool {
	header, known := last, true
	for left := min(last.Seq&-last.Seq, longest); left > 0 && known; left-- {
		if gap -= int64(header.Count) * chain.EntrySize; gap <= 0 {
			return true
		}
		header, known = headerOf(header.Parent)
	}
	return false
}

func (m *Machine) snapshotAtRest() {
	m.busy = true
	var still *store.Still
	m.cfg.Jobs.Run(jobs.Final, "copy the anchored state", func() error {
		still = m.cfg.Store.StillFinal()
		return nil
	}, func() {
		m.busy = false
		m.snapshot(still)
	})
}

// snapshot writes a still, unless that is nil, and then prunes. If the disk falls behind, only the
// newest waits. None does while room is short, or shedding might never get its turn.
func (m *Machine) snapshot(still *store.Still) {
	switch {
	case still == nil:
	case m.saving != idle:
		if !m.status.Shedding || m.saving != savingForPeers {
			m.unsaved = still
		}
	default:
		var limit uint64
		var held hold
		room, weighHold := m.budget().room(), m.weighHold()
		byMemory := m.tipBeforeFinal(mostKeptBlocks(m.cfg.Memory))
		m.savedAt = m.now()
		m.save(savingForPeers, "write a snapshot", func() error {
			err := m.cfg.Store.SaveSnapshot(still, store.ForPeers, room)
			limit, held = max(m.cfg.Store.PruneLimit(m.cfg.RetainBytes), min(byMemory, m.cfg.Store.PruneLimit(0))), weighHold()
			return err
		}, func() {
			m.prune(m.holdForArchives(min(limit, m.cfg.Chain.Final().Tip.Seq), held)) // the store may just have installed a fetched one
		})
	}
}

func (m *Machine) snapshotForRestarts(still *store.Still) {
	m.savedAt = m.now()
	if room := m.budget().room(); still != nil && m.saving == idle {
		m.save(savingForRestarts, "write a snapshot", func() error { return m.cfg.Store.SaveSnapshot(still, store.ForRestarts, room) }, func() {})
	}
}

// save writes a file that may be left unwritten if it does not fit. The Durable lane goes first,
// since a start can't use a state whose entry in the anchor's log, or whose blocks, it lacks.
func (m *Machine) save(job savingJob, what string, write func() error, done func()) {
	m.saving = job
	m.cfg.Jobs.Run(jobs.Durable, "wait for the logs", func() error { return nil }, func() { m.write(what, write, done) })
}

func (m *Machine) write(what string, write func() error, done func()) {
	var flaw error
	m.cfg.Jobs.Run(jobs.Saving, what, func() error {
		err := write()
		if errors.Is(err, store.ErrFlawed) {
			flaw, err = err, nil
		}
		return disk.UnlessFull(err)
	}, func() {
		if flaw != nil {
			m.flawedAt = m.now()
			m.cfg.Log.Warn("found damage in the ledger's files", "cause", flaw)
		}
		m.weighMend()
		done()
		m.saveNext()
	})
}

func (m *Machine) saveNext() {
	next := m.unsaved
	m.saving, m.unsaved = idle, nil
	m.snapshot(next)
}

// saveHead writes the head state to disk if a start would otherwise take long to reach it: it rests on a loan,
// or on many unanchored payments. It leaves a carry alone, since every payment waits for that.
func (m *Machine) saveHead(in Input) {
	tip := m.cfg.Chain.Head().Tip
	if m.busy || m.saving != idle || in.Carrying || !in.AtTip || !m.cfg.Chain.BuildsOn(tip) {
		return
	}
	loan, counts := m.cfg.Chain.Loan()
	saved := m.cfg.Store.SavedHead()
	if counts && m.loanIsBrief(loan) {
		return
	}
	if !counts || saved.Seq >= loan.Seq {
		if !m.headIsDueForWeighing() {
			return
		}
		m.headWeighed, m.headWeighedAt = m.now(), m.cfg.Chain.Published().Height
		// Loading a state costs about as much as executing its size in payments. Once there is one, a newer costs no more.
		size, unanchored := m.cfg.Store.SnapshotBytes(), bytesSince(m.cfg.Chain, m.cfg.Chain.Final().Tip)
		if m.savesChanges() && m.cfg.Store.NewestSnapshot() > 0 {
			size = min(size, max(2*restartPayments*chain.EntrySize, unanchored/2))
		}
		if unanchored <= size || bytesSince(m.cfg.Chain, saved) <= size/4 {
			return
		}
	}
	if m.cfg.Store.HeadBytes() >= m.budget().room().Ample || m.now().Sub(m.flawedAt) < retryAfter {
		return
	}
	m.saving = savingForRestarts
	m.cfg.Freeze(tip, func(view *store.View) {
		if view == nil {
			m.saveNext()
			return
		}
		m.save(savingForRestarts, "save the head state", func() error { return m.cfg.Store.SaveHead(view) }, func() {})
	})
}

// headIsDueForWeighing goes by the payments as well as the clock, so that a start has little to execute at any rate.
func (m *Machine) headIsDueForWeighing() bool {
	return m.now().Sub(m.finalSince) >= restingAfter &&
		(m.now().Sub(m.headWeighed) >= restingAfter || m.bytesBetween(m.headWeighedAt, m.cfg.Chain.Published().Height) >= restartPayments*chain.EntrySize/2)
}

// loanIsBrief reports that a large loan is likely to end before saving it would pay. The writing would hold up that end, and so finality.
func (m *Machine) loanIsBrief(loan chain.BatchRef) bool {
	if m.loan != loan {
		m.loan, m.borrowedAt = loan, m.now()
	}
	return m.cfg.Store.SnapshotBytes() > leastSnapshotGap && m.now().Sub(m.borrowedAt) < time.Minute
}

// bytesSince measures the payments from the head's tip down to a batch, or to the final one if a reset has left that batch aside.
func bytesSince(s *chainstate.State, since chain.BatchRef) (bytes int64) {
	for ref := s.Head().Tip; ref != since && ref.Seq > s.Final().Tip.Seq && s.Batch(ref.ID).Known(); {
		b := s.Batch(ref.ID)
		bytes, ref = bytes+int64(b.Size()), b.Header.ParentRef()
	}
	return bytes
}
