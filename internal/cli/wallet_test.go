package cli_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// A shell runs commands in one folder, against one cluster.
type shell struct {
	t           *testing.T
	dir, devnet string
}

func (s shell) command(args ...string) *exec.Cmd {
	cmd := devnettest.Command(s.t, args...)
	cmd.Dir, cmd.Env, cmd.Stderr = s.dir, append(os.Environ(), "KESTREL_DEVNET="+s.devnet, "KESTREL_KEY=wallet.toml", "KESTREL_NODE="), nil
	return cmd
}

func (s shell) run(args ...string) (stdout, stderr string, err error) {
	cmd := s.command(args...)
	var notes strings.Builder
	cmd.Stderr = &notes
	out, err := cmd.Output()
	return string(out), notes.String(), err
}

// says runs a command that must succeed and print each of the texts.
func (s shell) says(line string, texts ...string) string {
	s.t.Helper()
	out, notes, err := s.run(strings.Fields(line)...)
	if err != nil {
		s.t.Fatalf("%s: %v\n%s%s", line, err, out, notes)
	}
	s.contains(line, out, texts)
	return out
}

func (s shell) fails(line string, texts ...string) {
	s.t.Helper()
	out, notes, err := s.run(strings.Fields(line)...)
	if err == nil {
		s.t.Errorf("%s succeeded:\n%s", line, out)
	}
	s.contains(line, out+notes, texts)
}

func (s shell) contains(line, out string, texts []string) {
	s.t.Helper()
	for _, text := range texts {
		if !strings.Contains(strings.Join(strings.Fields(out), " "), text) {
			s.t.Errorf("%s does not say %q:\n%s", line, text, out)
		}
	}
}

func (s shell) eventually(line, text string) {
	s.t.Helper()
	devnettest.Eventually(s.t, text, func() bool {
		out, _, _ := s.run(strings.Fields(line)...)
		return strings.Contains(out, text)
	})
}

func TestWalletAndStatusThroughAReset(t *testing.T) {
	slow.NeedsFaultsTag(t)
	net := devnettest.Start(t, 3*time.Second)
	s := shell{t, t.TempDir(), net.Dir}
	s.says("wallet new --test-wallet 0", keys.FormatAddress(devnettest.Wallet(0).Public()))
	bob := strings.TrimSpace(s.says("wallet new --key bob.toml"))
	s.fails("wallet pay "+bob+" 1 --key bob.toml", "has no account")
	s.says("wallet pay 0x"+bob+" 2,500 --reference 42 --wait final", "FINAL Paid and anchored", "amount 2,500 reference 42")
	s.eventually("status", "stake 400 of 400") // the first block need not wait for the slowest vote
	s.says("status --check", "All is well", "voting with stake 100", "resets 0")

	net.Hold()
	var paid struct {
		ID, Status string
		Paid       bool
		CanChange  bool `json:"can_change"`
	}
	must.Pass(t, json.Unmarshal([]byte(s.says("wallet pay "+bob+" 100 --id held --wait committed --json")), &paid))
	if paid.Status != "committed" || !paid.Paid || !paid.CanChange {
		t.Errorf("got %+v", paid)
	}
	s.fails("wallet pay "+bob+" 100 --timeout 3s --id held", "gave up") // by default, only a final payment is a success
	if out := s.says("wallet receipt "+paid.ID, "committed (reversible)"); strings.Contains(strings.ToLower(out), "final") {
		t.Errorf("committed reads like final:\n%s", out)
	}
	s.fails("wallet receipt "+paid.ID+" --wait final --timeout 300ms", "gave up")
	s.fails("wallet pay "+bob+" 9,999 --wait committed --key bob.toml", "balance", "stays open")
	s.says("wallet balance --key bob.toml", "FINAL 2,500 committed (reversible) 2,600")
	s.says("wallet history "+bob, "committed (reversible) +100", "FINAL +2,500")

	net.Register()
	s.eventually("status", "1 registration not anchored")
	s.eventually("status", "WARNING: A reset is coming")
	s.eventually("status", "WARNING: A reset is under way")
	s.fails("status --check --json", `"code": "resetting"`)
	net.Release()
	s.says("wallet receipt "+paid.ID+" --wait final --json", `"status": "final"`, `"amount": "100"`, `"can_change": false`, `"fork": 1`)
	s.eventually("status", "All is well")
	s.says("status --home "+net.Manifest.Nodes[0].Home, "resets 1", "fork 0 to 1", "and 1 payment ")
	s.says("wallet history --oldest --limit 1", "FINAL -2,500", "--cursor")
}

func TestWalletKeepsItsKeyAndNamesBadInput(t *testing.T) {
	s := shell{t: t, dir: t.TempDir()}
	s.fails("wallet balance", "no key file")
	address := strings.TrimSpace(s.says("wallet new"))
	s.fails("wallet new", "already exists")
	s.says("wallet address --json", strings.ToLower(address))
	if info, err := os.Stat(filepath.Join(s.dir, "wallet.toml")); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the key file: %v, %v", info, err)
	}
	s.fails("wallet balance", "say which chain")
	s.fails("wallet balance --devnet "+s.dir, "not a devnet's")
	s.fails("wallet pay "+address[1:]+" 1", "64 hex digits, got 63")
	funded := keys.FormatAddress(devnettest.Wallet(0).Public())
	s.fails("wallet pay 9"+funded[1:]+" 1", "mistyped")
	s.fails("wallet pay "+address+" 1.5", "no fractions")
	s.fails("wallet pay "+address+" 1 --wait soon", "committed")
}
