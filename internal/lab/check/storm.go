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

// A Storm is how many queries a second the cluster answered round a deadline.
type Storm struct {
	Mean  int `json:"mean_per_s"`
	Least int `json:"least_per_s"`
}

// measureStorm returns nil if there was no storm. A second in which it was not running counts as 0.
func (j *judge) measureStorm(deadline time.Time) *Storm {
	at := deadline.Sub(j.Parts[0].Record.Origin())
	first := int(max(at-stormBefore, 0) / time.Second)
	counts := make([]int, int((at+stormAfter)/time.Second)+1-first)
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
