package startup

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// usualRecovery outlasts the sitting out after an ordinary reboot, which so costs no words.
	usualRecovery = 5 * time.Second
	// unvouchedBlocks tell withheld words from those that only wait for a block which their signers have precommitted.
	unvouchedBlocks = 4
)

// unvouched tells whether followers need validators that sit out. Liars may vote, so that the chain goes on, and yet
// answer no survey and sign no word. Then those validators never recover, and no follower is current.
type unvouched struct {
	// Some validator of fork has sat out since then. It is 0 if none does.
	since chain.Time
	fork  chain.Fork
	// looked is when that was last weighed, which takes time in proportion to the set.
	looked chain.Time
	// waited is how long the node has been level with the chain since a quorum's words last came, and height its head then.
	waited time.Duration
	height chain.Height
}

// WantsWords reports that the node must gather a quorum's words, even if it has no follower.
func (r *Renewals) WantsWords() bool {
	u := &r.unvouched
	return u.since != 0 && u.looked.Sub(u.since) >= usualRecovery
}

// lacksWords reports that the chain has long gone on with no quorum to vouch for it.
// The honest validators that may sign are then no quorum, so liars could as well have stopped it.
func (r *Renewals) lacksWords(v *View) bool {
	u := &r.unvouched
	if look := r.contact.looks[silentLooks]; look != u.looked || u.fork != v.Fork {
		if u.fork != v.Fork || !r.hasSitters(v) {
			u.since = 0
		} else if u.since == 0 {
			u.since = look
		}
		if !r.WantsWords() || v.Touched >= u.looked {
			u.waited, u.height = 0, v.Head.Height
		} else if r.wordsWouldCount(v) {
			u.waited += lookEvery
		}
		u.looked, u.fork = look, v.Fork
	}
	return u.waited >= longHalt && v.Head.Height >= u.height+unvouchedBlocks
}

func (r *Renewals) hasSitters(v *View) bool {
	if !r.anyMaySitOut(v) {
		return false
	}
	sound, sittingOut := r.stakePresent(v, func(s *wire.Status) bool { return s.SitsOut })
	return v.Fresh && sittingOut > 0 && v.Set.IsQuorum(sound+sittingOut) && v.Set.Has(r.cfg.Self)
}

// wordsWouldCount reports that the node has published about all that honest words reach.
func (r *Renewals) wordsWouldCount(v *View) bool {
	return v.Head.Fork == v.Fork && v.Published == v.Head.Height && !r.honestPeerAhead(v, v.Head.Height, 0)
}
