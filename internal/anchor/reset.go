package anchor

import "harbor.example/kestrel/chain"

// startEpoch is where every reset starts. The fork rises only when a registration newly
// becomes overdue, so a fork block that is slow to be signed keeps its terms.
func (l *Log) startEpoch(epoch Epoch, seed chain.Hash) {
	if epoch.Number == 0 {
		l.forks[0].Seed = seed
	}
	l.epochs = append(l.epochs, epochStart{Epoch: epoch, PostedBefore: l.Registrations()})
	base, cutoff := l.Checkpoint(), l.Overdue()
	if cutoff <= max(base.Cursor, l.terms(l.Fork()).Block.Cursor) {
		return
	}
	block := l.child(base, cutoff, cutoff)
	block.Fork, block.Carrying = l.Fork()+1, true
	l.forks = append(l.forks, forkTerms{Base: base, Block: block, Seed: seed})
}
