package check

import (
	"slices"
	"time"
)

// A storm is measured over the whole seconds that touch this window round a deadline.
const (
	stormBefore = 2 * time.Second
	stormAfter  = 10 * time.Second
)

// A Storm is how many queries a second the cluster answered.
type Storm struct {
	Mean  int `json:"mean_per_s"`
	Least int `json:"least_per_s"`
}

func (j *judge) measureStorm(deadline time.Time) *Storm {
	at := deadline.Sub(j.Parts[0].Record.Origin())
	return j.stormIn(int(max(at-stormBefore, 0)/time.Second), int((at+stormAfter)/time.Second))
}

// wholeStorm is over every whole second of sending but the first, which also counts the answers that came before it.
func (j *judge) wholeStorm() *Storm {
	lead := j.Parts[0].Record
	end, _ := lead.Plan.Due(max(lead.Sent-1, 0))
	return j.stormIn(1, max(int(end/time.Second)-1, 1))
}

// stormIn returns nil if there was no storm. A second in which it was not running counts as 0.
func (j *judge) stormIn(first, last int) *Storm {
	counts := make([]int, last+1-first)
	stormed, total := false, 0
	for _, part := range j.Parts {
		for second, count := range part.Record.Answered {
			stormed = true
			middle := time.Duration(second)*time.Second + time.Second/2
			if i := j.secondOf(part.Record)(middle) - first; i >= 0 && i < len(counts) {
				counts[i] += count
				total += count
			}
		}
	}
	if !stormed {
		return nil
	}
	return &Storm{Mean: total / len(counts), Least: slices.Min(counts)}
}
