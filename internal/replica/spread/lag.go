package spread

import "time"

// A chain lags while its batches leave waiting the runs that they could have taken. Haste then gains a payment
// nothing, and in a large set its packets take the cores that blocks need. See journal/packets-in-a-backlog.md.
const (
	// restPerOwner sets the least time between beats then, since each is a packet from every owner to every node.
	restPerOwner = 4 * time.Millisecond
	// Proposers, which all are waiting for, are written to lagSlowdown times less often.
	lagSlowdown = 4
	// cancelsPart is the part that spells out the offered stops and voids. It goes through relays,
	// while voters execute those before it. The others then only name runs, and so go straight to all.
	cancelsPart = 2
)

// Lagging reports that the chain lags.
func (r *Runs) Lagging() bool { return r.traffic.lagging }

// rest is the least time from one beat to the next, unless a pile brings that forward.
func (o *Owner) rest() time.Duration {
	if !o.runs.Lagging() {
		return 0
	}
	return time.Duration(len(o.runs.owners.present().members)) * restPerOwner
}

// proposerGap is the time between a node's messages to a proposer whose batch is near.
func (t *traffic) proposerGap(round Round) time.Duration {
	perPeer := messageGap
	if t.lagging && round.After == 0 {
		perPeer *= lagSlowdown
	}
	return t.Peers.Paced(t.Turns.Set(), offerGap, perPeer)
}

// A spelling says what a turn does with offered stops and voids that end nothing in the runs which it names.
type spelling int

const (
	spellAtOnce spelling = iota
	spellInOnePart
	// leaveToNextTurn follows that part. Every turn is offered all that still wait.
	leaveToNextTurn
)

// cancelsDue reports that the coming part is the one for the deferred stops and voids.
func (t *streamTurn) cancelsDue(last bool) bool {
	return t.spelling == spellInOnePart && (last || len(t.layouts) >= cancelsPart)
}
