package deploy

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/node/httpapi"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// find returns what a pattern's group matches in a file, and fails if that is nothing.
func find(t *testing.T, path, pattern string) (found []string) {
	text, err := os.ReadFile(path)
	must.Pass(t, err)
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(text), -1) {
		found = append(found, match[1])
	}
	if found == nil {
		t.Fatalf("%s has no %s", path, pattern)
	}
	return found
}

func TestAlertsAndDocsNameRealMetrics(t *testing.T) {
	net := devnettest.Start(t, 10*time.Second)
	var served []byte
	for _, url := range []string{net.URLs[0], net.Manifest.Anchor.API} {
		response, err := http.Get(url + "/metrics")
		must.Pass(t, err)
		served = append(served, must.Get(io.ReadAll(response.Body))...)
		must.Pass(t, response.Body.Close())
	}
	for _, path := range []string{"alerts.yml", "../docs/operating.md", "../docs/runbook.md"} {
		for _, name := range find(t, path, `\b(kestrel_[a-z_]+)`) {
			if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `[ {]`).Match(served) {
				t.Errorf("%s names %s, which neither a node nor the anchor serves", path, name)
			}
		}
	}
}

func TestTheRunbookCoversEveryAlertAndWarning(t *testing.T) {
	sections := map[string]bool{}
	for _, heading := range find(t, "../docs/runbook.md", `(?m)^## (.+)$`) {
		sections[strings.ReplaceAll(strings.ToLower(heading), " ", "-")] = true
	}
	links := find(t, "alerts.yml", `runbook: docs/runbook.md#(.+)`)
	if alerts := find(t, "alerts.yml", `alert: (.+)`); len(alerts) != len(links) {
		t.Errorf("%d alerts have %d links", len(alerts), len(links))
	}
	for _, link := range links {
		if !sections[link] {
			t.Errorf("the runbook has no section %s", link)
		}
	}
	for _, code := range append(httpapi.WarningCodes(), httpapi.ConcernCodes()...) {
		find(t, "../docs/runbook.md", "(`"+code+"`)")
	}
}

func TestTheUnitsRunRealCommands(t *testing.T) {
	for unit, refusal := range map[string]string{"kestrel.service": "is not a home", "kestrel-signer.service": "is not a signer's home"} {
		args := strings.Fields(find(t, unit, `ExecStart=\S+ (.+)`)[0])
		args[len(args)-1] = t.TempDir()
		if out, _ := devnettest.Command(t, args...).CombinedOutput(); !strings.Contains(string(out), refusal) {
			t.Errorf("kestrel %v should get as far as reading the home, and says: %s", args, out)
		}
	}
}

// A link leads out of the state directory, which is all that ProtectSystem=strict leaves writable.
func TestTheUnitsLetAHomeLinkToAnotherDisk(t *testing.T) {
	for _, unit := range []string{"kestrel.service", "kestrel-anchor.service", "kestrel-signer.service"} {
		if got := find(t, unit, `(?m)^ProtectSystem=(.+)`); got[0] != "full" {
			t.Errorf("%s has ProtectSystem=%s", unit, got)
		}
	}
}

func TestTheUnitsOutlastAFaultOfAnyLength(t *testing.T) {
	for _, unit := range []string{"kestrel.service", "kestrel-anchor.service", "kestrel-signer.service"} {
		if limit, restart := find(t, unit, `(?m)^StartLimitIntervalSec=(.+)`), find(t, unit, `(?m)^Restart=(.+)`); limit[0] != "0" || restart[0] != "always" {
			t.Errorf("%s has StartLimitIntervalSec=%s and Restart=%s", unit, limit, restart)
		}
	}
}
