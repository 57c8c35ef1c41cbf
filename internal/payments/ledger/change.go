package ledger

import (
	"cmp"

	"harbor.example/kestrel/chain"
)

// A Change is what one batch does to the ledger. It never changes once made.
type Change struct {
	deltas      []delta // by rising index
	opened      []chain.Key
	yielded     []chain.Payment
	replay      *chain.Replay
	lax         bool
	conversions Conversions
	// These are the tables before and after it. Both are nil if the batch has no orders.
	ordersBefore, orders *OrderTable
	// copiedRecords counts those of the span that it extended, which the next batch may copy again.
	copiedRecords int
	// Both of these are nil unless the batch changes the rules or the supply.
	bookBefore, book *chain.RuleBook
	// lasting is nil unless the batch edits the lasting records.
	lasting *trieChange
}

// Lax reports that a Strict execution would keep out some transaction, which is not one that a replay brings back.
func (c *Change) Lax() bool { return c.lax && c.replay == nil }

// Bytes returns about how much memory the change holds.
func (c *Change) Bytes() int {
	return 128 + 16*cap(c.deltas) + 32*(cap(c.opened)+cap(c.conversions.Needed)+len(c.conversions.Made)) + chain.PaymentSize*cap(c.yielded) + recordBytes*c.copiedRecords + c.lasting.bytes()
}

// Apply makes a change that was worked out on the same accounts. If the change
// was also previewed, passing that saves hashing it again; preview may be nil.
func (s *State) Apply(batch chain.BatchRef, change *Change, preview *Preview) {
	s.own.add(change.opened)
	s.mu.Lock()
	s.resize(s.Len() + len(change.opened))
	s.move(change.deltas, forward)
	s.at, s.orders, s.lasting = batch, cmp.Or(change.orders, s.orders), change.lasting.from(s.lasting)
	s.book.Store(cmp.Or(change.book, s.Book()))
	s.mu.Unlock()

	s.names.resize(s.Len() / chain.LeafAccounts)
	if preview != nil && s.tree.clean() {
		s.tree.apply(preview.patch)
	} else {
		for _, d := range change.deltas {
			s.tree.markDirty(int(d.index) / chain.LeafAccounts)
		}
	}
	s.shareAddresses()
}

// Undo takes a branch back to an earlier batch, given the changes since.
func (s *State) Undo(batch chain.BatchRef, since []*Change) {
	count, own := s.lenBefore(since), s.own
	if count < s.Len() {
		own = s.own.clone(count - s.sharedLen)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if count < s.Len() {
		s.resize(count)
		s.names.resize(count / chain.LeafAccounts)
		s.tree.truncate(leafCount(count))
	}
	s.at, s.own, s.sharedLen = batch, own, min(s.sharedLen, count)
	s.book.Store(bookBefore(s.Book(), since))
	s.subtract(since)
}

func (s *State) lenBefore(changes []*Change) int {
	count := s.Len()
	for _, change := range changes {
		count -= len(change.opened)
	}
	return count
}

// subtract takes changes off the table, the trie and the accounts that the state has. They may be in any order.
func (s *State) subtract(changes []*Change) {
	s.lasting = trieBefore(s.lasting, changes)
	for _, change := range changes {
		if change.orders != nil && change.ordersBefore.olderThan(s.orders) {
			s.orders = change.ordersBefore
		}
		s.move(change.deltas, backward)
		for _, d := range change.deltas {
			if index := int(d.index); index < s.Len() {
				s.tree.markDirty(index / chain.LeafAccounts)
			}
		}
	}
}

// LeapTo takes a trunk to a batch which its branch has already passed. It copies accounts, so it
// costs the same however many batches lie between. since must return the changes from that
// batch up to the branch's own, or false, and then LeapTo does nothing and returns false.
//
// The trunk's owner calls it. The branch's owner waits at its next Apply.
func (s *State) LeapTo(batch chain.BatchRef, branch *State, since func(branchAt chain.BatchRef) ([]*Change, bool)) bool {
	branch.mu.RLock()
	defer branch.mu.RUnlock()
	if branch.standIn != nil {
		return false
	}
	undo, ok := since(branch.at)
	if !ok {
		return false
	}
	had, count := s.Len(), branch.lenBefore(undo)
	s.own.add(branch.addresses(nil, had, count))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.at, s.orders, s.lasting = batch, branch.orders, branch.lasting
	s.resize(count)
	s.names.resize(count / chain.LeafAccounts)
	s.copyLeaves(branch, had/chain.LeafAccounts)
	s.book.Store(bookBefore(branch.Book(), undo))
	s.subtract(undo)
	return true
}

// copyLeaves copies another state's accounts. The leaves below sameNames have the same addresses as before.
func (s *State) copyLeaves(from *State, sameNames int) {
	last := leafCount(s.Len()) - 1
	// With the last leaf marked, the marks need not grow while several cores set them.
	for leaf := min(sameNames, last); leaf <= last; leaf++ {
		s.tree.markDirty(leaf)
	}
	s.accounts.copyFrom(from.accounts, func(index int) {
		s.tree.markDirty(index / chain.LeafAccounts)
		s.markChanged(index)
	})
}

// Differing counts the accounts in which a trunk differs from its branch, which are those that LeapTo copies. It is safe for anyone.
func (s *State) Differing() int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.accounts.differing()
}
