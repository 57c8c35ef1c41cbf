package cli_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/cli"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

func TestANodesAnswerWithChangedDigitsIsRefused(t *testing.T) {
	t.Parallel()
	behind := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(devnettest.Start(t, time.Minute).URLs[0])))
	behind.ModifyResponse = func(answer *http.Response) error {
		answer.Body = io.NopCloser(strings.NewReader(strings.ReplaceAll(string(must.Get(io.ReadAll(answer.Body))), `"fork":0`, `"fork":7`)))
		return nil
	}
	gateway := httptest.NewServer(behind)
	defer gateway.Close()
	if cli.Main([]string{"status", "--node", gateway.URL}) == 0 {
		t.Error("it believed the gateway")
	}
}
