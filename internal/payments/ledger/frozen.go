package ledger

import "harbor.example/kestrel/chain"

// A Frozen is a state as it once was, cut into runs. Anyone may read it while the state moves on.
type Frozen struct {
	state *State
	runs  Runs
	// Hashes are the runs' own.
	Hashes []chain.Hash
}

// Still returns the accounts and orders as they are now, for the calls that are safe for anyone.
// It takes memory only for the accounts that differ from the head's.
func (s *State) Still() *State {
	still := &State{at: s.at, accounts: s.accounts.clone(), orders: s.orders, lasting: s.lasting, shared: s.shared, own: s.own, sharedLen: s.sharedLen, names: s.names.fixedPart()}
	still.book.Store(s.Book())
	return still
}

// Release spares the head the upkeep of a Still before the collector would. Nobody may read the Still again.
func (s *State) Release() { s.accounts.own.dropped.Store(true) }

// Freeze is Still, with the hashes of the runs.
func (s *State) Freeze(runSize uint64) *Frozen {
	s.refresh()
	f := &Frozen{state: s.Still(), runs: s.Runs(runSize)}
	for i := range f.runs.Count() {
		f.Hashes = append(f.Hashes, s.runHash(f.runs, i))
	}
	return f
}

// Still returns the state.
func (f *Frozen) Still() *State { return f.state }

// Runs returns the cut.
func (f *Frozen) Runs() Runs { return f.runs }

// Run is State.Run.
func (f *Frozen) Run(buf []byte, r Runs, i uint64) ([]byte, chain.Hash) {
	return f.state.AppendRun(buf, r, i), f.Hashes[i]
}

// Graft makes a branch one of another trunk, from whose state its own descends. The caller must own both.
// The trunk moves to the branch's array of balances, so that its own can be freed.
func (s *State) Graft(trunk *State) {
	if s.RestsOn(trunk) {
		return
	}
	if trunk.accounts.array != s.accounts.array {
		moved := s.accounts.clone()
		moved.resize(trunk.Len())
		moved.copyFrom(trunk.accounts, func(int) {})
		trunk.mu.Lock()
		trunk.accounts = moved
		trunk.mu.Unlock()
	}
	own := newDirectory()
	own.add(s.addresses(nil, trunk.Len(), s.Len()))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shared, s.own, s.sharedLen = trunk.own, own, trunk.Len()
}
