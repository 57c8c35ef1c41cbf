package check

import (
	"math"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/load"
)

// calmDay has 100 payments a second for 1,000 s. Each second's are in a block at its end, which is final half a second later.
func calmDay() *load.Record {
	const rate, length = 100, 1000
	r := &load.Record{Start: time.Unix(1e9, 0), End: (length + 1) * time.Second,
		Plan: load.Plan{Wallets: 1000, Phases: []load.Phase{{Rate: rate}}}}
	for second := range length {
		var batch load.Batch
		height, at := chain.Height(second+1), time.Duration(second+1)*time.Second
		for due, _ := r.Plan.Due(r.Sent); due < at; due, _ = r.Plan.Due(r.Sent) {
			if !r.Plan.Overdraft(r.Sent) {
				batch.Paid = append(batch.Paid, uint32(r.Sent))
			}
			r.Sent++
		}
		r.Batches = append(r.Batches, batch)
		r.Blocks = append(r.Blocks, load.Block{Height: height, Batches: []int{second}, Known: at})
		r.Finals = append(r.Finals, load.Final{Final: api.Final{Height: height}, Known: at + time.Second/2})
	}
	return r
}

// stall puts off what would have become final between two seconds until the later one.
func stall(e *Evidence, from, to time.Duration) {
	for i, final := range e.Parts[0].Record.Finals {
		if final.Known > from*time.Second {
			e.Parts[0].Record.Finals[i].Known = max(final.Known, to*time.Second)
		}
	}
}

func outage(e *Evidence, from, to time.Duration) {
	origin := e.Parts[0].Record.Origin()
	e.Outages = append(e.Outages, Span{origin.Add(from * time.Second), origin.Add(to * time.Second)})
}

func TestWorstFinalWait(t *testing.T) {
	for _, c := range []struct {
		name         string
		worst, pause float64
		spoil        func(*Evidence)
	}{
		{"a calm day", 1.5, 1.5, func(*Evidence) {}},
		{"a stall that the whole run's p99 hides", 6.9, 6.5, func(e *Evidence) { stall(e, 507, 513) }},
		{"a stall of the last sends", 5.9, 5.5, func(e *Evidence) { stall(e, 999, 1004) }},
		{"an outage is timed from its end", 3, 3, func(e *Evidence) { stall(e, 500, 533); outage(e, 500, 530) }},
		{"and so is a drill", 3, 3, func(e *Evidence) {
			stall(e, 500, 533)
			e.Parts[0].Record.AnchorAhead = time.Minute
			e.Parts[0].Record.ProofsHeld = &load.Hold{From: 500 * time.Second, To: 530 * time.Second}
		}},
		{"an outage excuses no wait before it", 8.9, 8.5, func(e *Evidence) { stall(e, 500, 531); outage(e, 508, 530) }},
		{"nor a wait between two", 7, 7, func(e *Evidence) { stall(e, 500, 531); outage(e, 517, 530); outage(e, 500, 510) }},
		{"nor a wait that ends during it", 6.9, 6.5, func(e *Evidence) { stall(e, 507, 513); outage(e, 500, 530) }},
		{"payments that never paid", math.Inf(1), 1.5, func(e *Evidence) {
			batch := &e.Parts[0].Record.Batches[510]
			batch.Paid = batch.Paid[11:]
			outage(e, 500, 530)
		}},
		{"payments that never became final", math.Inf(1), 3.5, func(e *Evidence) { e.Parts[0].Record.Finals = e.Parts[0].Record.Finals[:997] }},
	} {
		evidence := Evidence{Parts: []Part{{Record: calmDay()}}}
		c.spoil(&evidence)
		got := Judge(evidence)
		if (got.WorstFinalP99 != Seconds(c.worst) && !near(got.WorstFinalP99, c.worst)) || !near(got.FinalityPause, c.pause) {
			t.Errorf("%s: the worst wait is %s and the pause %s; want %v and %v", c.name, got.WorstFinalP99, got.FinalityPause, c.worst, c.pause)
		}
	}
}
