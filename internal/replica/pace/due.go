// Package pace says when a block is due, and how long a voter waits for a batch. Its functions keep no state.
package pace

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/peers"
)

// A round waits a second for its proposal. These say how much of that may have
// passed when an honest proposer begins a fresh batch, or proposes an idle block.
const (
	headStart     = 500 * time.Millisecond
	idleHeadStart = 700 * time.Millisecond
)

// Idle is the time between blocks that leave the tip alone. A short block interval doesn't shorten it.
func Idle(interval time.Duration) time.Duration { return max(interval, time.Second) }

// A Head is what the newest block means for the time of the next.
type Head struct {
	Carrying bool
	// OpensFork says that it is a fork block, and SameTip that it brought no batch.
	OpensFork, SameTip bool
	// Unpaid says that it follows a block of the present fork, and brought no batch or an empty one.
	Unpaid bool
	// TipTime is zero if the tip's header is unknown.
	TipTime chain.Time
}

// HeadOf describes the head of a chain, for a node on the given fork.
func HeadOf(known chainstate.Reader, fork chain.Fork) Head {
	block := known.Head()
	tip := known.Batch(block.Tip.ID)
	head := Head{Carrying: block.Carrying || block.Fork < fork, TipTime: tip.Header.Time}
	if parent, kept := known.Block(block.Height - 1); kept {
		head.OpensFork = parent.Header.Fork < block.Fork
		head.SameTip = parent.Header.Tip == block.Tip
		head.Unpaid = parent.Header.Fork == fork && (head.SameTip || (tip.Known() && tip.Header.Count == 0))
	}
	return head
}

// PaymentsOverdue reports that the head brought no fresh batch. Then only
// another idle block waits for its due time, and anything better goes at once.
func (h Head) PaymentsOverdue() bool { return h.Carrying || h.SameTip }

// A Start is a node's situation as it enters a height.
type Start struct {
	Head
	Now      chain.Time
	Interval time.Duration
	// HeadBegan is when the node entered the head's own height, or zero if it never did.
	HeadBegan chain.Time
	// TipHeld says that this node and a quorum could check a fresh batch.
	TipHeld bool
	// MayRest says that all voters would wait for a proposer that rests.
	MayRest bool
}

// rests reports that the head's batch was empty, so that the next comes at the idle pace unless payments call for it.
func (s Start) rests() bool { return s.MayRest && s.Unpaid && !s.PaymentsOverdue() }

// Opens returns the first time at which payments call for the height's batch. That is when it is due, unless the chain rests.
func (s Start) Opens() chain.Time {
	due, _ := s.Times()
	return min(due, s.usualDue())
}

// Times returns when the height's block is due, and the time from which the deadlines of its round 0 count.
func (s Start) Times() (due, firstRound chain.Time) {
	if s.rests() {
		s.Interval = Idle(s.Interval)
	}
	latest := s.latestDue()
	due = min(s.usualDue(), latest)
	if s.Carrying || (s.SameTip && s.TipHeld) {
		return due, due.Add(-idleHeadStart) // the proposer goes at once, unless it has only an idle block to offer
	}
	// By a proposer's slower clock the batch can be due up to a whole interval from now.
	slowest := min(s.Now.Add(s.Interval), latest)
	return due, max(due, slowest.Add(-headStart))
}

// A Pause is the start of a height, in which validators may have nothing to say. It is zero if the block follows at once.
type Pause struct {
	// It ends at Due by this node's clock, and is Over by every clock.
	Due, Over chain.Time
}

// Pause returns the height's.
func (s Start) Pause() Pause {
	length := s.Interval
	if s.rests() || s.PaymentsOverdue() {
		length = Idle(s.Interval)
	}
	if length <= peers.Pulse {
		return Pause{}
	}
	due, _ := s.Times()
	return Pause{due, s.Now.Add(length)}
}

func (s Start) usualDue() chain.Time {
	grid := chain.Time(s.Interval.Milliseconds())
	switch {
	case s.OpensFork:
		return s.Now.Add(headStart) // so that a hung proposer right after a fork block is found out in a second
	case s.PaymentsOverdue():
		return s.Now.Add(Idle(s.Interval))
	case grid == 0:
		return s.Now
	}
	// Fresh batches keep to a grid of the block interval, so that delays don't add up.
	next := (s.TipTime/grid + 1) * grid
	return min(max(next, s.Now), s.Now+grid)
}

// latestDue lets no pause follow a late block that brought no payments. A hostile proposer can get one committed
// in the round after its own, and could otherwise add the pause to each of its turns.
func (s Start) latestDue() chain.Time {
	if !s.Unpaid || s.HeadBegan == 0 {
		return alarm.Never
	}
	return max(s.Now, s.HeadBegan.Add(2*Idle(s.Interval)))
}
