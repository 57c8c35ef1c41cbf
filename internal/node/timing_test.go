package node

import (
	"bytes"
	"fmt"
	"net/http"
	"regexp"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/release"
)

func TestAPaymentsWaitCanBeExplained(t *testing.T) {
	c := newCluster(t, 1, 0)
	c.protocol = release.Transactions
	c.startAnchor()
	c.start(0)
	await(c, 0, "/v1/status", ready)
	var timing api.Timing
	await(c, 0, "/v1/payments/"+c.payPayroll(0, "wages", 1)[0].ID().String()+"/details", func(d api.Details) bool {
		if d.Timing != nil {
			timing = *d.Timing
		}
		return timing.Final != 0
	})
	if timing.Received == 0 || timing.Received > timing.Committed || timing.Committed > timing.Final || timing.Round == nil || timing.Proposer != c.homes[0].Identity() {
		t.Errorf("its timing is %+v", timing)
	}
	_, metrics := c.call(0, http.MethodGet, "/metrics", nil)
	for _, until := range []string{"committed", "final"} {
		if line := fmt.Sprintf("kestrel_payment_wait_seconds_count{until=%q} 1\n", until); !bytes.Contains(metrics, []byte(line)) {
			t.Errorf("the metrics lack %s", line)
		}
	}
	for _, name := range []string{"votes_total", "turns_total", `sync_seconds_count{folder="signer"}`} {
		if !regexp.MustCompile(`\nkestrel_` + regexp.QuoteMeta(name) + ` [1-9]`).Match(metrics) {
			t.Errorf("%s has not risen", name)
		}
	}
}
