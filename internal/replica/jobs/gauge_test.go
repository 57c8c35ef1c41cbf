package jobs_test

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/jobs"
)

func TestAHungSyncMakesADiskSlowButAPauseDoesNot(t *testing.T) {
	var clock alarm.Alarm
	var job jobs.Job
	gauges, runner := jobs.NewGauges(&clock, func(_ jobs.Lane, given jobs.Job) { job = given })
	expect := func(now chain.Time, slow bool) {
		t.Helper()
		if clock.Set(now); gauges.Disk.Slow() != slow {
			t.Fatalf("at %d ms, slow is %t", now, !slow)
		}
	}
	sync := func() { runner.Run(jobs.Durable, "sync", func() error { return nil }, nil) }

	expect(10_000, false)
	sync()
	expect(20_000, false) // the whole process stood still
	job()()
	expect(21_000, false)

	expect(30_000, false)
	sync()
	expect(30_500, false)
	expect(30_750, true)
	expect(32_000, true)
	job()()
	expect(34_000, true)
	expect(34_001, false)
}

func TestALedgerJobHangsOnlyOnceItMakesNoHeadway(t *testing.T) {
	var clock alarm.Alarm
	gauges, runner := jobs.NewGauges(&clock, func(jobs.Lane, jobs.Job) {})
	clock.Set(10_000)
	runner.Run(jobs.Ledger, "roll back", func() error { return nil }, nil)
	if clock.Set(70_000); gauges.Hung(true) != 0 || gauges.Stuck() != time.Minute {
		t.Errorf("a job that gets on has hung for %s", gauges.Hung(false))
	}
	runner.Run(jobs.Durable, "sync", func() error { return nil }, nil)
	if clock.Set(76_000); gauges.Hung(false) != 6*time.Second || gauges.Hung(true) != 6*time.Second {
		t.Error("the ledger's headway hides a disk that hangs")
	}
}
