package spread

import (
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/chainstate"
)

// Work is a part that is ready to be executed, on the draft of its batch.
type Work struct {
	At     chain.Position
	Parent chain.BatchRef
	Time   chain.Time
	Last   bool
	// Draft is nil for a first part.
	Draft    *store.Draft
	Gathered *pool.Gathered
	// Picked counts the payments of this part and those before it, of which Taken are the ones from runs.
	Picked int
	Taken  []pool.RunPicks
	// Done must be called on the loop afterwards, with the draft, or the reason why it can't go on.
	Done func(*store.Draft, error)
}

// Drafting is what the streams need done now.
type Drafting struct {
	Pulls []Send
	// Gathers line up the payments of parts, off the loop.
	Gathers []Job
	Works   []Work
}

// Draft moves on the stream of the present round, and those of batches that the node is working toward.
// ledgerAt is the batch that the ledger's head is at, or will be when the jobs already given have run.
func (r *Receiver) Draft(ledgerAt chain.BatchRef) (todo Drafting) {
	r.runs.forgetNeeds()
	for _, s := range r.streams {
		d := r.deliveryAt(s.at)
		needed := d != nil && r.needs(d.tip())
		if s.ended || (s.at != r.Turns.Present() && !needed) || (d != nil && r.stageOf(d) != chainstate.Missing) {
			continue
		}
		for _, p := range s.parts[s.next:] {
			if p != nil && len(p.unfound) > 0 {
				todo.Pulls = append(todo.Pulls, r.findRuns(s, p)...)
			}
		}
		p := s.parts[s.next]
		switch {
		case s.busy || s.ended || p == nil || p.step == nil || len(p.unfound) > 0:
		case s.gathered == nil:
			if job := r.gather(s, p); job != nil {
				todo.Gathers = append(todo.Gathers, job)
			}
		case len(s.claims) > 0:
			todo.Gathers = append(todo.Gathers, r.checkLot(s))
		case d != nil && d.proposal.Batch.ParentRef() != s.parent:
			r.breakStream(s, errors.New("they follow another batch than the proposal"))
		case r.Chain.Holds(s.parent) && (needed || (ledgerAt == s.parent && ledgerAt == r.Chain.Head().Tip)):
			todo.Works = append(todo.Works, r.work(s, p))
		}
	}
	return todo
}

func (r *Receiver) gather(s *stream, p *part) Job {
	if s.next == 0 {
		s.parent = p.step.Parent
	}
	if s.picked += p.picks.Len(); s.picked > r.Genesis.MaxBatch || p.step.Parent != s.parent || (s.next == maxParts-1 && !p.step.Last) {
		r.breakStream(s, errors.New("they make no batch"))
		return nil
	}
	s.busy = true
	picks, own := p.picks, s.streamer == r.Self
	unchecked, _ := r.sizeOf(p)
	inLots := !own && unchecked > Lot
	return func() func() {
		var claims []chain.Claim
		gathered, err := r.Pool.Gather(picks, own || inLots)
		if err == nil && inLots {
			claims = r.Pool.Claims(picks)
		}
		return func() {
			if s.busy, s.gathered, s.claims, p.picks.Spelled = false, gathered, claims, nil; err != nil {
				r.breakStream(s, err)
			}
		}
	}
}

// checkLot checks some more of a gathered part. Nothing of the part is executed before the last lot has passed.
func (r *Receiver) checkLot(s *stream) Job {
	lot := s.claims[:min(len(s.claims), Lot)]
	s.busy = true
	return func() func() {
		forged := r.Verifier.Forged(lot)
		return func() {
			if s.busy, s.claims = false, s.claims[len(lot):]; len(forged) > 0 {
				r.breakStream(s, errors.New("a part has a payment with a bad signature"))
			}
		}
	}
}

func (r *Receiver) work(s *stream, p *part) Work {
	s.busy = true
	w := Work{At: s.at, Parent: s.parent, Time: p.step.Time, Last: p.step.Last, Draft: s.draft, Gathered: s.gathered, Picked: s.picked}
	for _, earlier := range s.parts[:s.next+1] {
		w.Taken = append(w.Taken, earlier.picks.Runs...)
	}
	w.Done = func(draft *store.Draft, err error) {
		s.gathered.Release()
		s.busy, s.gathered = false, nil
		switch {
		case err != nil:
			r.breakStream(s, err)
		case p.step.Last:
			s.ended, s.draft = true, nil
		case !s.ended:
			s.draft = draft
			s.next++
		}
	}
	return w
}

// Finishing reports that the cores are at work on the batch that this node must vote on or has committed.
// Runs for a later batch can wait for that.
func (r *Receiver) Finishing() bool {
	busy := func(stage chainstate.Stage) bool { return stage == chainstate.Checking || stage == chainstate.Adding }
	d := r.deliveryAt(r.Turns.Present())
	return busy(r.Chain.Batch(r.Chain.Head().Tip.ID).Stage) || (d != nil && busy(r.stageOf(d))) ||
		slices.ContainsFunc(r.streams, func(s *stream) bool { return s.busy && s.parts[s.next].step.Last })
}

// A progress is how far a proposal's parts have got.
type progress int

const (
	partsBroken progress = iota
	partsComing
	runsComing
	// allHere says that only this node's cores are being waited for.
	allHere
)

func (r *Receiver) progressOf(d *delivery) progress {
	s, layouts := r.streamAt(d.at), d.proposal.Parts
	if s == nil {
		return partsComing
	}
	if s.ended || s.streamer != d.source {
		return partsBroken
	}
	reached := allHere
	for i, layout := range layouts {
		switch p := s.parts[i]; {
		case p != nil && (p.layout != layout || (p.step != nil && p.step.Last != (i == len(layouts)-1))):
			return partsBroken
		case p == nil || !p.done:
			reached = partsComing
		case p.lacking:
			reached = min(reached, runsComing)
		}
	}
	return reached
}
