package orphans

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/reset/view"
)

// knownBatches is all that the reset machine sees of the chain.
type knownBatches struct{ *chainstate.State }

func (k knownBatches) Find(id chain.Hash) (view.Batch, bool) {
	b := k.Batch(id)
	return view.Batch{
		Header: b.Header, Attached: int(b.Attached), Stored: b.OnDisk(), Published: b.Published, InHand: b.InHand() && !b.OnDisk(),
		Borrowed: b.Stage != chainstate.Stored, Passed: b.Header.Seq <= k.Final().Tip.Seq,
	}, b.Known()
}

func (k knownBatches) Between(ancestor, tip chain.BatchRef) ([]chain.BatchRef, chain.BatchRef) {
	path, found := k.State.Between(ancestor, tip)
	if found == chainstate.Unplaced {
		return nil, path[0]
	}
	return path, chain.BatchRef{}
}
