package ledger

import "harbor.example/kestrel/chain"

// Book returns the state's rules, past and present. It is safe for anyone, and never waits.
func (s *State) Book() *chain.RuleBook { return s.book.Load() }

// Amend works out a batch dated at that changes the rules, and leaves the state as it is.
// It takes the batch's word that the anchor's log has enacted the change.
func (s *State) Amend(at chain.Time, c chain.LedgerChange) (*Change, error) {
	book, err := s.Book().Amend(s.at.Seq+1, at, c)
	if err != nil {
		return nil, err
	}
	change := s.openFeeAccount(c.Rules.FeeAccount)
	change.bookBefore, change.book = s.Book(), book
	return change, nil
}

// openFeeAccount returns a change that does nothing if the account exists.
func (s *State) openFeeAccount(address chain.Key) *Change {
	if s.find(&address) != absent {
		return &Change{}
	}
	return &Change{deltas: []delta{{index: uint32(s.Len())}}, opened: []chain.Key{address}}
}

// bookBefore returns the rules as they were before some changes, which may be in any order.
func bookBefore(book *chain.RuleBook, changes []*Change) *chain.RuleBook {
	for _, change := range changes {
		if change.book != nil && steps(change.bookBefore) < steps(book) {
			book = change.bookBefore
		}
	}
	return book
}

// steps rises with each batch that changes a book.
func steps(book *chain.RuleBook) uint64 { return book.Last().Seq + book.Supply.Movements }

// ProveRules returns the proof of the state's amendments under Root.
func (s *State) ProveRules() chain.RulesProof {
	account, _ := s.Prove(s.Book().First.FeeAccount)
	plain, records := s.Book().Supply, s.lasting.Sum().Root()
	supply := plain.Folded(records)
	p := chain.RulesProof{Account: account, Amendments: s.Book().Amendments, Orders: s.orders.root(), Deposits: supply.Root(), Supply: supply}
	if supply != plain {
		p.Fold = &chain.Fold{Movements: plain.Hash, Records: records}
	}
	return p
}
