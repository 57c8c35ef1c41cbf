package spread

import (
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
)

// A node that has fallen behind drafts a final batch from payments whose signatures it has not checked. Those stay
// within their stream, which may then make only that batch. If it makes another, the batch is pulled whole.

// Goal is what the node is working toward.
type Goal interface {
	// Needs reports that a batch is on the way, so that its parts are executed whatever the round.
	Needs(chain.BatchRef) bool
	// Hastens reports that a batch may be executed before its signatures are checked, and InHaste that the next to execute may.
	Hastens(chain.BatchRef) bool
	InHaste() bool
}

// openUnchecked returns a job that unpacks the runs which a part still waits for, all of which are here.
func (r *Receiver) openUnchecked(s *stream, p *part, final chain.BatchRef) Job {
	picks := p.unfound
	runs, bodies := make([]*run, len(picks)), make([][]byte, len(picks))
	for k, i := range picks {
		runs[k] = r.runs.byName[p.step.Picks[i].Run]
		bodies[k] = runs[k].body
		s.named += max(runs[k].count(), 1)
	}
	r.limitNamed(s)
	if s.ended {
		return nil
	}
	s.busy, s.only, p.unfound = true, final, nil
	return func() func() {
		lots, faults := r.runs.unpack(bodies)
		return func() {
			s.busy = false
			if slices.ContainsFunc(faults, func(err error) bool { return err != nil }) {
				r.breakStream(s, errors.Join(faults...))
				return
			}
			for k, i := range picks {
				p.runs[i], p.found = namedRun{runs[k], lots[k]}, p.found+lots[k].Room()
			}
		}
	}
}
