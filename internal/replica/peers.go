package replica

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/consensus"
)

const (
	// goneAfter is two missed heartbeats.
	goneAfter = 2500 * time.Millisecond
	// slack is how many blocks or batches a status may trail by and still be in step.
	slack = 2
)

type peer struct {
	key        chain.Key
	up         bool
	heard      chain.Time
	complained chain.Time
	status     wire.Status
	// newest is shown to the peer if it restarts. It is not verified here.
	newest *chain.Vote
	// early holds votes for a height that this node has not reached.
	early []chain.Vote
	// asked has the costly answers that this peer may send.
	asked   map[question]bool
	serving int
	report  *wire.Report
	survey  *wire.Survey
}

// PeerUp notes a new link.
func (r *Replica) PeerUp(key chain.Key) {
	p := r.peer(key)
	if !p.up {
		p.up = true
		r.connected = append(r.connected, p)
	}
	p.heard = r.now
	r.cfg.Env.Send(key, r.heartbeat())
	r.askForSurvey(p)
}

// PeerDown notes a lost link.
func (r *Replica) PeerDown(key chain.Key) {
	p := r.peers[key]
	if p == nil {
		return
	}
	p.up, p.status = false, wire.Status{}
	r.connected = slices.DeleteFunc(r.connected, func(other *peer) bool { return other == p })
	if !r.links.wanted[key] {
		delete(r.peers, key)
	}
}

func (r *Replica) peer(key chain.Key) *peer {
	if r.peers[key] == nil {
		r.peers[key] = &peer{key: key, asked: map[question]bool{}}
	}
	return r.peers[key]
}

func (p *peer) noteSigned(vote chain.Vote) {
	if p.newest == nil || vote.Compare(p.newest.Position) > 0 {
		p.newest = &vote
	}
}

// complain logs a peer's bad message, at most once a second for each peer.
func (r *Replica) complain(p *peer, err error) {
	if err != nil && r.now.Sub(p.complained) >= time.Second {
		p.complained = r.now
		r.cfg.Log.Warn("refused a peer's message", "peer", p.key, "cause", err)
	}
}

func (r *Replica) presence(key chain.Key) consensus.Presence {
	if key == r.self {
		return consensus.Up
	}
	p := r.peers[key]
	if p == nil || !p.up || r.now.Sub(p.heard) > goneAfter {
		return consensus.Gone
	}
	s := &p.status
	cold := s.Held+slack < r.held() && s.Held+slack < r.quorumHeld()
	if !s.Voting || s.Fork != r.fork || s.Height+slack < r.head.Height || cold {
		return consensus.Lagging
	}
	return consensus.Up
}

// paced lengthens a wait in a large set, where every peer adds work.
func (r *Replica) paced(least, perPeer time.Duration) time.Duration {
	return max(least, time.Duration(len(r.connected))*perPeer)
}

// reachedBy returns the highest value that enough of the set's stake has reported.
func (r *Replica) reachedBy(enough func(chain.Stake) bool, own uint64, value func(*wire.Status) uint64) uint64 {
	set := r.height.set
	return set.Reached(enough, func(i int) uint64 {
		key := set.At(i).Key
		if key == r.self {
			return own
		}
		if p := r.peers[key]; p != nil && p.status.Fork == r.fork {
			return value(&p.status)
		}
		return 0
	})
}

// quorumHeld returns the highest batch that a quorum could vote on at once.
func (r *Replica) quorumHeld() uint64 {
	return r.reachedBy(r.height.set.IsQuorum, r.held(), func(s *wire.Status) uint64 { return s.Held })
}
