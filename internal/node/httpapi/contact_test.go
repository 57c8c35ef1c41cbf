package httpapi

import (
	"bufio"
	"net/http"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

func TestACutOffNodeSendsPayersAwayAndStillAnswersReaders(t *testing.T) {
	n := newTestNode(t)
	paid, held, fresh := n.Pay(0, 1, 5, 0), n.Pay(1, 2, 5, 0), n.Pay(2, 3, 5, 0)
	n.Commit(paid)
	decode[chain.Receipt](t, n.post(held))
	waiting := n.waitFor(n.path(held) + "?wait=committed&timeout=1m")

	n.SetCutOff(true)
	for _, got := range []answer{
		<-waiting, n.do(http.MethodGet, n.path(paid)+"?wait=final", nil),
		n.post(fresh), n.post([]chain.Payment{paid, fresh}), n.do(http.MethodGet, "/readyz", nil),
	} {
		wantRefusal(t, got, 503, api.CodeCutOff, "another node")
	}
	if status := get[api.Status](n, "/v1/status"); !status.CutOff || !status.Ready {
		t.Errorf("the status is %+v", status)
	}
	n.wantStatus(held, chain.StatusPending)
	if got := get[chain.Receipt](n, n.path(paid)+"?wait=committed"); got.Status != chain.StatusCommitted {
		t.Errorf("a wait that is met already got %+v", got)
	}

	n.SetCutOff(false)
	if got := decode[chain.Receipt](t, n.post(fresh)); got.Status != chain.StatusPending {
		t.Errorf("back in contact, got %+v", got)
	}
}

func TestAStreamIsToldOfEachCutOnceAndGoesOn(t *testing.T) {
	n := newTestNode(t)
	open := func() (awaitLine func(want string)) {
		response := must.Get((&http.Client{Timeout: time.Minute}).Get(n.url + "/v1/events")) //nolint:bodyclose // closed by the clean-up
		t.Cleanup(func() { response.Body.Close() })
		lines := bufio.NewScanner(response.Body)
		return func(want string) {
			t.Helper()
			for lines.Scan() && lines.Text() != want && lines.Text() != api.CutOffComment {
			}
			if lines.Text() != want {
				t.Fatalf("got %q, want %q", lines.Text(), want)
			}
		}
	}
	early := open()
	for range 2 {
		n.Commit()
		early("event: block")
		n.SetCutOff(true)
		early(api.CutOffComment)
		open()(api.CutOffComment)
		n.Reset()
		early("event: reset")
		n.SetCutOff(false)
	}
}
