package ledger

import (
	"errors"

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
	accounts := s.accounts.run(make([]chain.Account, chain.LeafAccounts), leaf*chain.LeafAccounts)
	path := s.path(leaf)
	if annex := s.Annex(); annex != (chain.Annex{}) {
		path = append(path, annex.Hash())
	}
	return chain.AccountProof{
		Total: uint64(s.Len()), Leaf: uint64(leaf), Accounts: accounts, Path: path,
		Addresses: s.addresses(nil, leaf*chain.LeafAccounts, (leaf+1)*chain.LeafAccounts),
	}, true
}

// Addresses yields those of all the accounts.
func (s *State) Addresses(yield func(chain.Key) bool) {
	for from := 0; from < s.Len(); from += chain.LeafAccounts {
		for _, address := range s.addresses(nil, from, from+chain.LeafAccounts) {
			if !yield(address) {
				return
			}
		}
	}
}

// maxProofLeaves keeps a proof's JSON under about 5 MB.
const maxProofLeaves = 1 << 13

var (
	// ErrForgotten means that a proof would need records that this node has let go. Another node may still have them.
	ErrForgotten = errors.New("this node no longer has the ledger's orders from that time")
	// ErrProofTooLarge means that the ranges of a proof must be asked for in parts.
	ErrProofTooLarge = errors.New("the ranges hold too many orders for one proof")
)

// Prove shows a payer's records in some ranges from a second on. account and annex must be from the table's state.
func (t *OrderTable) Prove(account chain.AccountProof, annex chain.Annex, payer chain.Key, since uint64, ranges ...chain.OrderRange) (chain.OrderProof, error) {
	index := account.Index(payer)
	converted := account.Accounts[index%chain.LeafAccounts].Converted()
	if t == nil && !converted {
		return chain.OrderProof{Account: account}, nil
	} else if t == nil {
		t = &OrderTable{}
	}
	first := len(t.spans)
	if converted && len(ranges) > 0 { // otherwise the account alone is the proof
		if t.forgot(since) {
			return chain.OrderProof{}, ErrForgotten
		}
		for first > 0 && t.spans[first-1].Last >= since {
			first--
		}
	}
	table, _, err := t.proveFrom(first, index, annex, ranges)
	if err != nil {
		return chain.OrderProof{}, err
	}
	return chain.OrderProof{Account: account, Table: table}, nil
}

// proveFrom shows the spans from one on, and returns how many more leaves the proof has room for.
func (t *OrderTable) proveFrom(first int, account uint32, annex chain.Annex, ranges []chain.OrderRange) (_ *chain.TableProof, room int, _ error) {
	table := &chain.TableProof{
		Before: t.trail(first), Spans: []chain.SpanProof{}, Floor: t.floor, KeptSpans: uint64(len(t.kept())), Rules: annex.Rules, Deposits: annex.Deposits,
	}
	room = maxProofLeaves
	for _, s := range t.spans[first:] {
		proof, fits := proveSpan(s.Span, s, account, ranges, room)
		if !fits {
			return nil, 0, ErrProofTooLarge
		}
		table.Spans, room = append(table.Spans, proof), room-len(proof.Shown)
	}
	return table, room, nil
}
