package ledger

import (
	"cmp"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/tx/trie"
)

func leafCount(accounts int) int { return (accounts + chain.LeafAccounts - 1) / chain.LeafAccounts }

// Root returns the hash that a batch's LedgerRoot holds. It first hashes what
// has changed since the last call.
func (s *State) Root() chain.Hash {
	s.refresh()
	return chain.LedgerRoot(s.Annex().Above(s.tree.top()), uint64(s.Len()))
}

// Annex returns the hashes of all that the state holds besides accounts.
func (s *State) Annex() chain.Annex { return annexOf(s.orders, s.Book(), s.lasting) }

func annexOf(orders *OrderTable, book *chain.RuleBook, lasting *trie.Trie) chain.Annex {
	return chain.Annex{Orders: orders.root(), Rules: book.Amendments.Hash(), Deposits: book.Supply.Folded(lasting.Sum().Root()).Root()}
}

func (s *State) refresh() {
	for next := s.HashSome(0); next > 0; {
		next = s.HashSome(next)
	}
	s.tree.dirty = s.tree.dirty[:0]
}

// HashSome does a part of the next Root's work. It takes 0 or what the last call returned,
// and returns 0 at the end. A trunk may move between two calls.
func (s *State) HashSome(from int) (next int) {
	return s.tree.refreshRun(from, s.hashLowest)
}

// A Preview is the root that a change leads to, and the hashes on the way. Apply uses it up.
type Preview struct {
	Root  chain.Hash
	patch patch
}

// Preview works out the root after a change, and leaves the accounts as they are.
func (s *State) Preview(change *Change) *Preview {
	s.refresh()
	size, annex := s.Len()+len(change.opened), annexOf(cmp.Or(change.orders, s.orders), cmp.Or(change.book, s.Book()), change.lasting.from(s.lasting))
	if len(change.deltas) == 0 {
		return &Preview{Root: chain.LedgerRoot(annex.Above(s.tree.top()), uint64(size))}
	}
	leaves := make([]uint32, 0, min(len(change.deltas), leafCount(size)))
	for _, d := range change.deltas {
		if leaf := d.index / chain.LeafAccounts; len(leaves) == 0 || leaf != leaves[len(leaves)-1] {
			leaves = append(leaves, leaf)
		}
	}
	p := s.tree.plan(leaves, func(leaves []uint32, hashes []chain.Hash) { s.hashLeaves(leaves, change, hashes) })
	return &Preview{Root: chain.LedgerRoot(annex.Above(p.top()), uint64(size)), patch: p}
}

// hashLeaves hashes leaves as they would be after change. They are rising, and include all that it touches.
func (s *State) hashLeaves(leaves []uint32, change *Change, hashes []chain.Hash) {
	const together = 256
	cores.Split(len(leaves), func(from, to int) {
		walk := leafWalk{state: s, deltas: change.deltas[firstFrom(change.deltas, int(leaves[from])*chain.LeafAccounts):]}
		// Leaves that are already full all have one length, so they share the lanes.
		full, _ := slices.BinarySearch(leaves[:to], uint32(s.names.len))
		for ; from < full; from = min(from+together, full) {
			run := leaves[from:min(from+together, full)]
			s.prefetchNames(run)
			s.nameLeaves(run)
			s.accounts.hold()
			chain.HashFullLeaves(hashes[from:from+len(run)], func(i int) (*chain.Hash, *[chain.LeafAccounts]chain.Account) {
				if ahead := from + i + fetchAhead; ahead < full {
					s.accounts.fetch(int(leaves[ahead])*chain.LeafAccounts, chain.LeafAccounts)
				}
				return s.names.at(int(run[i])), walk.next(run[i])
			})
			s.accounts.release()
		}
		for ; from < to; from++ {
			addresses := s.addressesAfter(int(leaves[from]), change.opened)
			s.accounts.hold()
			hashes[from] = chain.HashLeaf(chain.HashAddresses(addresses), walk.next(leaves[from])[:len(addresses)])
			s.accounts.release()
		}
	})
}

// A leafWalk visits rising leaves, and adds their deltas to a copy of each. Each step needs the balances held.
type leafWalk struct {
	state    *State
	deltas   []delta
	accounts [chain.LeafAccounts]chain.Account
}

func (w *leafWalk) next(leaf uint32) *[chain.LeafAccounts]chain.Account {
	clear(w.accounts[len(w.state.accounts.heldRun(w.accounts[:], int(leaf)*chain.LeafAccounts)):])
	n := 0
	for ; n < len(w.deltas) && w.deltas[n].index/chain.LeafAccounts == leaf; n++ {
		w.deltas[n].addTo(&w.accounts[w.deltas[n].index%chain.LeafAccounts])
	}
	w.deltas = w.deltas[n:]
	return &w.accounts
}

//go:noinline
func (s *State) prefetchNames(leaves []uint32) (unused byte) {
	for _, leaf := range leaves {
		unused += s.names.at(int(leaf))[0]
	}
	return unused
}

// nameLeaves hashes the addresses of those full leaves for which that was never done.
func (s *State) nameLeaves(leaves []uint32) {
	var unnamed []int
	for _, leaf := range leaves {
		if same((*chain.Key)(s.names.at(int(leaf))), &chain.Key{}) {
			unnamed = append(unnamed, int(leaf))
		}
	}
	if len(unnamed) == 0 {
		return
	}
	names := make([]chain.Hash, len(unnamed))
	var addresses [chain.LeafAccounts]chain.Key
	chain.HashFullAddresses(names, func(i int) *[chain.LeafAccounts]chain.Key {
		s.addresses(addresses[:0], unnamed[i]*chain.LeafAccounts, (unnamed[i]+1)*chain.LeafAccounts)
		return &addresses
	})
	for i, leaf := range unnamed {
		*s.names.at(leaf) = names[i]
	}
}

// addressesAfter returns the addresses of a leaf that is not full, as they would be with more accounts opened.
func (s *State) addressesAfter(leaf int, opened []chain.Key) []chain.Key {
	first, end := leaf*chain.LeafAccounts, (leaf+1)*chain.LeafAccounts
	addresses := s.addresses(make([]chain.Key, 0, chain.LeafAccounts), first, end)
	return append(addresses, opened[max(first-s.Len(), 0):min(end-s.Len(), len(opened))]...)
}
