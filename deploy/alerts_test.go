package deploy

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/node/httpapi"
)

const oneAlert = `  - name: %[1]s %[2]s
    interval: 1m
    input_series: [{series: '%[1]s{code="%[2]s"}', values: 1x6}]
    promql_expr_test: [{expr: 'count(ALERTS{alertstate="firing"})', eval_time: 6m, exp_samples: [{labels: '{}', value: 1}]}]
`

func TestTheAlertRules(t *testing.T) {
	slow.Test(t)
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not on PATH")
	}
	// Whatever fails `kestrel status --check` must, if it lasts, raise exactly one alert.
	cases := fmt.Sprintf("rule_files: [%q]\nevaluation_interval: 10s\ntests:\n", must.Get(filepath.Abs("alerts.yml")))
	for _, code := range httpapi.WarningCodes() {
		cases += fmt.Sprintf(oneAlert, "kestrel_warning", code)
	}
	for _, code := range api.MemberWarnings() {
		cases += fmt.Sprintf(oneAlert, "kestrel_anchor_warning", code)
	}
	each := filepath.Join(t.TempDir(), "each.yml")
	must.Pass(t, os.WriteFile(each, []byte(cases), 0o600))
	if out, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "alerts_test.yml", each).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
