package pool

import (
	"time"

	"harbor.example/kestrel/chain"
)

// A payment that is spread before the earlier ones have committed may come to nothing, at the cost of its owner's credit.
// A client can bring that about for a whole chain: its head expires, or a rival of its head empties the account.

const (
	// An owner that has seen an account emptied under its runs is wary for staysWary. A sender may then have
	// leastAhead in runs, and twice what it last moved by, so that what it can waste follows the fees that it pays.
	staysWary  = time.Minute
	leastAhead = 16
)

type risks struct {
	// fleeting counts the payments in runs that may expire on their way or follow one that may, and byRun those of each run.
	fleeting  int
	byRun     map[uint32]int
	waryUntil chain.Time
}

func (r *risks) add(run uint32) {
	r.fleeting++
	r.byRun[run]++
}

// isFleeting reports that a payment may expire in its run. Credit keeps that wait to a few blocks, however long the backlog.
func (c *cut) isFleeting(e *entry) bool {
	return e.ExpiredAt(c.now.Add(2 * max(Patience, 2*c.BlockInterval())))
}

func (r *risks) end(run uint32) {
	r.fleeting -= r.byRun[run]
	delete(r.byRun, run)
}

// risk counts a payment that is being cut, and reports that its sender's later ones must wait for it to commit.
func (c *cut) risk(e *entry) (awaited bool) {
	s, r := e.sender, &c.cuts.risks
	if c.isFleeting(e) {
		s.pastFleeting = e.Nonce + 1
	}
	if s.account.Nonce < s.pastFleeting {
		r.add(c.number)
		awaited = r.fleeting >= c.spare
	}
	return awaited || (c.now < r.waryUntil && e.Nonce+1-s.account.Nonce >= leastAhead+2*s.moved)
}
