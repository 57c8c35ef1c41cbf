package ledger

import "harbor.example/kestrel/chain"

// A Frozen is a state as it once was, cut into runs. Anyone may read it while the state moves on.
type Frozen struct {
	state *State
	runs  Runs
	// Hashes are the runs' own.
	Hashes []chain.Hash
}

// Freeze copies the balances and nonces. It shares the addresses and the orders, which never change.
func (s *State) Freeze(runSize uint64) *Frozen {
	s.refresh()
	f := &Frozen{
		state: &State{accounts: s.accounts.clone(), orders: s.orders, shared: s.shared, own: s.own, sharedLen: s.sharedLen},
		runs:  s.Runs(runSize),
	}
	for i := range f.runs.Count() {
		f.Hashes = append(f.Hashes, s.runHash(f.runs, i))
	}
	return f
}

// Runs returns the cut.
func (f *Frozen) Runs() Runs { return f.runs }

// Run is State.Run.
func (f *Frozen) Run(buf []byte, r Runs, i uint64) ([]byte, chain.Hash) {
	return f.state.appendRun(buf, r, i), f.Hashes[i]
}

// Graft makes a branch one of another trunk, from whose state its own descends. That trunk must not change meanwhile.
func (s *State) Graft(trunk *State) {
	own := &directory{}
	own.add(s.addresses(nil, trunk.Len(), s.Len()))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shared, s.own, s.sharedLen = trunk.own, own, trunk.Len()
}
