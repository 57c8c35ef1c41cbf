package replica

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/network"
	"harbor.example/kestrel/internal/replica/peers"
)

type peer = network.Peer

// PeerUp notes a new link.
func (r *Replica) PeerUp(key chain.Key) {
	r.net.Up(key)
	r.tree.Up(key)
}

// PeerDown notes a lost link.
func (r *Replica) PeerDown(key chain.Key) {
	r.net.Down(key)
	r.tree.Down(key)
}

// Arriving notes bytes of a peer's messages that have not ended.
func (r *Replica) Arriving(from chain.Key, bytes int) { r.table.Arriving(from, bytes) }

// Peers returns the table, through which the node's archive asks too.
func (r *Replica) Peers() *peers.Table { return r.table }

func (r *Replica) progress() peers.Progress {
	return peers.Progress{Set: r.height.set, Fork: r.fork, Height: r.chain.Head().Height, Held: r.held()}
}

func (r *Replica) presence(key chain.Key) consensus.Presence {
	switch r.table.Presence(key, r.progress()) {
	case peers.Gone:
		return consensus.Gone
	case peers.Lagging:
		return consensus.Lagging
	}
	return consensus.Up
}

// proposerPresence also asks whether a validator could build a fresh batch, if one comes next. A voter whose own
// ledger is replaying waits as usual, or rounds would be used up before any proposer could use them.
func (r *Replica) proposerPresence(key chain.Key) consensus.Presence {
	// In a large set, one height's collectors could make a validator seem silent.
	if set := r.height.set; r.table.Excused(set, key) || (!r.net.InLargeSet() && r.table.Silent(set, key)) {
		return consensus.Gone
	}
	presence, p := r.presence(key), r.net.Find(key)
	if presence == consensus.Up && p != nil && p.Status.Replaying && !r.replaying() && r.carryEnd() == r.chain.Head().Tip {
		return consensus.Lagging
	}
	if presence == consensus.Lagging && r.carrying() && p != nil && !p.Status.Voting && r.now.Sub(p.Voted) > peers.RetrySmall {
		return consensus.Gone // it has had its grace already, and would say at once if it could now sign
	}
	return presence
}

// noteOwnPace gives up no turn in a carry or the fallback, since this node may be the only one with the orphans.
func (r *Replica) noteOwnPace() {
	holdsOrphans, slowDisk := r.carrying() || r.orphans.Fallback.Reincludes(), r.disk.Slow()
	if holdsOrphans || slowDisk || !r.height.set.Has(r.self) {
		r.arrears = jobs.Arrears{} // they would say nothing of a validator's cores
		r.table.SetSlow(slowDisk && !holdsOrphans)
		return
	}
	r.table.SetSlow(r.arrears.Slow(&r.clock, r.chain.Head().Tip.Seq, r.held(), r.nextWaitsForCores()))
}

// nextWaitsForCores reports that all of the next batch to execute has come.
func (r *Replica) nextWaitsForCores() bool {
	next, known := r.catchUp.Next()
	stage := r.chain.Batch(next.ID).Stage
	return known && (r.spread.Receiver.Assembled(next) || (stage >= chainstate.Checking && stage <= chainstate.Adding))
}

func (r *Replica) paced(least, perPeer time.Duration) time.Duration {
	return r.table.Paced(r.height.set, least, perPeer)
}

func (r *Replica) reachedBy(enough func(chain.Stake) bool, own uint64, value func(*wire.Status) uint64) uint64 {
	return r.table.Reached(r.height.set, r.fork, enough, own, value)
}

func (r *Replica) quorumHeld() uint64 { return r.table.QuorumHeld(r.progress()) }
