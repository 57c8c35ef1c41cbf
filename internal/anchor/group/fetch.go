package group

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"harbor.example/kestrel/internal/base/codec"
)

// retryEvery is the first wait for a base or a piece that may have been lost.
const retryEvery = time.Second

// A fetch brings the Machine's log up to a base before Raft sees that base, so no member vouches for what it lacks.
type fetch struct {
	from  string
	offer *pb.Message
	state []byte
	// request has no data while the Machine is at work.
	request part
	// lacking names the members that have no whole piece for the request.
	lacking []string
	// The wait doubles, since on a slow link a second copy of a piece only delays the first.
	wait    time.Duration
	retryAt time.Time
}

func (m *Member) receiveBase(from string, offer *pb.Message) {
	n := m.node
	var b base
	switch {
	case codec.Decode(offer.GetSnapshot().GetData(), &b) != nil || b.Lineup.nameOf(m.ticket) == "":
	case offer.GetTerm() < n.BasicStatus().GetTerm() || b.Index <= n.BasicStatus().GetCommit():
		m.step(offer) // Raft has no use for it, and says so
	case n.fetch == nil || n.fetch.offer.GetTerm() < offer.GetTerm():
		n.fetch = &fetch{from: from, offer: offer, state: b.State}
		m.want(nil)
	}
}

func (m *Member) want(piece []byte) {
	f := m.node.fetch
	f.request, f.lacking = part{Nonce: m.draw()}, nil
	m.do(wantTask{nonce: f.request.Nonce, state: f.state, piece: piece})
}

func (m *Member) wanted(w wanted) {
	switch f := m.node.fetch; {
	case f == nil || f.request.Nonce != w.Nonce:
	case w.Data == nil:
		m.node.fetch = nil
		m.step(f.offer)
	default:
		f.request.Data, f.wait, f.retryAt = w.Data, retryEvery, m.now
	}
}

func (m *Member) receivePiece(from string, piece part) {
	switch f := m.node.fetch; {
	case f == nil || f.request.Data == nil || f.request.Nonce != piece.Nonce:
	case len(piece.Data) > 0:
		m.want(piece.Data)
	case !slices.Contains(f.lacking, from):
		f.lacking, f.wait, f.retryAt = append(f.lacking, from), retryEvery, m.now
	}
}

// supplier settles for a gap only once no member in touch has the piece. To wait longer could cost the group its majority.
func (m *Member) supplier(f *fetch) (name string, whole bool) {
	if !slices.Contains(f.lacking, f.from) {
		return f.from, true
	}
	for name := range m.hellos {
		if !slices.Contains(f.lacking, name) {
			return name, true
		}
	}
	return f.from, false
}

func (m *Member) retryFetch() {
	switch f := m.node.fetch; {
	case f == nil:
	case f.offer.GetTerm() < m.node.BasicStatus().GetTerm():
		m.node.fetch = nil
	case f.request.Data != nil && !m.now.Before(f.retryAt):
		var to string
		to, f.request.Whole = m.supplier(f)
		m.send(to, Message{Request: new(f.request)})
		f.retryAt, f.wait = m.now.Add(f.wait), min(2*f.wait, 8*retryEvery)
	}
}

// retryBases has Raft send again any base that has not been acknowledged. By itself it would wait for ever.
func (m *Member) retryBases() {
	n := m.node
	if m.now.Sub(n.basesRetried) < retryEvery {
		return
	}
	n.basesRetried = m.now
	var waiting []ticket
	n.WithProgress(func(t uint64, _ raft.ProgressType, p tracker.Progress) {
		if p.State == tracker.StateSnapshot {
			waiting = append(waiting, t)
		}
	})
	for _, t := range waiting {
		n.ReportSnapshot(t, raft.SnapshotFailure)
	}
}
