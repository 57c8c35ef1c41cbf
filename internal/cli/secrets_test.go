package cli_test

import (
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/apikey"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/node/home"
)

func TestCommandsDoNotPrintTheHomesOwnKey(t *testing.T) {
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}})
	s, dir := shell{t: t, dir: t.TempDir()}, net.Manifest.Nodes[0].Home
	net.Process(0).Kill()
	h, err := home.LoadNode(dir)
	if h.Config.API.NeedsKey = "operator"; err != nil || home.WriteConfig(dir, &h.Config) != nil {
		t.Fatal("can't change the home")
	}
	for _, line := range []string{"status", "register --stake 200 --token " + net.Manifest.Anchor.Token} {
		if out, notes, err := s.run(append(strings.Fields(line), "--home", dir)...); err == nil || strings.Contains(out+notes, apikey.Prefix) {
			t.Errorf("%s: %v: %s%s", line, err, out, notes)
		}
	}
}
