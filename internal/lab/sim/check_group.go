package sim

import (
	"math"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/remote"
)

// The names of the checks on the anchor's group.
const (
	checkOneHistory   = "the members sign one history"
	checkAcknowledged = "what the anchor acknowledged stays"
	checkFreshHead    = "a head is the newest"
	checkWholeEpoch   = "no deadline moves earlier"
	checkDeadlineHeld = "no deadline is undone"
	checkNoRollCall   = "a change of leader brings no roll call"
)

// groupChecks judge all that any member has signed, as soon as it is on that member's disk.
type groupChecks struct {
	// drafted gives the true time of each date at which a leader proposed something.
	drafted map[chain.Time]chain.Time
	// epochBegan is the true time of the newest epoch. It is 0 once a roll call has had to go by dates.
	epochBegan chain.Time
	// registered is the true time of the newest registration.
	registered chain.Time
	// mayCall is set by the faults that stop a majority.
	mayCall bool
	notice  agreedNotice
	// mayLoseFrom is the first entry that the restore under way may lose, or 0. lost holds the hashes of those that were.
	mayLoseFrom uint64
	lost        map[chain.Hash]bool
	// keptByRestores has the length of the log after each loss.
	keptByRestores []uint64
}

type agreedNotice struct {
	block chain.Header
	roll  chain.Hash
	term  uint64
}

func newGroupChecks() groupChecks {
	return groupChecks{drafted: map[chain.Time]chain.Time{}, mayCall: true, lost: map[chain.Hash]bool{}}
}

// A watchedPort notes when a member drafts a change.
type watchedPort struct {
	group.Port
	m *anchorMember
}

func (p watchedPort) Propose(turn group.Turn, command []byte) {
	p.m.g.checks.drafted[chain.TimeOf(p.m.now())] = p.m.g.w.now
	p.Port.Propose(turn, command)
}

func (c *groupChecks) watch(m *anchorMember) {
	w, a, view := m.g.w, m.life.Authority(), m.life.View()
	if view == m.life.seen || a.Err() != nil {
		return
	}
	if w.model.closing.closed != nil {
		w.model.watchClosed(m)
		return
	}
	log := a.Log()
	if c.lost[log.Hash()] && view.MustSign() != nil { // a backup's, which it must drop
		return
	}
	differs := func(count uint64) bool {
		return count > 0 && count >= log.First() && log.HashAt(count) != w.model.log[count-1].Hash(w.chainID)
	}
	if shared := min(log.Len(), w.model.entries); differs(shared) {
		for differs(shared) {
			shared--
		}
		if c.yieldsReset(m, shared) {
			w.note("a reset yielded to a notice")
			w.model.forks = w.model.forks[:w.model.fork()]
		} else if c.mayLoseFrom == 0 || shared < c.mayLoseFrom {
			w.fail(checkOneHistory, "entry %d of %s is not the one that was signed before", shared, m)
		}
		c.loseFrom(w, shared)
	}
	if fresh := log.Entries(w.model.entries, math.MaxInt); len(fresh) > 0 {
		for i := range fresh {
			c.checkTimes(w, &fresh[i])
			_, err := w.anchor.authority.Direct().TakeBack(fresh[i : i+1])
			w.must(err)
		}
		w.model.readLog(w.anchor.authority.Log())
	}
	kept := log.Checkpoint()
	if p := a.Proofs.Pending(); p != nil && view.Leads && p.Inherited {
		kept = p.Block
	}
	if final := w.model.checkpoint(); view.Leads && view.Stage.Signs() && log.Len() == w.model.entries && kept.Height < final.Height {
		w.fail(checkFinality, "%s signs on without %s, which was final", m, describeBlock(final))
	}
	if view.Leads && !view.Stage.Signs() {
		if c.epochBegan = 0; !c.mayCall {
			w.fail(checkNoRollCall, "%s holds one", m)
		}
	}
	if view.Leads && (m.life.seen == nil || !m.life.seen.Leads) {
		w.note("new leader", m)
		c.checkNoticeKept(m)
	}
	if view.Leads {
		c.checkNotices(m)
		w.model.checkNoMistakeHolds(log.Len())
	}
}

// yieldsReset reports that a new group has dropped the one entry that it may: a reset that ended the log, that no
// quorum had saved, and that would roll back a block whose notice came back in the roll call.
func (c *groupChecks) yieldsReset(m *anchorMember, index uint64) bool {
	model, notice := m.g.w.model, m.life.Authority().Agreed().Announced
	return c.mayCall && index == model.entries-1 && model.log[index].ForkBlock != nil && !model.quorumHasSaved(model.fork()) && notice != nil && notice.Inherited
}

// loseFrom takes the model's log back. Its final blocks stay, so the anchor must log them again.
func (c *groupChecks) loseFrom(w *world, kept uint64) {
	m, mirror := w.model, w.anchor.authority
	w.note("restore lost entries", m.entries-kept)
	for _, e := range m.log[kept:] {
		c.lost[e.Hash(w.chainID)] = true
	}
	c.keptByRestores = append(c.keptByRestores, kept)
	m.loseRulesFrom(kept)
	m.loseMoneyFrom(kept)
	m.loseSuspensionsFrom(kept)
	w.must(mirror.Apply(mirror.DraftDrop(w.now, kept)))
	m.entries, m.log, m.epoch = kept, m.log[:kept], mirror.Log().Epoch().Number
}

// checkTimes is shown each entry before the mirror has it.
func (c *groupChecks) checkTimes(w *world, e *anchor.Entry) {
	at, log := c.drafted[e.Time], w.anchor.authority.Log()
	deadline := c.epochBegan.Add(w.model.epochLength())
	switch {
	case e.Token != nil:
		w.note("roll call ended")
		c.mayLoseFrom = 0
	case e.Registration != nil:
		c.registered = at
	case e.Epoch != nil:
		runsFrom := at.Add(e.Epoch.Ends.Sub(e.Time) - w.model.nextEpochLength())
		if c.epochBegan > 0 && (at < deadline || runsFrom > at || runsFrom < max(deadline, c.registered)) {
			w.fail(checkWholeEpoch, "epoch %d runs from %s after the one before, and %s after a registration", e.Epoch.Number, runsFrom.Sub(c.epochBegan), runsFrom.Sub(c.registered))
		}
		c.epochBegan = runsFrom
	case e.Proof != nil && c.epochBegan > 0 && at > deadline.Add(2*w.plan.anchorSkew) && e.Proof.Cursor < log.RequiredNext():
		w.fail(checkDeadlineHeld, "%s became final %s after the deadline of a registration that it lacks", describeBlock(*e.Proof), at.Sub(deadline))
	}
}

// checkNotices holds a leader to the rule that lets a roll call know whom to ask: a notice that changes the set is agreed, and none follows it.
func (c *groupChecks) checkNotices(m *anchorMember) {
	w, a := m.g.w, m.life.Authority()
	notices := a.Proofs.Notices()
	for i, p := range notices {
		if w.model.decide(p.Block); p.Block.Cursor == a.Log().Required() && !p.Inherited {
			continue
		}
		if agreed := a.Agreed().Announced; i != len(notices)-1 || agreed == nil || agreed.Block != p.Block {
			w.fail(checkAcknowledged, "%s has signed the notice of %s, which is not the last or not agreed", m, describeBlock(p.Block))
		}
		if term := m.life.raft.Status().Term; term >= c.notice.term || m.life.View().Roll() != c.notice.roll {
			c.notice = agreedNotice{p.Block, m.life.View().Roll(), term}
		}
	}
}

// checkNoticeKept lets only a deadline, a reset or a roll call make a new leader lack an agreed notice. Other proofs are sent again.
func (c *groupChecks) checkNoticeKept(m *anchorMember) {
	a, block := m.life.Authority(), c.notice.block
	if agreed := a.Agreed().Announced; m.life.View().Roll() == c.notice.roll && m.life.View().Stage.Signs() && m.life.raft.Status().Term > c.notice.term &&
		a.Log().Awaits(block) && block.Cursor >= a.Log().RequiredNext() && (agreed == nil || agreed.Block != block) {
		m.g.w.fail(checkAcknowledged, "%s leads without the notice of %s", m, describeBlock(block))
	}
}

// checkAcknowledged finds a registration in the one history, which no member may then leave.
func (g *anchorGroup) checkAcknowledged(r chain.Registration, posted *remote.Posted) {
	w, log := g.w, g.w.anchor.authority.Log()
	if posted.Seq >= log.Registrations() || log.Registration(posted.Seq) != r || log.Deadline(posted.Seq) < posted.Deadline.Add(-2*w.plan.anchorSkew) {
		w.fail(checkAcknowledged, "registration %d is not in the log as its sender was told", posted.Seq)
	}
	w.note("registration acknowledged")
}
