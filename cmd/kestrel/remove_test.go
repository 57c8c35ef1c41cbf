package main

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/replica"
)

func TestRemovingAnAbsentStakeEndsTheHalt(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	net := devnettest.Start(t, 2*time.Second)
	anchor, url := net.Manifest.Anchor, net.URLs[0]
	asOperator := func(args ...string) []string { return append(args, "--anchor", anchor.API, "--token", anchor.Token) }
	dir := filepath.Join(t.TempDir(), "hostile")
	key := hexID.FindString(succeed(t, "init", "--home", dir, "--genesis", filepath.Join(testnet.NodeHome(net.Dir, 0), home.GenesisFile),
		"--accounts", filepath.Join(net.Dir, home.AccountsFile), "--anchor", anchor.API))
	register := func(token string) []string {
		return []string{"register", "--home", dir, "--stake", "100000", "--unready", "--fragile", "--token", token}
	}
	refuse(t, "up to 100, not 100000", register(succeed(t, asOperator("admit", key, "--max-stake", "100")...))...)
	refuse(t, "never had stake", asOperator("remove", key)...)

	// The operator is too generous, and the key's node never starts.
	token := succeed(t, asOperator("admit", strings.ToUpper(key), "--max-stake", "100000")...)
	succeed(t, register(token)...)
	devnettest.Eventually(t, "a set with no quorum", func() bool {
		return call[replica.Status](url+"/v1/overview", nil).TotalStake > 100_000
	})
	halted := must.Get(net.Status(net.Context, 0))
	refuse(t, "operator's token", "remove", key, "--anchor", anchor.API, "--token", token)

	devnettest.Eventually(t, "a removal that no restore can lose", func() bool {
		return kestrel(t, asOperator("remove", key)...).Run() == nil
	})
	devnettest.Eventually(t, "final blocks on a new fork", func() bool {
		s := status(url)
		return s.Fork > halted.Fork && s.FinalHeight > halted.Height+2
	})
	succeed(t, asOperator("remove", key)...)
	refuse(t, "was removed", register(token)...)
}
