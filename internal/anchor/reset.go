package anchor

// startEpoch raises the fork only when a registration newly becomes overdue, so a fork block that is slow to be signed keeps its terms.
func (l *Log) startEpoch(e *Entry) {
	if e.Epoch.Number == 0 {
		l.forks[0].Seed = e.Hash(l.chainID)
	}
	l.epochs = append(l.epochs, epochStart{Epoch: *e.Epoch, PostedBefore: l.Registrations()})
	base, cutoff := l.Checkpoint(), l.Overdue()
	if cutoff <= max(base.Cursor, l.terms(l.Fork()).Block.Cursor) {
		return
	}
	l.openFork(e)
}

// openFork is where every reset starts. The fork block applies the overdue registrations, and no others.
func (l *Log) openFork(e *Entry) {
	base := l.Checkpoint()
	block := l.child(base, l.Required(), l.Required())
	block.Fork, block.Carrying = l.Fork()+1, true
	l.forks = append(l.forks, forkTerms{Base: base, Block: block, Seed: e.Hash(l.chainID), opening: Opening{e.Index, e.Time}})
}
