package gather

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// votesKept covers the bundles that may be on their way at the fastest pace of blocks.
	votesKept = 16
	// bulletinLife stops a collector from doling out the statuses of a validator that has died.
	bulletinLife = time.Second
	// burst is how far ahead of the clock an allowance may be spent.
	burst = 2 * time.Second
)

// said is what this node has checked of a validator's own.
type said struct {
	// votes are its newest, in rising order.
	votes []chain.Vote
	// stamp is that of its newest bulletin.
	stamp wire.Stamp
	// lag is how old its last answer to a probe seemed, which includes how the clocks differ.
	lag time.Duration
	// runs are the stamps of its last few.
	runs []wire.Stamp
	// The rest bound the work that it can cause.
	checked               allowance
	collected, runsPosted [wire.Pairs]allowance
}

// An allowance runs at the speed of the clock.
type allowance struct{ paidUntil chain.Time }

func (a *allowance) isSpent(now chain.Time) bool { return a.paidUntil.Sub(now) >= burst }

func (a *allowance) spend(now chain.Time, cost time.Duration) {
	a.paidUntil = max(a.paidUntil, now).Add(cost)
}

// voteFor returns the checked vote for a ballot.
func (s *said) voteFor(ballot *chain.Ballot) (chain.Vote, bool) {
	for i := len(s.votes) - 1; i >= 0 && s.votes[i].Compare(ballot.Position) >= 0; i-- {
		if s.votes[i].Ballot == *ballot {
			return s.votes[i], true
		}
	}
	return chain.Vote{}, false
}

// isPast reports that a vote is older than all that are kept, so that it may have been seen.
func (s *said) isPast(at chain.Position) bool {
	return len(s.votes) == votesKept && at.Compare(s.votes[0].Position) < 0
}

// keep takes a vote for a new ballot that is not past, and returns any other at its position.
func (s *said) keep(vote chain.Vote) (rival *chain.Vote) {
	at := len(s.votes)
	for at > 0 && s.votes[at-1].Compare(vote.Position) > 0 {
		at--
	}
	if at > 0 && s.votes[at-1].Position == vote.Position {
		rival = new(s.votes[at-1])
	}
	if len(s.votes) == votesKept {
		s.votes, at = slices.Delete(s.votes, 0, 1), at-1
	}
	s.votes = slices.Insert(s.votes, at, vote)
	return rival
}

// isNews reports that a bulletin is a validator's newest, and recent by that one's own clock.
func (s *said) isNews(b *wire.Bulletin, now chain.Time) bool {
	return b.Stamp > s.stamp && b.Stamp.Age(now) <= s.lag+bulletinLife
}

// Checked reports that this very signature has been found sound here.
func (g *Gatherer) Checked(voter chain.Key, vote chain.Vote) bool {
	v := g.find(voter)
	if v == nil {
		return false
	}
	kept, found := v.voteFor(&vote.Ballot)
	return found && kept.Signature == vote.Signature
}
