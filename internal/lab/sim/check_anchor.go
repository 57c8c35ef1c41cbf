package sim

import (
	"math"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// readLog judges the anchor's new entries, and reports whether there were any.
func (m *model) readLog(log *anchor.Log) bool {
	if m.entries > 0 {
		if kept := log.Entries(m.entries-1, 1); len(kept) == 0 || kept[0].Signature != m.log[m.entries-1].Signature {
			m.w.fail(checkFinality, "the anchor lost entry %d", m.entries-1)
		}
	}
	fresh := log.Entries(m.entries, math.MaxInt)
	for _, e := range fresh {
		m.entries, m.log = m.entries+1, append(m.log, e)
		switch {
		case e.Registration != nil:
			m.postedIn = append(m.postedIn, m.epoch)
			m.w.members.admit(e.Registration, m.rulesAt(e.Index).MaxValidators)
			m.w.healed.noteSet(m.w.now, m.w.members.sets[len(m.postedIn)])
			m.w.note("registration", m.w.byKey[e.Registration.Key], e.Registration.Stake)
		case e.Proof != nil:
			m.acceptProof(*e.Proof)
		case e.Started != nil:
			m.w.note("a start is logged", m.w.byKey[*e.Started])
		case e.Renewal:
			m.w.note("renewal")
			m.openFork(log, m.required())
		case isList(&e):
			m.readSuspensions(&e)
		case e.IsRescue():
			m.w.note("rescue")
			m.openFork(log, uint64(len(m.postedIn)))
		case isEscrowStep(&e):
			m.readEscrowStep(&e)
		case e.Fact != nil && e.Fact.Kind == anchor.ClosedKind:
			m.readClosing(log, &e)
		case e.IsRuleStep():
			m.readRuleStep(&e)
		case e.Epoch != nil:
			m.rules.epochStarts = append(m.rules.epochStarts, e.Index)
			m.startEpoch(log, e.Epoch.Number)
		}
	}
	return len(fresh) > 0
}

// overdue counts the registrations that have had a whole epoch after their own.
func (m *model) overdue() uint64 {
	count, _ := slices.BinarySearch(m.postedIn, max(m.epoch, 1)-1)
	return uint64(count)
}

func (m *model) startEpoch(log *anchor.Log, number uint64) {
	m.epoch = number
	m.w.tracef("epoch %d", number)
	if m.overdue() > max(m.checkpoint().Cursor, m.current().cutoff) {
		m.openFork(log, m.required())
	}
}

// required counts the registrations that the next anchored block must hold.
func (m *model) required() uint64 { return max(m.overdue(), m.checkpoint().Cursor, m.current().cutoff) }

func (m *model) openFork(log *anchor.Log, cutoff uint64) {
	checkpoint, old := m.checkpoint(), m.current()
	if checkpoint.Fork < m.fork() {
		m.w.note("reset during a reset")
	}
	m.forks = append(m.forks, &forkState{opened: m.w.now, base: checkpoint, head: checkpoint, cutoff: cutoff, movements: m.confirmedInLog()})
	if old.calmFrom == math.MaxUint64 {
		m.current().calmFrom = math.MaxUint64
	}
	m.w.note("reset", m.fork(), "from", describeBlock(checkpoint), "cutoff", cutoff)
	m.w.counts["block discarded"] += int(max(old.head.Height, checkpoint.Height) - checkpoint.Height)
	before, after := m.w.members.sets[checkpoint.Cursor], m.w.members.sets[cutoff]
	if after.StakeOf(before.Has) == 0 {
		m.w.note("reset to a disjoint set")
	}
	if log.SeatsAt(checkpoint.Cursor) != log.SeatsAt(cutoff) {
		m.w.note("reset to a set of another size")
	}
	m.w.attackRollback(checkpoint)
	if block, ok := log.ForkBlock(m.fork()); ok {
		m.sawHeader(block)
		m.w.adversary.onReset(block)
	}
}

func (m *model) acceptProof(last chain.Header) {
	m.w.note("proof accepted", describeBlock(last))
	if last.Cursor < m.overdue() {
		m.w.fail(checkOverdue, "%s was accepted with %d overdue", describeBlock(last), m.overdue())
	}
	if last.Fork != m.fork() {
		m.w.fail(checkOverdue, "%s was accepted when fork %d was required", describeBlock(last), m.fork())
	}
	checkpoint := m.checkpoint()
	if last.Tip != checkpoint.Tip && !last.Carrying {
		m.closing.movedAt = m.w.now
	}
	var run []chain.Header
	for block := last; block != checkpoint; {
		if block.Height <= checkpoint.Height {
			m.w.fail(checkFinality, "%s does not extend the checkpoint %s", describeBlock(last), describeBlock(checkpoint))
		}
		m.decide(block)
		m.checkMembership(block)
		m.checkCustody(block)
		run = append(run, block)
		if block.Parent == checkpoint.Hash() {
			break
		}
		block = m.headers[block.Parent]
	}
	slices.Reverse(run)
	m.anchored = append(m.anchored, run...)
}
