package replica

import "harbor.example/kestrel/chain"

// An untoldReset is one that the node has made, and that a restore of the anchor may yet lose. Clients can't unlearn a reset, so they wait.
type untoldReset struct {
	old, fork chain.Fork
	cut       chain.Header
	// atStart says that the blocks above cut were never announced, so the node can't answer for the old fork either.
	atStart bool
}

func (r *Replica) holdReset(reset untoldReset) {
	r.untold = append(r.untold, reset)
	if len(r.untold) == 1 {
		r.cfg.Observer.Doubted(reset.cut)
	}
}

// lastingFork returns the highest that no restore can lose. A block of a fork shows that a quorum had saved its reset.
func (r *Replica) lastingFork() chain.Fork {
	if r.quorumHasSavedReset() {
		return r.fork
	}
	return r.chain.Head().Fork
}

// tellResets must come before any block of a new fork is announced.
func (r *Replica) tellResets() {
	for len(r.untold) > 0 {
		next := &r.untold[0]
		fork := min(next.fork, r.lastingFork())
		if fork <= next.old {
			return
		}
		r.cfg.Observer.Reset(next.old, fork, next.cut)
		if fork < next.fork { // the node read several at once
			next.old, next.cut = fork, r.anchor.Base(fork+1)
		} else {
			r.untold = r.untold[1:]
		}
		if len(r.untold) > 0 {
			r.cfg.Observer.Doubted(r.untold[0].cut)
		}
	}
}

func (r *Replica) startedOnUntoldReset() bool { return len(r.untold) > 0 && r.untold[0].atStart }
