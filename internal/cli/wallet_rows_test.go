package cli_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

// atRows passes calls to a node, but first asks whether a post of a payroll's rows is to pass.
func atRows(t *testing.T, node string, passes func() bool) string {
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(node)))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		if r.URL.Path == "/v1/payments" && len(body) >= chain.PaymentSize && new(chain.DecodePayment(body[:chain.PaymentSize])).Kind() == chain.KindOrder && !passes() {
			w.WriteHeader(http.StatusBadGateway)
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// losesRows runs a payroll whose seal enters and whose rows are lost, and interrupts it.
func (s shell) losesRows(net *devnettest.Net, command, want string) {
	s.t.Helper()
	var lost atomic.Bool
	var said bytes.Buffer
	node := atRows(s.t, net.URLs[0], func() bool { lost.Store(true); return false })
	run := devnettest.Command(s.t, append(strings.Fields(command), "--devnet", net.Dir, "--key", "wallet.toml", "--node", node)...)
	run.Dir, run.Stdout = s.dir, &said
	must.Pass(s.t, run.Start())
	devnettest.Eventually(s.t, "a post of rows", lost.Load)
	must.Pass(s.t, run.Process.Signal(os.Interrupt))
	if err := run.Wait(); err == nil || !strings.Contains(strings.Join(strings.Fields(said.String()), " "), want) {
		s.t.Errorf("%s gave %v, and does not say %q:\n%s", command, err, want, &said)
	}
}
