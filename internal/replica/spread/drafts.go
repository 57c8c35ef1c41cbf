package spread

import (
	"errors"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/replica/chainstate"
)

// Work is a part that is ready to be executed, on the draft of its batch.
type Work struct {
	At     chain.Position
	Parent chain.BatchRef
	Time   chain.Time
	Last   bool
	// Proposer is the streamer if this part stands for its proposal, and otherwise zero.
	Proposer chain.Key
	// Only, unless it is zero, is the final batch that must come of the draft, since some of its payments are unchecked.
	Only chain.BatchRef
	// Draft is nil for a first part.
	Draft    *store.Draft
	Servings []*store.Serving
	// standIns are those of the parts so far, and trailing counts those at the end of this one's spelled payments.
	standIns map[pack.Slot]spelledStandIn
	trailing int
	withheld []pack.Slot
	// Done must be called on the loop afterwards, with the draft, the batch if that is finished, or the reason why it can't go on.
	// It takes the job's time, and returns the entries and the time of all the draft's parts so far.
	Done func(*store.Draft, *chain.Batch, error, time.Duration) (read int, took time.Duration)
}

// Drafting is what the streams need done now.
type Drafting struct {
	Pulls []Send
	// Checks verify spelled payments, off the loop.
	Checks []Job
	Works  []Work
}

// Draft moves on the stream of the present round, and those of batches that the node is working toward.
// ledgerAt is the batch that the ledger's head is at, or will be when the jobs already given have run.
func (r *Receiver) Draft(ledgerAt chain.BatchRef) (todo Drafting) {
	r.runs.forgetNeeds()
	for _, s := range r.streams {
		d := r.deliveryAt(s.at)
		needed := d != nil && r.goal.Needs(d.tip())
		if s.ended || (s.at != r.Turns.Present() && !needed) || (d != nil && r.stageOf(d) != chainstate.Missing) {
			continue
		}
		for _, p := range s.parts[s.next:] {
			if p != nil && len(p.unfound) > 0 {
				todo.Pulls = append(todo.Pulls, r.findRuns(s, p)...)
			}
		}
		p, hasty := s.parts[s.next], needed && r.goal.Hastens(d.tip())
		if hasty && !s.busy && p != nil && p.unchecked.Len() > 0 {
			s.only, p.unchecked = d.tip(), ledger.Signatures{}
		}
		switch {
		case s.busy || s.ended || p == nil || p.step == nil:
		case hasty && len(p.unfound) > 0 && !p.lacking:
			todo.Checks = append(todo.Checks, r.openUnchecked(s, p, d.tip()))
		case p.unchecked.Len() > 0 && r.goal.InHaste():
		case p.unchecked.Len() > 0:
			todo.Checks = append(todo.Checks, r.checkLot(s, p))
		case len(p.unfound) > 0:
		case (s.next > 0 && p.step.Parent != s.parts[0].step.Parent) || (s.next == maxParts-1 && !p.step.Last):
			r.breakStream(s, errors.New("they make no batch"))
		case d != nil && d.proposal.Batch.ParentRef() != p.step.Parent:
			r.breakStream(s, errors.New("they follow another batch than the proposal"))
		case r.Chain.Holds(p.step.Parent) && (needed || (ledgerAt == p.step.Parent && ledgerAt == r.Chain.Head().Tip)):
			todo.Works = append(todo.Works, r.work(s, p))
		}
	}
	return todo
}

// CheckAhead returns a job that checks some signatures of the next height's batch, or nil.
func (r *Receiver) CheckAhead() Job { return r.checkEarly(r.streamAt(firstAfter(r.Turns.Present()))) }

// checkEarly takes the stream of a turn that is yet to come, or nil.
func (r *Receiver) checkEarly(s *stream) Job {
	for i := 0; s != nil && !s.busy && !s.ended && i < maxParts && s.parts[i] != nil && s.parts[i].step != nil; i++ {
		if p := s.parts[i]; p.unchecked.Len() > 0 {
			return r.checkLot(s, p)
		}
	}
	return nil
}

// checkLot checks some more of a part's spelled payments. Nothing of the part is executed before the last lot has passed.
func (r *Receiver) checkLot(s *stream, p *part) Job {
	lot, rest := p.unchecked.Cut(Lot)
	s.busy = true
	return func() func() {
		err := lot.Check(r.Verifier)
		return func() {
			s.busy, p.unchecked = false, rest
			if err != nil {
				r.breakStream(s, err)
			}
		}
	}
}

func (r *Receiver) work(s *stream, p *part) Work {
	s.busy = true
	for _, grant := range p.step.Grants {
		s.rations = append(s.rations, &ledger.Ration{Overdrafts: int(grant.Overdrafts), Openings: int(grant.Openings)})
	}
	w := Work{At: s.at, Parent: p.step.Parent, Time: p.step.Time, Last: p.step.Last, Only: s.only, Draft: s.draft, standIns: s.standIns, trailing: p.step.StandIns, withheld: p.step.Withheld}
	if p.step.Last && p.step.Proposes {
		w.Proposer = s.streamer
	}
	w.Servings = append(w.Servings, &store.Serving{Lot: p.spelled, Ration: s.rationOf(0)})
	for i, named := range p.runs {
		w.Servings = append(w.Servings, &store.Serving{Lot: named.lot, Ration: s.rationOf(p.step.Picks[i].Source)})
	}
	w.Done = func(draft *store.Draft, built *chain.Batch, err error, took time.Duration) (int, time.Duration) {
		s.took += took
		for _, served := range w.Servings {
			s.read += served.Entered + len(served.Skipped)
		}
		for i, served := range w.Servings[1 : 1+len(p.runs)] {
			s.readings = append(s.readings, reading{
				run: p.runs[i].run, seq: w.Parent.Seq + 1, entered: served.Entered,
				toEnd: served.Read == served.Len(), whole: served.Read == served.Len() && len(served.Skipped) == 0, failed: served.Failed,
				left: leftover{p.runs[i].lot, served.Skipped, served.Read}, unchecked: !w.Only.ID.IsZero(),
			})
		}
		s.busy, p.runs, p.spelled = false, nil, ledger.Lot{}
		switch {
		case err != nil:
			r.breakStream(s, err)
		case built != nil:
			r.runs.drafted[built.Header.Ref()] = drafted{w.Parent, s.readings}
			s.ended, s.draft = true, nil
		case !s.ended:
			s.draft = draft
			s.next++
		}
		return s.read, s.took
	}
	return w
}

func (s *stream) rationOf(source uint16) *ledger.Ration {
	if int(source) >= len(s.rations) {
		return nil
	}
	return s.rations[source]
}

// Finishing reports that the cores are at work on the batch that this node must vote on or has committed.
// Runs for a later batch can wait for that.
func (r *Receiver) Finishing() bool {
	busy := func(stage chainstate.Stage) bool { return stage == chainstate.Checking || stage == chainstate.Adding }
	d := r.deliveryAt(r.Turns.Present())
	return busy(r.Chain.Batch(r.Chain.Head().Tip.ID).Stage) || (d != nil && busy(r.stageOf(d))) ||
		slices.ContainsFunc(r.streams, func(s *stream) bool { return s.busy && s.parts[s.next].step.Last })
}

// Drafting reports that the cores are at work on some part of a batch.
func (r *Receiver) Drafting() bool {
	return slices.ContainsFunc(r.streams, func(s *stream) bool { return s.busy })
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
