package load

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/load/loadtest"
	"harbor.example/kestrel/internal/lab/slow"
)

// refusedRun has sent ten payments of one sender, and node 7 has refused the last with advice.
func refusedRun(habits Habits) *run {
	r := &run{Config: Config{Habits: habits}, agenda: newAgenda(habits, someNodes()), tracker: newTracker(&Record{Sent: 10}, api.Status{})}
	for number := range uint32(10) {
		r.slot(number).order = order{sender: 3, nonce: number}
		r.handOver(number, r.slot(number), 1, time.Hour)
	}
	r.slot(9).node = 7
	advice := &api.Error{Code: api.CodeOverloaded, SendFirst: new(uint64(104)), RetryAfterMS: 800}
	r.refused(&signed{number: 9, payment: chain.Payment{Nonce: 109}}, r.slot(9), advice, 0)
	return r
}

func (r *run) overdueAt(now time.Duration) []uint32 {
	r.agenda.advance(now, r.hedging, r.slot)
	return r.agenda.take(100, r.slot)
}

func TestOnlyACarefulClientDoesAsARefusalSays(t *testing.T) {
	r := refusedRun(Habits{})
	if early := r.overdueAt(700 * time.Millisecond); early != nil {
		t.Errorf("%v went again before the node's time", early)
	}
	if got, first := r.overdueAt(800*time.Millisecond), r.slot(4); !slices.Equal(got, []uint32{4, 9}) || !first.pinned || first.node != 7 {
		t.Errorf("%v went again, and the named one is %+v", got, first)
	}
	if got := refusedRun(Habits{AnyOrder: true}).overdueAt(2 * retryGap); !slices.Equal(got, []uint32{9}) {
		t.Errorf("a client in any order sent %v", got)
	}
}

func TestRetriesInAnyOrderAreShuffledAndWhole(t *testing.T) {
	r := &run{agenda: newAgenda(Habits{AnyOrder: true}, someNodes()), tracker: newTracker(&Record{}, api.Status{})}
	for number := range uint32(100) {
		r.handOver(number, r.slot(number), 0, 0)
		r.slot(number).held = true
	}
	got := r.overdueAt(blockPatience)
	if slices.IsSorted(got) || len(slices.Compact(slices.Sorted(slices.Values(got)))) != 100 {
		t.Errorf("sent %v", got)
	}
}

func TestClientsThatGiveUpLeaveTheirPaymentsUnsettled(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	cluster := loadtest.Start(t, 1)
	cluster.Lie(func(_ int, answer any) {
		if payment, posted := answer.(*chain.Payment); posted {
			*payment = chain.Payment{}
		}
	})
	config := smallLoad(cluster)
	config.GiveUp, config.Drain = time.Millisecond, time.Hour
	record, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	if all := config.Plan.Len(); record.Traffic.GaveUp != all || len(record.Unsettled) != all || record.Traffic.Resends > 0 {
		t.Errorf("%d of %d are unsettled, after %+v", len(record.Unsettled), all, record.Traffic)
	}
}

func TestWalletsWaitAloneBesideAbandonedPayments(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	cluster := loadtest.Start(t, 2)
	config := smallLoad(cluster)
	config.Alone, config.Abandon = 50, 300
	record := mustSettle(t, config)
	if len(record.Alone) < 49 || slices.ContainsFunc(record.Alone, func(a Alone) bool { return a.Answered == Never }) {
		t.Errorf("the wallets that waited had %v", record.Alone)
	}
	if record.Traffic.Abandoned != 600 || cluster.Waiting() < 600 {
		t.Errorf("%d were abandoned, and %d wait", record.Traffic.Abandoned, cluster.Waiting())
	}
}

func TestMostOverdraftsAreJustOverTheBalance(t *testing.T) {
	plan := Plan{Wallets: 9, Senders: 1, Balance: 1e12, OverdraftEvery: 100, Phases: []Phase{{Rate: 9900, For: time.Second}}}
	pen, shopper := newPurse(&Record{Plan: plan}).pen(), newShopper(&plan)
	near, huge := 0, 0
	for i := range plan.Len() {
		written := make([]chain.Payment, 1)
		pen.writeAll(written, []ticket{{shopper.next(i), 0, uint32(i)}})
		p := written[0]
		switch {
		case p.From != pen.addresses.listed[0] || (p.Amount > plan.Balance) != plan.Overdraft(i):
			t.Fatalf("payment %d is %+v", i, p)
		case p.Amount > 2*plan.Balance:
			huge++
		case p.Amount > plan.Balance:
			near++
		}
	}
	if near+huge != 100 || near < 75 || huge == 0 {
		t.Errorf("%d overdrafts are near the balance, and %d huge", near, huge)
	}
}
