package pace

import "harbor.example/kestrel/internal/replica/consensus"

// A Link is one batch on the way to a proposed tip.
type Link struct {
	// Here says that its whole body has come, and Follows that its parent is held.
	Here, Follows bool
}

// A Fetch is how far a voter has got with a proposed batch that it does not yet hold.
type Fetch struct {
	Tip, Parent Link
	// NextHere says that the body of the oldest batch that the node lacks has come.
	NextHere bool
	// Vouched says that a quorum has backed the batch, now or on an old fork.
	Vouched    bool
	LaterRound bool
	// NearlyChecked reports that no more than a lot's work is left, and Arriving that its bytes keep coming.
	NearlyChecked, Arriving func() bool
}

// Verdict says which wait the batch has earned. Checking earns a long one, so
// it needs the cores to be at work: on the batch or its parent, with nothing else left to fetch.
// Unless a quorum has vouched for the batch, only its last lot earns that wait. An honest proposer has
// done the same work before it proposes, while a hostile one could pile up any amount for nothing.
func (f Fetch) Verdict() consensus.Verdict {
	switch {
	case f.Tip.Here && f.Tip.Follows && !f.Vouched && !f.NearlyChecked():
		return consensus.Arriving
	case f.Tip.Here && (f.Tip.Follows || (f.Parent.Here && f.Parent.Follows)):
		return consensus.Checking
	case f.Arriving():
		return consensus.Arriving
	case f.LaterRound && f.Tip.Follows:
		return consensus.Arriving // the proposal came after a wait for locks, and the batch may have several hops to go
	case (f.Tip.Here && f.Parent.Follows) || f.NextHere:
		return consensus.Arriving // the node is working its way up to the batch
	}
	return consensus.Undecided // a proposer's word alone buys no time
}
