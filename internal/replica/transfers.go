package replica

import (
	"encoding/binary"
	"math/rand/v2"

	"harbor.example/kestrel/chain"
)

// openTransfers sets up the machines that exchange data with peers.
func (r *Replica) openTransfers() {
	r.offers, r.peers, r.parts = map[chain.Position]*offer{}, map[chain.Key]*peer{}, map[partName]*part{}
	r.dice = rand.NewPCG(binary.BigEndian.Uint64(r.cfg.Challenge[:]), 0)
	r.openOverlay()
}
