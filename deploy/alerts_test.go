package deploy

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/node/httpapi"
)

func TestTheAlertRules(t *testing.T) {
	slow.Test(t)
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not on PATH")
	}
	// Whatever fails `kestrel status --check` must, if it lasts, raise exactly one alert.
	cases := fmt.Sprintf("rule_files: [%q]\nevaluation_interval: 10s\ntests:\n", must.Get(filepath.Abs("alerts.yml")))
	for _, code := range httpapi.WarningCodes() {
		cases += fmt.Sprintf(`  - name: %s
    interval: 1m
    input_series: [{series: 'kestrel_warning{code="%[1]s"}', values: 1x6}]
    promql_expr_test: [{expr: 'count(ALERTS{alertstate="firing"})', eval_time: 6m, exp_samples: [{labels: '{}', value: 1}]}]
`, code)
	}
	each := filepath.Join(t.TempDir(), "each.yml")
	must.Pass(t, os.WriteFile(each, []byte(cases), 0o600))
	if out, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "alerts_test.yml", each).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
