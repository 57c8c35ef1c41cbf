package chainstate

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// A Stage is how far a batch has got on its way to this node's disk.
type Stage uint8

// The stages, in order. A batch falls back to Missing if its body proves wrong or is no longer wanted.
const (
	Unknown  Stage = iota
	Missing        // only its header is known
	Checking       // its hashes and signatures are being checked
	Checked        // it waits for its parent, to be executed
	Adding         // it is being executed and saved
	Stored
	Invalid
)

// A Batch is what is known of one. The zero value is an unknown batch.
type Batch struct {
	Header chain.BatchHeader
	Stage  Stage
	// Published says that an announced block has it.
	Published bool
}

// Known reports that the header is.
func (b Batch) Known() bool { return b.Stage != Unknown }

// InHand reports that the body has come, and has not been found wrong.
func (b Batch) InHand() bool { return b.Stage > Missing && b.Stage < Invalid }

// Batch looks a batch up by its ID.
func (s *State) Batch(id chain.Hash) Batch { return s.batches[id] }

// Holds reports whether a batch is checked and on disk, or already in the anchored state.
func (s *State) Holds(ref chain.BatchRef) bool {
	return s.batches[ref.ID].Stage == Stored || ref.Seq <= s.final.Tip.Seq
}

// A Linkage says whether one batch descends from another.
type Linkage uint8

// The linkages.
const (
	Linked Linkage = iota
	Apart
	// Unplaced means that a header on the way is unknown.
	Unplaced
)

// Between returns the batches after ancestor up to tip, in order. If a header on
// the way is unknown, it returns just that batch.
func (s *State) Between(ancestor, tip chain.BatchRef) ([]chain.BatchRef, Linkage) {
	var path []chain.BatchRef
	for tip.Seq > ancestor.Seq {
		b := s.batches[tip.ID]
		if !b.Known() {
			return []chain.BatchRef{tip}, Unplaced
		}
		if b.Header.Seq != tip.Seq || b.Stage == Invalid {
			return nil, Apart
		}
		path, tip = append(path, tip), b.Header.ParentRef()
	}
	if tip != ancestor {
		return nil, Apart
	}
	slices.Reverse(path)
	return path, Linked
}

// Note makes a batch known.
func (s *State) Note(header chain.BatchHeader) {
	if id := header.ID(); !s.batches[id].Known() {
		s.batches[id] = Batch{Header: header, Stage: Missing}
	}
}

// move changes a batch's stage only if it is still at from, since a job can end after the batch has moved on.
func (s *State) move(id chain.Hash, from, to Stage) bool {
	b := s.batches[id]
	if b.Stage != from || !b.Known() {
		return false
	}
	b.Stage = to
	s.batches[id] = b
	delete(s.bodies, id)
	return true
}

// BeginCheck reports whether a missing batch's body is now being checked.
func (s *State) BeginCheck(id chain.Hash) bool { return s.move(id, Missing, Checking) }

// WrongBody says that the body being checked was not the batch's.
func (s *State) WrongBody(id chain.Hash) { s.move(id, Checking, Missing) }

// Verified keeps a body whose check has passed, until it is added or dropped.
func (s *State) Verified(whole *chain.Batch) {
	if id := whole.Header.ID(); s.move(id, Checking, Checked) {
		s.bodies[id] = whole
	}
}

// BeginAdd hands over a checked batch's body, to be executed and saved.
func (s *State) BeginAdd(id chain.Hash) *chain.Batch {
	whole := s.bodies[id]
	s.move(id, Checked, Adding)
	return whole
}

// Unadd says that a batch was not executed after all, so that it is fetched again if it is still wanted.
func (s *State) Unadd(id chain.Hash) { s.move(id, Adding, Missing) }

// Store says that a batch is on disk, and reports whether that is news.
func (s *State) Store(header chain.BatchHeader) bool {
	s.Note(header)
	id := header.ID()
	return s.batches[id].Stage != Stored && s.move(id, s.batches[id].Stage, Stored)
}

// Refuse marks a batch as invalid.
func (s *State) Refuse(id chain.Hash) { s.move(id, s.batches[id].Stage, Invalid) }

// DropBodies frees the checked bodies that nothing wants any more.
func (s *State) DropBodies(wanted func(chain.BatchRef) bool) {
	for id, whole := range s.bodies {
		if !wanted(chain.BatchRef{ID: id, Seq: whole.Header.Seq}) {
			s.move(id, Checked, Missing)
		}
	}
}

func (s *State) markPublished(path []chain.BatchRef, published bool) {
	for _, ref := range path {
		b := s.batches[ref.ID]
		b.Published = published
		s.batches[ref.ID] = b
	}
}
