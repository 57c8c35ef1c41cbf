package replica

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
)

// offerer weighs a peer for the pool, which shares out its room by stake.
func (r *Replica) offerer(key chain.Key) pool.Peer {
	peer, set := pool.Peer{Key: key}, r.height.set
	if i, member := set.Index(key); member {
		peer.Share = float32(set.At(i).Stake) / float32(set.Total())
	}
	return peer
}
