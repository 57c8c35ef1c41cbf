package pool

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// mostRuns keeps a part within the longest list that a message may hold. Picks from further runs are
// spelled out. Were those runs left unread, one seat could hide all others behind its tiny ones.
const mostRuns = 8000

// A Turn picks one batch's payments in parts, as they become known. It holds only while the head stays where it is.
type Turn struct {
	order *order
	slot  uint64
	// considered is the serial of the last run that the order was given.
	considered uint32
	picked     int
	// spelled counts the picks that are in no run, and mostSpelled bounds them.
	spelled, mostSpelled int
	// candidates is memory for Next.
	candidates []candidate
}

// Picks are one part of a batch.
type Picks struct {
	Runs []RunPicks
	// Spelled are in no run, so they must be sent with the part.
	Spelled []chain.Payment
}

// RunPicks are some payments of a run. With no bits, they are all.
type RunPicks struct {
	Run    *Run
	Chosen Bits
}

// BeginTurn starts on a batch of up to limit payments that will be dated about at. Slot names the turn.
// It picks about mostSpelled offers at most, since the proposer has to send each one.
func (p *Pool) BeginTurn(slot uint64, at chain.Time, limit, expected, mostSpelled int) *Turn {
	p.scan.Lock()
	defer p.scan.Unlock()
	return &Turn{order: p.newOrder(at, limit, expected), slot: slot, mostSpelled: mostSpelled}
}

// Next picks from the checked offers and the runs that have come since the last call, oldest first, and reads about most
// payments. It reports whether it left runs unread, and whether the batch is full. The last part hands out the rations,
// and reads on until it has half of most, since the oldest runs may all be junk.
func (t *Turn) Next(most int, last bool) (picks Picks, more, full bool) {
	o, p := t.order, t.order.pool
	p.scan.Lock()
	defer p.scan.Unlock()
	if p.paused.Load() {
		return Picks{}, false, false
	}
	runs := slices.DeleteFunc(slices.Clone(view(p, &p.runs)), func(r *Run) bool { return r.serial <= t.considered })
	// Offers have a share of a full batch. Beyond that a run's copy is better, which voters have already.
	offers := t.readOffers(p.freshOffers(t.slot), min(o.limit/8+1, t.mostSpelled/2))
	runs = t.read(t.candidates[:0], runs, most)
	for last && len(runs) > 0 && !o.full() && len(o.picked)-t.picked < most/2 {
		runs = t.read(t.candidates[:0], runs, most)
	}
	t.readOffers(offers, t.mostSpelled)
	more = len(runs) > 0 && !o.full()
	if last {
		o.addHeld()
	}
	picks, t.picked = group(o.picked[t.picked:]), len(o.picked)
	return picks, more, o.full()
}

// readOffers reads until the turn has picked so many offers, and returns the others.
func (t *Turn) readOffers(offers []candidate, until int) (unread []candidate) {
	for o := t.order; len(offers) > 0 && t.spelled < until && !o.full(); {
		some, before := min(len(offers), max(until-t.spelled, siftAtOnce)), len(o.picked)
		t.read(append(t.candidates[:0], offers[:some]...), nil, 0)
		for _, c := range o.picked[before:] {
			if c.run == nil {
				t.spelled++
			}
		}
		offers = offers[some:]
	}
	return offers
}

// read gives the order some candidates, and the first runs' up to about most in all. It returns the other runs.
func (t *Turn) read(candidates []candidate, runs []*Run, most int) (unread []*Run) {
	o := t.order
	for ; len(runs) > 0 && !o.full() && len(candidates) < most; runs = runs[1:] {
		candidates, t.considered = runs[0].candidates(candidates), runs[0].serial
	}
	t.candidates = candidates
	accounts := o.pool.accountsOf(candidates)
	// Gather changes the order, so any payment of a part may have paid another's sender by then.
	for i, c := range candidates {
		o.flow.add(min(c.Amount, accounts[i].Balance))
	}
	for i, c := range candidates {
		o.add(c, accounts[i])
	}
	return runs
}

// freshOffers copies the checked offers that a turn has not had yet. It needs scan.
func (p *Pool) freshOffers(slot uint64) (into []candidate) {
	checked := view(p, &p.offers.checked)
	for i := range checked {
		if o := &checked[i]; o.streamed != slot {
			into, o.streamed = append(into, candidate{Payment: new(o.Payment)}), slot
		}
	}
	return into
}

func group(picked []candidate) (picks Picks) {
	places := map[*Run]int{} // counted from 1
	var latest RunPicks
	for _, c := range picked {
		if c.run == nil || (len(picks.Runs) == mostRuns && places[c.run] == 0) {
			picks.Spelled = append(picks.Spelled, *c.Payment)
			continue
		}
		if c.run != latest.Run {
			if places[c.run] == 0 {
				picks.Runs = append(picks.Runs, RunPicks{c.run, newBits(c.run.Len())})
				places[c.run] = len(picks.Runs)
			}
			latest = picks.Runs[places[c.run]-1]
		}
		latest.Chosen.set(int(c.index))
	}
	for i, some := range picks.Runs {
		if some.Chosen.Count() == some.Run.Len() {
			picks.Runs[i].Chosen = nil
		}
	}
	return picks
}

// Len returns the number of payments picked.
func (p Picks) Len() int {
	count := len(p.Spelled)
	for _, some := range p.Runs {
		if some.Chosen == nil {
			count += some.Run.Len()
		}
		count += some.Chosen.Count()
	}
	return count
}
