package group

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"harbor.example/kestrel/internal/base/must"
)

// nearEnough is how many entries a member may lack and still count as caught up, since some are always on their way.
const nearEnough = 16

// leading is a member's turn as the leader. Its turn is 0 at other times.
type leading struct {
	turn Turn
	term uint64
	// reads have not been put to the group yet. They share one round of heartbeats.
	reads  []uint64
	rounds []round
	// changing is the serial of the last lineup that was proposed.
	changing uint64
	// nearer is the member that has been much better placed to lead, ever since nearerSince.
	nearer      ticket
	nearerSince time.Time
}

// A round asks a majority whether this member still leads.
type round struct {
	nonce uint64
	reads []uint64
	// commit is the group's when the round began. It is 0 until a majority has answered.
	commit uint64
	// published is as far as a follower may have committed by then.
	published uint64
	// serial is that of the lineup which was asked.
	serial uint64
}

func (m *Member) inTurn(turn Turn) bool {
	return m.node != nil && turn != 0 && m.node.leading.turn == turn && m.mayLead()
}

func (m *Member) mayLead() bool {
	status, l := m.node.BasicStatus(), &m.node.leading
	return status.RaftState == raft.StateLeader && status.LeadTransferee == raft.None && (l.turn == 0 || l.term == status.GetTerm())
}

// Propose implements Port.
func (m *Member) Propose(turn Turn, command []byte) {
	if m.inTurn(turn) {
		must.Do(m.node.Propose(command))
	}
}

// Read implements Port.
func (m *Member) Read(turn Turn, read uint64) {
	if m.inTurn(turn) {
		m.node.leading.reads = append(m.node.leading.reads, read)
	}
}

// lead runs before each batch of Raft's work, so a turn ends before the Machine sees another leader's command.
func (m *Member) lead() {
	n := m.node
	if !m.mayLead() {
		m.endTurn()
		return
	}
	if m.yieldIfMistimed() {
		m.cfg.Log.Warn("this machine's clock differs from those of most members")
		return
	}
	if term := n.BasicStatus().GetTerm(); n.leading.turn == 0 && !n.HasReady() && n.handed == m.log.last() && m.log.termAt(n.handed) == term {
		m.turns++
		n.leading = leading{turn: m.turns, term: term}
		m.do(leadTask{m.turns})
	}
	if (m.resigned && m.handOver()) || m.yieldIfAsked() || m.yieldIfShut() {
		return
	}
	if !m.yieldIfSick() && n.leading.turn != 0 && !m.yieldIfRemote() {
		m.serveReads()
		m.reseat()
	}
}

func (m *Member) endTurn() {
	if m.node.leading.turn != 0 {
		m.node.leading = leading{}
		m.do(followTask{})
	}
}

func (m *Member) serveReads() {
	l := &m.node.leading
	if len(l.reads) > 0 {
		l.rounds, l.reads = append(l.rounds, m.ask(round{nonce: m.draw(), reads: l.reads, published: m.node.ownSynced.Index})), nil
	}
	// Raft counts a round only when another voter answers, and the new lineup may have none.
	for i, r := range l.rounds {
		if r.commit == 0 && r.serial != m.lineup.Serial {
			l.rounds[i] = m.ask(r)
		}
	}
	for len(l.rounds) > 0 && l.rounds[0].commit != 0 && max(l.rounds[0].commit, l.rounds[0].published) <= m.node.handed {
		m.do(confirmTask{l.rounds[0].reads})
		l.rounds = l.rounds[1:]
	}
}

func (m *Member) ask(r round) round {
	r.serial = m.lineup.Serial
	m.node.ReadIndex(binary.BigEndian.AppendUint64(nil, r.nonce))
	return r
}

func (m *Member) noteConfirmed(states []raft.ReadState) {
	for _, state := range states {
		for i, r := range m.node.leading.rounds {
			if r.nonce == binary.BigEndian.Uint64(state.RequestCtx) {
				m.node.leading.rounds[i].commit = state.Index
			}
		}
	}
}

// isCaughtUp reports that a ticket's holder is in touch and has nearly all of this leader's log.
func (m *Member) isCaughtUp(t ticket) (caughtUp bool) {
	if !m.isInTouch(m.lineup.nameOf(t)) || (t != m.ticket && m.helloUnder(t) == nil) {
		return false
	}
	m.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		caughtUp = caughtUp || (id == t && p.Match > 0 && p.Match+nearEnough >= m.log.Hard.Commit)
	})
	return caughtUp
}

// yieldIfSick passes the lead on if this member is slow now, and much faster members can do without it.
func (m *Member) yieldIfSick() bool {
	own := m.health()
	isFit := func(t ticket) bool { return m.mayInherit(t) && m.healthOf(t).outruns(own) }
	return own.present() >= sickFrom && m.lineup.isQuorum(isFit) && m.handTo(m.heirAmong(isFit))
}

func (m *Member) healthOf(t ticket) health {
	if t == m.ticket {
		return m.health()
	}
	return m.helloUnder(t).Health
}

func (m *Member) mayInherit(t ticket) bool {
	return t != m.ticket && m.isCaughtUp(t) && !m.isFar(m.lineup.nameOf(t)) && !m.isShut(m.lineup.nameOf(t))
}

// heirAmong returns the fastest of some voters, or 0. The age of a voter's last answer counts too, since it may have just failed.
func (m *Member) heirAmong(isFit func(ticket) bool) (heir ticket) {
	lag := func(t ticket) time.Duration { return m.healthOf(t).present() - m.helloUnder(t).Echo.Age }
	for _, t := range m.lineup.voters() {
		if isFit(t) && (heir == 0 || lag(t) < lag(heir)) {
			heir = t
		}
	}
	return heir
}

func (m *Member) heir() ticket { return m.heirAmong(m.mayInherit) }

// handOver passes the lead to the heir, and reports whether there is one.
func (m *Member) handOver() bool { return m.handTo(m.heir()) }

func (m *Member) handTo(heir ticket) bool {
	if heir == 0 {
		return false
	}
	m.cfg.Log.Warn("handing over the lead", "to", m.lineup.nameOf(heir), "own_delay", m.health().delay())
	m.node.TransferLeader(heir)
	m.endTurn()
	return true
}
