package ledger

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// Leap returns the one change that takes a trunk to a batch which this branch has
// already passed. It compares accounts, so it costs the same however many batches
// lie between. after must return the changes from that batch up to the branch's
// own, or false, and then Leap returns nil. The change is fit only for Apply.
//
// The trunk's owner calls it. The branch's owner waits at its next Apply.
func (s *State) Leap(trunk *State, after func(branchAt chain.BatchRef) ([]*Change, bool)) *Change {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.standIn != nil {
		return nil
	}
	undo, ok := after(s.at)
	if !ok {
		return nil
	}
	count, undone := s.Len(), 0
	for _, c := range undo {
		count, undone = count-len(c.opened), undone+len(c.indexes)
	}
	leap := &Change{
		indexes: make([]uint32, 0, count+undone), accounts: make([]chain.Account, 0, count+undone),
		opened: s.addresses(nil, trunk.Len(), count),
	}
	set := func(index uint32, account chain.Account) {
		leap.indexes, leap.accounts = append(leap.indexes, index), append(leap.accounts, account)
	}
	for i := range count {
		if account := *s.accounts.at(i); i >= trunk.Len() || account != *trunk.accounts.at(i) {
			set(uint32(i), account)
		}
	}
	// Apply goes in order, so the oldest of these has the last word.
	for _, c := range slices.Backward(undo) {
		for i, index := range c.indexes {
			if int(index) < count {
				set(index, c.before[i])
			}
		}
	}
	return leap
}
