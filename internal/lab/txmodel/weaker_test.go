package txmodel

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

var weakenLedger = flag.Bool("weaken-ledger", false, "build the ledger without each of its rules in turn, which takes minutes")

// weakerLedgers each replace a piece of one of the ledger's files, and name the kind of story that must then fail.
var weakerLedgers = map[string]struct{ kind, file, rule, weaker string }{
	"no stamp":                          {"dates", "judgeorder.go", "if j.envelope.Made {\n\t\treturn 1", "if true {\n\t\treturn 1"},
	"no stamp for a cancel":             {"dates", "judgeorder.go", "if j.envelope.Made {\n\t\treturn 1", "if j.envelope.Made || j.step.Cancel {\n\t\treturn 1"},
	"a stamp counts only from since":    {"dates", "judgeorder.go", "since+1-min(since, tx.StampLife)", "since"},
	"a stamp counts beyond a day":       {"dates", "judgeorder.go", "since+1-min(since, tx.StampLife)", "0"},
	"a cancel's stamp says voided":      {"dates", "judgeorder.go", "j.t.Since(), chain.OrderPaid)", "j.t.Since(), outcome)"},
	"a stamp is not counted":            {"dates", "judgeorder.go", "return 2", "return 1"},
	"a dated order heeds no record":     {"dates", "judgeorder.go", "j.read(&j.payer, tx.KindOrder, undated) != nil", "false"},
	"a lasting order heeds no stamp":    {"dates", "judgeorder.go", "j.met&stampRecord != 0", "j.met&stampRecord != 0 && !j.envelope.Lasting()"},
	"a lasting order heeds no floor":    {"dates", "judgeorder.go", "case since <= j.orders.table.Floor():", "case since <= j.orders.table.Floor() && !j.envelope.Lasting():"},
	"an order enters before its date":   {"dates", "transact.go", "!tx.Of(&w.payments[i]).Timely(e.at)", "t := tx.Of(&w.payments[i]); t.Since() > e.at.Seconds() || t.Expiry() < e.at.Seconds()"},
	"a dated order bars plain ones":     {"dates", "judgecutover.go", "|= chain.NoPastFlag", "|= chain.NoPlainFlag"},
	"a dated order gives a past":        {"dates", "judgecutover.go", "|= chain.NoPastFlag", "|= 0"},
	"a step needs no terms":             {"payroll", "judgeorder.go", "case j.order.Terms != j.envelope.Terms() || ", "case "},
	"a step enters twice":               {"payroll", "judgeorder.go", " || j.order.Steps.Has(j.t.Step())", ""},
	"a merchant shares the payer's IDs": {"grants", "judgegrants.go", "j.envelope.Space != payee || ", ""},
	"a step passes the total":           {"grants", "judgeorder.go", "j.t.Sum() > uint64(j.hold)", "false"},
	"a later step needs no signer":      {"grants", "judgegrants.go", "if refusal := j.authorize(&j.payer); ", "if j.order.State == tx.Open {\nj.payer.Authority = &tx.Authority{}\nreturn \"\"\n}\nif refusal := j.authorize(&j.payer); "},
	"a period goes by the batch":        {"grants", "judgegrants.go", "At(j.t.Since())", "At(j.at.Seconds())"},
	"an end goes by the batch":          {"grants", "judgegrants.go", "j.t.Expiry() > grant.End", "j.at.Seconds() > grant.End"},
	"a limit counts only fees":          {"grants", "judgegrants.go", "total = j.envelope.Total", "total = 0"},
	"a hold can be ended early":         {"grants", "judgegrants.go", "grant.Hold() > 0 && j.t.Since() <= grant.End", "false"},
	"plain payments go on":              {"old", "standing.go", "case sender.NoPlain():", "case false:"},
	"a migration names no count":        {"old", "judgecutover.go", "m.Count != j.payer.account.Sent()", "false"},
	"an order names no cutover":         {"old", "judgecutover.go", "case cutover != j.envelope.Cutover:", "case false:"},
	"a plain payment gives no past":     {"old", "execute.go", " - account.Nonce&chain.NoPastFlag", ""},
	"records are not counted":           {"old", "transact.go", "j.recordOrder() + ", "0*j.recordOrder() + "},
	"transfers are not counted":         {"old", "transact.go", " + len(j.step.Transfers)\n", "\n"},
}

// Without its flag, this only keeps the list in step with the ledger.
func TestEachRuleOfTheLedgerIsNeeded(t *testing.T) {
	for name, w := range weakerLedgers {
		t.Run(name, func(t *testing.T) {
			path := must.Get(filepath.Abs(filepath.Join("../../payments/ledger", w.file)))
			source := string(must.Get(os.ReadFile(path)))
			if strings.Count(source, w.rule) != 1 {
				t.Fatalf("%s does not have %q just once", w.file, w.rule)
			}
			if !*weakenLedger {
				return
			}
			t.Parallel()
			weaker, overlay := filepath.Join(t.TempDir(), w.file), filepath.Join(t.TempDir(), "overlay.json")
			must.Pass(t, os.WriteFile(weaker, []byte(strings.Replace(source, w.rule, w.weaker, 1)), 0o600))
			must.Pass(t, os.WriteFile(overlay, must.Get(json.Marshal(map[string]any{"Replace": map[string]string{path: weaker}})), 0o600))
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay, "-run", "TestNoStoryBreaksAPromise/"+w.kind, "-stories", "10000").CombinedOutput()
			failure := regexp.MustCompile(`story \d+: .*`).Find(out)
			if t.Logf("%s", failure); failure == nil {
				t.Errorf("no story breaks a promise:\n%s", out)
			}
		})
	}
}
