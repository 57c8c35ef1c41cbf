// Package ledger owns balances: accounts in dense arrays under a Merkle tree, the table of
// recent orders, the lasting records, the rules by which payments and transactions change them, and proofs of what they hold.
package ledger

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx/trie"
)

const (
	// MaxAccounts keeps indexes within 32 bits.
	MaxAccounts = 1 << 30
	// A payment fails if it would open an account beyond mostOpened. The rest are kept for later fee accounts.
	mostOpened = MaxAccounts - 1<<16
)

// A State is every account after one batch. It has one owner, who may call any
// method. Account is also safe for others, and waits at most for one Apply.
//
// A trunk, which Open or a Loader returns, only moves forward. A branch can be reset to its
// trunk. It shares the trunk's addresses, and the balances in which the two don't differ.
type State struct {
	book atomic.Pointer[chain.RuleBook]

	mu       sync.RWMutex
	at       chain.BatchRef
	accounts *balances
	orders   *OrderTable
	lasting  *trie.Trie
	// The first sharedLen addresses are in shared, and the rest in own.
	shared, own *directory
	sharedLen   int
	// standIn answers readers while the state is being reset to it.
	standIn *State

	tree tree
	// names caches the hash of each full leaf's addresses. Zero means not yet known.
	names column[chain.Hash]
	// changed is nil unless the state is a trunk.
	changed *Marks
}

// At returns the last batch applied.
func (s *State) At() chain.BatchRef { return s.at }

// Len returns the number of accounts.
func (s *State) Len() int { return s.accounts.len }

// Size is Len for any caller.
func (s *State) Size() int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.standIn != nil {
		return s.standIn.Size()
	}
	return s.Len()
}

// Account returns an account and the batch after which it was so.
func (s *State) Account(address chain.Key) (account chain.Account, exists bool, at chain.BatchRef) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.standIn != nil {
		return s.standIn.Account(address)
	}
	index := s.find(&address)
	if index == absent {
		return chain.Account{}, false, s.at
	}
	var room [1]chain.Account
	return s.accounts.run(room[:], index)[0], true, s.at
}

// NoAccount stands for the nonce of an address that has no account.
const NoAccount = math.MaxUint64

// Accounts returns the accounts of n addresses, several times faster than Account
// would. Like Account it is safe for anyone, but an Apply may come midway.
func (s *State) Accounts(n int, address func(i int) *chain.Key) []chain.Account {
	return s.Senders(n, func(i int) (*chain.Key, Places) { return address(i), Places{} })
}

// Senders is Accounts for payments that came from Pack or Unpack, whose places spare it the search. It trusts them.
func (s *State) Senders(n int, sender func(i int) (*chain.Key, Places)) []chain.Account {
	accounts := make([]chain.Account, n)
	var addresses [window]*chain.Key
	var places [window]Places
	for from := 0; from < n; from += window {
		run := addresses[:min(window, n-from)]
		for i := range run {
			run[i], places[i] = sender(from + i)
		}
		s.readAccounts(run, places[:], accounts[from:])
	}
	return accounts
}

func (s *State) readAccounts(addresses []*chain.Key, places []Places, into []chain.Account) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.standIn != nil {
		s.standIn.readAccounts(addresses, places, into)
		return
	}
	var indexes [window]int
	var unplaced [window]chain.Key
	for i, address := range addresses {
		indexes[i], _ = places[i].below(s.sharedLen)
		if indexes[i] == absent {
			unplaced[i] = *address
		}
	}
	s.findRest(unplaced[:len(addresses)], indexes[:len(addresses)])
	s.accounts.gather(indexes[:len(addresses)], into)
	for i, index := range indexes[:len(addresses)] {
		if index == absent {
			into[i].Nonce = NoAccount
		}
	}
}

// findRest fills in the indexes that are still absent, for up to a window of addresses.
func (s *State) findRest(addresses []chain.Key, indexes []int) {
	s.shared.findAll(addresses, indexes, 0, s.sharedLen)
	s.own.findAll(addresses, indexes, s.sharedLen, s.Len()-s.sharedLen)
}

func (s *State) find(address *chain.Key) int {
	if index := s.shared.find(address); index != absent && index < s.sharedLen {
		return index
	}
	if index := s.own.find(address); index != absent && s.sharedLen+index < s.Len() {
		return s.sharedLen + index
	}
	return absent
}

// addresses appends those from index from up to end, or as many as there are.
func (s *State) addresses(into []chain.Key, from, end int) []chain.Key {
	into = s.shared.read(into, from, min(end, s.sharedLen))
	return s.own.read(into, max(from-s.sharedLen, 0), end-s.sharedLen)
}

// shareAddresses drops a branch's copy of addresses that its trunk has since
// opened too. It waits until they are half, so the rebuilding is amortized.
func (s *State) shareAddresses() {
	own := &s.own.addresses
	common := min(own.len, s.shared.len()-s.sharedLen)
	if common == 0 || 2*common < own.len {
		return
	}
	var run []chain.Key
	for from := 0; from < common; from += len(run) {
		run = s.shared.read(run[:0], s.sharedLen+from, s.sharedLen+min(from+window, common))
		if !slices.Equal(run, own.span(from, from+len(run))) {
			return // the trunk took another way, so this branch is about to be reset
		}
	}
	rest := newDirectory()
	rest.add(s.own.read(nil, common, own.len))
	s.mu.Lock()
	s.own, s.sharedLen = rest, s.sharedLen+common
	s.mu.Unlock()
}

// Branch returns a copy of a trunk. The first takes over the array of balances, and so is the faster of the two.
func (s *State) Branch() *State {
	branch := &State{
		at: s.at, accounts: s.accounts.handOver(), orders: s.orders, lasting: s.lasting, tree: s.wholeTree(), names: s.names.clone(),
		shared: s.own, own: newDirectory(), sharedLen: s.Len(),
	}
	branch.book.Store(s.Book())
	return branch
}

// Split uses up a trunk that will never move. It returns a Still of it, and a branch that takes its tree and its array.
func (s *State) Split() (still, branch *State) {
	whole := s.tree
	s.tree = tree{}
	branch = s.Branch()
	branch.tree = whole
	branch.TakeArray()
	still = s.Still()
	s.Release()
	return still, branch
}

// ResetTo makes a branch equal to its trunk, or to a state that rests on the trunk, which must not change meanwhile.
func (s *State) ResetTo(trunk *State) {
	s.setStandIn(trunk)
	defer s.setStandIn(nil)

	own, sharedLen := newDirectory(), trunk.Len()
	if trunk.shared == s.shared {
		own, sharedLen = trunk.own.clone(trunk.Len()-trunk.sharedLen), trunk.sharedLen
	}
	// Beyond the shared addresses, the same index may be someone else.
	sameNames := min(s.sharedLen, sharedLen) / chain.LeafAccounts
	s.names.resize(sameNames)
	s.names.resize(trunk.Len() / chain.LeafAccounts)
	s.resize(trunk.Len())
	s.tree.truncate(leafCount(trunk.Len()))
	s.at, s.orders, s.lasting, s.own, s.sharedLen = trunk.at, trunk.orders, trunk.lasting, own, sharedLen
	s.book.Store(trunk.Book())
	s.copyLeaves(trunk, sameNames)
}

func (s *State) setStandIn(standIn *State) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.standIn = standIn
}
