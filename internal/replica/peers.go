package replica

import (
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/peers"
)

// A peer is the table's, with what voting keeps for it.
type peer struct {
	*peers.Peer
	complained chain.Time
	// forgedLog and forgedBulk are when it last sent a bad piece of the anchor's log, and a bad announcement or shard.
	forgedLog, forgedBulk chain.Time
	// newest is shown to the peer if it restarts. It is not verified here.
	newest *chain.Vote
	// early holds votes for a height that this node has not reached.
	early []chain.Vote
}

// PeerUp notes a new link.
func (r *Replica) PeerUp(key chain.Key) {
	r.links.overlay.LinkUp(r.now, key)
	r.peerUp(key, false)
}

// PeerUpIndirect notes a peer whose small messages travel through others. It counts for presence
// and statuses, but is never pulled from or made a relay. Either call may follow the other.
func (r *Replica) PeerUpIndirect(key chain.Key) { r.peerUp(key, true) }

func (r *Replica) peerUp(key chain.Key, indirect bool) {
	p := r.peer(key)
	if !p.Up {
		r.connected = append(r.connected, p)
	}
	p.Peer = r.table.Up(key, indirect)
	r.cfg.Env.Send(key, r.heartbeat())
	r.askForSurvey(p)
}

// PeerDown notes a lost link.
func (r *Replica) PeerDown(key chain.Key) {
	r.links.overlay.LinkDown(r.now, key)
	p := r.peers[key]
	if p == nil {
		return
	}
	r.table.Down(key)
	r.connected = slices.DeleteFunc(r.connected, func(other *peer) bool { return other == p })
	if p.Guest() {
		delete(r.peers, key)
	}
}

// hear returns the sender of a message, or nil if it is not up.
func (r *Replica) hear(from chain.Key, status *wire.Status) *peer {
	if r.table.Hear(from, status) == nil {
		return nil
	}
	return r.peers[from]
}

func (r *Replica) peer(key chain.Key) *peer {
	if r.peers[key] == nil {
		r.peers[key] = &peer{Peer: &peers.Peer{Key: key}}
	}
	return r.peers[key]
}

// followSets has the table count the stake of the sets that this node keeps links to.
func (r *Replica) followSets() {
	cursors := r.links.cursors
	if r.followed != nil && *r.followed == cursors {
		return
	}
	r.followed = &cursors
	sets := make([]*chain.Set, len(cursors))
	for i, cursor := range cursors {
		sets[i] = r.anchor.SetAt(cursor)
	}
	r.table.Follow(sets...)
	r.joining = sets[0].Has(r.self)
	maps.DeleteFunc(r.peers, func(key chain.Key, p *peer) bool { return !p.Up && !r.links.wanted[key] })
}

func (p *peer) noteSigned(vote chain.Vote) {
	if p.newest == nil || vote.Compare(p.newest.Position) > 0 {
		p.newest = &vote
	}
}

// complain logs a peer's bad message, at most once a second for each peer.
func (r *Replica) complain(p *peer, err error) {
	if err != nil && p != nil && r.now.Sub(p.complained) >= time.Second {
		p.complained = r.now
		r.cfg.Log.Warn("refused a peer's message", "peer", p.Key, "cause", err)
	}
}

// shun complains of a forgery, and has that kind of message from the peer ignored for a second. These
// are checked on the deciding loop, where a flood of them would hold up the node's votes.
func (r *Replica) shun(p *peer, forged *chain.Time, err error) {
	if r.complain(p, err); err != nil {
		*forged = r.now
	}
}

func (r *Replica) shuns(forged chain.Time) bool { return r.now.Sub(forged) < time.Second }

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
	presence, p := r.presence(key), r.peers[key]
	if presence == consensus.Up && p != nil && p.Status.Replaying && !r.replaying() && r.carryEnd() == r.chain.Head().Tip {
		return consensus.Lagging
	}
	if presence == consensus.Lagging && r.carrying() && p != nil && !p.Status.Voting && r.now.Sub(p.Voted) > peers.RetrySmall {
		return consensus.Gone // it has had its grace already, and would say at once if it could now sign
	}
	return presence
}

func (r *Replica) paced(least, perPeer time.Duration) time.Duration {
	return r.table.Paced(r.height.set, least, perPeer)
}

func (r *Replica) reachedBy(enough func(chain.Stake) bool, own uint64, value func(*wire.Status) uint64) uint64 {
	return r.table.Reached(r.height.set, r.fork, enough, own, value)
}

func (r *Replica) quorumHeld() uint64 { return r.table.QuorumHeld(r.progress()) }

func (r *Replica) sendAsks() {
	for _, ask := range r.table.TakeAsks() {
		r.cfg.Env.Send(ask.To, &wire.Message{Want: &ask.Want})
	}
}
