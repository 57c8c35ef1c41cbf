package scenario

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/internal/lab/check"
)

// A Report is the verdict on the promises, and on what the scenario itself expected.
type Report struct {
	Scenario string `json:"scenario"`
	// Passed says that the promises held and nothing is Unmet.
	Passed bool `json:"passed"`
	*check.Report
	Alarms
	Unmet []string `json:"unmet"`
	// Notes say where the run departed from the file.
	Notes []string `json:"notes"`
	// Splits give, for each reset, how long neither fork had a quorum.
	Splits []check.Seconds `json:"splits_s"`
	// ReplayAfterStart is the time from the last start step until the last rolled-back payment had committed again, if that came later.
	ReplayAfterStart check.Seconds `json:"replay_after_start_s"`
	// HostileRun is the most turns in a row that corrupted nodes had as proposers.
	HostileRun int `json:"longest_hostile_run"`
	// FinalityPauses give, for each expect-finality step, the longest time in which no block became final.
	FinalityPauses []check.Seconds `json:"finality_pauses_s,omitempty"`
	// Payouts is nil unless the scenario has some, and each was paid exactly once.
	Payouts *PayoutFigures `json:"payouts,omitempty"`
	// Money is nil unless the scenario moves some, and the books balanced.
	Money *MoneyFigures `json:"money,omitempty"`
	// Closing is nil unless the chain closed, and all was paid out.
	Closing *ClosingFigures `json:"closing,omitempty"`
	// Crashes counts the kills of crash-loop steps.
	Crashes  int64   `json:"crash_loop_kills"`
	Timeline []Event `json:"timeline"`
}

// An Event is a step or milestone, timed from the start of the timeline.
type Event struct {
	At   check.Seconds `json:"at_s"`
	Text string        `json:"text"`
}

// Summary is the report for people.
func (r *Report) Summary() string {
	var b strings.Builder
	b.WriteString(r.Report.Summary())
	line := func(label, text string) { fmt.Fprintf(&b, "%-14s%s\n", label, text) }
	line("Alarms", fmt.Sprintf("%d failed rounds in %d blocks, %d elections, %d resets", r.FailedRounds, r.Blocks, r.Elections, len(r.Resets)))
	if r.ReplayAfterStart > 0 {
		line("Replay", fmt.Sprintf("it ended %s after the last start", r.ReplayAfterStart))
	}
	if len(r.FinalityPauses) > 0 {
		line("Finality", fmt.Sprintf("it paused for %s at most", slices.Max(r.FinalityPauses)))
	}
	if p := r.Payouts; p != nil {
		line("Payouts", fmt.Sprintf("%d orders paid once each, by %d calls and through %d crashes of workers; %d were rolled back", p.Orders, p.Calls, p.Crashes, p.RolledBack))
	}
	if m := r.Money; m != nil {
		line("Money", fmt.Sprintf("%d customers deposited %d and claimed %d, and the books balance; %d of them spanned a reset", m.Customers, m.Deposited, m.Claimed, m.AcrossReset))
	}
	if r.HostileRun > 0 {
		line("Hostile", fmt.Sprintf("the longest run of turns was %d", r.HostileRun))
	}
	for _, note := range r.Notes {
		line("Note", note)
	}
	for _, unmet := range r.Unmet {
		line("UNMET", unmet)
	}
	verdict := "FAILED"
	if r.Passed {
		verdict = "passed"
	}
	line("Scenario", fmt.Sprintf("%s %s; %d signed votes and proposals checked", r.Scenario, verdict, r.Votes))
	return b.String()
}

func (r *run) print(line string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintln(r.Out, line)
}

// say prints an event and adds it to the report.
func (r *run) say(text string) {
	event := Event{At: check.Seconds(time.Since(r.started).Seconds()), Text: text}
	r.print(fmt.Sprintf("%6.1f s  » %s", float64(event.At), text))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Timeline = append(r.report.Timeline, event)
}

// unmet fails the scenario with err, unless it is nil.
func (r *run) unmet(err error) {
	if err == nil {
		return
	}
	r.print("UNMET " + err.Error())
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Unmet = append(r.report.Unmet, err.Error())
}
