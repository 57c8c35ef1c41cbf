package ledger

import (
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
)

// An AccountProof is one leaf of the tree and its way to the root.
type AccountProof struct {
	// Total is the number of accounts in the ledger.
	Total     uint64          `json:"total"`
	Leaf      uint64          `json:"leaf"`
	Addresses []chain.Key     `json:"addresses"`
	Accounts  []chain.Account `json:"accounts"`
	Path      []chain.Hash    `json:"path"`
}

// Prove returns the proof of an account under Root, if it exists. That an
// address has no account can't be proved.
func (s *State) Prove(address chain.Key) (AccountProof, bool) {
	index := s.find(&address)
	if index == absent {
		return AccountProof{}, false
	}
	s.Root()
	leaf := index / LeafAccounts
	return AccountProof{
		Total: uint64(s.Len()), Leaf: uint64(leaf), Accounts: slices.Clone(s.leaf(leaf)), Path: s.tree.path(leaf),
		Addresses: s.addresses(nil, leaf*LeafAccounts, (leaf+1)*LeafAccounts),
	}, true
}

// Verify returns address's account in the ledger with the given root.
func (p *AccountProof) Verify(root chain.Hash, address chain.Key) (chain.Account, error) {
	at := slices.Index(p.Addresses, address)
	if at < 0 || len(p.Addresses) != len(p.Accounts) {
		return chain.Account{}, fmt.Errorf("proof holds no account for %s", address)
	}
	if top, ok := chain.MerkleRoot(hashLeaf(hashNames(p.Addresses), p.Accounts), p.Leaf, p.Path); !ok || hashRoot(top, p.Total) != root {
		return chain.Account{}, errors.New("account proof does not lead to the ledger root")
	}
	return p.Accounts[at], nil
}
