//go:build linux

package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

func TestANewPodTakesOnlyWhatChangedInItsSecret(t *testing.T) {
	for _, manifest := range []string{"kubernetes/nodes.yaml", "kubernetes/anchor.yaml", "kubernetes/signers.yaml"} {
		dir := t.TempDir()
		script := strings.NewReplacer("/secret", dir+"/secret", "/volume", dir+"/volume").Replace(find(t, manifest, `command: \[sh, -ec, '(.*)'\]`)[0])
		write := func(path, text string) { must.Pass(t, os.WriteFile(filepath.Join(dir, path), []byte(text), 0o600)) }
		newPodHas := func(want string) {
			t.Helper()
			init := exec.CommandContext(t.Context(), "sh", "-ec", script)
			init.Env = append(os.Environ(), "HOSTNAME=pod-0")
			must.Pass(t, init.Run())
			if got, _ := os.ReadFile(filepath.Join(dir, "volume/home/token")); string(got) != want {
				t.Errorf("%s: a new pod has the token %q, want %q", manifest, got, want)
			}
		}
		must.Pass(t, os.Mkdir(filepath.Join(dir, "secret"), 0o700))
		write("secret/pod-0.token", "first")
		newPodHas("first")
		write("volume/home/token", "replaced in the home")
		newPodHas("replaced in the home")
		write("secret/pod-0.token", "replaced in the secret")
		newPodHas("replaced in the secret")
		must.Pass(t, os.Remove(filepath.Join(dir, "volume/home/token")))
		newPodHas("")
		must.Pass(t, os.RemoveAll(filepath.Join(dir, "volume/home")))
		write("secret/pod-0.keys.later.toml", "a later key")
		write("secret/pod-0.allowed.KEY", "")
		newPodHas("replaced in the secret")
		if _, err := os.Stat(filepath.Join(dir, "volume/home/allowed/KEY")); err != nil && strings.Contains(manifest, "signers") {
			t.Errorf("a signer whose volume was lost allows no node: %v", err)
		}
		if _, err := os.Stat(filepath.Join(dir, "volume/home/keys/later.toml")); err != nil && strings.Contains(manifest, "anchor") {
			t.Errorf("a member whose volume was lost lacks the anchor's later key: %v", err)
		}
	}
}

// Kubernetes refuses to evict a pod that has two budgets.
func TestOneBudgetCountsNodesAndSigners(t *testing.T) {
	selected := strings.Split(find(t, "kubernetes/nodes.yaml", `(?s)kind: PodDisruptionBudget.*?selector: [^\n]*values: \[(.*?)\]`)[0], ", ")
	for _, manifest := range []string{"kubernetes/nodes.yaml", "kubernetes/signers.yaml"} {
		if app := find(t, manifest, `metadata: \{labels: \{app: (.*?)\}`)[0]; !slices.Contains(selected, app) {
			t.Errorf("the budget selects %q, and not %s", selected, app)
		}
		find(t, manifest, `(readinessProbe)`)
	}
	if strings.Contains(string(must.Get(os.ReadFile("kubernetes/signers.yaml"))), "PodDisruptionBudget") {
		t.Error("the signers have a second budget")
	}
}
