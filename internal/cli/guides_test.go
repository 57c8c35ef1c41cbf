package cli_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/lastrelease"
	"harbor.example/kestrel/internal/lab/slow"
)

var shellBlocks = regexp.MustCompile("(?s)```sh\n(.*?)```")

// Every command of a page must succeed, and the page must end as its comments say.
func TestThePayersPagesWorkAsWritten(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	for page, said := range map[string][]string{
		"wallets.md":        {"PAID", "CANCELLED", "paid now 1"},
		"guides/payouts.md": {"FINAL 500", "FINAL 500", "CANCELLED", "is not done", "the order was cancelled", "FINAL 500"},
		"guides/treasury.md": {
			"lacks 2 signatures", "Pay 5,000", "lacks a signature", "FINAL 5,000", "FINAL 5,600", "a limit of 1,000 every day", "there is no such grant",
			"HAND THE WHOLE ACCOUNT OVER", "lacks 2 signatures", "FINAL 5,700",
		},
		"guides/holds.md":         {"reserved 500", "a hold of 500", "has a hold", "a hold of 500", "FINAL", "An earlier run", "reserved 0", "reserved 0", "has ended"},
		"guides/subscriptions.md": {"An earlier run", "FINAL 900", "a limit of 1,000 every 28 days", "there is no such grant", "An earlier run"},
		"guides/sponsors.md":      {"pays the fee", "FINAL 0", "End the grant", "there is no such grant", "FINAL 1,200"},
		"guides/checkout.md":      {"INV-2027-001", "An earlier run", "FINAL", "FINAL 1,900", "FINAL 100"},
		"guides/migrating.md":     {"The key has migrated.", "An earlier run made this payment", "PAID 100", "unpaid 1", "FINAL 123"},
	} {
		t.Run(page, func(t *testing.T) {
			t.Parallel()
			dir, script := t.TempDir(), ""
			for _, block := range shellBlocks.FindAllStringSubmatch(string(must.Get(os.ReadFile("../../docs/"+page))), -1) {
				script += block[1]
			}
			must.Pass(t, os.Symlink(devnettest.Command(t).Path, filepath.Join(dir, "kestrel")))
			if strings.Contains(script, "kestrel-old") {
				must.Pass(t, os.Symlink(lastrelease.BuildAt(t, lastrelease.BeforeTransactions), filepath.Join(dir, "kestrel-old")))
			}
			must.Pass(t, os.Symlink(devnettest.Start(t, time.Minute).Dir, filepath.Join(dir, "run")))
			cmd := exec.CommandContext(t.Context(), "bash", "-e", "-c", script)
			cmd.Dir, cmd.Env = dir, append(os.Environ(), fmt.Sprint("PATH=", dir, ":", os.Getenv("PATH")), "KESTREL_NODE=", "KESTREL_KEY=wallet.toml")
			out, err := cmd.CombinedOutput()
			if err != nil {
				t.Fatalf("%v\n%s", err, out)
			}
			rest := strings.Join(strings.Fields(string(out)), " ")
			for _, text := range said {
				var found bool
				if _, rest, found = strings.Cut(rest, text); !found || !strings.Contains(script, "# "+text+"\n") {
					t.Fatalf("the page or its output lacks %q:\n%s", text, out)
				}
			}
		})
	}
}
