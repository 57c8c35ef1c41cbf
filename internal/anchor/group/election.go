package group

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Only a leader's Raft is ticked. A follower's would draw its timeout from a source that no simulation can repeat,
// and two followers would often stand at once.
const (
	// silence is how long a leader may go unheard.
	silence = 500 * time.Millisecond
	// farBehind is well over what the spacing of hellos and a long round trip explain.
	farBehind = 500 * time.Millisecond
	// firstCampaign lets the other followers miss the leader too, since until then they refuse.
	firstCampaign = 2 * TickEvery
	// campaignGap is the time between one member's turn to stand and the next's. It is over a long round trip.
	campaignGap = 250 * time.Millisecond
)

func (m *Member) isLeader() bool {
	return m.node != nil && m.node.BasicStatus().RaftState == raft.StateLeader
}

// leader returns the name of the leader that this member hears, or "".
func (m *Member) leader() string {
	switch {
	case m.isLeader():
		return m.cfg.Name
	case m.node == nil || m.node.BasicStatus().Lead == raft.None || m.now.Sub(m.node.led) >= silence || m.isFar(m.node.lastLeader):
		return ""
	}
	return m.node.lastLeader
}

// isFar reports that a quorum has answered this member much more lately than another has, whose link is slow or
// works only one way. Such a leader's heartbeats would still come, and hold the others back, so they are ignored.
func (m *Member) isFar(name string) bool {
	p := m.contacts.peers[name]
	return p != nil && p.hello != nil && m.lineup.isQuorum(func(t ticket) bool {
		h := m.helloOf(m.lineup.nameOf(t))
		return t == m.ticket || (h != nil && h.Echo.Age > p.hello.Echo.Age+farBehind)
	})
}

// noteHeard follows a message that Raft has taken.
func (m *Member) noteHeard(from string, msg *pb.Message) {
	n, status := m.node, m.node.BasicStatus()
	switch {
	case msg.GetTerm() != status.GetTerm():
	case status.Lead == msg.GetFrom() && (msg.GetType() == pb.MsgApp || msg.GetType() == pb.MsgHeartbeat):
		m.noteLeader(from)
	case msg.GetType() == pb.MsgVote || msg.GetType() == pb.MsgTimeoutNow || status.RaftState == raft.StateCandidate:
		n.campaignAt = m.nextCampaign() // an election is under way
	}
}

func (m *Member) noteLeader(name string) {
	n := m.node
	if name != n.lastLeader && len(m.lineup.Holders) > 1 {
		m.cfg.Log.Info("the group has a new leader", "leader", name, "term", n.BasicStatus().GetTerm())
	}
	n.led, n.lastLeader, n.campaignAt, m.founder = m.now, name, time.Time{}, 0
}

func (m *Member) watchLeader() {
	n := m.node
	if m.isLeader() {
		m.noteLeader(m.cfg.Name)
	}
	if m.leader() != "" {
		return
	}
	if n.BasicStatus().Lead != raft.None {
		_ = n.ForgetLeader() // fails only for a kind of read that is not used
	}
	if n.campaignAt.IsZero() {
		n.campaignAt = m.now.Add(firstCampaign + time.Duration(m.placeInLine())*campaignGap)
	}
	if !m.now.Before(n.campaignAt) {
		_ = n.Campaign() // Raft ignores this for a member that may not stand
		n.campaignAt = m.nextCampaign()
	}
}

// placeInLine counts the voters that should stand first: the healthy before the sick, and then by name.
func (m *Member) placeInLine() (place int) {
	sick := m.health().isSick()
	for name, h := range m.hellos {
		stands := h.Phase == seated && h.Votes && !m.isFar(name) && name != m.node.lastLeader
		if stands && ((sick && !h.Health.isSick()) || (sick == h.Health.isSick() && name < m.cfg.Name)) {
			place++
		}
	}
	return place
}

// nextCampaign leaves an election the time for its two round trips and two writes.
func (m *Member) nextCampaign() time.Time {
	wait := 2*campaignGap + 2*(m.slowestDisk()+m.health().Reach)
	return m.now.Add(wait + time.Duration(m.cfg.Rand.Int64N(int64(wait))))
}
