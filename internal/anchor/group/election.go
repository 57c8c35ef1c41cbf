package group

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Only a leader's Raft is ticked, since a follower's would draw its timeout from a source that no simulation can repeat.
// A member with no leader asks for pre-votes, which bind nobody, at once and again and again. Rivals settle there which
// of them goes on to the vote, so it does not split whenever each of them began. All this only drops messages and
// chooses when to stand, which Raft's safety does not depend on.

const (
	// headStart lets a faster member's request come first. It is over a long round trip.
	headStart = 250 * time.Millisecond
	// voteSlack is what a vote may take beyond the round trips and writes that have been measured.
	voteSlack = 2 * headStart
)

// A stance is a member's part in an election.
type stance uint8

const (
	// following has a leader, or has only just started.
	following stance = iota
	// waiting could not win, or gives a faster member its head start.
	waiting
	// canvassing asks for pre-votes.
	canvassing
	// backing has given another its pre-vote, or anyone its vote, and leaves that one the time to win.
	backing
)

type election struct {
	stance stance
	// since is when the stance was taken, and asked when pre-votes or votes were last asked for.
	since, asked time.Time
	// backed is the member that it backs.
	backed string
	// requests are those for votes, from when it last became a candidate.
	requests []*pb.Message
	// ballot is the last that the stance has taken into account.
	ballot ballot
}

type ballot struct {
	term uint64
	vote ticket
}

func (m *Member) ballot() ballot {
	status := m.node.BasicStatus()
	return ballot{status.GetTerm(), status.GetVote()}
}

func (m *Member) take(s stance) { m.node.election.stance, m.node.election.since = s, m.now }

func (m *Member) back(name string) {
	m.take(backing)
	m.node.election.backed = name
}

// seekElection runs while the member hears no leader.
func (m *Member) seekElection() {
	e := &m.node.election
	if cast := m.ballot(); cast != e.ballot && cast.vote != raft.None {
		e.ballot = cast
		m.back(m.lineup.nameOf(cast.vote))
	}
	if e.stance == backing && m.now.Sub(e.since) < m.voteTime() && !m.isFar(e.backed) {
		m.repeatRequests()
		return
	}
	couldWin := m.couldWin()
	if e.stance == following || e.stance == backing || !couldWin {
		m.take(waiting)
	}
	if e.stance == waiting && couldWin && (!m.isOutrun() || m.now.Sub(e.since) >= headStart) {
		m.take(canvassing)
	}
	if e.stance == canvassing && m.now.Sub(e.asked) >= helloEvery {
		e.asked = m.now
		_ = m.node.Campaign() // Raft ignores this for a member that may not stand
	}
}

// noteRequest keeps a request for a vote, which Raft sends only once.
func (e *election) noteRequest(now time.Time, request *pb.Message) {
	isOld := func(r *pb.Message) bool { return r.GetTerm() < request.GetTerm() }
	e.requests, e.asked = append(slices.DeleteFunc(e.requests, isOld), request), now
}

func (m *Member) repeatRequests() {
	if e := &m.node.election; m.node.BasicStatus().RaftState == raft.StateCandidate && m.now.Sub(e.asked) >= helloEvery {
		e.asked = m.now
		m.deliver(e.requests...)
	}
}

// voteTime goes by how fast disks and links are now. A wait that was fixed while they were slow would outlast its cause.
func (m *Member) voteTime() time.Duration {
	return voteSlack + 2*(m.majorityPace(health.write)+m.health().Reach)
}

// couldWin reports that a quorum is in touch whose logs are no longer than this member's. So nobody backs one in vain.
func (m *Member) couldWin() bool {
	return m.lineup.isQuorum(func(t ticket) bool {
		h := m.helloUnder(t)
		return t == m.ticket || (h != nil && !m.isFar(m.lineup.nameOf(t)) && (h.Phase != seated || m.compareLog(h.Rank.Term, h.Rank.Index) >= 0))
	})
}

// isOutrun reports that this member is sick, and that a much faster one could have its vote.
func (m *Member) isOutrun() bool {
	own := m.health()
	for name, h := range m.hellos {
		stands := h.Phase == seated && h.Votes && !m.isFar(name) && name != m.node.lastLeader && m.compareLog(h.Rank.Term, h.Rank.Index) <= 0
		if stands && own.isSick() && h.Health.outruns(own) {
			return true
		}
	}
	return false
}

// compareLog compares Raft's log with one that ends at a term and index, as a voter does.
func (m *Member) compareLog(term, index uint64) int {
	l := m.node.storage.log
	return cmp.Or(cmp.Compare(l.termAt(l.last()), term), cmp.Compare(l.last(), index))
}

// heeds reports whether Raft may see a message.
func (m *Member) heeds(from string, msg *pb.Message) bool {
	switch stance := m.node.election.stance; msg.GetType() {
	case pb.MsgHeartbeat, pb.MsgApp: // these may outlive the process that sent them
		h := m.helloOf(from)
		return !m.isFar(from) && (h == nil || h.Ticket == msg.GetFrom()) && !m.awaitsRequest(from, msg)
	case pb.MsgPreVote:
		return !m.isFar(from) && m.weighRival(from, msg)
	case pb.MsgPreVoteResp:
		if msg.GetReject() { // Raft counts only a voter's first answer, which may be to an earlier request
			return msg.GetTerm() > m.ballot().term
		}
		return stance == canvassing
	case pb.MsgTimeoutNow: // a slow leader's hand-over may come in the middle of the election that replaces it
		return stance != backing
	default:
		return true
	}
}

// awaitsRequest reports that a former leader speaks up while the request for this member's vote may be on its way.
// Its entries would make this log longer than the candidate's, whose new term ends that leader's anyway.
func (m *Member) awaitsRequest(from string, msg *pb.Message) bool {
	e := &m.node.election
	p := m.contacts.peers[e.backed]
	return e.stance == backing && p != nil && from == m.node.lastLeader && from != e.backed && msg.GetTerm() <= m.ballot().term &&
		m.now.Sub(e.since) < p.roundTrip+helloEvery
}

// weighRival backs a member whose pre-vote Raft will grant. Of two that canvass with equal logs, Raft would grant both,
// so the first by name turns the other away. A rival that is turned away has shown that it hears no leader, and that it
// will grant this member's request. So its own request stands for that grant, which saves half a round trip.
func (m *Member) weighRival(from string, request *pb.Message) (heeded bool) {
	status, own := m.node.BasicStatus(), m.compareLog(request.GetLogTerm(), request.GetIndex())
	canvasses := m.node.election.stance == canvassing && status.RaftState == raft.StatePreCandidate
	switch {
	case request.GetTerm() <= status.GetTerm() || m.leader() != "":
	case canvasses && (own > 0 || (own == 0 && m.cfg.Name < from)):
		if request.GetTerm() == status.GetTerm()+1 {
			m.step(&pb.Message{Type: pb.MsgPreVoteResp.Enum(), From: request.From, To: request.To, Term: request.Term})
		}
		return false
	case own <= 0:
		m.back(from)
	}
	return true
}
