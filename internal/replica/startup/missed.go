package startup

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// roundSlack is how long a round may outlast its last timeout, for the votes to arrive.
	roundSlack = time.Second
	// slowestReader outlasts the 4 s by which views of the anchor may differ.
	slowestReader = 4500 * time.Millisecond
)

// missed tells whether the chain needs validators that sit out. After a power cut that is all of them, so it must be quick.
// Anyone can claim to sit out, so it goes only by what under a third of the stake can't bring about.
type missed struct {
	// since is when they were first found to be needed, or 0.
	since chain.Time
	// plain says that waiting could not show the need to be less, or a fork to free too few.
	plain bool
	// looked is when that was last weighed, which takes time in proportion to the set.
	looked chain.Time
	// failed says whether each proposer's last turn has failed, since somebody sat out and an honest turn was last known to work.
	failed map[chain.Key]bool
	// The node has known of fork since forkAt.
	fork   chain.Fork
	forkAt chain.Time
	// awaited is when the quorum last lacked only validators that had yet to hear of the fork.
	awaited chain.Time
}

// TurnEnded takes the outcome of a proposer's round.
func (r *Renewals) TurnEnded(proposer chain.Key, committed bool) {
	r.missed.failed[proposer] = !committed
}

// missesSitters reports that the need is plain, or has lasted for long enough to hear of those who start a little later.
func (r *Renewals) missesSitters(v *View) bool {
	s := &r.missed
	if look := r.contact.looks[silentLooks]; look != s.looked {
		s.looked = look
		if s.fork != v.Fork {
			s.fork, s.forkAt = v.Fork, look
			clear(s.failed)
		}
		if !r.needsSitters(v) {
			s.since = 0
		} else if s.since == 0 {
			s.since = look
		}
		s.plain = s.since != 0 && r.needIsPlain(v)
	}
	return s.plain || (s.since != 0 && s.looked.Sub(s.since) >= patience)
}

// needIsPlain reports that a fork would leave a quorum free to sign, and that the absent are no hope:
// too many sit out for them to make a quorum, or the chain has already waited for them.
func (r *Renewals) needIsPlain(v *View) bool {
	sitsOut := func(s *wire.Status) bool { return s.SitsOut && s.Height >= v.Head.Height }
	sound, sittingOut := r.stakePresent(v, sitsOut)
	starting := r.stakeSaying(v, func(s *wire.Status) bool { return !s.Voting && !s.SitsOut })
	if v.Set.IsQuorum(sound) || !v.Set.IsQuorum(sound+sittingOut-starting) {
		return false
	}
	return v.Set.MeetsEveryQuorum(sittingOut) || v.Now.Sub(r.headAt) > r.lateBlock()
}

func (r *Renewals) needsSitters(v *View) bool {
	var sound, sittingOut chain.Stake
	if r.anyMaySitOut(v) {
		// One that is behind may be freed by catching up.
		sound, sittingOut = r.stakePresent(v, func(s *wire.Status) bool { return s.SitsOut && s.Height >= v.Head.Height })
	}
	if sittingOut == 0 || !v.Fresh {
		clear(r.missed.failed)
		return false
	}
	if !v.Set.IsQuorum(sound+sittingOut) || r.honestPeerAhead(v, v.Head.Height, 0) {
		return false
	}
	if r.awaitsSlowReaders(v, sound) {
		r.missed.awaited = v.Now
		clear(r.missed.failed) // those turns lacked only the slow readers
		return false
	}
	if v.Head.Fork < v.Fork {
		return !v.Set.IsQuorum(sound) // the fork block may be waiting for first starts, and could have no block after it
	}
	if r.honestTurnWorked(v) {
		clear(r.missed.failed) // or liars' wasted turns and the odd honest one would add up to a third
	}
	// Liars can seem sound. If they don't vote the round never ends, and if they vote nil honest turns fail too.
	failed := v.Set.StakeOf(func(key chain.Key) bool { return r.missed.failed[key] && !r.saysItSitsOut(key) })
	lateStart := max(r.missed.awaited.Sub(r.headAt), 0) // a slow reader's timeouts began that much later
	return !v.Set.IsQuorum(sound) || v.Now.Sub(v.RoundEnds) >= roundSlack+lateStart || v.Set.MeetsEveryQuorum(failed)
}

// awaitsSlowReaders reports that those who have yet to hear of a young fork may make up its quorum. Another would leave them behind again.
func (r *Renewals) awaitsSlowReaders(v *View, sound chain.Stake) bool {
	behind := v.Set.StakeOf(func(key chain.Key) bool {
		p := r.peers[key]
		return p != nil && p.status.Fork < v.Fork && p.heard > r.contact.since()
	})
	return behind > 0 && v.Set.IsQuorum(sound+behind) && v.Now.Sub(r.missed.forkAt) < slowestReader
}

func (r *Renewals) honestTurnWorked(v *View) bool {
	return v.Set.MeetsEveryQuorum(v.Set.StakeOf(func(key chain.Key) bool {
		failed, ended := r.missed.failed[key]
		return ended && !failed
	}))
}

func (r *Renewals) saysItSitsOut(key chain.Key) bool {
	p := r.peers[key]
	return p != nil && p.status.SitsOut
}

// stakePresent divides the validators that were heard lately, and this one, by whether they sit out.
// A sound node counts though it may not vote yet, since after a restart it waits for a quorum of sound ones.
func (r *Renewals) stakePresent(v *View, sitsOut func(*wire.Status) bool) (sound, sittingOut chain.Stake) {
	sound, sittingOut = r.stakeSaying(v, func(s *wire.Status) bool { return !sitsOut(s) }), r.stakeSaying(v, sitsOut)
	own, member := v.Set.Index(r.cfg.Self)
	switch {
	case !member:
	case r.AwaitsFork(v.Fork, v.Head.Height+1, v.Last.Position):
		sittingOut += v.Set.At(own).Stake
	default:
		sound += v.Set.At(own).Stake
	}
	return sound, sittingOut
}
