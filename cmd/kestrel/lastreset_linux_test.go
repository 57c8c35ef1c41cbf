package main

import (
	"path/filepath"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
)

func TestAMemberKeepsItsLastResetWhereARebootLeavesIt(t *testing.T) {
	cache, dir := t.TempDir(), filepath.Join(t.TempDir(), "net")
	succeed(t, "testnet", "--dir", dir, "--hosts", "a.example", "--per-host", "4", "--wallets", "2", "--epoch", "1s", "--block-interval", "100ms")
	h := must.Get(home.LoadAnchor(filepath.Join(dir, "anchor")))
	h.Config.Listen = must.Get(testnet.FreePorts(1))[0].Listen
	must.Pass(t, home.WriteConfig(h.Dir, &h.Config))
	member := kestrel(t, "anchor", "--home", h.Dir, "--alone")
	member.Env = append(member.Environ(), "XDG_CACHE_HOME="+cache)
	must.Pass(t, member.Start())
	defer func() { _, _ = member.Process.Kill(), member.Wait() }()
	anchor := remote.NewClient("http://"+h.Config.Listen, chain.Key{})
	defer anchor.Close()
	devnettest.Eventually(t, "a removal", func() bool {
		_, err := anchor.Remove(t.Context(), h.Token, h.Genesis.Validators[0].Key)
		return err == nil
	})
	devnettest.Eventually(t, "a copy of its reset", func() bool { return len(must.Get(filepath.Glob(cache+"/kestrel/reset-*"))) > 0 })
}
