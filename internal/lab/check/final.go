package check

import (
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/load"
)

// worstSeconds is the stretch of sends that the worst final wait is taken over. A p99 of the whole run would hide a short stall.
const worstSeconds = 10

// excuses are the outages on one part's clock, in order. Nothing can become final during one.
type excuses []window

// outages returns those of the evidence and those that a load's own drill caused, in order.
func (j *judge) outages() []Span {
	all := slices.Clone(j.Outages)
	for _, part := range j.Parts {
		if r := part.Record; r.ProofsHeld != nil {
			all = append(all, Span{r.Origin().Add(r.ProofsHeld.From), r.Origin().Add(r.ProofsHeld.To)})
		}
	}
	slices.SortFunc(all, func(a, b Span) int { return a.From.Compare(b.From) })
	return all
}

func (j *judge) excusesOf(r *load.Record) (e excuses) {
	for _, outage := range j.outages() {
		e = append(e, window{outage.From.Sub(r.Origin()), outage.To.Sub(r.Origin())})
	}
	return e
}

// wait starts its clock again at the end of each outage that it outlasts. What it had waited before the outage began still counts, if that is longer.
func (e excuses) wait(from, to time.Duration) (longest Seconds) {
	for _, outage := range e {
		if from < outage.to && outage.to <= to {
			longest, from = max(longest, between(from, outage.from)), outage.to
		}
	}
	return max(longest, between(from, to))
}

// worstFinal returns the waits of the stretch of sends with the highest p99, and its first second.
func (t *tally) worstFinal() (worst Spread, at int) {
	if len(t.excusedFinal) == 0 {
		return Spread{}, 0
	}
	end := slices.Max(slices.Collect(maps.Keys(t.excusedFinal))) + 1
	for first := 0; first <= max(end-worstSeconds, 0); first++ {
		var stretch waits
		for second := first; second < first+worstSeconds; second++ {
			if w := t.excusedFinal[second]; w != nil {
				stretch.merge(w)
			}
		}
		if spread := stretch.spread(); first == 0 || spread.P99 > worst.P99 {
			worst, at = spread, first
		}
	}
	return worst, at
}

// finalityPause returns the longest time in which a part's clients heard of no newly final block, of those that began while it was sending.
func (j *judge) finalityPause(r *load.Record) (longest Seconds) {
	if r.Plain || r.Sent == 0 {
		return 0
	}
	excused := j.excusesOf(r)
	lastSend, _ := r.Plan.Due(r.Sent - 1)
	var height chain.Height
	var since time.Duration
	for _, final := range r.Finals {
		if final.Height > height && since <= lastSend {
			longest = max(longest, excused.wait(since, final.Known))
			height, since = final.Height, max(final.Known, 0)
		}
	}
	if since <= lastSend {
		longest = max(longest, excused.wait(since, r.End))
	}
	return longest
}
