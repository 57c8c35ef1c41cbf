package basis

import (
	"math"

	"harbor.example/kestrel/internal/peer/wire"
)

// An Archive is what a replica knows of the node's archive. The zero value stands for none.
type Archive struct {
	// Taken returns the newest batch that the archive has taken, or the largest number if the node keeps none.
	Taken func() uint64
	// Read, unless it is nil, reads an answer to a peer. It runs off the loop.
	Read func(wire.Want) (wire.Subject, error)
}

// Kept reports that the node keeps one.
func (a Archive) Kept() bool { return a.Taken != nil && a.Taken() != math.MaxUint64 }

// Serves returns the newest batch that peers can have from the archive, or 0.
func (a Archive) Serves() uint64 {
	if a.Read == nil {
		return 0
	}
	return a.Taken()
}
