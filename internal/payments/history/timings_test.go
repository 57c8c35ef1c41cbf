package history_test

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history/historytest"
)

func TestAPaymentsTimingFollowsItThroughAReset(t *testing.T) {
	const start = chain.Time(1_800_000_000_000)
	c := historytest.New(3, start)
	others, own := c.Pay(2, 1, 5, 0), c.Pay(0, 1, 5, 0)
	want := func(p chain.Payment, wanted *api.Timing) {
		t.Helper()
		got := c.History.Timing(new(must.Get(c.History.Receipt(p.ID(c.ChainID)))))
		if (got == nil) != (wanted == nil) || (got != nil && *got != *wanted) {
			t.Errorf("got %+v, want %+v", got, wanted)
		}
	}
	for range 2 { // a repeat does not restart its clock
		must.Get(c.History.Admit(&own, own.ID(c.ChainID), func() error { return nil }))
		want(own, nil)
		c.Now += 100
	}
	c.Commit(others, own)
	want(own, &api.Timing{Received: start, Committed: start + 200})
	want(others, &api.Timing{Committed: start + 200})

	c.Reset()
	want(own, nil)
	c.Now = start + 900
	c.Carry(1)
	c.Now += 100
	c.Finalize(c.Head().Height)
	want(own, &api.Timing{Received: start, Committed: start + 900, Final: start + 1000})
	if !slices.Equal(c.Waits, []time.Duration{200 * time.Millisecond, time.Second}) {
		t.Errorf("the waits were %v", c.Waits)
	}

	c.Restart()
	want(own, nil)
}
