package group

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Among three members, the leader and one follower are a majority. So the leader says what its own disk has, and a follower
// whose disk has it too commits at once, as the leader will when it hears. That spares the follower's site a round trip.

// A synced is how far one member's disk holds the log of a term's leader.
type synced struct {
	Group ID     `json:"group"`
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// noteSynced takes this member's answer to an append, which Raft holds back until the disk has the entries.
func (m *Member) noteSynced(answer *pb.Message) {
	if answer.GetType() != pb.MsgAppResp || answer.GetReject() {
		return
	}
	s := synced{m.group, answer.GetTerm(), answer.GetIndex()}
	m.node.ownSynced.raise(s)
	for _, t := range m.lineup.voters() {
		if answer.GetTo() == m.ticket && t != m.ticket && m.isMajorityWith(t) {
			m.send(m.lineup.nameOf(t), Message{Synced: &s})
		}
	}
}

func (s *synced) raise(to synced) {
	if to.Term > s.Term || (to.Term == s.Term && to.Index > s.Index) {
		*s = to
	}
}

func (m *Member) isMajorityWith(other ticket) bool {
	return len(m.lineup.Outgoing) == 0 && m.lineup.isQuorum(func(t ticket) bool { return t == m.ticket || t == other })
}

// commitAhead leaves a change of lineup to the leader, and all that follows one until it is applied here.
func (m *Member) commitAhead() {
	n, status, log := m.node, m.node.BasicStatus(), m.node.storage.log
	term, index := status.GetTerm(), min(n.ownSynced.Index, n.leaderSynced.Index)
	if status.RaftState != raft.StateFollower || status.Lead == raft.None || n.ownSynced.Term != term || n.leaderSynced.Term != term ||
		index <= status.GetCommit() || log.termAt(index) != term || !m.isMajorityWith(status.Lead) {
		return
	}
	if slices.ContainsFunc(log.Entries[n.handed-log.Base.Index:index-log.Base.Index], func(e entry) bool { return e.Change != nil }) {
		return
	}
	m.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(status.Lead), To: new(m.ticket), Term: new(term), Commit: new(index)})
}
