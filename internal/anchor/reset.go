package anchor

import "harbor.example/kestrel/chain"

func (l *Log) startEpoch(e *Entry) {
	if e.Epoch.Number == 0 {
		l.forks[0].Seed = e.Hash(l.chainID)
	}
	start := epochStart{Epoch: *e.Epoch, PostedBefore: l.Registrations()}
	if length := l.Rules().Epoch; length != l.genesis.Epoch {
		start.NextLength = length
	}
	l.epochs = append(l.epochs, start)
}

// RequiredNext is what Required will be once the present epoch ends, unless a proof comes first.
func (l *Log) RequiredNext() uint64 {
	if len(l.epochs) == 0 {
		return 0
	}
	return max(l.Required(), l.epochs[len(l.epochs)-1].PostedBefore)
}

// opensFork judges the next entry. An epoch raises the fork only when a registration newly becomes
// overdue, so a fork block that is slow to be signed keeps its terms.
func (l *Log) opensFork(e *Entry) bool {
	return e.Renewal || e.IsRescue() || (e.Epoch != nil && l.RequiredNext() > l.Required())
}

// nextForkBlock applies the registrations that are overdue after the next entry, and no others unless that is a rescue.
func (l *Log) nextForkBlock(e *Entry) chain.Header {
	cursor := l.Required()
	if e.Epoch != nil {
		cursor = l.RequiredNext()
	} else if e.IsRescue() {
		cursor = l.Registrations()
	}
	block := l.child(l.Checkpoint(), cursor, cursor)
	block.Fork, block.Carrying = l.Fork()+1, true
	return block
}

// WithForkBlock completes the next entry, if that opens a fork.
func (l *Log) WithForkBlock(e Entry) Entry {
	if l.opensFork(&e) {
		block := l.nextForkBlock(&e)
		e.ForkBlock = new(block.Hash())
	}
	return e
}

// OpeningHash tells a fork from one of the same number that a restore has lost. f must not be past Fork.
func (l *Log) OpeningHash(f chain.Fork) chain.Hash { return l.terms(f).Seed }

// openFork is where every reset starts.
func (l *Log) openFork(e *Entry) {
	l.forks = append(l.forks, forkTerms{Base: l.Checkpoint(), Block: l.nextForkBlock(e), Seed: e.Hash(l.chainID), opening: Opening{e.Index, e.Time}})
}
