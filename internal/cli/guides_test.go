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
		"wallets.md":          {"PAID", "CANCELLED", "paid now 1"},
		"guides/payouts.md":   {"FINAL 500", "FINAL 500", "CANCELLED", "is not done", "the order was cancelled", "FINAL 500"},
		"guides/migrating.md": {"The key has migrated.", "An earlier run made this payment", "PAID 100", "unpaid 1", "FINAL 123"},
	} {
		t.Run(page, func(t *testing.T) {
			t.Parallel()
			dir, script := t.TempDir(), ""
			for _, block := range shellBlocks.FindAllStringSubmatch(string(must.Get(os.ReadFile("../../docs/"+page))), -1) {
				script += block[1]
			}
			must.Pass(t, os.Symlink(devnettest.Command(t).Path, filepath.Join(dir, "kestrel")))
			if strings.Contains(script, "kestrel-old") {
				must.Pass(t, os.Symlink(lastrelease.Build(t), filepath.Join(dir, "kestrel-old")))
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
