package replica

import (
	"math/bits"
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
	// snapshotsHeard is more than an honest node keeps.
	snapshotsHeard = 4
)

type peer struct {
	key chain.Key
	up  bool
	// indirect says that its messages come through others, so it can't send or take bulk.
	indirect        bool
	passedOverUntil chain.Time
	heard           chain.Time
	complained      chain.Time
	status          wire.Status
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
	r.links.overlay.LinkUp(key)
	r.peerUp(key, false)
}

// PeerUpIndirect notes a peer whose small messages travel through others. It counts for presence
// and statuses, but is never pulled from or made a relay. Either call may follow the other.
func (r *Replica) PeerUpIndirect(key chain.Key) { r.peerUp(key, true) }

func (r *Replica) peerUp(key chain.Key, indirect bool) {
	p := r.peer(key)
	p.indirect = indirect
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
	r.links.overlay.LinkDown(r.now, key)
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

func (p *peer) noteStatus(s wire.Status) {
	if len(s.Snapshots) > snapshotsHeard {
		s.Snapshots = slices.Clone(s.Snapshots[len(s.Snapshots)-snapshotsHeard:])
	}
	p.status = s
}

// stakes is what follows from the sets that this node keeps links to.
type stakes struct {
	cursors [4]uint64
	sets    []*chain.Set
	// breadth is the size of set, had it only seats as large as those of its smallest quorum.
	set     *chain.Set
	breadth int
}

func (r *Replica) linkedSets() []*chain.Set {
	if s := &r.stakes; s.sets == nil || s.cursors != r.links.cursors {
		s.cursors, s.sets = r.links.cursors, nil
		for _, cursor := range s.cursors {
			s.sets = append(s.sets, r.anchor.SetAt(cursor))
		}
	}
	return r.stakes.sets
}

// weight is a peer's greatest share of a linked set, in parts of 2^32. A guest's is 0.
func (r *Replica) weight(p *peer) (weight uint64) {
	for _, set := range r.linkedSets() {
		if i, ok := set.Index(p.key); ok {
			hi, lo := bits.Mul64(uint64(set.At(i).Stake), 1<<32)
			share, _ := bits.Div64(hi, lo, uint64(set.Total()))
			weight = max(weight, share, 1)
		}
	}
	return weight
}

// breadth is the size of the present set, less the seats that hold next to no stake.
func (r *Replica) breadth() int {
	if s, set := &r.stakes, r.height.set; s.set != set {
		seats := 0
		for sum := chain.Stake(0); seats < set.Len() && !set.IsQuorum(sum); seats++ {
			sum += set.At(seats).Stake
		}
		s.set, s.breadth = set, min(set.Len(), seats*3/2)
	}
	return r.stakes.breadth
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

// paced lengthens a wait in a large set, where every peer adds work. Guests and tiny seats can't lengthen it at will.
func (r *Replica) paced(least, perPeer time.Duration) time.Duration {
	return max(least, time.Duration(min(len(r.connected), r.height.set.Len()-1, 2*r.breadth()))*perPeer)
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
