package load

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/slow"
)

// The only node was taken for gone, and is merely slow. Were all posted at once, they would time out together, again and again.
func TestStrandedPaymentsGoOldestFirstAsFastAsNodesAnswer(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const stranded = 3 * strandedPerNode
	posted, answer := make(chan uint64, stranded), make(chan struct{})
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var outcomes []api.Outcome
		for payment := range slices.Chunk(body[:len(body)-len(body)%chain.PaymentSize], chain.PaymentSize) {
			select {
			case posted <- chain.DecodePayment(payment).Nonce:
			case <-r.Context().Done():
			}
			outcomes = append(outcomes, api.Outcome{Receipt: chain.Receipt{Status: chain.StatusPending}})
		}
		select {
		case <-answer:
			_ = json.NewEncoder(w).Encode(api.NewBulkAnswer(outcomes))
		case <-r.Context().Done():
		}
	}))
	defer node.Close()
	record := &Record{Plan: Plan{Family: "test", Wallets: 10, Phases: []Phase{{Rate: 1, For: stranded * time.Second}}}, Start: time.Now()}
	r := &run{Config: Config{Plan: record.Plan, Nodes: []string{node.URL}, Habits: Habits{RetryRate: 1}},
		client: NewClient(), roster: newRoster([]string{node.URL}, false), purse: newPurse(record),
		tracker: newTracker(record, api.Status{}), agenda: newAgenda(Habits{}, someNodes()), requests: make([]atomic.Int32, 1)}
	for number := range uint32(stranded) {
		r.slot(number).nonce = number
		r.agenda.watch(number, r.slot(number), time.Hour)
	}
	r.agenda.hasten(0, r.now(), r.slot)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer r.tasks.Wait()
	defer cancel()
	r.tasks.Go(func() { r.resendAll(ctx) })
	slow := time.After(time.Second)
	for seen := map[uint64]bool{}; len(seen) < stranded; {
		select {
		case nonce := <-posted:
			if seen[nonce] = true; slow != nil && nonce >= strandedPerNode {
				t.Fatalf("payment %d was posted before any was answered", nonce)
			}
		case <-slow:
			slow = nil
			close(answer)
		case <-ctx.Done():
			t.Fatalf("%d of %d were posted", len(seen), stranded)
		}
	}
}
