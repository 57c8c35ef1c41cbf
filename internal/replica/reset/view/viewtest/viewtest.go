// Package viewtest has a small chain on which to test each part of a reset by itself.
package viewtest

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/replica/reset/view"
)

// The rig's rules. Its checkpoint has read five registrations, and its fork block six.
const (
	MaxBatch             = 4
	Dawn                 = chain.Time(1_000_000)
	OldCursor, NewCursor = 5, 6
)

// Key names a node.
func Key(i byte) chain.Key { return chain.Key{i} }

func setOf(keys ...byte) *chain.Set {
	var members []chain.Validator
	for _, i := range keys {
		members = append(members, chain.Validator{Key: Key(i), Stake: 10})
	}
	return chain.NewSet(members, len(members))
}

// A Rig is node 11 of the new set 11 to 14, at the fork block that replaced the old set 1 to 4.
type Rig struct {
	View *view.View
	// Now and Head reach the view at the next step.
	Now              chain.Time
	Head, Checkpoint chain.Header
	Known            map[chain.Hash]view.Batch
	// These drive the part that is tested. OnCommit comes before the view has the new head.
	OnStep, OnCommit, OnChange func()
}

// New returns a Rig that drives nothing yet.
func New() *Rig {
	first, nothing := chain.BatchHeader{Seq: 7}, func() {}
	r := &Rig{
		Now: Dawn, OnStep: nothing, OnCommit: nothing, OnChange: nothing,
		Checkpoint: chain.Header{Height: 10, Cursor: OldCursor, SetCursor: OldCursor, Tip: first.Ref()},
		Known:      map[chain.Hash]view.Batch{first.ID(): {Header: first, Stored: true, Published: true}},
	}
	r.Head, _ = r.ForkBlock(1)
	r.View = &view.View{Self: Key(11), Anchor: r, Batches: r, Fork: 1, Now: Dawn, Head: r.Checkpoint, Links: 4}
	return r
}

// Base implements view.Anchor.
func (r *Rig) Base(chain.Fork) chain.Header { return r.Checkpoint }

// Registrations implements view.Anchor.
func (r *Rig) Registrations() uint64 { return NewCursor }

// Time implements view.Anchor.
func (r *Rig) Time() chain.Time { return r.Now }

// Opening implements view.Anchor.
func (r *Rig) Opening(chain.Fork) anchor.Opening { return anchor.Opening{Time: Dawn} }

// ForkBlock implements view.Anchor.
func (r *Rig) ForkBlock(f chain.Fork) (chain.Header, bool) {
	if f == 0 {
		return chain.Header{}, false
	}
	return chain.Header{Fork: f, Height: 11, Cursor: NewCursor, SetCursor: NewCursor, Tip: r.Checkpoint.Tip, Carrying: true}, true
}

// SetAt implements view.Anchor.
func (r *Rig) SetAt(cursor uint64) *chain.Set {
	if cursor == NewCursor {
		return setOf(11, 12, 13, 14)
	}
	return setOf(1, 2, 3, 4)
}

// Find implements view.Batches.
func (r *Rig) Find(id chain.Hash) (view.Batch, bool) { b, ok := r.Known[id]; return b, ok }

// Holds implements view.Batches.
func (r *Rig) Holds(ref chain.BatchRef) bool { return r.Known[ref.ID].Stored }

// Between implements view.Batches.
func (r *Rig) Between(ancestor, tip chain.BatchRef) (path []chain.BatchRef, lacks chain.BatchRef) {
	if tip.Seq <= ancestor.Seq {
		return nil, chain.BatchRef{}
	}
	b, known := r.Known[tip.ID]
	if !known {
		return nil, tip
	}
	if b.Header.ParentRef() != ancestor {
		if path, lacks = r.Between(ancestor, b.Header.ParentRef()); path == nil {
			return nil, lacks
		}
	}
	return append(path, tip), chain.BatchRef{}
}

// Run makes full orphans on the checkpoint, and the last one's commit. Runs with different times part at once.
func (r *Rig) Run(length int, at chain.Time) ([]chain.BatchHeader, *chain.Certificate) {
	return r.RunWith(length, MaxBatch, at)
}

// RunWith is Run with so many payments in each.
func (r *Rig) RunWith(length int, count uint32, at chain.Time) ([]chain.BatchHeader, *chain.Certificate) {
	var headers []chain.BatchHeader
	tip := r.Checkpoint.Tip
	for range length {
		header := chain.BatchHeader{Parent: tip.ID, Seq: tip.Seq + 1, Time: at, Count: count}
		headers, tip = append(headers, header), header.Ref()
	}
	block := chain.Header{Height: r.Checkpoint.Height + chain.Height(length), Cursor: OldCursor, SetCursor: OldCursor, Tip: tip}
	return headers, &chain.Certificate{Header: block, Step: chain.Precommit, Signatures: make([]chain.Signature, 3)}
}

// Learn makes batches known.
func (r *Rig) Learn(headers []chain.BatchHeader, stored bool) {
	for _, header := range headers {
		r.Known[header.ID()] = view.Batch{Header: header, Stored: stored}
	}
	r.OnChange()
}

// Settle takes one step.
func (r *Rig) Settle() {
	r.View.Now, r.View.Head = r.Now, r.Head
	r.OnStep()
}

// Wait takes a step later.
func (r *Rig) Wait(d time.Duration) {
	r.Now = r.Now.Add(d)
	r.Settle()
}

// Idle commits blocks that leave the tip alone, a second apart.
func (r *Rig) Idle(blocks int) {
	for range blocks {
		r.Wait(time.Second)
		r.Commit(r.Head.Tip)
	}
}

// Commit adds a block.
func (r *Rig) Commit(tip chain.BatchRef) {
	r.Head.Height++
	r.Head.Tip = tip
	r.OnCommit()
	r.Settle()
}

// EndCarry commits a fresh batch on the checkpoint's.
func (r *Rig) EndCarry() {
	r.Head.Carrying = false
	r.Commit(chain.BatchRef{ID: chain.Hash{9}, Seq: r.Checkpoint.Tip.Seq + 1})
}
