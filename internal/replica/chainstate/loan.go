package chainstate

import "harbor.example/kestrel/chain"

// A loan is the state after a batch that peers have vouched for, taken in place of the batches up to it.
// It ends once those are kept.
type loan struct {
	tip chain.BatchRef
	// covers has the tip, its ancestors down to oldest, and the batches that were executed on it.
	// It goes by number too, since a false tip can name any batch as its parent.
	covers map[chain.BatchRef]bool
	oldest chain.BatchRef
	// counts says that votes may rest on it.
	counts bool
}

// Borrow says that the store has the state after a batch. The loan does not count until CountLoan says so.
func (s *State) Borrow(header chain.BatchHeader) {
	tip := header.Ref()
	s.loan = loan{tip: tip, oldest: tip, covers: map[chain.BatchRef]bool{tip: true}}
	s.stored++ // the pause that follows must not be added to the time that it took to come
	s.Note(header)
	s.coverAncestors()
	for _, ref := range s.ahead {
		s.coverDescendant(ref)
	}
	s.settleAhead()
}

// EndLoan forgets the loan, if there is one.
func (s *State) EndLoan() { s.loan = loan{} }

// Loan returns the batch of the borrowed state, or zero.
func (s *State) Loan() (tip chain.BatchRef, counts bool) { return s.loan.tip, s.loan.counts }

// CountLoan says whether votes may rest on the loan.
func (s *State) CountLoan(counts bool) { s.loan.counts = counts }

// BuildsOn reports whether the store can reach the state after a batch, and so execute a child of it.
func (s *State) BuildsOn(ref chain.BatchRef) bool {
	return (s.batches[ref.ID].Stage == Stored && !s.Bare()) || (s.loan.counts && s.loan.covers[ref] && ref.Seq >= s.loan.tip.Seq)
}

func (s *State) coverAncestors() {
	l := &s.loan
	for b := s.batches[l.oldest.ID]; b.Known() && b.Header.Seq == l.oldest.Seq && !s.Keeps(l.oldest); b = s.batches[l.oldest.ID] {
		l.oldest = b.Header.ParentRef()
		l.covers[l.oldest] = true
	}
}

func (s *State) coverDescendant(ref chain.BatchRef) {
	if l, b := &s.loan, s.batches[ref.ID]; ref.Seq > l.tip.Seq && l.covers[b.Header.ParentRef()] {
		l.covers[ref] = true
	}
}
