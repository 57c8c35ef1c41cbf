package main

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

func TestAStandbyHasItsRevokedAPIKeysLogged(t *testing.T) {
	slow.NeedsFaultsTag(t)
	cluster(t)
	net := devnettest.Start(t, time.Minute)
	_, second := moveToSigner(t, net, true)
	succeed(t, "apikey", "add", "shop", "--home", second)
	succeed(t, "apikey", "remove", "shop", "--home", second)
	background(t, "node", "--home", second)
	awaitStatus(t, second, "the standby, which follows")
	reader := remote.NewClient(net.Manifest.AnchorURL(), chain.Key{})
	defer reader.Close()
	devnettest.Eventually(t, "the anchor to log the revocation", func() bool {
		whole := anchor.NewLog(net.Genesis)
		must.Get(whole.Extend(keys.Verifier{}, must.Get(reader.AllEntries(t.Context()))))
		return whole.Revocations() == 1
	})
}
