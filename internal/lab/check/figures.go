package check

import (
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/internal/lab/load"
)

// Payments due in this window round a deadline are live. All others are steady.
const (
	liveBefore = 10 * time.Second
	liveAfter  = 60 * time.Second
)

// A tally pools the parts' waits.
type tally struct {
	steady, final, behind waits
	phases                []waits
	// These are by the second in which a payment was due; see Second.
	first, again, excusedFinal map[int]*waits
	lost                       int
}

func addAt(series map[int]*waits, second int, wait Seconds) {
	if series[second] == nil {
		series[second] = &waits{}
	}
	series[second].add(wait)
}

func (j *judge) measure() *Report {
	lead := j.Parts[0].Record
	report := &Report{Wallets: lead.Plan.Wallets, Seed: lead.Plan.Seed, Resets: []Reset{}, Excused: []Outage{}, Votes: len(j.Votes),
		wholeLoad: float64(max(lead.Plan.Parts, 1)) / float64(len(j.Parts))}
	t := &tally{phases: make([]waits, len(lead.Plan.Phases)), first: map[int]*waits{}, again: map[int]*waits{}, excusedFinal: map[int]*waits{}}
	var resets []reset
	for _, r := range j.log.resets {
		if at := r.deadline.Sub(lead.Origin()); at >= 0 && at <= lead.End {
			resets = append(resets, r)
			report.Resets = append(report.Resets, j.measureReset(r, t))
		}
	}
	for _, part := range j.Parts {
		j.measureSteady(part.Record, resets, t)
		report.addPart(part)
		report.FinalityPause = max(report.FinalityPause, j.finalityPause(part.Record))
	}
	report.WorstFinal, report.WorstFinalAt = t.worstFinal()
	report.WorstFinalP99 = report.WorstFinal.P99
	for _, outage := range j.excusesOf(lead) {
		report.Excused = append(report.Excused, Outage{seconds(outage.from), seconds(outage.to)})
	}
	report.Steady, report.Final, report.Lost = t.steady.spread(), t.final.spread(), t.lost
	report.SteadyP99, report.FinalP99 = report.Steady.P99, report.Final.P99
	report.Proved.Behind = t.behind.spread()
	report.Validators = len(j.voters())
	var headline []window
	for i, w := range windows(lead) {
		report.Phases = append(report.Phases, Phase{Rate: lead.Plan.Phases[i].Rate, Warmup: lead.Plan.Phases[i].Warmup, Seconds: seconds(w.to - w.from),
			CommittedPerS: j.throughput([]window{w}), Steady: t.phases[i].spread(), Resources: j.resources([]window{w})})
		if !lead.Plan.Phases[i].Warmup {
			headline = append(headline, w)
		}
	}
	report.CommittedPerS, report.Resources = j.throughput(headline), j.resources(headline)
	report.Series = t.series()
	report.Recovery = t.recovery(lead.Plan.Phases)
	report.Alone, report.Openings = j.measureAlone(), j.measureOpenings()
	report.Storm, report.Growth = j.wholeStorm(), j.growth()
	return report
}

// secondOf returns a function that tells in which second of the whole run a part's payment was due.
func (j *judge) secondOf(r *load.Record) func(due time.Duration) int {
	ahead := r.Origin().Sub(j.Parts[0].Record.Origin())
	return func(due time.Duration) int { return int(max(ahead+due, 0) / time.Second) }
}

func (j *judge) measureSteady(r *load.Record, resets []reset, t *tally) {
	second, excused := j.secondOf(r), j.excusesOf(r)
	var deadlines []time.Duration
	for _, x := range resets {
		deadlines = append(deadlines, x.deadline.Sub(r.Origin()))
	}
	first := paidAt(r, anyBlock, known)
	j.firstPaid[r] = first
	held := paidAt(r, j.survived, known)
	final := paidAt(r, j.survived, func(b *load.Block) time.Duration { return finalAt(r, b) })
	for _, sampled := range r.FinalReceipts {
		if streamed := final[sampled.Number&^load.Respent]; sampled.Asked <= streamed {
			t.behind.add(between(streamed, sampled.Answered))
		}
	}
	eachValid(r, func(i int, due time.Duration, phase int) {
		wait := between(due, first[i])
		if held[i] == load.Never {
			wait = Forever
			t.lost++
		}
		addAt(t.first, second(due), wait)
		addAt(t.excusedFinal, second(due), excused.wait(due, final[i]))
		warmup := r.Plan.Phases[phase].Warmup
		if rolledBack := first[i] < held[i] && held[i] != load.Never; !warmup && !rolledBack {
			t.final.add(between(due, final[i]))
		}
		if slices.ContainsFunc(deadlines, func(deadline time.Duration) bool { return live(due, deadline) }) {
			return
		}
		t.phases[phase].add(wait)
		if !warmup {
			t.steady.add(wait)
		}
	})
}

func live(due, deadline time.Duration) bool {
	return due >= deadline-liveBefore && due <= deadline+liveAfter
}

// finalAt returns when the client first heard that a surviving block was final. With no anchor, every block is.
func finalAt(r *load.Record, b *load.Block) time.Duration {
	if r.Plain {
		return b.Known
	}
	for _, final := range r.Finals {
		if final.Height >= b.Height {
			return max(final.Known, b.Known)
		}
	}
	return load.Never
}

func (j *judge) measureReset(x reset, t *tally) Reset {
	out := Reset{Fork: x.fork, Deadline: x.deadline, At: seconds(x.deadline.Sub(j.Parts[0].Record.Origin())), FirstCommit: Forever, Anchored: Forever}
	out.Storm = j.measureStorm(x.deadline)
	for _, p := range j.log.proofs {
		if p.header.Fork >= x.fork {
			out.Anchored = min(out.Anchored, seconds(p.at.Sub(x.deadline)))
		}
	}
	discarded := func(b *load.Block) bool { return j.discardedBy(b.Fork, b.Height) == x.fork }
	var replays, lives waits
	for _, part := range j.Parts {
		r := part.Record
		deadline, second := x.deadline.Sub(r.Origin()), j.secondOf(r)
		for i := range r.Blocks {
			b := &r.Blocks[i]
			if discarded(b) {
				out.BlocksDiscarded = max(out.BlocksDiscarded, int(b.Height-x.baseHeight()))
			} else if b.Fork >= x.fork {
				out.FirstCommit = min(out.FirstCommit, between(deadline, b.Known))
			}
			if b.Probe != nil && b.Fork == x.fork {
				out.ReceiptsAsked, out.ReceiptsLate = out.ReceiptsAsked+b.Probe.Asked, out.ReceiptsLate+b.Probe.Late
			}
		}
		before := paidAt(r, discarded, known)
		after := paidAt(r, func(b *load.Block) bool { return b.Fork >= x.fork || j.survived(b) }, known)
		held := paidAt(r, j.survived, func(b *load.Block) time.Duration { return b.Known })
		eachValid(r, func(i int, due time.Duration, _ int) {
			if held[i] == load.Never {
				after[i] = load.Never
			}
			if before[i] != load.Never {
				replays.add(between(deadline, after[i]))
				addAt(t.again, second(due), between(max(due, deadline), after[i]))
			}
			if before[i] < deadline && held[i] == load.Never {
				out.ReceiptsRevoked++
			}
			if live(due, deadline) {
				lives.add(between(max(due, deadline), after[i]))
			}
		})
	}
	out.Replay, out.Live = replays.spread(), lives.spread()
	out.PaymentsRolledBack, out.ReplayP99, out.LiveP99 = replays.all, out.Replay.P99, out.Live.P99
	out.Wait, out.Longest = max(out.ReplayP99, out.LiveP99), max(out.Replay.Max, out.Live.Max)
	return out
}

// A window is a stretch of a run, from its start.
type window struct{ from, to time.Duration }

// windows returns when each phase that began was being sent.
func windows(r *load.Record) (phases []window) {
	if r.Sent == 0 {
		return nil
	}
	end, last := r.Plan.Due(r.Sent - 1)
	var from time.Duration
	for _, phase := range r.Plan.Phases[:last] {
		phases = append(phases, window{from, from + phase.For})
		from += phase.For
	}
	return append(phases, window{from, end})
}

// throughput is the rate at which clients first learned that payments paid, from
// block to block inside the windows. So a backlog that clears later does not count.
func (j *judge) throughput(windows []window) (perSecond float64) {
	for _, part := range j.Parts {
		first := j.firstPaid[part.Record]
		var payments, elapsed float64
		for _, w := range windows {
			// A phase's first blocks are partly of the phase before.
			opens, closes := load.Never, time.Duration(0)
			for i := range part.Record.Blocks {
				if at := known(&part.Record.Blocks[i]); at >= w.from+min(2*time.Second, (w.to-w.from)/4) && at <= w.to {
					opens, closes = min(opens, at), max(closes, at)
				}
			}
			if closes <= opens {
				opens, closes = w.from, w.to
			}
			elapsed += (closes - opens).Seconds()
			for _, at := range first {
				if at > opens && at <= closes {
					payments++
				}
			}
		}
		if elapsed > 0 {
			perSecond += payments / elapsed
		}
	}
	return math.Round(perSecond)
}
