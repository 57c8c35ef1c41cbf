package signer

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
)

var (
	// ErrStale means that the signer's record is not the one that a node has a copy of. The node must start afresh.
	ErrStale = errors.New("the signer has rebooted, or its record differs from this node's copy")
	// ErrHeld means that another process has lately used the signer.
	ErrHeld = errors.New("another node holds the signer's lease")
)

// A Write takes a signer's record, and the node's copy, one step on.
type Write struct {
	// Builds is the stamp of the record that the node has decided by, and Stamp that of the next.
	Builds, Stamp chain.Hash
	Marks         Marks
	// Request is nil if only the marks are new.
	Request *Request
}

// stamped goes by the content, since a node that is restored with its memory would repeat any counter or random number.
func (w Write) stamped() Write {
	w.Stamp = chain.Digest("kestrel/record-write/v1", []chain.Hash{sha256.Sum256(codec.Encode(w))})
	return w
}

func (r Record) written(w Write) (next Record, err error) {
	if w.Stamp.IsZero() {
		return r, fmt.Errorf("%w: the write has no stamp", ErrRefused)
	}
	next = r
	next.Marks, next.Prior, next.Stamp = w.Marks, w.Builds, w.Stamp
	if w.Request != nil {
		return next.after(*w.Request)
	}
	return next, nil
}

// Stamps are those that a node expects its signer to be at. They differ while a write is on its way.
type Stamps struct{ Confirmed, Sent chain.Hash }

// An Application is what a starting node shows for the lease.
type Application struct {
	Copy    Record
	Witness Testimony
	// Nonce must be new at every start.
	Nonce chain.Hash
}

// agree reports that two copies are at most one write apart, as a crash can leave them.
func agree(a, b Record) bool {
	return a.Shared() && b.Shared() && (a.Stamp == b.Stamp || a.Stamp == b.Prior || a.Prior == b.Stamp)
}

// covering returns a record with at least the signatures and locks of another. Where they tie, the other's count.
func (r Record) covering(other Record) Record {
	first, othersFirst := r.firstOnLastFork(), other.firstOnLastFork()
	r.First = first
	if othersFirst.Fork > first.Fork || (othersFirst.Fork == first.Fork && othersFirst.Compare(first.Position) <= 0) {
		r.First = othersFirst
	}
	locks := []chain.Ballot{r.PriorLock, r.Lock, other.PriorLock, other.Lock}
	r.Last, r.Lock, r.PriorLock = higher(r.Last, other.Last), higher(r.Lock, other.Lock), chain.Ballot{}
	for _, lock := range locks {
		if lock.Fork < r.Lock.Fork {
			r.PriorLock = higher(r.PriorLock, lock)
		}
	}
	return r
}

// firstOnLastFork assumes the worst of a local key's record, which doesn't say.
func (r Record) firstOnLastFork() chain.Ballot {
	if r.First.Fork == r.Last.Fork {
		return r.First
	}
	return chain.Ballot{Position: chain.Position{Fork: r.Last.Fork}}
}

func higher(a, b chain.Ballot) chain.Ballot {
	if a.Compare(b.Position) > 0 {
		return a
	}
	return b
}
