package nodes

import (
	"cmp"
	"errors"
	"fmt"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// A Position orders blocks. Every block of a fork is later than all of the forks before it.
type Position struct {
	Fork   chain.Fork
	Height chain.Height
}

func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Fork, other.Fork), cmp.Compare(p.Height, other.Height))
}

func headOf(covers api.Coverage) Position { return Position{covers.Fork, covers.Height} }

// A Floor is how far the chain is known to have come. An answer from below it is stale.
type Floor struct {
	head  Position
	Final chain.Height
}

func (f *Floor) Raise(head Position, final chain.Height) {
	if head.Compare(f.head) > 0 {
		f.head = head
	}
	f.Final = max(f.Final, final)
}

// Check returns why an answer can't be taken for the present state, if it can't.
func (f Floor) Check(covers api.Coverage) error {
	switch {
	case covers.CutOff:
		return errCutOff
	case headOf(covers).Compare(f.head) < 0:
		return fmt.Errorf("it is behind: it has not reached block %d of fork %d", f.head.Height, f.head.Fork)
	case covers.FinalHeight < f.Final:
		return fmt.Errorf("it is behind: block %d is anchored, and not yet final there", f.Final)
	}
	return nil
}

var errCutOff = errors.New("it is cut off from the validators, so what it knows may be stale")
