package group

import (
	"io"
	"log"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/must"
)

const (
	heartbeatTicks = 1
	// quorumTicks is how often a leader checks that a majority still answers.
	quorumTicks     = 16
	maxMessageBytes = 256 << 10
	maxInFlight     = 64
	defaultKeep     = 256
)

// Raft's own lines name tickets, which mean nothing to an operator.
var quiet = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// A node is Raft under one ticket.
type node struct {
	*raft.RawNode
	storage *storage
	// names holds the sender of each ticket that has been heard, which may be newer than this member's lineup.
	names map[ticket]string
	// handed is the index of the last entry that has gone to the Machine.
	handed uint64
	// mark is the base to compact to, once the log has gone far enough past it.
	mark base

	// led is when a leader was last heard, or this member last led, and lastLeader is who that was.
	led        time.Time
	lastLeader string
	election   election
	// answered is when each ticket last answered this member as its candidate or leader.
	answered map[ticket]time.Time

	// ownSynced and leaderSynced are the most that this member, and the newest leader, have said their disks hold.
	ownSynced, leaderSynced synced

	leading leading
	// basesRetried is when the members that still need a base were last sent another.
	basesRetried time.Time
	fetch        *fetch
}

func (m *Member) startRaft(l *raftLog) {
	s := &storage{log: l, applied: l.Base}
	m.node = &node{storage: s, names: map[ticket]string{}, answered: map[ticket]time.Time{}, handed: l.Base.Index, mark: l.Base}
	m.node.RawNode = must.Get(raft.NewRawNode(&raft.Config{
		ID: m.ticket, Storage: s, Applied: l.Base.Index, Logger: quiet,
		HeartbeatTick: heartbeatTicks, ElectionTick: quorumTicks, MaxSizePerMsg: maxMessageBytes, MaxInflightMsgs: maxInFlight,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true, ReadOnlyOption: raft.ReadOnlySafe,
		DisableProposalForwarding: true, StepDownOnRemoval: true,
	}))
	m.node.election.ballot = m.ballot()
	if m.enter(joining); !l.isEmpty() {
		m.phase = seated
	}
}

// restore sets the Machine to the log's base.
func (m *Member) restore() {
	b := m.log.Base
	m.lineup, m.node.handed, m.node.mark, m.node.storage.applied = b.Lineup, b.Index, b, b
	m.adopt(b.Agreed)
	m.do(applyTask{restore: true, from: b.State, reaches: b})
}

func (m *Member) receiveRaft(from string, data []byte) {
	msg := &pb.Message{}
	if proto.Unmarshal(data, msg) != nil || msg.GetTo() != m.ticket || !m.heeds(from, msg) {
		return
	}
	n := m.node
	n.names[msg.GetFrom()] = from
	switch msg.GetType() {
	case pb.MsgHeartbeat:
		if msg.GetCommit() > n.storage.log.last() {
			m.leave("its disk lacks entries that it had saved, so the machine's memory was put back too")
			return
		}
	case pb.MsgSnap:
		m.receiveBase(from, msg)
		return
	}
	m.step(msg)
	m.noteHeard(from, msg)
}

// step drops Raft's errors, which are all for messages from members that it does not know.
func (m *Member) step(msg *pb.Message) { _ = m.node.Step(msg) }

func (m *Member) runRaft() {
	m.watchLeader()
	m.retryFetch()
	for {
		m.commitAhead()
		m.lead()
		if !m.node.HasReady() {
			return
		}
		ready := m.node.Ready()
		for _, msg := range ready.Messages {
			switch msg.GetTo() {
			case raft.LocalAppendThread:
				m.save(msg)
			case raft.LocalApplyThread:
				m.apply(msg)
			default:
				if msg.GetType() == pb.MsgVote {
					m.node.election.noteRequest(m.now, msg)
				}
				m.deliver(msg)
			}
		}
		m.noteConfirmed(ready.ReadStates)
	}
}

func (m *Member) deliver(msgs ...*pb.Message) {
	for _, msg := range msgs {
		m.noteSynced(msg)
		to := m.lineup.nameOf(msg.GetTo())
		if to == "" {
			to = m.node.names[msg.GetTo()]
		}
		if msg.GetTo() == m.ticket {
			m.step(msg)
		} else if to != "" {
			m.send(to, Message{Raft: &raftMessage{Group: m.group, Data: must.Get(proto.Marshal(msg))}})
		}
	}
}

// save changes the log at once, and holds back Raft's replies until the disk has caught up.
func (m *Member) save(msg *pb.Message) {
	l := m.node.storage.log
	was := l.Hard
	u := &update{Hard: was}
	if msg.Term != nil {
		u.Hard = hardState{Term: msg.GetTerm(), Vote: msg.GetVote(), Commit: msg.GetCommit()}
	}
	for i, e := range msg.Entries {
		u.From, u.Entries = e.GetIndex()-uint64(i), append(u.Entries, entryOf(e))
	}
	if msg.Snapshot != nil {
		*l = raftLog{Group: m.group}
		must.Do(codec.Decode(msg.Snapshot.Data, &l.Base))
	}
	must.Do(l.update(u))
	switch {
	case msg.Snapshot != nil:
		m.log, m.phase = l, seated
		m.write(Write{Whole: new(*l)})
		m.restore()
	case m.phase == joining: // its votes need no disk, since its ticket ends with the process
	case len(u.Entries) > 0 || u.Hard.Term != was.Term || u.Hard.Vote != was.Vote: // a new commit goes with the next write
		m.write(Write{Update: u})
	}
	m.deliverOnceSaved(msg.Responses)
}

// apply tells Raft at once that the entries are applied, so that a slow Machine holds up no election.
func (m *Member) apply(msg *pb.Message) {
	var task applyTask
	was := m.lineup.Roster.Version
	for _, e := range msg.Entries {
		if e := entryOf(e); e.Change != nil {
			change, next := e.change()
			m.node.ApplyConfChange(change)
			m.lineup = next
		} else if len(e.Command) > 0 {
			task.commands = append(task.commands, e.Command)
		}
		task.reaches = base{Index: e.GetIndex(), Term: e.GetTerm(), Lineup: m.lineup, Agreed: m.lineup.Roster}
	}
	task.reseats = m.lineup.Roster.Version != was
	m.node.handed = task.reaches.Index
	m.adopt(m.lineup.Roster)
	m.do(task)
	m.deliver(msg.Responses...)
}

// applied keeps the newest base for members that lag, and now and then cuts the log back to an older one.
func (m *Member) applied(b base) {
	n := m.node
	if b.Index <= n.storage.applied.Index {
		return
	}
	n.storage.applied = b
	if b.Index-n.mark.Index < m.cfg.Keep {
		return
	}
	if n.mark.Index > m.log.Base.Index {
		m.log.compact(n.mark)
		m.write(Write{Whole: new(*m.log)})
	}
	n.mark = b
}
