package catchup

import (
	"time"

	"harbor.example/kestrel/chain"
)

// calmFor is how long blocks must have come on time after a late one, before a borrower goes on with its history.
const calmFor = 3 * time.Second

// yielding puts the batches that a loan has skipped behind the live ones. Every block waits for the
// borrowers' votes, and after a reset their cores have a backlog of payments to check.
type yielding struct {
	head chain.Height
	// headAt is when the head last moved, and calmAt when the work may go on.
	headAt, calmAt chain.Time
	// until bounds it all, since hostile proposers can make blocks late at will.
	until chain.Time
}

// yields reports whether to start no more work on the skipped batches for now.
func (m *Machine) yields(goal Goal) bool {
	y, head, now := &m.borrowing.yielding, m.Chain.Head(), m.Clock.Now()
	if y.until == 0 {
		// The first fresh batches hold the backlog. Nothing becomes final without the history, so it waits no longer.
		*y = yielding{headAt: now, calmAt: now.Add(min(goal.Pace, calmFor)), until: now.Add(longestPause)}
	}
	if m.Downloading() {
		y.headAt = now // the skipped batches are not what makes blocks late meanwhile
	}
	if now.Sub(y.headAt) > goal.Pace*5/4 {
		y.calmAt = now.Add(calmFor)
	}
	if head.Height != y.head {
		y.head, y.headAt = head.Height, now
	}
	return !head.Carrying && head.Fork == goal.Fork && !m.Clock.Reached(min(y.calmAt, y.until))
}
