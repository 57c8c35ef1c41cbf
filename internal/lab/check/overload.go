package check

import (
	"slices"
	"sort"
	"time"

	"harbor.example/kestrel/internal/lab/load"
)

const (
	// A chain has recovered once its p99 is within normalWait, if the load went on for provenFor seconds to show it.
	normalWait = 2 * time.Second
	provenFor  = 5
)

// recovery is the time from the end of the last burst to the first second whose payments have a
// normal p99, as do all later ones together. A burst is a phase faster than the last. With none, it is nil.
func (t *tally) recovery(phases []load.Phase) *Seconds {
	var elapsed, burstEnd time.Duration
	for _, phase := range phases {
		elapsed += phase.For
		if phase.Rate > phases[len(phases)-1].Rate {
			burstEnd = elapsed
		}
	}
	if burstEnd == 0 {
		return nil
	}
	last := 0
	for second := range t.first {
		last = max(last, second)
	}
	took, late, all := Forever, 0, 0
	for second := last; second >= int(burstEnd/time.Second); second-- {
		w := t.first[second]
		if w == nil {
			continue
		}
		over := w.over(normalWait)
		late, all = late+over, all+w.all
		if 100*over <= w.all && 100*late <= all && second+provenFor <= last {
			took = between(burstEnd, time.Duration(second)*time.Second)
		}
	}
	return &took
}

// measureAlone gives the waits of the wallets that posted one payment and waited, to the receipt that they were given.
func (j *judge) measureAlone() Spread {
	var all waits
	for _, part := range j.Parts {
		for _, payment := range part.Record.Alone {
			if plan := &part.Record.Plan; !plan.Overdraft(int(payment.Number)) {
				due, _ := plan.Due(int(payment.Number))
				all.add(between(due, payment.Answered))
			}
		}
	}
	return all.spread()
}

// Openings are the waits of payments to new accounts, by who paid.
type Openings struct {
	Rich     Spread `json:"rich"`
	Ordinary Spread `json:"ordinary"`
	// Overtaken is, for each ordinary payer's, how much younger the youngest opening was that paid before it. In order of age it is near 0.
	Overtaken Spread `json:"overtaken"`
}

func (j *judge) measureOpenings() *Openings {
	type opening struct {
		due, paid time.Duration
		ordinary  bool
	}
	var rich, ordinary, overtaken waits
	for _, part := range j.Parts {
		var openings []opening
		paid := j.firstPaid[part.Record]
		eachValid(part.Record, func(i int, due time.Duration, _ int) {
			if opener := part.Record.Plan.Opener(i); opener != load.NoOpener {
				openings = append(openings, opening{due, paid[i], opener == load.OrdinaryOpener})
			}
		})
		// soonest[k] is the first time at which opening k or a younger one paid.
		soonest, least := make([]time.Duration, len(openings)), load.Never
		for k, o := range slices.Backward(openings) {
			least = min(least, o.paid)
			soonest[k] = least
		}
		for _, o := range openings {
			if !o.ordinary {
				rich.add(between(o.due, o.paid))
				continue
			}
			ordinary.add(between(o.due, o.paid))
			youngest := sort.Search(len(soonest), func(k int) bool { return soonest[k] >= o.paid }) - 1
			overtaken.add(between(o.due, openings[max(youngest, 0)].due))
		}
	}
	if rich.all+ordinary.all == 0 {
		return nil
	}
	return &Openings{rich.spread(), ordinary.spread(), overtaken.spread()}
}
