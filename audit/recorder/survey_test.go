package recorder

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
	"harbor.example/audit/testnet"
)

// farNodes stands in for the network. It answers each call after a round trip of simulated time.
type farNodes func(path string) (status int, body string)

func (answer farNodes) RoundTrip(request *http.Request) (*http.Response, error) {
	if !Sleep(request.Context(), 140*time.Millisecond) {
		return nil, request.Context().Err()
	}
	status, body := answer(request.URL.Path)
	header := http.Header{"Retry-After": {"1"}}
	if !strings.Contains(body, "uncovered") {
		header.Set("Kestrel-Covers", fmt.Sprintf("chain=%v fork=0 first=1 final=9 height=12 cut_off=false", spec.Hash{}))
	}
	return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(body)), Header: header}, nil
}

func allFinal(path string) (int, string) {
	if id, ok := strings.CutPrefix(path, "/v1/payments/"); ok {
		return http.StatusOK, fmt.Sprintf(`{"id": %q, "status": "final"}`, id)
	}
	return http.StatusOK, "{}"
}

func refuse(status int, code string) (int, string) {
	return status, fmt.Sprintf(`{"error": {"code": %q}}`, code)
}

func afterRun(t *testing.T, nodes, blocks, payments int, network farNodes) *Recorder {
	original := client.Transport
	client.Transport = network
	t.Cleanup(func() { client.Transport = original })
	r := &Recorder{Net: &testnet.Net{}, log: &spec.Log{}}
	r.log.Checkpoint.Height = uint64(blocks)
	for range nodes {
		r.Net.Nodes = append(r.Net.Nodes, testnet.Node{API: "http://node.invalid"})
		r.polls = append(r.polls, record.Poll{Up: true, Ready: true, FinalHeight: uint64(blocks)})
	}
	for i := range maxWallets {
		r.wallets = append(r.wallets, spec.Wallet("test", i))
	}
	for i := range payments {
		r.record.Sent = append(r.record.Sent, spec.Payment{Nonce: uint64(i)})
	}
	return r
}

func survey(t *testing.T, r *Recorder, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	return r.Survey(ctx)
}

func TestSurveyOfFortyFarNodesTakesUnderAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodes, blocks, payments = 40, 1000, 200_000
		r := afterRun(t, nodes, blocks, payments, allFinal)
		if err := survey(t, r, time.Minute); err != nil || !r.record.Survey.Finished {
			t.Fatal(err, r.record.Survey)
		}
		got := [3]int{len(r.record.Blocks), len(r.record.Accounts), len(r.record.Receipts)}
		if want := [3]int{nodes * blocks, nodes * maxWallets, payments}; got != want {
			t.Errorf("%v blocks, balances and receipts; want %v", got, want)
		}
	})
}

func TestSurveyThatRunsOutOfTimeSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := afterRun(t, 2, 10, 10_000, allFinal)
		if err := survey(t, r, 5*time.Second); err == nil || r.record.Survey.Finished {
			t.Error(err, r.record.Survey)
		}
	})
}

func TestSurveyAsksAgainAfterATemporaryRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls atomic.Int64
		r := afterRun(t, 2, 100, 0, func(path string) (int, string) {
			if calls.Add(1)%3 == 0 {
				return refuse(http.StatusTooManyRequests, "overloaded")
			}
			return allFinal(path)
		})
		if err := survey(t, r, time.Minute); err != nil || len(r.record.Blocks) != 200 || len(r.record.Surprises) > 0 {
			t.Error(err, len(r.record.Blocks), r.record.Surprises)
		}
	})
}

func TestUndocumentedAnswersAreSurprises(t *testing.T) {
	whole := fmt.Sprintf(`{"evidence": 0, "recovering": false, "cut_off": false, "node": "%v"}`, spec.Hash{})
	for name, c := range map[string]struct {
		network   farNodes
		surprised bool
	}{
		"an overview":            {func(string) (int, string) { return 200, whole }, false},
		"one that lacks a field": {func(string) (int, string) { return 200, `{"evidence": 0, "recovering": false}` }, true},
		"no Kestrel-Covers":      {func(string) (int, string) { return 503, `{"error": {"code": "not_ready", "message": "uncovered"}}` }, true},
		"no JSON":                {func(string) (int, string) { return 200, "<html>" }, true},
		"503 cut_off":            {func(string) (int, string) { return refuse(503, "cut_off") }, false},
		"409 cut_off":            {func(string) (int, string) { return refuse(409, "cut_off") }, true},
		"500":                    {func(string) (int, string) { return refuse(500, "internal") }, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := afterRun(t, 1, 0, 0, c.network)
			if r.poll(t.Context(), 0); len(r.record.Surprises) > 0 != c.surprised {
				t.Errorf("%s: surprises %q", name, r.record.Surprises)
			}
		})
	}
}
