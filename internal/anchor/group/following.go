package group

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// unanswered is the least time for which a leader bears having no answer. Its callers hear of a successor sooner, from the successor.
	unanswered = 500 * time.Millisecond
	// farBehind is well over what the spacing of hellos and a long round trip explain.
	farBehind = 500 * time.Millisecond
)

func (m *Member) isLeader() bool {
	return m.node != nil && m.node.BasicStatus().RaftState == raft.StateLeader
}

// leader returns the name of the leader that this member hears, or "".
func (m *Member) leader() string {
	switch {
	case m.isLeader():
		return m.cfg.Name
	case m.node == nil || m.node.BasicStatus().Lead == raft.None || m.now.Sub(m.node.led) >= m.patienceWith(m.node.lastLeader) || m.isFar(m.node.lastLeader):
		return ""
	}
	return m.node.lastLeader
}

// isFar reports that another member's links are slow or work only one way, and that a quorum can do without it.
// Such a leader's heartbeats would still come, and hold the others back, so they are ignored.
func (m *Member) isFar(name string) bool {
	p := m.contacts.peers[name]
	if p == nil {
		return false
	}
	its := cmp.Or(p.hello, new(hello))
	answersSooner := func(t ticket) bool {
		h := m.helloUnder(t)
		return t == m.ticket || (h != nil && h.Echo.Age > its.Echo.Age+max(farBehind, m.patienceWith(name)+helloEvery))
	}
	isNearer := func(t ticket) bool {
		return (t == m.ticket || m.helloUnder(t) != nil) && m.healthOf(t).present() < its.Health.Reach/2
	}
	return m.lineup.isQuorum(answersSooner) || (its.Health.Reach >= sickFrom && m.lineup.isQuorum(isNearer))
}

// isOnItsWayOut reports that this leader is handing over, or that no quorum answers it. The others are electing
// the next by then, and Raft would take up to three times as long to notice.
func (m *Member) isOnItsWayOut() bool {
	answers := func(t ticket) bool {
		return t == m.ticket || m.now.Sub(m.node.answered[t]) < max(unanswered, m.patienceWith(m.lineup.nameOf(t)))
	}
	return m.isLeader() && (m.node.BasicStatus().LeadTransferee != raft.None || !m.lineup.isQuorum(answers))
}

// noteHeard follows a message that Raft has taken.
func (m *Member) noteHeard(from string, msg *pb.Message) {
	status := m.node.BasicStatus()
	switch kind := msg.GetType(); {
	case msg.GetTerm() != status.GetTerm():
	case status.Lead == msg.GetFrom() && (kind == pb.MsgApp || kind == pb.MsgHeartbeat):
		m.noteLeader(from)
	case kind == pb.MsgVoteResp || kind == pb.MsgAppResp || kind == pb.MsgHeartbeatResp:
		m.node.answered[msg.GetFrom()] = m.now
	}
}

func (m *Member) noteLeader(name string) {
	n := m.node
	if name != n.lastLeader && len(m.lineup.Holders) > 1 {
		m.cfg.Log.Info("the group has a new leader", "leader", name, "term", n.BasicStatus().GetTerm())
	}
	n.led, n.lastLeader, n.election, m.founder = m.now, name, election{ballot: m.ballot()}, 0
}

func (m *Member) watchLeader() {
	if m.isLeader() {
		m.noteLeader(m.cfg.Name)
	}
	if m.leader() != "" {
		return
	}
	if m.node.BasicStatus().Lead != raft.None {
		_ = m.node.ForgetLeader() // fails only for a kind of read that is not used
	}
	m.seekElection()
}
