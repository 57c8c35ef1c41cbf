package group

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/must"
)

// foundingIndex is the index and the term of a group's first base. Since no log has an entry there, all who join start from a base.
const foundingIndex = 1

// A base stands for all entries up to an index. It is Raft's snapshot.
type base struct {
	Index  uint64 `json:"index"`
	Term   uint64 `json:"term"`
	Lineup lineup `json:"lineup"`
	// Agreed is the newest roster that is known to be committed. A group's first is not, until the group commits an entry.
	Agreed Roster `json:"agreed"`
	State  []byte `json:"state"`
}

// An entry holds a command, a change of lineup, or nothing at the start of a term.
type entry struct {
	Term    uint64 `json:"term"`
	Command []byte `json:"command,omitempty"`
	Change  []byte `json:"change,omitempty"`
}

func entryOf(e *pb.Entry) entry {
	if e.GetType() == pb.EntryConfChangeV2 {
		return entry{Term: e.GetTerm(), Change: e.GetData()}
	}
	return entry{Term: e.GetTerm(), Command: e.GetData()}
}

// change decodes a change of lineup. Only members write these, and checksums guard them.
func (e entry) change() (*pb.ConfChangeV2, lineup) {
	change, next := &pb.ConfChangeV2{}, lineup{}
	must.Do(proto.Unmarshal(e.Change, change))
	must.Do(codec.Decode(change.Context, &next))
	return change, next
}

// A hardState is what Raft must remember beside its entries.
type hardState struct {
	Term   uint64 `json:"term"`
	Vote   ticket `json:"vote"`
	Commit uint64 `json:"commit"`
}

// An update replaces the entries from an index on, and the hard state.
type update struct {
	Hard    hardState `json:"hard"`
	From    uint64    `json:"from"`
	Entries []entry   `json:"entries"`
}

// A raftLog is one group's log, as one member holds it. The zero value is an empty disk.
type raftLog struct {
	Group   ID        `json:"group"`
	Hard    hardState `json:"hard"`
	Base    base      `json:"base"`
	Entries []entry   `json:"entries"`
	// Unshared says that no other member has had a part in this log, or in any that it was founded on.
	Unshared bool `json:"unshared"`
}

func (l *raftLog) isEmpty() bool { return l.Base.Index == 0 }

func (l *raftLog) last() uint64 { return l.Base.Index + uint64(len(l.Entries)) }

func (l *raftLog) termAt(index uint64) uint64 {
	if index == l.Base.Index {
		return l.Base.Term
	}
	return l.Entries[index-l.Base.Index-1].Term
}

// split returns the entries that this member knows to be committed, and the rest.
func (l *raftLog) split() (committed, unsure []entry) {
	count := l.Hard.Commit - l.Base.Index
	return l.Entries[:count], l.Entries[count:]
}

// lineupAt returns the lineup after the entries up to an index.
func (l *raftLog) lineupAt(index uint64) lineup {
	for _, e := range slices.Backward(l.Entries[:index-l.Base.Index]) {
		if e.Change != nil {
			_, next := e.change()
			return next
		}
	}
	return l.Base.Lineup
}

// agreed returns the newest roster that the log shows to be committed.
func (l *raftLog) agreed() Roster {
	if l.Hard.Commit <= foundingIndex {
		return l.Base.Agreed
	}
	return l.lineupAt(l.Hard.Commit).Roster
}

// newest returns the log's last roster, which may not be committed.
func (l *raftLog) newest() Roster { return l.lineupAt(l.last()).Roster }

// update never writes over an entry, so copies of the log stay as they were.
func (l *raftLog) update(u *update) error {
	if len(u.Entries) > 0 {
		if u.From <= l.Base.Index || u.From > l.last()+1 {
			return fmt.Errorf("entry %d does not fit a log from %d to %d", u.From, l.Base.Index, l.last())
		}
		if u.From <= l.last() {
			l.Entries = slices.Clip(l.Entries[:u.From-l.Base.Index-1])
		}
		l.Entries = append(l.Entries, u.Entries...)
		l.Unshared = l.Unshared && !slices.ContainsFunc(u.Entries, func(e entry) bool { return e.Change != nil })
	}
	if l.Hard = u.Hard; l.Hard.Commit < l.Base.Index || l.Hard.Commit > l.last() {
		return fmt.Errorf("commit %d is outside a log from %d to %d", l.Hard.Commit, l.Base.Index, l.last())
	}
	return nil
}

func (l *raftLog) compact(to base) {
	l.Entries, l.Base = slices.Clone(l.Entries[to.Index-l.Base.Index:]), to
}

// A storage shows Raft a log.
type storage struct {
	log *raftLog
	// applied is the newest base that the Machine has reached, which is the one to send.
	applied base
}

func (s *storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	hard := s.log.Hard
	return &pb.HardState{Term: &hard.Term, Vote: &hard.Vote, Commit: &hard.Commit}, s.log.Base.Lineup.confState(), nil
}

func (s *storage) Entries(from, to, maxBytes uint64) (entries []*pb.Entry, err error) {
	if from <= s.log.Base.Index {
		return nil, raft.ErrCompacted
	}
	var size uint64
	for i, e := range s.log.Entries[from-s.log.Base.Index-1 : to-s.log.Base.Index-1] {
		next := &pb.Entry{Index: new(from + uint64(i)), Term: new(e.Term), Type: pb.EntryNormal.Enum(), Data: e.Command}
		if e.Change != nil {
			next.Type, next.Data = pb.EntryConfChangeV2.Enum(), e.Change
		}
		if size += uint64(proto.Size(next)); i > 0 && size > maxBytes {
			break
		}
		entries = append(entries, next)
	}
	return entries, nil
}

func (s *storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.Base.Index:
		return 0, raft.ErrCompacted
	case index > s.log.last():
		return 0, raft.ErrUnavailable
	}
	return s.log.termAt(index), nil
}

func (s *storage) FirstIndex() (uint64, error) { return s.log.Base.Index + 1, nil }

func (s *storage) LastIndex() (uint64, error) { return s.log.last(), nil }

func (s *storage) Snapshot() (*pb.Snapshot, error) {
	b := s.applied
	return &pb.Snapshot{Data: codec.Encode(&b), Metadata: &pb.SnapshotMetadata{Index: &b.Index, Term: &b.Term, ConfState: b.Lineup.confState()}}, nil
}
