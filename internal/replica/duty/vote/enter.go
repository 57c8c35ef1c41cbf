package vote

import (
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/evidence"
	"harbor.example/kestrel/internal/replica/pace"
)

// EnterHeight begins the height after the head.
func (v *Voter) EnterHeight() {
	v.Height.FollowSpan()
	start := v.nextStart()
	due, firstRound := start.Times()
	h, forking := v.Height.Next(start.Opens(), due), v.Chain.Head().Fork < v.Fork()
	h.Pause = start.Pause()
	book := evidence.Config{
		ChainID: v.ChainID, Self: v.Self, Fork: v.Fork(), Height: h.Number, Set: h.Set, Verifier: v.Verifier, Tally: h.Tally,
		Clock: v.Clock, Jobs: v.Jobs, Peers: v.Peers, Log: v.Log, Node: clerk{v},
	}
	if !forking {
		h.Rounds = consensus.NewMachine(v.Fork(), h.Number, h.Tally, v.Judge, v.Now(), firstRound)
		h.Rounds.Resume(v.Signing.Record().Last, v.Signing.Record().Lock)
		book.Rounds = h.Rounds
	}
	h.Evidence = evidence.New(book)
	if forking {
		h.Evidence.AddCandidate(h.OnlyBlock)
	}
	if v.Height.State != nil {
		v.Height.Evidence.Close()
	}
	v.Height.State, v.cast = h, cast{}
	v.Judge.ForgetWanted()
	v.Propose.EnterHeight(start.SameTip && !start.Carrying)
	v.Mandates.EnterHeight()
	v.Orphans.CarryChanged()
	v.dropOldProposals()
	v.Admit.EnterHeight()
	for _, p := range v.Net.Connected() {
		v.Height.Evidence.OnStatus(p.Key, &p.Status)
		early := p.Early
		p.Early = nil
		for _, vote := range early {
			v.onVote(p, vote)
		}
	}
}

// nextStart describes the height that is about to be entered.
func (v *Voter) nextStart() pace.Start {
	start := pace.Start{Head: pace.HeadOf(v.Chain, v.Fork()), Now: v.Now(), Interval: v.Orphans.Interval(), MayRest: v.Anchor.Allows(release.Rests)}
	last, head := v.Height.State, v.Chain.Head()
	if last == nil {
		return start
	}
	if last.Number == head.Height {
		start.HeadBegan = last.Began
	}
	if start.SameTip && !start.Carrying {
		start.TipHeld = v.Chain.Holds(head.Tip) && v.Progress.QuorumHeld() >= head.Tip.Seq
	}
	return start
}
