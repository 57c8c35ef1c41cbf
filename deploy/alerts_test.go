package deploy

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/node/httpapi"
)

// In oneAlert, one process of two has the code.
const oneAlert = `  - name: %[1]s %[2]s
    interval: 1m
    input_series:
      - {series: '%[1]s{instance="a",code="%[2]s"}', values: 1x11}
      - {series: '%[1]s{instance="b",code="%[2]s"}', values: 0x11}
      - {series: 'up{job="kestrel"}', values: 1x11}
    promql_expr_test: [{expr: 'count(ALERTS{alertstate="firing"})', eval_time: %[3]dm, exp_samples: [{labels: '{}', value: 1}]}]
`

// codes returns all that each metric can have.
func codes() map[string][]string {
	all := map[string][]string{"kestrel_warning": httpapi.WarningCodes(), "kestrel_concern": httpapi.ConcernCodes()}
	for _, code := range api.MemberWarnings() {
		all["kestrel_anchor_warning"] = append(all["kestrel_anchor_warning"], string(code))
	}
	return all
}

var seriesPattern = regexp.MustCompile(`series: '?(\w+)(?:\{([^}]*)\})?'?,`)

// withExtraLabels gives each target labels of its own, and some that all share, as service discovery and relabelling do.
func withExtraLabels(cases string) string {
	instance := regexp.MustCompile(`instance="(\w*)"|$`)
	return seriesPattern.ReplaceAllStringFunc(cases, func(series string) string {
		parts := seriesPattern.FindStringSubmatch(series)
		labels := fmt.Sprintf(`zone="z%s",cluster="c%[1]s",pod_template_hash="h%[1]s",validator="v%[1]s",team="t",chain_id="main"`, instance.FindStringSubmatch(parts[2])[1])
		return fmt.Sprintf("series: '%s{%s}',", parts[1], strings.TrimPrefix(parts[2]+","+labels, ","))
	})
}

func TestTheAlertRules(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not on PATH")
	}
	cases := strings.Replace(string(must.Get(os.ReadFile("alerts_test.yml"))), "[alerts.yml]", fmt.Sprintf("[%q]", must.Get(filepath.Abs("alerts.yml"))), 1)
	// Whatever `kestrel status` tells of must, if it lasts, raise exactly one alert.
	for metric, all := range codes() {
		minutes := 6
		if metric == "kestrel_concern" {
			minutes = 11
		}
		for _, code := range all {
			cases += fmt.Sprintf(oneAlert, metric, code, minutes)
		}
	}
	labelled := withExtraLabels(cases)
	if all, changed := strings.Count(cases, "{series:"), strings.Count(labelled, "zone="); all != changed {
		t.Fatalf("only %d of %d series got labels", changed, all)
	}
	for name, text := range map[string]string{"plain": cases, "with extra labels": labelled} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file := filepath.Join(t.TempDir(), "cases.yml")
			must.Pass(t, os.WriteFile(file, []byte(text), 0o600))
			if out, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", file).CombinedOutput(); err != nil {
				t.Errorf("%v\n%s", err, out)
			}
		})
	}
}

func TestEveryRuleHasACaseAndNamesOnlyCodesThatAreServed(t *testing.T) {
	cases, selector := string(must.Get(os.ReadFile("alerts_test.yml"))), regexp.MustCompile(`(\w+)\{code=~?"([^"]+)"`)
	for _, rule := range strings.Split(string(must.Get(os.ReadFile("alerts.yml"))), "- alert: ")[1:] {
		name, _, _ := strings.Cut(rule, "\n")
		selected := selector.FindAllStringSubmatch(rule, -1)
		if len(selected) == 0 && !strings.Contains(cases, `alertname="`+name+`"`) {
			t.Errorf("no case raises %s", name)
		}
		for _, s := range selected {
			for code := range strings.SplitSeq(s[2], "|") {
				if !slices.Contains(codes()[s[1]], code) {
					t.Errorf("%s waits for %s to have the code %s, which it never does", name, s[1], code)
				}
			}
		}
	}
}
