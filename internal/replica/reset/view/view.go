// Package view holds what all the parts of a reset read: the node's fork, head and time, the anchor's log and the batches.
package view

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// Anchor is the part of the anchor's log that a Machine reads.
type Anchor interface {
	Base(chain.Fork) chain.Header
	ForkBlock(chain.Fork) (chain.Header, bool)
	Registrations() uint64
	Opening(chain.Fork) anchor.Opening
	SetAt(cursor uint64) *chain.Set
	Time() chain.Time
}

// Batches is what a Machine reads of the node's batches.
type Batches interface {
	// Find returns what is known of a batch.
	Find(id chain.Hash) (Batch, bool)
	// Holds reports whether a batch is checked and on disk, or in the anchored state or a borrowed one.
	Holds(chain.BatchRef) bool
	// Between returns the batches after ancestor up to tip, or else the one whose
	// header is unknown. It returns neither if tip does not extend ancestor.
	Between(ancestor, tip chain.BatchRef) (path []chain.BatchRef, lacks chain.BatchRef)
}

// A Batch is a header, with whether its body is on disk and whether it is on the present chain.
type Batch struct {
	Header            chain.BatchHeader
	Stored, Published bool
	// Borrowed says that it is held, if at all, only by way of a state that peers vouch for.
	Borrowed bool
	// InHand says that its body has come, and is being checked or executed.
	InHand bool
	// Passed says that the anchored state is at its number, or beyond.
	Passed bool
	// Attached is the bytes of its transactions, once its body has been checked.
	Attached int
}

// Size is the bytes of its content, as far as they are known.
func (b Batch) Size() int { return int(b.Header.Count)*chain.EntrySize + b.Attached }

// A View is where a node stands. Only the reset machine changes it.
type View struct {
	Self    chain.Key
	Anchor  Anchor
	Batches Batches
	Fork    chain.Fork
	Now     chain.Time
	Head    chain.Header
	Links   int
	// Wake is the earliest time that the present step waits for.
	Wake chain.Time
}

// Carrying reports that the fork has yet to take a fresh batch.
func (v *View) Carrying() bool { return v.Head.Carrying || v.Head.Fork < v.Fork }

// Reached reports whether the time has come, and if not asks to be woken then.
func (v *View) Reached(t chain.Time) bool {
	if v.Now < t {
		v.Wake = min(v.Wake, t)
	}
	return v.Now >= t
}

// Abandoned reports whether a later fork has cut this block off.
func (v *View) Abandoned(block chain.Header) bool {
	return block.Fork < v.Fork && block.Height > v.Anchor.Base(block.Fork+1).Height
}

// Origin returns the checkpoint that the carry began at. A reset can come in
// mid-carry, and then inherits what the fork before had still to carry.
func (v *View) Origin() chain.Header { return v.originOf(v.Fork) }

func (v *View) originOf(fork chain.Fork) chain.Header {
	origin := v.Anchor.Base(fork)
	for origin.Carrying {
		origin = v.Anchor.Base(origin.Fork)
	}
	return origin
}

// FirstCursor gives the set that signs the first block which a reset cut from a fork.
func (v *View) FirstCursor(fork chain.Fork) uint64 {
	forkBlock, _ := v.Anchor.ForkBlock(fork)
	return max(v.Anchor.Base(fork+1).Cursor, forkBlock.Cursor)
}

// NewCursor gives the set that signs the fork block.
func (v *View) NewCursor() uint64 {
	forkBlock, _ := v.Anchor.ForkBlock(v.Fork)
	return forkBlock.Cursor
}

// OpenedAt returns the time of a fork's reset.
func (v *View) OpenedAt(fork chain.Fork) chain.Time { return v.Anchor.Opening(fork).Time }

// Voters sign the next block.
func (v *View) Voters() *chain.Set { return v.Anchor.SetAt(v.Head.Cursor) }

// A Verdict says whether a first proposal suits the carry or the replay.
type Verdict uint8

// The verdicts.
const (
	Wait Verdict = iota
	Accept
	Refuse
)
