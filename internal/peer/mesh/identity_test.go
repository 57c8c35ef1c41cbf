package mesh

import (
	"crypto/tls"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

// The first release's hello is shorter. Were it read, the node would report that its key is in use elsewhere.
func TestTheFirstReleaseIsRefusedBeforeItsHello(t *testing.T) {
	t.Parallel()
	n := startNode(t, keys.Generate())
	n.want()
	config := must.Get(tlsConfig(Identity(keys.Generate())))
	config.NextProtos = []string{"kestrel/1"}
	conn, err := (&tls.Dialer{Config: config}).DialContext(t.Context(), "tcp", n.address())
	if err == nil {
		conn.Close()
	}
	if err == nil || !strings.Contains(err.Error(), "no application protocol") {
		t.Fatalf("the handshake gave %v, want a refusal of the protocol", err)
	}
}
