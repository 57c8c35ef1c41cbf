package ledger

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
)

// hashAll makes the tree of a state that was just loaded. It reads the arrays in order, and the addresses with no lock, since nobody else has them yet.
// It takes over the hashes that are known of the first names and leaves.
func (s *State) hashAll(names, leaves column[chain.Hash]) {
	full := s.Len() / chain.LeafAccounts
	s.names = filledColumn(names, full, full, func(first int, names []chain.Hash) {
		chain.HashFullAddresses(names, func(i int) *[chain.LeafAccounts]chain.Key {
			return (*[chain.LeafAccounts]chain.Key)(s.own.addresses.span((first+i)*chain.LeafAccounts, s.Len()))
		})
	})
	s.names.fix()
	level := filledColumn(leaves, leafCount(s.Len()), full, s.hashInOrder)
	if level.len == 0 {
		return
	}
	s.tree.markDirty(level.len - 1) // it may not be full
	for s.tree.levels = append(s.tree.levels, level); level.len > 1; s.tree.levels = append(s.tree.levels, level) {
		below, width := len(s.tree.levels)-1, (level.len+1)/2
		level = filledColumn(column[chain.Hash]{}, width, width, func(first int, parents []chain.Hash) {
			chain.MerkleParents(parents, func(i int, left, right *chain.Hash) {
				*left, *right = s.tree.node(below, 2*(first+i)), s.tree.node(below, 2*(first+i)+1)
			})
		})
	}
}

// hashInOrder hashes full leaves from the first on. Their addresses must have been hashed.
func (s *State) hashInOrder(first int, leaves []chain.Hash) {
	room := pageRooms.Get().(*pageRoom)
	defer pageRooms.Put(room)
	var accounts []chain.Account
	chain.HashFullLeaves(leaves, func(i int) (*chain.Hash, *[chain.LeafAccounts]chain.Account) {
		if len(accounts) == 0 {
			accounts = s.accounts.run(room.accounts[:], (first+i)*chain.LeafAccounts)
		}
		leaf := (*[chain.LeafAccounts]chain.Account)(accounts)
		accounts = accounts[chain.LeafAccounts:]
		return s.names.at(first + i), leaf
	})
}

// filledColumn grows one to n hashes, and has all cores fill in the new ones below end, a run at a time.
func filledColumn(c column[chain.Hash], n, end int, fill func(first int, run []chain.Hash)) column[chain.Hash] {
	had := min(c.len, end)
	c.resize(n)
	cores.Split(end-had, func(from, to int) {
		for run := range c.spans(had+from, had+to) {
			fill(had+from, run)
			from += len(run)
		}
	})
	return c
}
