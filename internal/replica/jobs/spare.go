package jobs

import "slices"

// unknownCores stands in for a count that is not known.
const unknownCores = 4

// A Spare runs work that no vote waits for yet, in slices that each take one core for a few milliseconds. Their owners take turns.
// Slices get all the cores, unless the Ledger lane has a job, which a vote may wait for. They then get under half, or half if they press.
type Spare[Owner comparable] struct {
	runner *Runner
	cores  int
	next   func(Owner) Job
	// owners may have a slice ready. The first has waited longest.
	owners  []Owner
	running int
}

// NewSpare takes the function that returns an owner's next slice, or nil if none is ready.
func NewSpare[Owner comparable](runner *Runner, cores int, next func(Owner) Job) *Spare[Owner] {
	if cores == 0 {
		cores = unknownCores
	}
	return &Spare[Owner]{runner: runner, cores: cores, next: next}
}

// Ready says that an owner may have a slice.
func (s *Spare[Owner]) Ready(owner Owner) {
	if !slices.Contains(s.owners, owner) {
		s.owners = append(s.owners, owner)
	}
}

// Step starts as many slices as there are cores for. It comes after the duties in a pass, so that it sees their jobs.
func (s *Spare[Owner]) Step(presses bool) {
	most := s.cores
	if s.runner.ledgerJobs > 0 {
		most = (most - 1) / 2
		if presses {
			most++
		}
	}
	for s.running < most && len(s.owners) > 0 {
		owner := s.owners[0]
		s.owners = s.owners[1:]
		slice := s.next(owner)
		if slice == nil {
			continue
		}
		s.running++
		s.Ready(owner)
		s.runner.Beside(func() func() {
			done := slice()
			return func() {
				s.running--
				s.Ready(owner)
				done()
			}
		})
	}
}
