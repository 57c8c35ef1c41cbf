package intake

import (
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

func TestAProxyMayBeWrittenAsADualStackSocketLogsIt(t *testing.T) {
	for _, text := range []string{"::ffff:10.0.0.1", "::ffff:10.0.0.1/128", "::ffff:10.0.0.0/120", "::ffff:a00:0/112"} {
		proxies := must.Get(ParseProxies([]string{text}))
		if !proxies.trust(parseAddress("10.0.0.1:80")) || !proxies.trust(parseAddress("[::ffff:10.0.0.1]:80")) || proxies.trust(parseAddress("10.1.0.1:80")) {
			t.Errorf("%s was read as %v", text, proxies)
		}
	}
}
