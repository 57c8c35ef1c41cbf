package startup

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/signer"
)

// stallAfter is how late a block may be, which is longer than one hung proposer makes it.
const stallAfter = 2 * time.Second

// guard decides where the node may sign, though its signing record may be an old copy.
type guard struct {
	// bounded says that the key signed nothing above bound, on fork, before this start.
	bounded bool
	fork    chain.Fork
	bound   chain.Height
	// unsignedFork is the first that no other machine can have signed for, if one has taken the key since this start.
	unsignedFork chain.Fork
	// trusts says that the node signs at doubtful heights on its record's word.
	trusts bool
	// settled says that further answers can no longer matter.
	settled bool
	// The chain has stood still since movedAt. head is its height at the last step.
	head    chain.Height
	movedAt chain.Time
}

// MaySign reports whether the node may vote or propose at a height. last is the highest thing that its record shows.
// On a closed chain, a commit would give receipts that can never be final.
func (m *Machine) MaySign(fork chain.Fork, height chain.Height, last chain.Position) bool {
	passed := last.Fork > fork || (last.Fork == fork && last.Height > height)
	return m.confirmed(fork, height) && !passed && m.cfg.Closing() == nil
}

// SitsOut reports whether signatures that are known to be lost bar the node from a height.
func (m *Machine) SitsOut(fork chain.Fork, height chain.Height) bool {
	return m.marks.SitsOut(fork, height)
}

// AwaitsFork reports that the node is barred from a height, and would not be on a new fork. A record that is
// above the height bars it too: the commit that it had seen may have been lost with its data folder.
func (m *Machine) AwaitsFork(fork chain.Fork, height chain.Height, last chain.Position) bool {
	return m.marks.SitsOut(fork, height) || (last.Fork == fork && last.Height > height)
}

// confirmed reports that the node stands by its record from this height on, and so may sign and vouch.
func (m *Machine) confirmed(fork chain.Fork, height chain.Height) bool {
	return (m.guard.trusts || m.guard.pastBound(fork, height)) && !m.marks.SitsOut(fork, height) && !m.awaitsStart() && !m.awaitsSavers() && !m.cfg.SignerDown()
}

func (g *guard) pastBound(fork chain.Fork, height chain.Height) bool {
	return g.bounded && (fork > g.fork || (fork == g.fork && height > g.bound))
}

// LostData reports that the node may once have held certificates that it now lacks.
func (m *Machine) LostData() bool {
	return m.marks.LostData || (!m.guard.bounded && !m.guard.trusts) || !m.cfg.Confirmed()
}

func (m *Machine) stepGuard(v *View) {
	g := &m.guard
	if !v.Fresh {
		return
	}
	if g.movedAt == 0 || !m.standsStill(v) {
		g.movedAt = v.Now
	}
	g.head = v.Head.Height
	if m.marks.FloorFork > v.Fork && m.marks.AtOpening() && v.Last.Fork <= v.Fork {
		m.cfg.Log.Warn("the anchor has lost the reset that freed this node, so its signing record is in doubt again", "fork", m.marks.FloorFork)
		m.marks.FloorFork, m.marks.Recovering = v.Fork, true
		return // the signer lets the floor fall only if this is saved first
	}
	if m.cfg.Unstarted() {
		m.startAboveCheckpoint(v)
	}
	if v.NewFork && v.Fork >= g.unsignedFork && (!g.bounded || g.fork < v.Fork) {
		g.bounded, g.fork, g.bound = true, v.Fork, 0 // the fork is younger than anything that the key has lost
	}
	if !g.bounded {
		g.fork = v.Fork
		g.bound, g.bounded = m.bound(v)
	}
	if g.bounded && m.marks.Recovering {
		m.marks = m.marks.WithFloor(g.fork, g.bound)
		m.marks.Recovering = false
		if v.Set.Has(m.cfg.Self) { // every follower begins with no record
			m.cfg.Log.Info("recovered from a signing record that was lost or may be old", "fork", m.marks.FloorFork, "signs_above", m.marks.Floor)
		}
	}
	next := v.Head.Height + 1
	past := g.pastBound(v.Fork, next)
	if !past && !g.trusts && m.mustTrust(v) {
		g.trusts = true
		m.cfg.Log.Info("signing on the record's word, since the chain can't do without this node", "fork", v.Fork, "height", next)
	}
	g.settled = past || (g.trusts && m.outwaited(v))

	// A commit above all that the node can have known makes up for whatever it lost.
	renewed := m.survey.done && v.Head.Height > m.survey.height && (m.lastAtStart.Fork < v.Fork || m.lastAtStart.Height <= v.Head.Height)
	if m.marks.LostData && renewed && !v.Carrying && m.MaySign(v.Fork, next, v.Last.Position) {
		m.marks.LostData = false
	}
}

// standsStill reports that a quorum is there, and has done nothing without this node since the last step. The fork block
// doesn't count: a node that sits out signs it too, and liars that anchor it unseen can make a node learn of it late.
func (m *Machine) standsStill(v *View) bool {
	if v.atForkBlock() && !m.guard.settled {
		return v.Set.IsQuorum(v.Set.StakeOf(func(key chain.Key) bool { return key == m.cfg.Self || m.answerOf(v, key) != nil }))
	}
	return m.survey.done && m.guard.head == v.Head.Height
}

// startAboveCheckpoint ends the doubt about an unstarted key. It may have had stake that the anchor has forgotten,
// so it sits out every anchored height. A signature above those shows the mark to be wrong.
func (m *Machine) startAboveCheckpoint(v *View) {
	anchored := signer.Marks{Name: m.marks.Name}.WithFloor(v.CheckpointFork, v.Checkpoint)
	if m.marks.Recovering && anchored.UnderFloor(m.marks.FloorFork, m.marks.Floor) {
		m.marks = anchored
	}
}

// mustTrust reports that the record shows no sign of age, and that sitting out would stop the chain or never end.
func (m *Machine) mustTrust(v *View) bool {
	if !m.survey.done || m.marks.SitsOut(v.Fork, v.Head.Height+1) || !m.heardOut(v, func(a *wire.Survey) bool { return !a.Recovering }) {
		return false
	}
	if m.honestPeerAhead(v, v.Head.Height, 0) {
		return false // the chain has moved, and it is this node that is slow
	}
	// Peers can lie about voting and withhold their answers, so neither may hold the node back for long.
	late := m.lateBlock()
	if v.atForkBlock() {
		late = time.Second + stallAfter // the next block is due at once, whatever the interval
	}
	stalled := m.reached(v, m.guard.movedAt.Add(late))
	return stalled || !m.othersVote(v) || (!m.guard.bounded && m.outwaited(v))
}

// outwaited reports that the chain has passed the heights that were doubtful when the survey ended.
func (m *Machine) outwaited(v *View) bool { return m.survey.done && v.Head.Height >= m.survey.height+2 }

// lateBlock is the time after one block at which the next is late.
func (m *Machine) lateBlock() time.Duration {
	return max(m.cfg.BlockInterval(), time.Second) + stallAfter
}

func (m *Machine) othersVote(v *View) bool {
	// One whose ledger is replaying can vote on a carry, but not on the fresh batch that follows.
	able := func(s *wire.Status) bool { return s.Voting && (!s.Replaying || s.Held > v.Head.Tip.Seq) }
	return v.Set.IsQuorum(m.stakeSaying(v, able))
}

// stakeSaying sums the other validators that were heard lately on this fork, and whose status matches.
func (m *Machine) stakeSaying(v *View, match func(*wire.Status) bool) (stake chain.Stake) {
	set := v.Set
	for key := range m.cfg.Linked {
		p := m.peer(key)
		if i, ok := set.Index(key); ok && match(&p.status) && p.status.Fork == v.Fork && p.heard > m.contact.since() {
			stake += set.At(i).Stake
		}
	}
	return stake
}

func (m *Machine) isLost(signed, last chain.Position) bool {
	return signed.Compare(last) > 0 && !m.marks.UnderFloor(signed.Fork, signed.Height)
}

// foundLost takes proof that the key signed something which the record doesn't show.
func (m *Machine) foundLost(signed, last chain.Position) {
	if !m.marks.Recovering {
		m.cfg.Log.Warn("the signing record is older than this key's signatures", "record", last, "signed", signed)
	}
	m.marks = m.marks.WithFloor(signed.Fork, signed.Height)
	m.marks.Recovering, m.marks.LostData = true, true
	// Answers that a signature has proved wrong bound nothing.
	if m.guard.pastBound(signed.Fork, signed.Height) {
		m.guard.bounded = false
		m.forgetAnswers()
	}
	m.guard.trusts, m.guard.settled, m.survey.done = false, false, false
}
