package main

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
	record "harbor.example/kestrel/internal/replica/signer"
)

func awaitStatus(t *testing.T, dir, words string) {
	t.Helper()
	var last string
	defer func() {
		if t.Failed() {
			t.Log(last)
		}
	}()
	devnettest.Eventually(t, "a status that says "+words, func() bool {
		said, _ := kestrel(t, "status", "--home", dir).CombinedOutput()
		last = string(said)
		return strings.Contains(last, words)
	})
}

func TestAnOperatorMovesARunningValidatorsKeyToASigner(t *testing.T) {
	slow.NeedsFaultsTag(t)
	cluster(t)
	net := devnettest.Start(t, time.Minute)
	node, dir, address := net.Home(0), filepath.Join(t.TempDir(), "signer"), must.Get(testnet.FreePorts(1))[0].Listen
	passphrase := filepath.Join(t.TempDir(), "passphrase")
	must.Pass(t, os.WriteFile(passphrase, []byte("open sesame\r\n"), 0o600))
	move := []string{"signer", "init", "--home", dir, "--from", node, "--listen", address, "--passphrase-file", passphrase}
	refuse(t, "stop it first", move...)
	must.Pass(t, net.Process(0).Stop())
	succeed(t, move...)
	must.Pass(t, net.Start(0))
	awaitStatus(t, node, "can't use its signer")
	refuse(t, "--passphrase-file", "signer", "--home", dir)
	run := []string{"signer", "--home", dir, "--passphrase-file", passphrase}
	signer := background(t, run...)
	awaitStatus(t, dir, "All is well")
	refuse(t, "stop it first", run...)

	token := strings.TrimSpace(succeed(t, asOperator(net.Dir, net.Manifest.AnchorURL(), "admit", net.Manifest.Nodes[0].Key.String(), "--max-stake", "101")...))
	register := []string{"register", "--stake", "101", "--token", token, "--passphrase-file", passphrase, "--home"}
	refuse(t, "with the signer's home", append(register, node)...)
	succeed(t, append(register, dir)...)
	proposal := proposeRules(t, net.Dir, net.Manifest.AnchorURL(), "fee=2")
	refuse(t, "with the signer's home", "rules", "approve", proposal, "--home", node)
	succeed(t, "rules", "approve", proposal, "--home", dir, "--passphrase-file", passphrase)

	// From here on no block commits without the signer.
	must.Pass(t, net.Process(1).Stop())
	own := must.Get(home.LoadNode(node)).Key.Public().String()
	succeed(t, "signer", "deny", own, "--home", dir)
	awaitStatus(t, node, "kestrel signer allow "+own)
	succeed(t, "signer", "allow", own, "--home", dir)
	must.Pass(t, signer.Process.Signal(syscall.SIGSTOP))
	awaitStatus(t, node, "Timeout")
	must.Pass(t, signer.Process.Kill())
	_, _ = signer.Process.Wait()
	must.Pass(t, must.Get(home.OpenMemory()).Remove(record.KeepersWitnessName(net.Genesis.ChainID(), net.Manifest.Nodes[0].Key)))
	refuse(t, "no old copy", "signer", "declare", "--home", dir)
	background(t, run...)
	stalled := status(net.URLs[2]).Height
	devnettest.Eventually(t, "more blocks", func() bool { return status(net.URLs[2]).FinalHeight > stalled+1 })
	if fork := status(net.URLs[2]).Fork; fork != 0 {
		t.Errorf("there were %d resets", fork)
	}
	succeed(t, "signer", "declare", "--home", dir)
}

// moveToSigner gives a cluster's first validator a running signer. It returns that one's home, and a second node's.
func moveToSigner(t *testing.T, net *devnettest.Net, standby bool) (dir, second string) {
	dir, second = filepath.Join(t.TempDir(), "signer"), filepath.Join(t.TempDir(), "second")
	ports := must.Get(testnet.FreePorts(3))
	must.Pass(t, net.Process(0).Stop())
	must.Get(home.MoveKey(net.Home(0), home.Move{Dir: dir, Listen: ports[0].Listen, Address: ports[0].Listen, Standby: standby}))
	background(t, "signer", "--home", dir)
	must.Pass(t, net.Start(0))
	awaitStatus(t, net.Home(0), "All is well")
	own := hexID.FindString(succeed(t, "init", "--home", second, "--genesis", filepath.Join(net.Home(0), home.GenesisFile), "--anchor", net.Manifest.AnchorURL(),
		"--listen", ports[1].Listen, "--api", ports[2].Listen, "--signer", ports[0].Listen, "--validator", net.Manifest.Nodes[0].Key.String()))
	succeed(t, "signer", "allow", own, "--home", dir)
	return dir, second
}

func TestAStolenNodeThatKeepsRunningLosesItsLinksToItsReplacement(t *testing.T) {
	slow.NeedsFaultsTag(t)
	cluster(t)
	net := devnettest.Start(t, time.Minute)
	dir, second := moveToSigner(t, net, false)
	refuse(t, "takes no standby", "signer", "handover", "--home", dir)
	succeed(t, "signer", "deny", must.Get(home.LoadNode(net.Home(0))).Key.Public().String(), "--home", dir)
	background(t, "node", "--home", second)
	awaitStatus(t, second, "voting with stake")
}

func TestBothNodesSayWhichIsActiveThroughAHandoverAndACrash(t *testing.T) {
	slow.NeedsFaultsTag(t)
	cluster(t)
	net := devnettest.Start(t, time.Minute)
	dir, second := moveToSigner(t, net, true)
	refuse(t, "no standby took over", "signer", "handover", "--home", dir)
	process := background(t, "node", "--home", second)
	expect := func(active, standby string) {
		t.Helper()
		awaitStatus(t, active, "voting with stake")
		awaitStatus(t, standby, "the standby, which follows")
	}
	expect(net.Home(0), second)
	awaitStatus(t, second, "All is well")
	awaitStatus(t, second, "stake 400 of 400")
	must.Pass(t, net.Process(1).Stop())
	devnettest.Eventually(t, "a handover", func() bool { return kestrel(t, "signer", "handover", "--home", dir).Run() == nil })
	expect(second, net.Home(0))
	must.Pass(t, process.Process.Kill())
	awaitStatus(t, net.Home(0), "voting with stake")
	from := status(net.URLs[2])
	devnettest.Eventually(t, "more blocks", func() bool { return status(net.URLs[2]).FinalHeight > from.Height })
	if fork := status(net.URLs[2]).Fork; fork != 0 {
		t.Errorf("there were %d resets", fork)
	}
}

func TestADevnetWithSignersMakesBlocksFinal(t *testing.T) {
	cluster(t)
	dir := t.TempDir()
	cmd := background(t, "devnet", "--dir", dir, "--signers", "--validators", "2", "--standby", "1", "--wallets", "10")
	var m *testnet.Manifest
	devnettest.Eventually(t, "devnet.json", func() bool { m, _ = devnet.Read(dir); return m != nil })
	devnettest.Eventually(t, "a final block", func() bool { return status(m.Nodes[2].API).FinalHeight > 0 })
	stopDevnet(t, cmd, m, syscall.SIGTERM)
	for _, node := range m.Nodes {
		if h := must.Get(home.LoadNode(node.Home)); h.Key.Public() == node.Key || node.SignerPID == 0 || alive(node.SignerPID) {
			t.Errorf("%s has the validator's key, or its signer %d outlived the devnet", node.Home, node.SignerPID)
		}
	}
}
