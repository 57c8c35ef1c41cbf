package network

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/bars"
	"harbor.example/kestrel/internal/replica/peers"
)

// A Peer is the table's, with what voting keeps for it.
type Peer struct {
	*peers.Peer
	// Newest is shown to the peer if it restarts. It is not verified here.
	Newest *chain.Vote
	// Early holds votes for a height that this node has not reached.
	Early      []chain.Vote
	complained chain.Time
	// bypassed says that it has a link which the overlay takes for lost.
	bypassed bool
}

func (p *Peer) follows() bool { return p.Status.InTree && p.Guest() }

// isSent reports that a message on some tracks goes to the peer from its sender.
func (p *Peer) isSent(tracks wire.Tracks, toAll bool) bool {
	return !p.follows() && (toAll || p.Status.Spared&tracks != tracks)
}

// NoteSigned keeps the newest message that the peer has signed.
func (p *Peer) NoteSigned(vote chain.Vote) {
	if p.Newest == nil || vote.Compare(p.Newest.Position) > 0 {
		p.Newest = new(vote)
	}
}

// Hear notes a message and returns its sender, or nil if that is not up.
func (n *Network) Hear(from chain.Key, status *wire.Status) *Peer {
	if n.cfg.Table.Hear(from, status) == nil {
		return nil
	}
	return n.peers[from]
}

// Find returns nil for an unknown key.
func (n *Network) Find(key chain.Key) *Peer { return n.peers[key] }

// Peer returns a validator, whether or not it was ever up.
func (n *Network) Peer(key chain.Key) *Peer {
	if n.peers[key] == nil {
		n.peers[key] = &Peer{Peer: &peers.Peer{Key: key}}
	}
	return n.peers[key]
}

// Connected returns the peers that are up, oldest link first. The caller must not change the slice.
func (n *Network) Connected() []*Peer { return n.connected }

// Keys yields those of the connected peers.
func (n *Network) Keys(yield func(chain.Key) bool) {
	for _, p := range n.connected {
		if !yield(p.Key) {
			return
		}
	}
}

// Complain logs a peer's bad message, at most once a second for each peer. Either argument may be nil.
func (n *Network) Complain(p *Peer, err error) {
	if err != nil && p != nil && n.now().Sub(p.complained) >= time.Second {
		p.complained = n.now()
		n.cfg.Log.Warn("refused a peer's message", "peer", p.Key, "cause", err)
	}
}

// Shun complains of a forgery, if there is one, and bars the peer for a second. It is for what is
// checked on the deciding loop, where a flood would hold up the node's votes.
func (n *Network) Shun(p *Peer, forgers *bars.List, err error) {
	if err != nil {
		n.Complain(p, err)
		forgers.Add(n.now(), p.Key, time.Second)
	}
}
