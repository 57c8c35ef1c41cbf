package main

import (
	"os/exec"
	"syscall"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/testnet"
)

func TestDevnetsSideBySideNeverShareAPort(t *testing.T) {
	cluster(t)
	dirs := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	var running []*exec.Cmd
	for _, dir := range dirs {
		running = append(running, background(t, "devnet", "--dir", dir, "--validators", "1", "--standby", "1", "--wallets", "1"))
	}
	var first *testnet.Manifest
	chains := map[chain.Hash]bool{}
	for i, dir := range dirs {
		var m *testnet.Manifest
		devnettest.Eventually(t, "devnet.json", func() bool { m, _ = devnet.Read(dir); return m != nil })
		devnettest.Eventually(t, "a final block", func() bool { return status(m.Nodes[1].API).FinalHeight > 0 })
		if chains[status(m.Nodes[1].API).ChainID] = true; i == 0 {
			first = m
		}
	}
	if len(chains) != len(dirs) {
		t.Fatalf("%d devnets answer for %d chains", len(dirs), len(chains))
	}

	// Ports are drawn at random and so seldom meet. What keeps them apart is that even a dead node's stay taken.
	dead := first.Nodes[1]
	_ = syscall.Kill(dead.PID, syscall.SIGKILL)
	devnettest.Eventually(t, "the node gone", func() bool { return !alive(dead.PID) })
	if testnet.Reserve(dead.Address) == nil {
		t.Errorf("another devnet could take %s while its node is down", dead.Address)
	}

	// A copy of a running devnet has the same ports, and must not join the first or pass for it.
	twin := t.TempDir()
	if err := first.Write(twin + "/" + testnet.ManifestFile); err != nil {
		t.Fatal(err)
	}
	refuse(t, "another cluster on this machine has", "devnet", "--dir", twin)
	stopDevnet(t, running[0], first, syscall.SIGTERM)
}
