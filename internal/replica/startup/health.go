package startup

import (
	"math"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// levelWithin is how far behind the others a validator may answer clients, and a standby may claim to be the better node.
	levelWithin = 2 * time.Second
	// failingAfter is how long a node's work may wait before another should do it. A follower's lease is as long.
	failingAfter = 5 * time.Second
	// anchorLostAfter is two polls' time, and half of what the anchor waits before a rescue.
	anchorLostAfter = 10 * time.Second
	// outvotedAfter is just short of what the anchor waits before it goes on without the unable, less the age of a poll.
	outvotedAfter = 24 * time.Second
	// unknown stands for evidence that has never come.
	unknown = time.Duration(math.MaxInt64)
)

// Health is the age of the evidence that a node does its work. All that the node says of itself is a threshold on it.
//
// A stall that all share makes no node unready, since Behind grows only while a quorum goes on. And it moves no lease,
// since a standby must pass a stricter test than the one that the holder fails.
type Health struct {
	// Apart is how long it has been out of touch with a quorum. A standby counts the key that it would take.
	Apart time.Duration
	// Outnumbered is the same for over half of the stake, which only one side of a split can have.
	Outnumbered time.Duration
	// Behind is how long it has known that a quorum is past a block which it has not announced.
	Behind time.Duration
	// Stuck is the age of the oldest job that a vote may have to wait for.
	Stuck time.Duration
	// Hung is how long that job has made no headway. A deep rollback or the loading of a large ledger is stuck, and not hung.
	Hung time.Duration
	// Full says that it has no room for batches, and so can vote only for idle blocks.
	Full bool
	// Unanchored is how long the anchor has been silent.
	Unanchored time.Duration
}

// Works reports that the node's own disk and ledger would let it vote.
func (h Health) Works() bool { return h.Stuck < failingAfter }

// Failing reports that the node can vote for no batch until its machine is mended.
func (h Health) Failing() bool { return h.Hung >= failingAfter || h.Full }

// Able reports that the anchor may count on the node, should it have to go on without a quorum.
// A long job is no reason for a rescue, since it ends by itself, and the other validators mostly have the same.
func (h Health) Able() bool { return !h.Failing() && h.Outnumbered == 0 }

// KeepsLease leaves out a wait for the survey or the guard, since a standby would have the same wait.
func (h Health) KeepsLease() bool {
	return h.Apart == 0 && !h.Full && max(h.Behind, h.Stuck) < failingAfter && h.Unanchored != unknown
}

// ClaimsLease reports that a standby would do the validator's work.
func (h Health) ClaimsLease() bool {
	return h.Apart == 0 && !h.Full && max(h.Behind, h.Stuck) < levelWithin && h.Unanchored < anchorLostAfter
}

// mayBeRescuedFrom counts each of the anchor's two waits as the anchor does. Neither commits nor its own answers put those off.
func (h Health) mayBeRescuedFrom() bool {
	return (h.Apart > 0 && h.Unanchored >= anchorLostAfter) || (h.Outnumbered >= outvotedAfter && h.Outnumbered != unknown)
}

// Health returns what was last published.
func (m *Machine) Health() Health { return m.health }

func (m *Machine) measure(v *View) Health {
	c := &m.contact
	h := Health{Apart: c.ageOf(c.quorumAt), Outnumbered: c.ageOf(c.majorityAt), Behind: m.behind(v), Stuck: v.Stuck, Hung: v.Hung, Full: v.Full, Unanchored: unknown}
	if v.Fresh {
		h.Unanchored = v.Now.Sub(max(v.AnchorAnswered, m.readiness.freshAt))
	}
	return h
}

// A backlog has the heights of one fork that a quorum is known to be past, and when each was first known, oldest first.
type backlog struct {
	fork   chain.Fork
	passed []passing
}

type passing struct {
	height chain.Height
	at     chain.Time
}

// noteBacklog counts a block once the next has been committed: its voters had saved it by then, and held its batch.
// A carry's voters may have only a loan.
func (m *Machine) noteBacklog(v *View) {
	b := &m.backlog
	if b.fork != v.Fork || v.Carrying {
		*b = backlog{fork: v.Fork}
		return
	}
	if len(b.passed) > 1 && v.Now.Sub(b.passed[1].at) > failingAfter { // no threshold is higher
		b.passed = b.passed[1:]
	}
	if lacked := m.blocksLacked(v, 1); lacked > 0 && lacked != offFork {
		b.passed = append(b.passed, passing{v.Published + lacked - 1, v.Now})
	}
}

// behind also counts the least time that many blocks can have taken, since a node may learn of them all at once.
func (m *Machine) behind(v *View) (age time.Duration) {
	b := &m.backlog
	for len(b.passed) > 0 && b.passed[0].height <= v.Published {
		b.passed = b.passed[1:]
	}
	if len(b.passed) > 0 && b.fork == v.Fork {
		age = v.Now.Sub(b.passed[0].at)
	}
	lacked := m.blocksLacked(v, fewBlocks)
	if lacked == offFork {
		return unknown
	}
	const enough = 1 << 16 // so that the product can't overflow
	return max(age, time.Duration(min(lacked, enough))*m.cfg.BlockInterval())
}
