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
	// Builds is the digest of the record that the node has decided by, and Digest that of the next.
	Builds, Digest chain.Hash
	Marks          Marks
	// Request is nil if only the marks are new.
	Request *Request
	// Quorum is the encoded prevote quorum behind a precommit, which a standby would need.
	Quorum []byte
	// Holds is as in Digests.
	Holds Holdings
	// Sight is no part of the digest, since a write that is repeated may bring a newer one.
	Sight *Sight `cbor:",omitempty"`
}

// digested goes by the content, since a node that is restored with its memory would repeat any counter or random number.
func (w Write) digested() Write {
	w.Digest = chain.Digest("kestrel/record-write/v1", []chain.Hash{sha256.Sum256(codec.Encode(w))})
	return w
}

func (r Record) written(w Write) (next Record, err error) {
	if w.Digest.IsZero() {
		return r, fmt.Errorf("%w: the write has no digest", ErrRefused)
	}
	next = r
	next.Marks, next.Prior, next.Digest = w.Marks, w.Builds, w.Digest
	if w.Request != nil {
		return next.after(*w.Request)
	}
	return next, nil
}

// Digests are those that a node expects its signer to be at. They differ while a write is on its way.
type Digests struct {
	Confirmed, Sent chain.Hash
	// The rest rides along. Holds reaches the signer before anything that acknowledges it has left the node.
	Holds Holdings
	// Unwell says that the node does not do the validator's work.
	Unwell bool
}

// An Application is what a starting node shows for the lease.
type Application struct {
	// ChainID is zero from a node of the release before.
	ChainID chain.Hash
	Copy    Record
	Witness Testimony
	// Nonce must be new at every start.
	Nonce chain.Hash
	// Standby is nil unless the node has been told to stand by.
	Standby *Standby
}

// A Grant is the lease. The node saves it as its copy.
type Grant struct {
	Record Record
	// Quorum is the last that a write brought. Only a standby gets it.
	Quorum []byte
	// Partner is the only other node that may use the signer, or zero if there are more or none.
	Partner chain.Key
}

// agree reports that two copies are at most one write apart, as a crash can leave them.
func agree(a, b Record) bool {
	return a.Shared() && b.Shared() && (a.Digest == b.Digest || a.Digest == b.Prior || a.Prior == b.Digest)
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

// firstOnLastFork assumes the worst of a local key's record, which doesn't say, and of a copy whose word can't be true.
// So First is never above a ballot that has been signed, or may yet be.
func (r Record) firstOnLastFork() chain.Ballot {
	if r.First == r.Last || (r.First.Fork == r.Last.Fork && r.First.Compare(r.Last.Position) < 0) {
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
