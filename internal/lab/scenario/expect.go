package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/lab/check"
)

// Expect is the [expect] table: what must be true besides the promises. Its
// minimums show that the faults had the effect that the scenario is about.
type Expect struct {
	Resets                *uint32           `toml:"resets"`
	MinBlocksDiscarded    int               `toml:"min_blocks_discarded"`
	MinRolledBack         int               `toml:"min_payments_rolled_back"`
	MinSplit              tomlfile.Duration `toml:"min_split"`
	MinReplayP99          tomlfile.Duration `toml:"min_replay_p99"`
	MinRespends           int               `toml:"min_respends"`
	MinRaced              int               `toml:"min_raced"`
	MinRenewals           int               `toml:"min_renewals"`
	MinJobsRolledBack     int               `toml:"min_jobs_rolled_back"`
	MinCapturesRolledBack int               `toml:"min_captures_rolled_back"`
	MinRacesSplit         int               `toml:"min_races_split"`
	MinTurnsMissed        int               `toml:"min_turns_missed"`
	MinStorm              int               `toml:"min_storm"`
	MinCommittedRate      int               `toml:"min_committed_rate"`
	MaxWorstFinal         tomlfile.Duration `toml:"max_worst_final"`
	MaxFinalityPause      tomlfile.Duration `toml:"max_finality_pause"`
	MaxResetWait          tomlfile.Duration `toml:"max_reset_wait"`
	PerHostileTurn        tomlfile.Duration `toml:"per_hostile_turn"`
	MaxReplayAfterStart   tomlfile.Duration `toml:"max_replay_after_start"`
	MaxSteadyP99          tomlfile.Duration `toml:"max_steady_p99"`
	MaxRecovery           tomlfile.Duration `toml:"max_recovery"`
	MaxAloneP99           tomlfile.Duration `toml:"max_alone_p99"`
	MaxOvertaken          tomlfile.Duration `toml:"max_overtaken"`
	MaxMemory             tomlfile.Size     `toml:"max_memory"`
	MaxGrowth             tomlfile.Size     `toml:"max_growth"`
	Fallback              bool              `toml:"fallback"`
	AllowRevoked          bool              `toml:"allow_revoked"`
	Voting                Nodes             `toml:"voting"`
}

// findings are what a run showed.
type findings struct {
	*Report
	required, signed chain.Fork // the anchor's last fork, and the highest that any node signed for
	uncarried        int        // discarded batches with payments that no later fork lists
	voting           []int
	schedule         []Phase
	turnsMissed      int
	renewals         int
}

// unmet lists the expectations that the findings fall short of.
func (e *Expect) unmet(o findings, size int) (unmet []error) {
	want := func(ok bool, format string, args ...any) {
		if !ok {
			unmet = append(unmet, fmt.Errorf(format, args...))
		}
	}
	within := func(wait check.Seconds, limit tomlfile.Duration) bool {
		return limit.Duration == 0 || float64(wait) <= limit.Seconds()
	}
	if o.Sent == 0 || o.Votes == 0 {
		return []error{errors.New("no payment was sent or no vote was seen, so nothing was checked")}
	}
	want(o.signed <= o.required, "a node signed for fork %d, but the anchor never went past fork %d", o.signed, o.required)
	if e.Resets != nil {
		want(o.required == chain.Fork(*e.Resets), "expected %d resets, got %d", *e.Resets, o.required)
	}
	want(o.Lost <= o.Traffic.GaveUp || e.AllowRevoked, "%d payments that could have paid never did", o.Lost)
	want(within(o.WorstFinalP99, e.MaxWorstFinal), "the worst final wait was %s, over %s", o.WorstFinalP99, e.MaxWorstFinal)
	want(o.Proved.Verified > 0 || e.MaxWorstFinal.Duration == 0, "no final receipt was verified by its proof")
	want(within(o.FinalityPause, e.MaxFinalityPause), "finality paused for %s, over %s", o.FinalityPause, e.MaxFinalityPause)
	want(within(o.SteadyP99, e.MaxSteadyP99), "the steady p99 was %s, over %s", o.SteadyP99, e.MaxSteadyP99)
	want(within(o.ReplayAfterStart, e.MaxReplayAfterStart), "the replay ended %s after the last start, over %s", o.ReplayAfterStart, e.MaxReplayAfterStart)
	want(o.CommittedPerS >= float64(e.MinCommittedRate), "%.0f payments committed a second, fewer than %d", o.CommittedPerS, e.MinCommittedRate)
	for i, phase := range o.schedule {
		var committed float64
		if i < len(o.Phases) {
			committed = o.Phases[i].CommittedPerS
		}
		want(committed >= float64(phase.MinCommittedRate), "%.0f payments committed a second in phase %d, fewer than %d", committed, i+1, phase.MinCommittedRate)
	}
	// A figure that was not measured can't be within its limit.
	recovery, alone, overtaken := check.Forever, check.Forever, check.Forever
	if o.Recovery != nil {
		recovery = *o.Recovery
	}
	if o.Alone.Payments > 0 {
		alone = o.Alone.P99
	}
	if o.Openings != nil {
		overtaken = o.Openings.Overtaken.Max
	}
	want(within(recovery, e.MaxRecovery), "recovery from the burst took %s, over %s", recovery, e.MaxRecovery)
	want(within(alone, e.MaxAloneP99), "the p99 of payments sent alone was %s, over %s", alone, e.MaxAloneP99)
	want(within(overtaken, e.MaxOvertaken), "payments to new accounts were overtaken by ones %s younger, over %s", overtaken, e.MaxOvertaken)
	peak := o.Resources.MemoryMB.Max
	want(e.MaxMemory == 0 || (peak > 0 && peak*1e6 <= float64(e.MaxMemory)), "a validator's memory peaked at %.0f MB, where the limit is %.0f MB", peak, float64(e.MaxMemory)/1e6)
	if err := o.Growth.Within(int64(e.MaxGrowth)); err != nil {
		unmet = append(unmet, err)
	}
	want(o.Traffic.Respends >= e.MinRespends, "%d nonces were respent, fewer than %d", o.Traffic.Respends, e.MinRespends)
	want(o.Traffic.Raced >= e.MinRaced, "%d respends came before their payment was back, fewer than %d", o.Traffic.Raced, e.MinRaced)
	want(o.renewals >= e.MinRenewals, "%d orders were renewed, fewer than %d", o.renewals, e.MinRenewals)
	jobs := cmp.Or(o.Jobs, &check.Jobs{})
	want(jobs.Unended == 0, "%d jobs never ended", jobs.Unended)
	want(jobs.Begun == 0 || jobs.Proved > 0, "no transaction was verified by its proof")
	want(jobs.Reverted >= e.MinJobsRolledBack, "%d of the jobs' transactions were rolled back, fewer than %d", jobs.Reverted, e.MinJobsRolledBack)
	want(jobs.CapturesReverted >= e.MinCapturesRolledBack, "%d captures were rolled back, fewer than %d", jobs.CapturesReverted, e.MinCapturesRolledBack)
	want(jobs.RacesSplit >= e.MinRacesSplit, "%d revocations came among their thief's payments, fewer than %d", jobs.RacesSplit, e.MinRacesSplit)
	want(o.turnsMissed >= e.MinTurnsMissed, "%d of the awaited turns had no proposal, fewer than %d", o.turnsMissed, e.MinTurnsMissed)
	// The checks of each reset would otherwise pass for want of one.
	want(len(o.Resets) >= int(o.required), "only %d of %d resets came while the load was watching", len(o.Resets), o.required)
	want(o.HostileRun > 0 || e.PerHostileTurn.Duration == 0, "no hostile node had a turn")
	maxWait := tomlfile.Duration{Duration: e.MaxResetWait.Duration + time.Duration(o.HostileRun)*e.PerHostileTurn.Duration}
	discarded, rolledBack := 0, 0
	for _, reset := range o.Resets {
		discarded, rolledBack = max(discarded, reset.BlocksDiscarded), max(rolledBack, reset.PaymentsRolledBack)
		want(reset.ReceiptsRevoked == 0 || e.AllowRevoked, "fork %d revoked %d receipts", reset.Fork, reset.ReceiptsRevoked)
		want(float64(reset.ReplayP99) >= e.MinReplayP99.Seconds(), "the carry of fork %d was over in %s, sooner than %s", reset.Fork, reset.ReplayP99, e.MinReplayP99)
		answered := cmp.Or(reset.Storm, &check.Storm{}).Least
		want(answered >= e.MinStorm, "in one second round the deadline of fork %d only %d queries were answered, fewer than %d", reset.Fork, answered, e.MinStorm)
		want(within(reset.Wait, maxWait), "the reset wait of fork %d was %s, over %s", reset.Fork, reset.Wait, maxWait)
	}
	if len(o.Resets) == 0 {
		answered := cmp.Or(o.Storm, &check.Storm{}).Least
		want(answered >= e.MinStorm, "in one second only %d queries were answered, fewer than %d", answered, e.MinStorm)
	}
	want(discarded >= e.MinBlocksDiscarded, "%d blocks were discarded, fewer than %d", discarded, e.MinBlocksDiscarded)
	want(rolledBack >= e.MinRolledBack, "%d payments were rolled back, fewer than %d", rolledBack, e.MinRolledBack)
	longest := slices.Max(append(slices.Clone(o.Splits), 0))
	want(time.Duration(longest*1e9) >= e.MinSplit.Duration, "neither fork had a quorum for only %s, less than %s", longest, e.MinSplit)
	want(o.uncarried > 0 || !e.Fallback, "every discarded batch was carried, so the fallback was not used")
	want(!e.Voting.given() || slices.Equal(o.voting, e.Voting.among(size)),
		"nodes %q were voting at the end, not %q", Nodes{indexes: o.voting}, e.Voting)
	return unmet
}
