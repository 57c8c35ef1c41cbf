package main

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/keys"
)

// call gets a URL, or posts body to it, and returns the zero answer if that fails.
func call[T any](url string, body any) (answer T) {
	request, _ := http.NewRequest(http.MethodGet, url, nil)
	if body != nil {
		text, _ := json.Marshal(body)
		request, _ = http.NewRequest(http.MethodPost, url, bytes.NewReader(text))
	}
	if response, err := http.DefaultClient.Do(request); err == nil {
		defer response.Body.Close()
		_ = json.NewDecoder(response.Body).Decode(&answer)
	}
	return answer
}

func status(url string) api.Status { return call[api.Status](url+"/v1/status", nil) }

func background(t *testing.T, args ...string) *exec.Cmd {
	cmd := kestrel(t, args...)
	cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() })
	return cmd
}

func startDevnet(t *testing.T, dir string) (cmd *exec.Cmd, m *testnet.Manifest) {
	cmd = background(t, "devnet", "--dir", dir, "--validators", "4", "--standby", "1", "--wallets", "10", "--epoch", "10s")
	devnettest.Eventually(t, "devnet.json", func() bool { m, _ = devnet.Read(dir); return m != nil })
	for _, node := range m.Nodes {
		if !status(node.API).Ready {
			t.Errorf("devnet.json came before %s was ready", node.API)
		}
	}
	return cmd, m
}

func stopDevnet(t *testing.T, cmd *exec.Cmd, m *testnet.Manifest, signal syscall.Signal) {
	_ = cmd.Process.Signal(signal)
	if err := cmd.Wait(); err != nil {
		t.Errorf("after %s: %v", signal, err)
	}
	if alive(m.Anchor.PID) || slices.ContainsFunc(m.Nodes, func(n testnet.NodeEntry) bool { return alive(n.PID) }) {
		t.Error("a process outlived the devnet")
	}
}

func alive(pid int) bool { return syscall.Kill(pid, 0) == nil }

func TestDevnet(t *testing.T) {
	slow.NeedsFaultsTag(t)
	cluster(t)
	dir := t.TempDir()
	cmd, m := startDevnet(t, dir)
	fields := readJSON(t, filepath.Join(dir, "devnet.json"))
	needFields(t, fields["anchor"], "api token home pid")
	needFields(t, fields["nodes"].([]any)[4], "api key stake home pid")
	if len(m.Nodes) != 5 || m.Nodes[0].Stake != 100 || m.Nodes[4].Stake != 0 || status(m.Nodes[4].API).Voting {
		t.Fatalf("got %+v", m)
	}
	refuse(t, "another devnet", "devnet", "--dir", dir)
	refuse(t, "another process", "node", "--home", m.Nodes[0].Home)

	url, payee := m.Nodes[4].API, keys.TestWallet(keys.DevnetFamily, 1).Public()
	payment := chain.Payment{To: payee, Amount: 2500, Expires: uint64(time.Now().Unix()) + 600}
	id := payment.Sign(status(url).ChainID, keys.TestWallet(keys.DevnetFamily, 0))
	call[chain.Receipt](url+"/v1/payments", payment)
	isFinal := func() bool {
		return call[chain.Receipt](url+"/v1/payments/"+id.String(), nil).Status == chain.StatusFinal
	}
	devnettest.Eventually(t, "a final receipt", isFinal)

	refuse(t, "token", "register", "--home", m.Nodes[4].Home, "--stake", "100", "--token", "wrong")
	succeed(t, "register", "--home", m.Nodes[4].Home, "--stake", "100", "--token", m.Anchor.Token)
	devnettest.Eventually(t, "the standby node vote", func() bool { return status(url).Voting })
	joinFromScratch(t, m)

	_ = syscall.Kill(m.Nodes[0].PID, syscall.SIGKILL)
	height := status(url).Height
	devnettest.Eventually(t, "blocks without node0", func() bool { return status(url).Height >= height+3 })
	if status(m.Nodes[0].API).Ready {
		t.Error("the dead node came back")
	}
	stopDevnet(t, cmd, m, syscall.SIGINT)

	cmd, m = startDevnet(t, dir)
	if balance := call[api.Account](url+"/v1/accounts/"+payee.String(), nil).Final.Balance; !isFinal() || balance != 1_000_000_002_500 {
		t.Errorf("after resuming, the payee has %d", balance)
	}
	stopDevnet(t, cmd, m, syscall.SIGTERM)
}

// joinFromScratch takes a new validator through init, following and voting.
func joinFromScratch(t *testing.T, m *testnet.Manifest) {
	_, places, err := testnet.OnFreePorts(1)
	if err != nil {
		t.Fatal(err)
	}
	home, url := filepath.Join(t.TempDir(), "new"), "http://"+places[0].API.Listen
	genesis := filepath.Join(t.TempDir(), "genesis.toml") // with no opening balances beside it
	if err := disk.CopyFile(filepath.Join(m.Nodes[0].Home, "genesis.toml"), genesis); err != nil {
		t.Fatal(err)
	}
	succeed(t, "init", "--home", home, "--genesis", genesis,
		"--anchor", m.Anchor.API, "--listen", places[0].Peers.Listen, "--api", places[0].API.Listen)
	before, _ := os.ReadDir(home)
	background(t, "node", "--home", home)
	devnettest.Eventually(t, "the new node follow", func() bool { return status(url).Ready })
	if out := succeed(t, "register", "--home", home, "--stake", "050", "--token", m.Anchor.Token); !strings.Contains(out, "stake of 50 ") {
		t.Errorf("a leading zero changed the stake: %s", out)
	}
	devnettest.Eventually(t, "the new node vote", func() bool { return status(url).Voting })
	if after, _ := os.ReadDir(home); len(after) != len(before)+1 {
		t.Errorf("the node should add only data/ to %v, and has %v", before, after)
	}
}
