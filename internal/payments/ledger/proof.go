package ledger

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// Prove returns the proof of an account under Root, if it exists. That an
// address has no account can't be proved.
func (s *State) Prove(address chain.Key) (chain.AccountProof, bool) {
	index := s.find(&address)
	if index == absent {
		return chain.AccountProof{}, false
	}
	s.Root()
	leaf := index / chain.LeafAccounts
	return chain.AccountProof{
		Total: uint64(s.Len()), Leaf: uint64(leaf), Accounts: slices.Clone(s.leaf(leaf)), Path: s.tree.path(leaf),
		Addresses: s.addresses(nil, leaf*chain.LeafAccounts, (leaf+1)*chain.LeafAccounts),
	}, true
}
