package deploy

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/testnet"
)

func TestEveryPanelOfTheDashboardHasData(t *testing.T) {
	if _, err := exec.LookPath("prometheus"); err != nil {
		t.Skip("prometheus is not on PATH")
	}
	t.Parallel()
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	must.Pass(t, json.Unmarshal(must.Get(os.ReadFile("dashboard.json")), &dashboard))
	net := devnettest.Start(t, time.Minute)
	prometheus := scrape(t, net.URLs[0], net.Manifest.Anchor.API)
	must.Get(net.Client(net.URLs[0]).Wallet(devnettest.Wallet(0)).Pay(net.Context, client.Order{Key: client.NewID(), To: devnettest.Wallet(1).Public(), Amount: 1}, client.Committed))
	queries := 0
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries++
			devnettest.Eventually(t, "data for "+target.Expr, func() bool { return hasSeries(prometheus, target.Expr) })
		}
	}
	if queries == 0 || hasSeries(prometheus, "kestrel_no_such_metric") {
		t.Errorf("the check of %d queries can't fail", queries)
	}
}

// scrape starts Prometheus on a node and a member of the anchor, and returns its address.
func scrape(t *testing.T, node, anchor string) string {
	place, _, err := testnet.OnFreePorts(0)
	must.Pass(t, err)
	dir, config := t.TempDir(), "global: {scrape_interval: 1s}\nscrape_configs:\n"
	for job, api := range map[string]string{"kestrel": node, "kestrel-anchor": anchor} {
		config += fmt.Sprintf("  - {job_name: %s, static_configs: [{targets: [%q]}]}\n", job, strings.TrimPrefix(api, "http://"))
	}
	must.Pass(t, os.WriteFile(filepath.Join(dir, "config.yml"), []byte(config), 0o600))
	server := exec.CommandContext(t.Context(), "prometheus", "--config.file", filepath.Join(dir, "config.yml"),
		"--storage.tsdb.path", dir, "--web.listen-address", place.Listen, "--log.level", "warn")
	server.Stderr = t.Output()
	must.Pass(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	return place.Listen
}

func hasSeries(prometheus, query string) bool {
	response, err := http.Get("http://" + prometheus + "/api/v1/query?query=" + url.QueryEscape(query))
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var answer struct{ Data struct{ Result []any } }
	return json.NewDecoder(response.Body).Decode(&answer) == nil && len(answer.Data.Result) > 0
}
