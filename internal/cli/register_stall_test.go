package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/node/httpapi"
)

func TestRegisterSaysThatProofsAreStalled(t *testing.T) {
	h, _ := joiner(t)
	for lastProof, want := range map[chain.Time]bool{1000: true, 59_000: false} {
		overview := httpapi.Overview{Now: 60_000, CheckpointTime: lastProof}
		overview.Warnings = overview.Warn()
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(overview) }))
		t.Cleanup(node.Close)
		h.Config.API.Listen = node.Listener.Addr().String()
		must.Pass(t, home.WriteConfig(h.Dir, &h.Config))
		if got := stallNotice(t.Context(), h); strings.Contains(got, "brings a reset") != want {
			t.Errorf("with the last proof at %d it says %q", lastProof, got)
		}
	}
}
