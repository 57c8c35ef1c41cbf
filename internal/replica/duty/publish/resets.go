package publish

import (
	"harbor.example/kestrel/chain"
)

// A Reset is one that the node has made, and that a restore of the anchor may yet lose. Clients can't unlearn a reset, so they wait.
type Reset struct {
	Old, Fork chain.Fork
	Cut       chain.Header
	// atStart says that the blocks above Cut were never announced, so the node can't answer for the old fork either.
	atStart bool
}

// Hold keeps a reset from clients until it is lasting.
func (p *Publisher) Hold(reset Reset) {
	p.untold = append(p.untold, reset)
	if len(p.untold) == 1 {
		p.Observer.Doubted(reset.Cut)
	}
}

// lastingFork returns the highest that no restore can lose. A block of a fork shows that a quorum had saved its reset.
func (p *Publisher) lastingFork() chain.Fork {
	if p.Permit.QuorumHasSavedReset() {
		return p.Fork()
	}
	return p.Chain.Head().Fork
}

// tellResets must come before any block of a new fork is announced.
func (p *Publisher) tellResets() {
	for len(p.untold) > 0 {
		next := &p.untold[0]
		fork := min(next.Fork, p.lastingFork())
		if fork <= next.Old {
			return
		}
		p.Observer.Reset(next.Old, fork, next.Cut)
		if fork < next.Fork { // the node read several at once
			next.Old, next.Cut = fork, p.Anchor.Base(fork+1)
		} else {
			p.untold = p.untold[1:]
		}
		if len(p.untold) > 0 {
			p.Observer.Doubted(p.untold[0].Cut)
		}
	}
}

// StartedOnUntoldReset reports that the node can answer for neither the old fork nor the new one yet.
func (p *Publisher) StartedOnUntoldReset() bool { return len(p.untold) > 0 && p.untold[0].atStart }
