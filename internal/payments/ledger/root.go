package ledger

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
)

func leafCount(accounts int) int { return (accounts + chain.LeafAccounts - 1) / chain.LeafAccounts }

// Root returns the hash that a batch's LedgerRoot holds. It first hashes what
// has changed since the last call.
func (s *State) Root() chain.Hash {
	if !s.tree.clean() {
		s.tree.refresh(func(leaves []uint32) []chain.Hash { return s.hashLeaves(leaves, &Change{}, nil) })
	}
	return chain.LedgerRoot(s.tree.top(), uint64(s.Len()))
}

// A Preview is the root that a change leads to, and the hashes on the way.
type Preview struct {
	Root  chain.Hash
	patch patch
}

// Preview works out the root after a change, and leaves the accounts as they are.
func (s *State) Preview(change *Change) *Preview {
	if root := s.Root(); len(change.indexes) == 0 {
		return &Preview{Root: root}
	}
	order := make([]uint64, len(change.indexes))
	for position, index := range change.indexes {
		order[position] = uint64(index)<<32 | uint64(position)
	}
	slices.Sort(order)
	leaves := make([]uint32, len(order))
	for i, entry := range order {
		leaves[i] = uint32(entry>>32) / chain.LeafAccounts
	}
	leaves = slices.Compact(leaves)
	p := s.tree.plan(leaves, s.hashLeaves(leaves, change, order))
	return &Preview{Root: chain.LedgerRoot(p.top(), uint64(s.Len()+len(change.opened))), patch: p}
}

// hashLeaves hashes leaves as they would be after change. Each entry of order
// is an account's index above its position in the change, and they are sorted.
func (s *State) hashLeaves(leaves []uint32, change *Change, order []uint64) []chain.Hash {
	hashes := make([]chain.Hash, len(leaves))
	cores.Split(len(leaves), func(from, to int) {
		next, _ := slices.BinarySearch(order, uint64(leaves[from])*chain.LeafAccounts<<32)
		var accounts [chain.LeafAccounts]chain.Account
		for i := from; i < to; i++ {
			if (i-from)%32 == 0 {
				s.prefetchLeaves(leaves[i:min(i+32, to)])
			}
			leaf := int(leaves[i])
			first := leaf * chain.LeafAccounts
			end := min(first+chain.LeafAccounts, s.Len()+len(change.opened))
			copy(accounts[:], s.leaf(leaf))
			for ; next < len(order) && int(order[next]>>32) < end; next++ {
				accounts[int(order[next]>>32)-first] = change.accounts[uint32(order[next])]
			}
			hashes[i] = chain.HashLeaf(s.namesOf(leaf, change.opened), accounts[:end-first])
		}
	})
	return hashes
}

//go:noinline
func (s *State) prefetchLeaves(leaves []uint32) (unused uint64) {
	for _, leaf := range leaves {
		if int(leaf) < s.names.len {
			accounts := s.leaf(int(leaf))
			unused += accounts[0].Nonce + accounts[4].Nonce + accounts[8].Nonce + accounts[12].Nonce + uint64(s.names.at(int(leaf))[0])
		}
	}
	return unused
}

// namesOf hashes a leaf's addresses as they would be with more accounts opened.
func (s *State) namesOf(leaf int, opened []chain.Key) chain.Hash {
	full := leaf < s.names.len
	if full && !s.names.at(leaf).IsZero() {
		return *s.names.at(leaf)
	}
	first, end := leaf*chain.LeafAccounts, (leaf+1)*chain.LeafAccounts
	addresses := s.addresses(make([]chain.Key, 0, chain.LeafAccounts), first, end)
	if full {
		*s.names.at(leaf) = chain.HashAddresses(addresses)
		return *s.names.at(leaf)
	}
	return chain.HashAddresses(append(addresses, opened[max(first-s.Len(), 0):min(end-s.Len(), len(opened))]...))
}
