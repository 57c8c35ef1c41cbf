package replica

import "harbor.example/kestrel/chain"

// bodiesInLine holds the bodies of a batch that came while another was being checked. Were they
// dropped, liars could get a wrong body in just ahead of every true one. Each source gets in line once.
type bodiesInLine map[chain.Hash]line

// A line has a call for each body that starts its check, or puts it in line again.
type line []func()

func (b bodiesInLine) add(batch chain.Hash, check func()) { b[batch] = append(b[batch], check) }

func (b bodiesInLine) take(batch chain.Hash) line {
	waiting := b[batch]
	delete(b, batch)
	return waiting
}

func (l line) retry() {
	for _, check := range l {
		check()
	}
}
