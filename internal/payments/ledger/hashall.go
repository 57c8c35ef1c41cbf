package ledger

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
)

// hashAll makes the tree of a state that was just loaded. It reads the arrays in order and with no locks, since nobody else has them yet.
func (s *State) hashAll() {
	addresses, accounts := &s.own.addresses, &s.accounts.array.accounts
	full := s.Len() / chain.LeafAccounts
	s.names = filledColumn(full, full, func(first int, names []chain.Hash) {
		chain.HashFullAddresses(names, func(i int) *[chain.LeafAccounts]chain.Key { return leafOf(addresses, first+i) })
	})
	s.names.fix()
	level := filledColumn(leafCount(s.Len()), full, func(first int, leaves []chain.Hash) {
		chain.HashFullLeaves(leaves, func(i int) (*chain.Hash, *[chain.LeafAccounts]chain.Account) {
			return s.names.at(first + i), leafOf(accounts, first+i)
		})
	})
	if level.len == 0 {
		return
	}
	s.tree.markDirty(level.len - 1) // it may not be full
	for s.tree.levels = append(s.tree.levels, level); level.len > 1; s.tree.levels = append(s.tree.levels, level) {
		below, width := len(s.tree.levels)-1, (level.len+1)/2
		level = filledColumn(width, width, func(first int, parents []chain.Hash) {
			chain.MerkleParents(parents, func(i int, left, right *chain.Hash) {
				*left, *right = s.tree.node(below, 2*(first+i)), s.tree.node(below, 2*(first+i)+1)
			})
		})
	}
}

func leafOf[T any](c *column[T], leaf int) *[chain.LeafAccounts]T {
	return (*[chain.LeafAccounts]T)(c.span(leaf*chain.LeafAccounts, c.len))
}

// filledColumn returns one of n hashes, and has all cores fill in the first of them, a run at a time.
func filledColumn(n, filled int, fill func(first int, run []chain.Hash)) (c column[chain.Hash]) {
	c.resize(n)
	cores.Split(filled, func(from, to int) {
		for from < to {
			run := c.span(from, to)
			fill(from, run)
			from += len(run)
		}
	})
	return c
}
