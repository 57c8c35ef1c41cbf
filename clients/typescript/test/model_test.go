package test

import (
	"flag"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

var (
	firstSeed = flag.Int("first-seed", 0, "the model's first seed")
	seeds     = flag.Int("seeds", 25, "how many of the model's seeds to play")
)

type played struct {
	Endings map[string]string
	Seen    map[string]int
}

var toReach = []string{
	"paid", "committed", "plain final", "Unsettled", "NoFunds", "cancel: cancelled", "cancel: paid", "KeyReused", "NeedsArchive",
}

// play runs the stories and some seeds. They and the checks are in model/.
func play(t *testing.T, seeds int) *played {
	dir := esbuild(t, "model/main.ts", "--alias:@noble/curves/ed25519.js=./model/curves.ts", "--out-extension:.js=.mjs")
	node := exec.CommandContext(t.Context(), "node", filepath.Join(dir, "main.mjs"), fmt.Sprint(*firstSeed), fmt.Sprint(seeds))
	node.Stderr = t.Output()
	out, err := node.Output()
	must.Pass(t, err)
	return read[played](string(out))
}

func TestTheWalletsStories(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	played := play(t, *seeds)
	for _, name := range slices.Sorted(maps.Keys(played.Endings)) {
		if failure := played.Endings[name]; failure != "" {
			t.Errorf("%s: %s", name, failure)
		}
	}
	t.Log(played.Seen)
	for _, what := range toReach {
		if *seeds >= 25 && played.Seen[what] == 0 {
			t.Errorf("no seed reached %q", what)
		}
	}
}
