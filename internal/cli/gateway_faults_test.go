//go:build faults

package cli

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

// A path that loses full packets still carries the probe, so only the call's own limit on silence shows the fault.
func TestRegisterGetsPastAMemberThatAnswersOnlyProbes(t *testing.T) {
	h, token := joiner(t)
	stuck := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/healthz" {
			<-r.Context().Done()
		}
	}))
	defer stuck.Close()
	must.Pass(t, registerAt(t, h, stuck.URL+","+h.Config.Anchor.URL, token))
}
