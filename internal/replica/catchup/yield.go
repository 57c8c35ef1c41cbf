package catchup

import (
	"time"

	"harbor.example/kestrel/chain"
)

// calmFor is how long blocks must have come on time before a borrower turns to its history.
const calmFor = 3 * time.Second

// yielding puts the batches that a loan has skipped behind the live ones. Every block waits for the
// borrowers' votes, and after a reset their cores have a backlog of payments to check.
type yielding struct {
	head chain.Height
	// headAt is when the head last moved, and lateAt when the next block was last overdue.
	headAt, lateAt chain.Time
	// until bounds it all, since hostile proposers can make blocks late at will.
	until chain.Time
}

// yields reports whether to start no more work on the skipped batches for now.
func (m *Machine) yields(goal Goal) bool {
	y, head, now := &m.borrowing.yielding, m.Chain.Head(), m.Clock.Now()
	if y.until == 0 {
		*y = yielding{headAt: now, lateAt: now, until: now.Add(longestPause)}
	}
	if now.Sub(y.headAt) > goal.Pace*5/4 {
		y.lateAt = now
	}
	if head.Height != y.head {
		y.head, y.headAt = head.Height, now
	}
	return !head.Carrying && head.Fork == goal.Fork && !m.Clock.Reached(min(y.lateAt.Add(calmFor), y.until))
}
