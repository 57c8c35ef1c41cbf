package pool

import "harbor.example/kestrel/chain"

// Salvage takes checked payments from orphaned batches, in their old order. They
// are selected before all others and so win their nonce. They are never forwarded,
// since every node holds the same ones. They count against no limit: the caller
// reads more from disk as Salvaged falls.
func (p *Pool) Salvage(now chain.Time, payments []chain.Payment) {
	p.scan.Lock()
	defer p.scan.Unlock()
	salvaged := grow(p.salvaged, len(payments))
	for i, next := range p.nonces(payments) {
		if !settled(now, &payments[i], next) {
			salvaged = append(salvaged, payments[i])
		}
	}
	p.setSalvaged(now, salvaged)
}

// Salvaged returns how many salvaged payments could enter a batch, as of the last
// Salvage or Prune.
func (p *Pool) Salvaged() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.salvagedReady
}

func (p *Pool) pruneSalvaged(now chain.Time) {
	if salvaged := p.salvaged; len(salvaged) > 0 {
		nonces := p.nonces(salvaged)
		p.setSalvaged(now, filter(salvaged, func(i int, payment *chain.Payment) bool { return !settled(now, payment, nonces[i]) }))
	}
}

func (p *Pool) setSalvaged(now chain.Time, salvaged []chain.Payment) {
	p.salvaged = salvaged
	ready := len(p.salvagedFirst(now, len(salvaged), 0).picked)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.salvagedReady = ready
}
