package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// kestrel returns a command that runs outside the checkout.
func kestrel(t *testing.T, args ...string) *exec.Cmd {
	cmd := devnettest.Command(t, args...)
	cmd.Dir = t.TempDir()
	cmd.Env = append(os.Environ(), "TMPDIR="+cmd.Dir)
	return cmd
}

// succeed runs a command, and checks that it leaves nothing in its temporary folder.
func succeed(t *testing.T, args ...string) string {
	t.Helper()
	cmd := kestrel(t, args...)
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("kestrel %s: %v\n%s", strings.Join(args, " "), err, out)
	}
	if left, _ := os.ReadDir(cmd.Dir); len(left) > 0 {
		t.Errorf("kestrel %s left %v behind", args[0], left)
	}
	return string(out)
}

func refuse(t *testing.T, cause string, args ...string) {
	t.Helper()
	if out, err := kestrel(t, args...).CombinedOutput(); err == nil || !strings.Contains(string(out), cause) {
		t.Errorf("kestrel %s: want a failure that says %q, got %v\n%s", strings.Join(args, " "), cause, err, out)
	}
}

func readJSON(t *testing.T, path string) (fields map[string]any) {
	t.Helper()
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &fields)
	}
	if err != nil {
		t.Fatal(err)
	}
	return fields
}

func needFields(t *testing.T, object any, names string) {
	t.Helper()
	for name := range strings.FieldsSeq(names) {
		if _, ok := object.(map[string]any)[name]; !ok {
			t.Errorf("no field %q in %v", name, object)
		}
	}
}

// playShipped runs a file of the scenarios folder, and checks the form of its report.
func playShipped(t *testing.T, name string, flags ...string) {
	file, err := filepath.Abs("../../scenarios/" + name + ".toml")
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "report.json")
	t.Log(succeed(t, append([]string{"scenario", file, "--report", path}, flags...)...))
	report := readJSON(t, path)
	needFields(t, report, "promises_held validators wallets committed_per_s steady_p99_s final_p99_s resets")
	for _, reset := range report["resets"].([]any) {
		needFields(t, reset, "blocks_discarded payments_rolled_back receipts_revoked replay_p99_s live_p99_s first_commit_s anchored_s")
	}
}

// cluster marks a test that runs real processes for some seconds.
func cluster(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster")
	}
	t.Parallel()
}

func TestDemo(t *testing.T) {
	cluster(t)
	if out := succeed(t, "demo"); !strings.Contains(out, "0 receipts revoked") || !strings.Contains(out, "demo passed") {
		t.Fatal(out)
	}
}

var smallScenarios = []string{"cluster-crash", "second-deadline", "last-instant-proof"}

func TestSmallScenarios(t *testing.T) {
	slow.NeedsFaultsTag(t)
	cluster(t)
	for _, name := range smallScenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playShipped(t, name)
		})
	}
}

func TestAnUnmetExpectationFailsTheCommand(t *testing.T) {
	cluster(t)
	file, report := filepath.Join(t.TempDir(), "calm.toml"), filepath.Join(t.TempDir(), "report.json")
	text := "timeline.steps = [{at = '+2s', do = 'wait'}]\nexpect.resets = 1\ncluster.validators = 1\n"
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	refuse(t, "expected 1 resets, got 0", "scenario", file, "--report", report)
	if fields := readJSON(t, report); fields["passed"] != false || fields["promises_held"] != true {
		t.Errorf("got %v", fields)
	}
}

func TestTestnetWritesOneHostAtATime(t *testing.T) {
	a, b := t.TempDir(), t.TempDir()
	flags := []string{"testnet", "--hosts", "a, b", "--per-host", "2", "--standby", "1", "--uneven", "--seed", "s"}
	succeed(t, append(flags, "--dir", a, "--only", "a")...)
	succeed(t, append(flags, "--dir", b, "--only", "3")...)
	var genesis []string
	for _, dir := range []string{a, b} {
		paths, _ := filepath.Glob(filepath.Join(dir, "*", "genesis.toml"))
		for _, path := range paths {
			text, _ := os.ReadFile(path)
			if genesis = append(genesis, string(text)); string(text) != genesis[0] {
				t.Errorf("%s differs", path)
			}
		}
	}
	if len(genesis) != 4 {
		t.Errorf("%d homes, want the anchor and nodes 0, 2 and 3", len(genesis))
	}
	refuse(t, "already holds a key", append(flags, "--dir", b, "--only", "3")...)
	refuse(t, "--only c is not a host", append(flags, "--dir", b, "--only", "c")...)
	refuse(t, "needs --seed", "testnet", "--hosts", "a", "--dir", b, "--only", "a")
}
