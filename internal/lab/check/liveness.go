package check

import "time"

const (
	commitBound = 10 * time.Second
	anchorBound = 2 * time.Minute
)

// checkLiveness holds each reset to the bounds. One that the record ends too soon to settle breaks nothing.
func (j *judge) checkLiveness(resets []Reset) {
	var end time.Time
	for _, part := range j.Parts {
		if ended := part.Record.Origin().Add(part.Record.End); ended.After(end) {
			end = ended
		}
	}
	for _, r := range resets {
		late := func(took Seconds, bound time.Duration) bool {
			limit := j.limit(r.Deadline, bound)
			return took > seconds(limit.Sub(r.Deadline)) && end.After(limit)
		}
		if late(r.FirstCommit, commitBound) {
			j.add(Liveness, "no block of fork %d committed within %s; from the deadline it took %s", r.Fork, commitBound, r.FirstCommit)
		}
		if late(r.Anchored, anchorBound) {
			j.add(Liveness, "fork %d was not anchored within %s; from the deadline it took %s", r.Fork, anchorBound, r.Anchored)
		}
	}
}

// limit returns the end of the first stretch of bound, from a time on, that no outage breaks.
func (j *judge) limit(from time.Time, bound time.Duration) time.Time {
	for _, outage := range j.outages() {
		if outage.From.Before(from.Add(bound)) && outage.To.After(from) {
			from = outage.To
		}
	}
	return from.Add(bound)
}
