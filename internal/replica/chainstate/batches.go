package chainstate

import (
	"cmp"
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
	Ahead          // it is on disk, but some batch before it is not
	Stored         // it is on disk, with all before it
	Invalid
)

// A Batch is what is known of one. The zero value is an unknown batch.
type Batch struct {
	Header chain.BatchHeader
	Stage  Stage
	// Published says that an announced block has it.
	Published bool
	// Attached is the bytes of its transactions, which its header does not tell.
	Attached uint32
}

// Size is the bytes of its content. Until its body has been checked, that leaves out its transactions' own.
func (b Batch) Size() int { return int(b.Header.Count)*chain.EntrySize + int(b.Attached) }

// Known reports that the header is.
func (b Batch) Known() bool { return b.Stage != Unknown }

// InHand reports that the body has come, and has not been found wrong.
func (b Batch) InHand() bool { return b.Stage > Missing && b.Stage < Invalid }

// OnDisk reports that the batch is valid, and can be served.
func (b Batch) OnDisk() bool { return b.Stage == Ahead || b.Stage == Stored }

// Batch looks a batch up by its ID.
func (s *State) Batch(id chain.Hash) Batch { return s.batches[id] }

// Keeps reports whether a batch and all before it are on disk, or already in the anchored state.
func (s *State) Keeps(ref chain.BatchRef) bool {
	if s.Bare() {
		return ref == chain.BatchRef{}
	}
	return s.batches[ref.ID].Stage == Stored || ref.Seq <= s.final.Tip.Seq
}

// Holds reports whether a vote may rest on a batch: it is kept, or a loan that counts answers for it.
func (s *State) Holds(ref chain.BatchRef) bool {
	return s.Keeps(ref) || (s.loan.counts && s.loan.covers[ref])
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
		s.noted.Add(header.Seq/notedTogether, id)
		s.coverAncestors()
	}
}

// Measure notes the bytes that are attached to a known batch.
func (s *State) Measure(id chain.Hash, attached int) {
	if b := s.batches[id]; attached > 0 && b.Known() {
		b.Attached = uint32(attached)
		s.batches[id] = b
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
		s.Measure(id, len(whole.Attached))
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

// Store says that a batch is on disk and needs none before it, and reports whether that is news.
func (s *State) Store(header chain.BatchHeader) bool {
	s.Note(header)
	id := header.ID()
	was := s.batches[id]
	if !was.OnDisk() {
		s.stored++
	}
	s.move(id, was.Stage, Stored)
	s.highestStored = max(s.highestStored, header.Seq)
	s.settleAhead()
	return !was.OnDisk()
}

// StoredSoFar grows with each batch that is new to Store. It grows with a loan too, but not with the batches that rest on it.
func (s *State) StoredSoFar() uint64 { return s.stored }

// HighestStored returns the number of the furthest batch that Store was given. A reset may have left it aside.
func (s *State) HighestStored() uint64 { return s.highestStored }

// Add is Store for a batch whose ancestors may be missing.
func (s *State) Add(header chain.BatchHeader) bool {
	if s.follows(header) {
		return s.Store(header)
	}
	s.Note(header)
	ref := header.Ref()
	was := s.batches[ref.ID]
	if was.OnDisk() {
		return false
	}
	s.move(ref.ID, was.Stage, Ahead)
	at, _ := slices.BinarySearchFunc(s.ahead, ref.Seq, func(r chain.BatchRef, seq uint64) int { return cmp.Compare(r.Seq, seq) })
	s.ahead = slices.Insert(s.ahead, at, ref)
	s.coverDescendant(ref)
	return true
}

func (s *State) follows(header chain.BatchHeader) bool {
	return s.batches[header.Parent].Stage == Stored || header.Seq <= s.final.Tip.Seq
}

// settleAhead promotes the batches whose ancestors have come, and ends a loan that is no longer needed.
func (s *State) settleAhead() {
	s.ahead = slices.DeleteFunc(s.ahead, func(ref chain.BatchRef) bool {
		b := s.batches[ref.ID]
		return b.Stage != Ahead || (s.follows(b.Header) && s.move(ref.ID, Ahead, Stored))
	})
	if s.Keeps(s.loan.tip) {
		s.EndLoan()
	}
}

// Refuse marks a batch as invalid. A loan that includes it was false, and ends.
func (s *State) Refuse(id chain.Hash) {
	b := s.batches[id]
	if ref := (chain.BatchRef{ID: id, Seq: b.Header.Seq}); s.loan.covers[ref] && !s.Keeps(ref) {
		s.EndLoan()
	}
	s.move(id, b.Stage, Invalid)
}

// Pardon takes back a Refuse, so that the batch is fetched and checked again if it is wanted.
func (s *State) Pardon(id chain.Hash) { s.move(id, Invalid, Missing) }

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
