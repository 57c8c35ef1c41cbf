package catchup

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/peers"
)

// Waiting holds requests for batches that this node may be about to store. Were it to stay silent, a batch
// would lose a whole timeout at each hop of a sparse network. It keeps each peer's newest request, and none for long.
type Waiting struct{ requests []waiter }

type waiter struct {
	peer  chain.Key
	batch chain.Hash
	until chain.Time
}

// Add keeps a peer's request for as long as that peer will wait for it.
func (w *Waiting) Add(now chain.Time, peer chain.Key, batch chain.Hash) {
	w.requests = slices.DeleteFunc(w.requests, func(old waiter) bool { return old.peer == peer || old.until <= now })
	w.requests = append(w.requests, waiter{peer, batch, now.Add(peers.RetryBulk)})
}

// Take returns the peers that still wait for a batch.
func (w *Waiting) Take(now chain.Time, batch chain.Hash) (waiting []chain.Key) {
	w.requests = slices.DeleteFunc(w.requests, func(old waiter) bool {
		if old.batch == batch && now < old.until {
			waiting = append(waiting, old.peer)
		}
		return old.batch == batch || old.until <= now
	})
	return waiting
}
