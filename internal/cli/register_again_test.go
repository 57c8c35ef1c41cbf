package cli_test

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/node/home"
)

func TestARegistrationThatIsAnchoredIsPostedAgainOnlyForAnotherAddress(t *testing.T) {
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}})
	s, h := shell{t: t, dir: t.TempDir()}, must.Get(home.LoadNode(net.Manifest.Nodes[0].Home))
	anchor := remote.NewClient(net.Manifest.Anchor.API, chain.Key{})
	defer anchor.Close()
	register := func(want uint64) {
		t.Helper()
		out, notes, err := s.run("register", "--home", h.Dir, "--stake", "200", "--unready", "--fragile", "--token", net.Manifest.Anchor.Token)
		if posted := must.Get(anchor.Status(net.Context)).Registrations.Posted; err != nil || posted != want {
			t.Fatalf("%d are posted, want %d: %v: %s%s", posted, want, err, out, notes)
		}
	}
	register(1)
	for must.Get(anchor.Key(net.Context, h.Key.Public())).Pending != nil {
		time.Sleep(50 * time.Millisecond)
	}
	register(1)
	h.Config.Peers.Advertise = "127.0.0.1:1"
	must.Pass(t, home.WriteConfig(h.Dir, &h.Config))
	register(2)
}
