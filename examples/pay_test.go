package examples

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/keys"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

func TestPayFromJavaScript(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("node is not on PATH")
	}
	net := devnettest.Start(t, 10*time.Second)
	payee := keys.Generate().Public()
	for _, run := range []struct {
		to, amount, says string
		pays             bool
	}{
		{"0x" + strings.ToUpper(payee.String()), "2500", "\nfinal ", true},
		{payee.String(), "18446744073709551000", "did not pay: insufficient_funds", false},
		{payee.String(), "2.5", "not a whole number", false},
		{payee.String()[1:], "1", "not 64 hex digits", false},
	} {
		out, err := exec.CommandContext(net.Context, "node", "pay.mjs", net.URLs[0], "0", run.to, run.amount, "42").CombinedOutput()
		if (err == nil) != run.pays || !strings.Contains(string(out), run.says) {
			t.Errorf("paying %s: want %q, got %v\n%s", run.amount, run.says, err, out)
		}
	}
	if account, err := net.Client().Account(net.Context, payee); err != nil || account.Final.Balance != 2500 {
		t.Errorf("the payee has %+v: %v", account, err)
	}
}
