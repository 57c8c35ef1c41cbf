package catchup

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
)

const (
	// A node asks for up to mostLead bytes more than have come in the last flightTime. That
	// fills a fast link within a few round trips.
	mostLead   = 8 << 20
	flightTime = 300 * time.Millisecond
	// On a slow one it would queue many timeouts' worth, so a download starts with leastRoom.
	leastRoom = 1 << 20
	// queuedAfter is longer than an answer takes over any path, unless it has waited behind others.
	queuedAfter = 2 * time.Second
	// longestQueue leaves a carry time to try five more sources.
	longestQueue = 2 * peers.RetryBulk
	// sourceDraws is how many sources are drawn by stake, of which the one that owes least is asked.
	// So a stalling or crowded peer gets few requests, and cheap seats at most this many times their share.
	sourceDraws = 6
)

// A transfer is the pull of one batch or piece.
type transfer struct {
	peers.Request
	bytes int
	// packedFor is the Count of a batch's Want, which must not change between tries.
	packedFor uint64
	// unreadable says that a body came which could not be read.
	unreadable bool
	// owedBy is the peer that was asked last, at askedAt, until an answer comes.
	owedBy         *peers.Peer
	began, askedAt chain.Time
	// nextSince is when it became the next batch to execute.
	nextSince chain.Time
	// overtaken says that the link has been seen to have room since askedAt.
	overtaken bool
	// checking says that a piece has come, so that busy cores don't count against its source.
	checking bool
}

// flight shares the node's link among the transfers of a download, and spreads them over its sources.
type flight struct {
	// bytes are on their way, and owed counts the transfers that each peer has.
	bytes int
	owed  map[*peers.Peer]int
	// room is how many bytes may be on their way. It grows until answers queue.
	room int
	// took is how long the last answer did.
	took time.Duration
	// arrivals are those of the last flightTime, and arrived is their sum.
	arrivals []arrival
	arrived  int
}

type arrival struct {
	at    chain.Time
	bytes int
}

// countFlight starts from the open transfers, so that one which was dropped holds no room.
func (m *Machine) countFlight() {
	f := &m.flight
	for ; len(f.arrivals) > 0 && m.Clock.Now().Sub(f.arrivals[0].at) >= flightTime; f.arrivals = f.arrivals[1:] {
		f.arrived -= f.arrivals[0].bytes
	}
	f.bytes, f.room = 0, min(f.room, mostLead+f.arrived)
	clear(f.owed)
	m.eachTransfer(func(t *transfer) { f.count(t, 1) })
}

func (m *Machine) eachTransfer(visit func(*transfer)) {
	for _, t := range m.download.requests {
		visit(t)
	}
	for _, t := range m.batches.window {
		visit(t)
	}
	for _, t := range m.backfill.window {
		visit(t)
	}
}

func (f *flight) count(t *transfer, sign int) {
	if t.owedBy != nil {
		f.bytes += sign * t.bytes
		f.owed[t.owedBy] += sign
	}
}

// land notes that a transfer's answer has come, if one was awaited.
func (m *Machine) land(t *transfer) {
	if f := &m.flight; t.owedBy != nil {
		m.gaugeLink(t)
		f.count(t, -1)
		t.owedBy = nil
		f.arrivals, f.arrived = append(f.arrivals, arrival{m.Clock.Now(), t.bytes}), f.arrived+t.bytes
	}
}

// gaugeLink learns from the time that an answer took. It overtakes the earlier requests that at its pace would not time out.
func (m *Machine) gaugeLink(come *transfer) {
	f, asked := &m.flight, come.askedAt
	if come.owedBy.Owes(peers.QuestionOf(come.Want())) {
		asked = come.began // an earlier source has answered
	}
	f.took = m.Clock.Now().Sub(asked)
	switch {
	case f.took < peers.RetryBulk/2:
		f.room += come.bytes
	case f.took < queuedAfter:
		f.room += come.bytes / 4
	default:
		f.room = max(f.room/2, leastRoom)
	}
	m.eachTransfer(func(t *transfer) {
		inTime := int64(t.bytes)*f.took.Milliseconds() < int64(come.bytes)*peers.RetryBulk.Milliseconds()
		t.overtaken = t.overtaken || (t.askedAt <= asked && inTime)
	})
}

// mayBeQueued reports that the first answer to an urgent request may only be as late as the last answer was. Unless
// the claimants are a quorum, nearly all may be liars, and the search for a holder has no time to spare.
func (m *Machine) mayBeQueued(t *transfer, from peers.Sources) bool {
	took := min(m.flight.took, longestQueue)
	return t.Tries() == 1 && took >= peers.RetryBulk && (t.nextSince == 0 || !m.Clock.Reached(t.nextSince.Add(took))) &&
		m.Peers.IncludeQuorum(from.Claims)
}

// pull keeps a transfer going. It reports false if it could not begin one, for want of room or of a
// source. An urgent transfer always begins, so that later ones which nobody serves can't keep it out.
// Only it is repeated while the link itself may be what is slow, since copies of the rest would choke that.
func (m *Machine) pull(t *transfer, want wire.Want, from peers.Sources, urgent bool) bool {
	f := &m.flight
	from.Choose = func() *peers.Peer { return m.leastOwing(from.Claims) }
	if t.Tries() == 0 && !urgent {
		if f.bytes >= f.room {
			return false
		}
		p := from.Choose()
		if p == nil || f.owed[p] >= readsEach {
			return false
		}
		from.Choose = func() *peers.Peer { return p }
	}
	if !urgent && !t.overtaken && m.Peers.Serves(t.owedBy) && t.owedBy.Owes(peers.QuestionOf(want)) {
		return true
	}
	if m.Peers.Pull(&t.Request, want, from) {
		t.askedAt, t.overtaken = m.Clock.Now(), false
		if t.Tries() == 1 {
			t.began = t.askedAt
		}
	}
	f.count(t, -1)
	t.owedBy = t.Source()
	f.count(t, 1)
	return true
}

func (m *Machine) leastOwing(claims func(*peers.Peer) bool) *peers.Peer {
	owed, best := m.flight.owed, m.Peers.Pick(claims)
	for i := 1; i < sourceDraws && owed[best] > 0; i++ {
		if p := m.Peers.Pick(claims); owed[p] < owed[best] {
			best = p
		}
	}
	return best
}
