package httpapi_test

import (
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/node/httpapi"
	"harbor.example/kestrel/internal/replica"
)

func TestWarnings(t *testing.T) {
	const now, second = chain.Time(1_000_000), 1000
	for name, test := range map[string]struct {
		change   func(*httpapi.Overview)
		proofAge chain.Time
		want     string
	}{
		"healthy":                        {func(*httpapi.Overview) {}, 6 * second, ""},
		"a new registration":             {func(o *httpapi.Overview) { o.Deadline = o.EpochEnds + 60*second }, second, ""},
		"one in its last epoch":          {func(o *httpapi.Overview) { o.Deadline = o.EpochEnds }, second, "deadline_near"},
		"a new one, and stalled proofs":  {func(o *httpapi.Overview) { o.Deadline = o.EpochEnds + 60*second }, 13 * second, "deadline_near not_anchoring"},
		"in mid-reset":                   {func(o *httpapi.Overview) { o.Fork = 1 }, second, "resetting no_quorum"},
		"a second deadline in mid-reset": {func(o *httpapi.Overview) { o.Fork, o.Deadline = 1, o.EpochEnds }, second, "resetting deadline_near no_quorum"},
		"a view that lags":               {func(o *httpapi.Overview) { o.EpochEnds = now - 4*second }, second, ""},
		"no anchor":                      {func(o *httpapi.Overview) { o.EpochEnds = now - 7*second }, second, "anchor_silent"},
		"exactly two-thirds":             {func(o *httpapi.Overview) { o.StakeByFork[0] = 200 }, second, "no_quorum"},
		"cut off":                        {func(o *httpapi.Overview) { o.CutOff = true }, second, "cut_off"},
		"waiting, with evidence":         {func(o *httpapi.Overview) { o.Waiting, o.Evidence = "x", 1 }, second, "waiting double_signing"},
	} {
		o := httpapi.Overview{Now: now, Status: replica.Status{EpochEnds: now + 30*second, TotalStake: 300, StakeByFork: map[chain.Fork]chain.Stake{0: 201}}}
		test.change(&o)
		var codes []string
		for _, warning := range o.Warn(now - test.proofAge) {
			codes = append(codes, warning.Code)
		}
		if got := strings.Join(codes, " "); got != test.want {
			t.Errorf("%s: got %q, want %q", name, got, test.want)
		}
	}
}
