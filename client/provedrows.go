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
	rows map[chain.Hash]Outcome
}

func (p *provedRows) get(id chain.Hash, prove func() (Outcome, error)) (Outcome, error) {
	p.mu.Lock()
	outcome, known := p.rows[id]
	p.mu.Unlock()
	if !known {
		var err error
		if outcome, err = prove(); err != nil || !outcome.Receipt.Status.Settled() || outcome.Receipt.Batch.IsZero() {
			return outcome, err
		}
		p.keep(outcome)
	}
	outcome.Payment, outcome.Block = new(*outcome.Payment), new(*outcome.Block) // callers may change theirs
	return outcome, nil
}

func (p *provedRows) keep(outcome Outcome) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.rows == nil || len(p.rows) == p.most {
		p.rows = map[chain.Hash]Outcome{}
	}
	p.rows[outcome.Receipt.ID] = outcome
}
