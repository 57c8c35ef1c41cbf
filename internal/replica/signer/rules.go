package signer

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
)

// ErrRefused means that signing could contradict an earlier signature.
var ErrRefused = errors.New("signer refused")

// A Request is for one vote or proposal.
type Request struct {
	Ballot chain.Ballot
	// ForkBlock is open to a recovering validator, because a fork block has
	// only one valid value and so no vote for it can conflict with another.
	ForkBlock bool
}

func forkBlockRequest(block chain.Header) Request {
	commit := chain.Certificate{Header: block, Step: chain.Precommit}
	return Request{Ballot: commit.Ballot(), ForkBlock: true}
}

// after returns the record that must be on disk before a request is signed. These are all the
// rules of signing: a local key, a node's copy and a signer each go by them.
func (r Record) after(request Request) (Record, error) {
	b, last := request.Ballot, r.Last
	switch {
	case !request.ForkBlock:
		if r.SitsOut(b.Fork, b.Height) {
			return r, fmt.Errorf("%w: it may have signed at %s before its record was lost", ErrRefused, b.Position)
		}
	case b.Round != 0 || b.Step != chain.Precommit:
		return r, fmt.Errorf("%w: no fork block is signed at %s", ErrRefused, b.Position)
	case b.Fork < r.FloorFork:
		return r, fmt.Errorf("%w: fork %d, after lost signatures on fork %d", ErrRefused, b.Fork, r.FloorFork)
	case last.Fork == b.Fork && last.Height > b.Height:
		return r.afterLateForkBlock(b)
	}
	if b == last {
		return r, nil
	}
	if b.Fork < last.Fork {
		return r, fmt.Errorf("%w: fork %d after fork %d", ErrRefused, b.Fork, last.Fork)
	}
	if b.Fork == last.Fork && b.Compare(last.Position) <= 0 {
		return r, fmt.Errorf("%w: %s after %s", ErrRefused, b.Position, last.Position)
	}
	if r.Shared() && b.Fork > last.Fork {
		r.First = b
	}
	r.Last = b
	if b.Step == chain.Precommit && !b.Value.IsZero() {
		if r.Lock.Fork < b.Fork {
			r.PriorLock = r.Lock
		}
		r.Lock = b
	}
	return r, nil
}

// afterLateForkBlock serves a node whose data folder has lost the fork block's commit. Last stays where it is.
// A signer can't tell that block from any other, so it signs only where it has signed nothing else.
func (r Record) afterLateForkBlock(b chain.Ballot) (Record, error) {
	if r.Shared() {
		if b != r.First && b.Height >= r.First.Height {
			return r, fmt.Errorf("%w: a fork block at %s, after %s", ErrRefused, b.Position, r.First.Position)
		}
		r.First = b
	}
	return r, nil
}

// marked keeps the floor if that of the marks is lower, unless it rests on a reset, which
// a restore of the anchor can lose, and they go back to recovering.
func (r Record) marked(marks Marks) Record {
	if !r.AtOpening() || !marks.Recovering {
		marks = marks.WithFloor(r.FloorFork, r.Floor)
	}
	r.Marks = marks
	return r
}

// doubted returns what is left of a record that may be an old copy.
func (r Record) doubted() Record {
	r.Recovering, r.LostData, r.Name, r.Replaces, r.NoVoids = true, true, chain.Hash{}, chain.Hash{}, false
	return r
}
