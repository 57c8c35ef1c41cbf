package replica

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/consensus"
)

const (
	// carryTimeout is counted in blocks without progress, so a partition doesn't use it up.
	carryTimeout = 8
	// Each timeout gives up one target. After heldOnlyAfter, only batches already
	// here are carried; after carryTimeouts, none. So a hostile old set's delay is bounded.
	heldOnlyAfter = 3
	carryTimeouts = 4
	askForReports = 400 * time.Millisecond
)

// carry works out which orphaned batches the new fork must take over before any fresh one.
type carry struct {
	// stale says that the head, the orphans or the known headers have changed.
	stale  bool
	target *chain.Certificate
	// path leads from the head's tip to the target's, and this node holds the first held of it.
	path []chain.BatchRef
	held int
	// unplaced is a better certificate than target, if its batches prove to extend the tip.
	unplaced *chain.Certificate
	lacks    chain.BatchRef
	headers  request

	reporters   map[chain.Key]bool
	reportsRead map[chain.Key]int
	reading     bool
	recount     bool
	reported    bool
	asked       chain.Time

	givenUp             map[chain.BatchRef]bool
	timeouts, stalled   int
	counted             chain.Time
	ownMark, quorumMark uint64
}

func (r *Replica) carrying() bool { return r.head.Carrying || r.head.Fork < r.fork }

// carryEnd returns the tip that the carry leads to; outside one, the head's.
func (r *Replica) carryEnd() chain.BatchRef {
	if path := r.carry.path; len(path) > 0 && r.carrying() {
		return path[len(path)-1]
	}
	return r.head.Tip
}

func (r *Replica) carryDone() bool {
	c := &r.carry
	return len(c.path) == 0 && c.unplaced == nil && (c.reported || c.timeouts > 0)
}

func (r *Replica) advanceCarry() {
	c := &r.carry
	if !r.carrying() {
		return
	}
	if c.reporters == nil {
		c.reporters, c.reportsRead, c.givenUp = map[chain.Key]bool{}, map[chain.Key]int{}, map[chain.BatchRef]bool{}
		c.asked = r.now
	}
	r.readReports()
	if own := !r.start.lostData && r.start.cleared; own != c.reporters[r.self] {
		c.reporters[r.self], c.recount = own, true
	}
	if c.stale || c.recount {
		c.reported, c.recount = r.enoughReports(), false
	}
	if c.stale {
		r.chooseTarget()
	}
	for c.held < len(c.path) && r.holds(c.path[c.held]) {
		c.held++
	}
	if c.unplaced != nil {
		r.pullBatchHeaders(&c.headers, c.lacks, r.head.Tip.Seq)
	}
	if r.every(&c.asked, askForReports) {
		for _, p := range r.connected {
			if p.status.Fork == r.fork && !c.reporters[p.key] && (!c.reported || !p.asked[question{kind: wire.WantReport}]) {
				r.ask(p, wire.Want{Kind: wire.WantReport})
			}
		}
	}
}

// chooseTarget takes the highest certificate that extends the tip, then the
// highest among its descendants, and so on. The orphans are in that order already.
func (r *Replica) chooseTarget() {
	c := &r.carry
	c.stale, c.target, c.path, c.held, c.unplaced, c.lacks = false, nil, nil, 0, nil, chain.BatchRef{}
	end := r.head.Tip
	for _, cert := range r.orphans {
		tip := cert.Header.Tip
		givenUp := !r.holds(tip) && (c.givenUp[tip] || c.timeouts >= heldOnlyAfter)
		if tip.Seq <= end.Seq || givenUp || c.timeouts >= carryTimeouts {
			continue
		}
		switch path, found := r.between(end, tip); found {
		case linked:
			c.target, c.path, end = cert, append(c.path, path...), tip
		case unknown:
			c.unplaced, c.lacks = cert, path[0]
			return
		}
	}
}

// carryOrigin returns the checkpoint that the carry began at. A reset can come
// in mid-carry, and then inherits what the fork before had still to carry.
func (r *Replica) carryOrigin() chain.Header {
	origin := r.anchor.Base(r.fork)
	for origin.Carrying {
		origin = r.anchor.Base(origin.Fork)
	}
	return origin
}

// enoughReports says whether over a third of each set that could have signed an
// abandoned fork's last blocks has reported. That meets every quorum of theirs.
func (r *Replica) enoughReports() bool {
	for fork := r.carryOrigin().Fork; fork < r.fork; fork++ {
		cursors := []uint64{r.anchor.Base(fork + 1).Cursor}
		if forkBlock, ok := r.anchor.ForkBlock(fork); ok && r.abandoned(forkBlock) {
			cursors[0] = forkBlock.Cursor
		}
		for _, cert := range r.orphans {
			if cert.Header.Fork == fork {
				cursors[0] = cert.Header.Cursor
				if cert.Step == chain.Prevote {
					cursors = append(cursors, cert.Header.SetCursor)
				}
				break
			}
		}
		for _, cursor := range cursors {
			set := r.anchor.SetAt(cursor)
			if !set.MeetsEveryQuorum(set.StakeOf(func(key chain.Key) bool { return r.carry.reporters[key] })) {
				return false
			}
		}
	}
	return true
}

// judgeCarry is the rule for a first proposal that moves the tip during a carry.
func (r *Replica) judgeCarry(block chain.Header) consensus.Verdict {
	c := &r.carry
	step := block.Tip.Seq - r.head.Tip.Seq
	switch {
	case !block.Carrying && r.carryDone():
		return consensus.Accept
	case c.unplaced != nil:
		return consensus.Undecided
	case block.Carrying && step <= uint64(len(c.path)) && c.path[step-1] == block.Tip:
		return consensus.Accept
	case !block.Carrying && len(c.path) == 0:
		return consensus.Undecided // the missing reports may be a moment away
	}
	return consensus.Refuse
}

// countCarryBlock runs the carry's timeout. A block counts only if a quorum could
// have voted on payments, nobody's download moved, and it wasn't synced in a burst.
func (r *Replica) countCarryBlock(block chain.Header) {
	c := &r.carry
	if !block.Carrying || c.givenUp == nil || !r.start.surveyed {
		return
	}
	own, quorum := r.held(), r.quorumHeld()
	progress := block.Tip != r.head.Tip || own > c.ownMark || quorum > c.quorumMark
	c.ownMark, c.quorumMark = max(c.ownMark, own), max(c.quorumMark, quorum)
	if progress {
		c.stalled, c.counted = 0, r.now
		return
	}
	if min(own, quorum) < block.Tip.Seq || r.now.Sub(c.counted) < idlePace(r.cfg.Genesis)/2 {
		return
	}
	c.counted = r.now
	if c.stalled++; c.stalled < carryTimeout {
		return
	}
	c.stalled = 0
	c.timeouts++
	if cert := c.unplaced; cert != nil {
		c.givenUp[cert.Header.Tip] = true
	} else if c.target != nil {
		c.givenUp[c.target.Header.Tip] = true
	}
	r.cfg.Log.Warn("the carry timed out", "fork", r.fork, "timeouts", c.timeouts, "reported", c.reported, "target", r.carryEnd().Seq, "held", own)
}

// idlePace is the time between blocks that leave the tip alone. It ignores a
// short block interval, which would shorten the carry's timeout with it.
func idlePace(g *chain.Genesis) time.Duration { return max(g.BlockInterval, time.Second) }

// carryChanged says that the head or the known batches have changed.
func (r *Replica) carryChanged() { r.carry.stale = true }

// carryLacks returns the batch whose header the carry is waiting for, or zero.
func (r *Replica) carryLacks() chain.BatchRef { return r.carry.lacks }

// carryHeld returns the highest batch that this node holds on the carry's way, or 0.
func (r *Replica) carryHeld() uint64 {
	if c := &r.carry; r.carrying() && c.held > 0 {
		return c.path[c.held-1].Seq
	}
	return 0
}

// carryGoal returns the batch that the carry wants fetched, with all before it.
func (r *Replica) carryGoal() chain.BatchRef { return r.carryEnd() }

// keepsOrphans reports that a carry or the fallback may still need batches that are off the chain.
func (r *Replica) keepsOrphans() bool { return len(r.orphans) > 0 }

// openReset readies the reset's state, once the anchor's log is loaded.
func (r *Replica) openReset() { r.carry = carry{} }
