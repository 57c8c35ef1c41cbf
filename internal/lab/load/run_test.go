package load

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/load/loadtest"
	"harbor.example/kestrel/internal/lab/slow"
)

func smallLoad(cluster *loadtest.Cluster) Config {
	return Config{Nodes: cluster.URLs, Drain: 20 * time.Second,
		Plan: Plan{Seed: 1, Family: "test", Wallets: 500, Balance: loadtest.Balance, Phases: []Phase{{Rate: 400, For: time.Second}}}}
}

// mustSettle runs a load, and wants every payment in exactly one batch, with the result that it was made to have.
func mustSettle(t *testing.T, config Config) *Record {
	t.Helper()
	record, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	counts := make([]int, record.Sent)
	for _, batch := range record.Batches {
		for paid, numbers := range map[bool]Numbers{true: batch.Paid, false: batch.Failed} {
			for _, number := range numbers {
				counts[number]++
				if paid == record.Plan.Overdraft(int(number)) {
					t.Errorf("payment %d has paid=%t", number, paid)
				}
			}
		}
	}
	for number, count := range counts {
		if count != 1 {
			t.Fatalf("payment %d is in %d batches", number, count)
		}
	}
	if record.Sent != config.Plan.Len() || len(record.Unsettled) > 0 {
		t.Fatalf("sent %d of %d, with %d unsettled", record.Sent, config.Plan.Len(), len(record.Unsettled))
	}
	return record
}

func TestASecondLoadGoesOnFromTheFirstOnesNonces(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	config := smallLoad(loadtest.Start(t, 2))
	config.Storm = 200
	mustSettle(t, config)
	if record := mustSettle(t, config); record.Traffic.Queries["200"] == 0 {
		t.Errorf("the storm got no answers: %v", record.Traffic.Queries)
	}
}

func TestClientsGetRoundBadNodes(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	cluster := loadtest.Start(t, 5)
	cluster.Lie(func(node int, answer any) {
		if payment, posted := answer.(*chain.Payment); posted && node == 0 && payment.Reference%100 == 0 {
			*payment = chain.Payment{}
		} else if posted && node == 1 {
			*payment = chain.Payment{}
		} else if outcomes, ok := answer.(*[]api.Outcome); ok && node == 1 {
			for i := range *outcomes {
				(*outcomes)[i].Error = &api.Error{Code: api.CodeOverloaded}
			}
		}
	})
	time.AfterFunc(lead+300*time.Millisecond, func() { cluster.Kill(2); cluster.Kill(3) })
	config := smallLoad(cluster)
	config.Plain = true
	traffic := mustSettle(t, config).Traffic
	if traffic.Refusals["overloaded"] == 0 || traffic.Refusals["unreachable"] == 0 || traffic.Resends == 0 {
		t.Errorf("the faults left no trace: %+v", traffic)
	}
}

func TestACutOffNodeIsShunnedOnItsStreamsWordUntilItsStatusClears(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	var asked atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/events" {
			fmt.Fprint(w, api.CutOffComment, "\n\n")
			return
		}
		// The stream's opening asks once, and then come the health checks.
		fmt.Fprintf(w, `{"ready": true, "cut_off": %t}`, asked.Add(1) <= 2)
	}))
	defer node.Close()
	urls := []string{node.URL, loadtest.Start(t, 1).URLs[0]}
	r := &run{client: NewClient(), roster: newRoster(urls, false), before: api.Status{Height: math.MaxInt32},
		tracker: newTracker(&Record{Start: time.Now()}, api.Status{}), agenda: newAgenda(Habits{}, someNodes())}
	r.agenda.watch(0, r.slot(0), time.Hour)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer r.tasks.Wait()
	defer cancel()
	r.tasks.Go(func() { r.watch(ctx) })
	for _, want := range []bool{true, false} {
		for r.roster.shunned(0) != want {
			if !pause(ctx, time.Millisecond) {
				t.Fatalf("shunned never became %t", want)
			}
		}
	}
	if asked.Load() < 3 {
		t.Error("the node was trusted while it still said that it was cut off")
	}
	r.with(func() {
		if r.agenda.advance(r.now(), r.hedging, r.slot); len(r.agenda.takeStranded(strandedPerNode, r.slot)) != 1 {
			t.Error("the payment that the node held did not become overdue")
		}
	})
}

func TestCarriedReceiptsAreAskedForByID(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for _, stale := range []int{0, 4 * trailers} {
		cluster := loadtest.Start(t, 2)
		cluster.Hold()
		lies := 0
		cluster.Lie(func(_ int, answer any) {
			// The first answers, more than the trails can use up, still name the old fork.
			if receipt, ok := answer.(*chain.Receipt); ok && receipt.Fork == 1 && lies < stale {
				lies++
				receipt.Fork = 0
			}
		})
		config := smallLoad(cluster)
		config.Resend, config.Respend = 20, 10
		config.Progress = func(p Progress) {
			if p.Fork == 0 && p.Committed == config.Plan.Len() {
				cluster.Reset()
			}
		}
		record := mustSettle(t, config)
		var probes []Probe
		for _, block := range record.Blocks {
			if block.Probe != nil {
				probes = append(probes, *block.Probe)
			}
		}
		if len(probes) != 1 || probes[0].Asked < record.Sent/2 || (probes[0].Late > 0) != (stale > 0) || probes[0].Agreed == Never {
			t.Errorf("with %d stale receipts, the probes are %+v", stale, probes)
		}
		if record.Traffic.Respends != 10 {
			t.Errorf("%d nonces were respent, want 10", record.Traffic.Respends)
		}
	}
}

func TestLostPaymentsAreNamed(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	cluster := loadtest.Start(t, 1)
	cluster.Lie(func(_ int, answer any) {
		if payment, posted := answer.(*chain.Payment); posted {
			*payment = chain.Payment{}
		}
	})
	config := smallLoad(cluster)
	config.Drain = time.Millisecond
	if record, err := Run(t.Context(), config); err != nil || len(record.Unsettled) != config.Plan.Len() {
		t.Fatalf("want every payment unsettled, got %d, %v", len(record.Unsettled), err)
	}
}

func TestRunSaysWhyItEnded(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	cluster := loadtest.Start(t, 1)
	config := smallLoad(cluster)
	config.Plan.Phases[0].For = 0
	ctx, cancel := context.WithCancel(t.Context())
	config.Progress = func(Progress) { cancel() }
	if record, err := Run(ctx, config); !errors.Is(err, context.Canceled) || record == nil {
		t.Errorf("an interrupted load must give its record and the cause, got %v", err)
	}
	cluster.Kill(0)
	if _, err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), "none of the 1 nodes is ready") {
		t.Errorf("got %v", err)
	}
}
