package ledger

import (
	"errors"
	"runtime"
	"slices"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx/trie"
)

// A likeness is what a Loader shares with a state that is already in memory. The runs may be false, so all of it is compared and none assumed.
type likeness struct {
	// accounts start as a copy of the state's.
	accounts *balances
	// addressPages are full, and so never written.
	addressPages [][]chain.Key
	orders       *OrderTable
	lasting      *trie.Trie
	// elder is the state, if its index may be taken over.
	elder *State
}

// LoaderLike returns a loader that takes memory only where its runs differ from s. It is safe for anyone.
func (s *State) LoaderLike() *Loader {
	s.mu.RLock()
	defer s.mu.RUnlock()
	like := &likeness{accounts: s.accounts.clone(), orders: s.orders, lasting: s.lasting, addressPages: s.own.fullPages(s.Len())}
	if s.sharedLen > 0 {
		like.addressPages = s.shared.fullPages(s.sharedLen)
	}
	return &Loader{like: like}
}

// Heir is LoaderLike for the Still from a Split. What it loads goes on in the same index, if most addresses are the same.
func (s *State) Heir() *Loader {
	l := s.LoaderLike()
	l.like.elder = s
	return l
}

// inherit returns a directory of the first of the addresses, and the hashes of most of those, or else nil. k may be nil.
func (k *likeness) inherit(addresses *column[chain.Key]) (d *directory, names column[chain.Hash]) {
	if k == nil || k.elder == nil {
		return nil, names
	}
	common := k.elder.own.common(addresses, k.elder.Len())
	if 2*common < max(addresses.len, k.elder.Len()) {
		return nil, names
	}
	names = k.elder.names.fixedPart()
	names.resize(min(names.len, common/chain.LeafAccounts))
	return k.elder.own.heir(common), names
}

// fullPages returns those that lie within the first n addresses.
func (d *directory) fullPages(n int) [][]chain.Key {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return slices.Clone(d.addresses.pages[:min(n, d.addresses.len)/pageLen])
}

// grow makes room for n of total accounts. Pages of addresses start as those of the likeness.
func (k *likeness) grow(addresses *column[chain.Key], n, total int) {
	for len(addresses.pages) < min(len(k.addressPages), total/pageLen, pagesFor(n)) {
		addresses.adopt(k.addressPages[len(addresses.pages)])
	}
	addresses.resize(max(n, addresses.len))
	k.accounts.resize(min(max(n, k.accounts.len), total))
}

// set takes the part of a run that starts at an index and lies in one page.
func (k *likeness) set(addresses *column[chain.Key], from int, run []byte) {
	count, page := len(run)/AccountBytes, from>>pageBits
	shared := page < len(k.addressPages) && &addresses.pages[page][0] == &k.addressPages[page][0]
	if shared && !hasAddresses(run, addresses.span(from, from+count)) {
		addresses.pages[page], shared = slices.Clone(addresses.pages[page]), false
	}
	if !shared {
		decodeAddresses(addresses.span(from, from+count), run)
	}
	room := pageRooms.Get().(*pageRoom)
	defer pageRooms.Put(room)
	terms := room.terms[:0]
	for i, account := range k.accounts.run(room.accounts[:count], from) {
		if want := accountIn(run, i); account != want {
			terms = append(terms, term{from + i, plus(want, negated(account))})
		}
	}
	k.accounts.add(terms)
}

type pageRoom struct {
	accounts [pageLen]chain.Account
	terms    [pageLen]term
}

var pageRooms = sync.Pool{New: func() any { return new(pageRoom) }}

// span returns the one that an outline names, or nil if the likeness lacks it or is nil.
func (k *likeness) span(named OutlineSpan) *span {
	if k == nil {
		return nil
	}
	return k.orders.find(named)
}

func (t *OrderTable) find(named OutlineSpan) *span {
	for _, s := range t.kept() {
		if s.Span == named.Span && s.top() == named.Top {
			return s
		}
	}
	return nil
}

// chunks has a place for each of a cut's, which is nil if the likeness lacks it or is nil.
func (k *likeness) chunks(r Runs) []*trie.Trie {
	known := map[trie.Sum]*trie.Trie{}
	if k != nil {
		_, own := k.lasting.Cut(r.chunkBytes())
		for _, chunk := range own {
			known[chunk.Sum()] = chunk
		}
	}
	chunks := make([]*trie.Trie, len(r.Lasting.Chunks()))
	for i, sum := range r.Lasting.Chunks() {
		chunks[i] = known[sum]
	}
	return chunks
}

// ErrUnrelated means that a state's addresses do not begin with those of a trunk.
var ErrUnrelated = errors.New("its addresses do not begin with those of the anchored state")

// LoadAfter is Load for a loader that is like a trunk. It returns a Still that uses the trunk's index, and has no tree.
// A branch can be reset to that, and the trunk can become it. Anyone may call it, and after ErrUnrelated may still call Load.
func (l *Loader) LoadAfter(trunk *State, at chain.BatchRef) (*State, error) {
	trunk.mu.RLock()
	anchored, related := trunk.Len(), l.like != nil && l.like.accounts.array == trunk.accounts.array
	trunk.mu.RUnlock()
	if !related || trunk.own.common(&l.addresses, anchored) < anchored {
		return nil, ErrUnrelated
	}
	s := l.state(trunk.Book().First, at, newDirectory())
	s.shared, s.sharedLen = trunk.own, anchored
	if l.addresses.len-anchored > pageLen {
		s.sharedLen -= anchored % pageLen // so that whole pages of new addresses pass on with no copy
	}
	for run := range l.addresses.spans(s.sharedLen, l.addresses.len) {
		s.own.addresses.adopt(run)
	}
	for from := anchored; from < l.addresses.len; {
		run := l.addresses.span(from, from+window)
		known := slices.Repeat([]int{absent}, len(run))
		trunk.own.findAll(run, known, 0, anchored)
		for i := range run {
			if known[i] != absent {
				return nil, listedTwice(&run[i])
			}
		}
		from += len(run)
	}
	var err error
	s.own.index, err = newAddressIndex(&s.own.addresses, s.own.addresses.len)
	if err != nil {
		return nil, err
	}
	if s.find(new(s.Book().Rules().FeeAccount)) == absent {
		return nil, errors.New("it lacks the fee account")
	}
	return s, nil
}

// common counts the addresses with which both the first n and a column begin.
func (d *directory) common(addresses *column[chain.Key], n int) (count int) {
	pages := d.fullPages(n)
	for _, ours := range append(pages, d.read(nil, len(pages)*pageLen, n)) {
		theirs, equal := addresses.span(count, count+len(ours)), 0
		if len(theirs) > 0 && &ours[0] == &theirs[0] {
			equal = len(theirs)
		}
		for equal < len(theirs) && same(&ours[equal], &theirs[equal]) {
			equal++
		}
		if count += equal; equal < pageLen {
			break
		}
	}
	return count
}

// RestsOn reports that a state uses a trunk's index and array, as its branches do and what LoadAfter returns.
func (s *State) RestsOn(trunk *State) bool {
	trunk.mu.RLock()
	defer trunk.mu.RUnlock()
	return s.shared == trunk.own && s.accounts.array == trunk.accounts.array
}

// Become takes a trunk to an anchored state that LoadAfter returned, and uses that up. It hashes nothing.
func (s *State) Become(later *State) {
	had := s.Len()
	for run := range later.own.addresses.spans(had-later.sharedLen, later.Len()-later.sharedLen) {
		s.own.add(run)
	}
	differing := s.DiffersFrom(later)
	for page := range differing.pages {
		for index := range differing.within(page*pageLen, min((page+1)*pageLen, later.Len())) {
			s.tree.markDirty(index / chain.LeafAccounts)
		}
	}
	for leaf := had / chain.LeafAccounts; leaf < leafCount(later.Len()); leaf++ {
		s.tree.markDirty(leaf)
	}
	s.names.resize(later.Len() / chain.LeafAccounts)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Release()
	s.at, s.accounts, s.orders, s.lasting = later.at, later.accounts, later.orders, later.lasting
	s.book.Store(later.Book())
	s.TakeChanged()
}

// DiffersFrom marks at least the accounts that differ between two states that share an array. Neither may move meanwhile.
func (s *State) DiffersFrom(other *State) *Marks {
	marks := &Marks{}
	marks.cover(max(s.Len(), other.Len()))
	for page := range marks.pages {
		s.accounts.hold()
		for _, differences := range [...]*differences{s.accounts.own, other.accounts.own} {
			for index := range differences.inPage(page) {
				marks.set(index)
			}
		}
		s.accounts.release()
	}
	runtime.KeepAlive(other.accounts)
	return marks
}

// Fork returns a copy of a branch, which is a branch of the same trunk.
func (s *State) Fork() *State {
	fork := s.Still()
	fork.own, fork.tree, fork.names = s.own.clone(s.Len()-s.sharedLen), s.tree.clone(), s.names.clone()
	return fork
}

// clone returns a directory of the first n addresses.
func (d *directory) clone(n int) *directory {
	clone := newDirectory()
	clone.add(d.read(nil, 0, n))
	return clone
}

// TakeArray makes s the holder of its array of balances, and so the fastest of the states that share it. The holder must not move meanwhile.
func (s *State) TakeArray() {
	if s.accounts.own == nil {
		return
	}
	taken := s.accounts.array.holder.handOver()
	taken.resize(s.Len())
	taken.copyFrom(s.accounts, func(int) {})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Release()
	s.accounts = taken
}
