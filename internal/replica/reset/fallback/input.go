package fallback

import "harbor.example/kestrel/chain"

// Input is the state of the node's disk and pool at a Step.
type Input struct {
	Final chain.Header
	// Published says that every batch up to the head is on disk, and Level that the ledger is there too,
	// and that the anchor has borne out the clock by which the pool drops payments.
	Published, Level bool
	// OutOfReach is how many of the newest blocks those two leave out, because the disk has no room for their batches.
	OutOfReach chain.Height
	// Borrowed says that the ledger is a loan.
	Borrowed bool
	// Full says that the disk has room for no batch.
	Full bool
	// Oldest is the number of the batch that the node's history starts at.
	Oldest uint64
	// Owed is how many of the fallback's payments in the pool could enter a batch, Blocked how many wait for
	// a nonce or an account, and Early how many wait for a hole.
	Owed, Blocked, Early int
	// Closed counts all that have ever left the pool, because they were included, replaced or expired.
	Closed int
	// Settled are the orphans that the node has deleted, since an anchored state leaves none of their payments open.
	Settled map[chain.Hash]chain.BatchHeader
}

func (in *Input) unsettled() int { return in.Owed + in.Blocked + in.Early }
