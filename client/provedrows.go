package client

import (
	"sync"

	"harbor.example/kestrel/chain"
)

// rowsKept is a few of the largest pages.
const rowsKept = 4096

// provedRows keeps the anchored outcomes of pages, so that one that timed out, or that another node lists too, is not proved again.
type provedRows struct {
	// most is 0 for no limit.
	most int
	mu   sync.Mutex
	rows map[chain.Hash]*Outcome
}

func (p *provedRows) get(id chain.Hash) (outcome Outcome, known bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if kept := p.rows[id]; kept != nil {
		return kept.unshared(), true
	}
	return Outcome{}, false
}

func (p *provedRows) keep(outcome Outcome) {
	if !outcome.Receipt.Status.Settled() || outcome.Receipt.Batch.IsZero() {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.rows == nil || len(p.rows) == p.most {
		p.rows = map[chain.Hash]*Outcome{}
	}
	p.rows[outcome.Receipt.ID] = new(outcome.unshared())
}

// unshared returns a copy, since callers may change theirs.
func (o Outcome) unshared() Outcome {
	o.Payment, o.Block = new(*o.Payment), new(*o.Block)
	return o
}
