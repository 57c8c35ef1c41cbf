package replica

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// Silence is counted in looks and not by the clock, so that a node which is short
// of CPU does not blame its peers. Together they outlast a quiet heartbeat.
const (
	lookEvery   = 150 * time.Millisecond
	silentLooks = 10
)

// contact tells whether the chain could be going on without this node. It changes only what clients are told.
type contact struct {
	// looks are the times of the last looks, oldest first.
	looks [silentLooks + 1]chain.Time
	// excused is when the node last had a reason not to mind silence.
	excused   chain.Time
	cert      *chain.Certificate
	setCursor uint64
	cutOff    bool
}

// CutOff reports that clients would be better served by another node.
func (r *Replica) CutOff() bool { return r.contact.cutOff }

func (r *Replica) watchContact() {
	c, set := &r.contact, r.height.set
	last := c.looks[silentLooks]
	if !r.every(&last, lookEvery) {
		return
	}
	copy(c.looks[:], c.looks[1:])
	c.looks[silentLooks] = r.now

	// A certificate shows a path to a quorum, however few the links. A new set needs time to be linked.
	certified := r.headCert != nil && r.headCert != c.cert
	if certified || (!c.cutOff && (!r.start.answering || r.height.setCursor != c.setCursor)) {
		c.excused = r.now
	}
	c.cert, c.setCursor = r.headCert, r.height.setCursor

	since := c.looks[0]
	silent := r.silentStake(set, since)
	switch excused := c.excused > since; {
	// If the silent are not a quorum, every block needs a validator that this node hears, and no node is better placed.
	case !c.cutOff && !excused && set.IsQuorum(silent) && !r.hearsComingSet(since):
		c.cutOff = true
		r.counters.CutOffs++
		r.cfg.Log.Warn("cut off: sending clients to other nodes", "silent_stake", silent, "total_stake", set.Total())
	// Fewer than a quorum might all be as far behind as this node.
	case c.cutOff && (excused || set.IsQuorum(set.Total()-silent)) && r.level():
		c.cutOff = false
		r.cfg.Log.Info("no longer cut off", "fork", r.fork, "height", r.published.Height)
	}
}

func (r *Replica) silentStake(set *chain.Set, since chain.Time) chain.Stake {
	return set.StakeOf(func(key chain.Key) bool {
		p := r.peers[key]
		return key != r.self && (p == nil || p.heard <= since)
	})
}

// hearsComingSet matters when the present set has died: payments held here then commit right after the reset.
func (r *Replica) hearsComingSet(since chain.Time) bool {
	coming := r.anchor.SetAt(r.anchor.Registrations())
	return coming.IsQuorum(coming.Total() - r.silentStake(coming, since))
}

// level reports whether the node has caught up far enough to know whom to forward payments to.
func (r *Replica) level() bool {
	head := uint64(r.head.Height)
	reported := r.reachedBy(r.height.set.MeetsEveryQuorum, head, func(s *wire.Status) uint64 { return uint64(s.Height) })
	return uint64(r.published.Height)+slack >= max(head, reported)
}
