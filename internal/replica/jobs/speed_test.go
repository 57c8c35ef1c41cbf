package jobs_test

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/jobs"
)

func TestSpeedCountsOnlyTheTimeThatASmallerBatchWouldSave(t *testing.T) {
	var clock alarm.Alarm
	var waiting []jobs.Job
	gauges, runner := jobs.NewGauges(&clock, func(_ jobs.Lane, job jobs.Job) { waiting = append(waiting, job) })
	give := func(lane jobs.Lane) { runner.Run(lane, "work", func() error { return nil }, nil) }
	finish := func(after time.Duration) {
		clock.Set(clock.Now().Add(after))
		waiting[0]()()
		waiting = waiting[1:]
	}
	expect := func(what string, entries int, perSecond uint64) {
		t.Helper()
		if gauges.Speed.Note(entries, gauges.Speed.LastJob()); gauges.Speed.PerSecond() != perSecond {
			t.Errorf("after %s the speed is %d, and should be %d", what, gauges.Speed.PerSecond(), perSecond)
		}
	}
	execute := func(took time.Duration) { give(jobs.Ledger); finish(took) }

	execute(40 * time.Millisecond)
	expect("a small batch", 10, 0)
	execute(2 * time.Second)
	expect("a long batch", 10_000, 5000)
	execute(40 * time.Millisecond)
	expect("another small batch", 10, 5000)
	execute(40 * time.Millisecond)
	expect("a quick batch", 4000, 100_000)

	give(jobs.Ledger)
	give(jobs.Ledger)
	finish(5 * time.Second)
	finish(200 * time.Millisecond)
	expect("a batch that waited for the lane", 10_000, 50_000)

	give(jobs.Durable)
	finish(time.Second)
	execute(2200 * time.Millisecond)
	expect("a batch on a slow disk", 8000, 40_000)
}
