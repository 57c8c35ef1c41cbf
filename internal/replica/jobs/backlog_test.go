package jobs_test

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/jobs"
)

func TestALateJobSwampsANodeForAboutAsLongAgain(t *testing.T) {
	var clock alarm.Alarm
	var job jobs.Job
	backlog, start := jobs.NewBacklog(&clock, func(_ jobs.Lane, given jobs.Job) { job = given })
	expect := func(now chain.Time, swamped bool) {
		t.Helper()
		if clock.Set(now); backlog.Swamped() != swamped {
			t.Fatalf("at %d ms, swamped is %t", now, !swamped)
		}
	}
	run := func(lane jobs.Lane) { jobs.New(start).Run(lane, "work", func() error { return nil }, nil) }

	expect(10_000, false)
	run(jobs.Saving)
	expect(20_000, false)
	run(jobs.Parallel)
	expect(20_499, false)
	job()()
	expect(30_000, false)
	run(jobs.Parallel)
	expect(30_500, true)
	expect(31_000, true)
	job()()
	expect(31_749, true)
	expect(31_750, false)
}
