package cli

import (
	"strings"
	"testing"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/node/home"
)

// A local call to a machine's second address comes from its first, so the node takes it for a stranger's.
func TestACommandGivesTheHomesKeyToANodeAtAPublicAddress(t *testing.T) {
	h, _ := joiner(t)
	for listen, want := range map[string]bool{"203.0.113.9:7000": true, "10.0.0.9:7000": false, "0.0.0.0:7000": false} {
		h.Config.API.Listen = listen
		must.Pass(t, home.WriteConfig(h.Dir, &h.Config))
		if asked := must.Get((&statusCommand{Home: h.Dir}).node()); strings.Contains(asked.url, h.OwnAPIKey()) != want {
			t.Errorf("at %s, the key is sent: %v", listen, !want)
		}
	}
}
