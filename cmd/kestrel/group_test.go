package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
)

func awaitFinality(t *testing.T, node string) {
	t.Helper()
	height := status(node).Height
	devnettest.Eventually(t, "a new final block", func() bool { return status(node).FinalHeight > height })
}

func TestASingleAnchorGrowsAndItsMembersChange(t *testing.T) {
	slow.NeedsFaultsTag(t)
	cluster(t)
	net := devnettest.Start(t, time.Minute)
	first, node, dir := net.Manifest.Anchor, net.URLs[0], t.TempDir()
	asOperator := func(args ...string) []string { return append(args, "--anchor", first.API, "--token", first.Token) }
	must.Pass(t, exec.CommandContext(t.Context(), "cp", "-a", first.Home, filepath.Join(dir, "backup")).Run())
	urls, running := map[string]string{}, map[string]*exec.Cmd{}
	start := func(name string) string {
		urls[name] = "http://" + must.Get(testnet.FreePorts(1))[0].Listen
		succeed(t, "group", "init", name+"="+urls[name], "--home", filepath.Join(dir, name), "--from", first.Home)
		running[name] = background(t, "anchor", "--home", filepath.Join(dir, name))
		return name + "=" + urls[name]
	}

	b := start("b")
	refuse(t, "first name the anchor itself", asOperator("group", "add", strings.Replace(b, "127.0.0.1", "0.0.0.0", 1))...)
	refuse(t, "operator's token", "group", "add", b, "--anchor", first.API, "--token", "wrong")
	refuse(t, "http://HOST:PORT", asOperator("group", "add", "b=https://b.example")...)
	refuse(t, "is anchor-1, not b", asOperator("group", "add", "b="+first.API)...)
	refuse(t, "only member", asOperator("group", "remove", "anchor-1")...)
	refuse(t, "no member", asOperator("group", "remove", "nobody")...)
	if said := succeed(t, asOperator("group", "add", b, start("c"))...); !strings.Contains(said, "3 of 3 members voting") {
		t.Fatal(said)
	}

	nowhere := "http://" + must.Get(testnet.FreePorts(1))[0].Listen
	refuse(t, "can't reach it", asOperator("group", "add", "b="+nowhere)...)
	devnettest.Eventually(t, "the node's warning", func() bool {
		return strings.Contains(succeed(t, "status", "--node", node), "Add the URLs of b, c")
	})

	must.Pass(t, running["c"].Process.Kill())
	devnettest.Eventually(t, "the loss of a member", func() bool {
		return strings.Contains(succeed(t, "status", "--node", node), "c: absent")
	})
	refuse(t, "not whole", "group", "status", "--check", "--anchor", first.API)
	refuse(t, "too few of the other members", asOperator("group", "remove", "b")...)
	succeed(t, asOperator("group", "replace", "c", start("d"))...)
	succeed(t, asOperator("group", "replace", "c", "d="+urls["d"])...)
	succeed(t, asOperator("group", "remove", "c")...)
	awaitFinality(t, node)

	// The nodes know only the first member, which comes back believing that it is alone.
	net.Process(devnet.Anchor).Kill()
	background(t, "anchor", "--home", filepath.Join(dir, "backup"))
	devnettest.Eventually(t, "the old backup vote", func() bool {
		g := call[remote.Status](urls["b"]+"/v1/status", nil).Group
		return g != nil && g.Voting() == 3 && !g.Changing
	})
	awaitFinality(t, node)

	succeed(t, asOperator("group", "remove", "b")...)
	devnettest.Eventually(t, "the removed member leave", func() bool {
		g := call[remote.Status](urls["b"]+"/v1/status", nil).Group
		return g != nil && g.Leader == ""
	})
	if said := succeed(t, "group", "status", "--anchor", urls["b"]+","+first.API); !strings.Contains(said, "2 of 2 members voting") {
		t.Errorf("a removed member spoke for the group: %s", said)
	}
	if said := succeed(t, asOperator("group", "remove", "d")...); !strings.Contains(said, "one member") {
		t.Error(said)
	}
	awaitFinality(t, node)
}

func TestADevnetsGroupIsReformedFromItsLastMember(t *testing.T) {
	cluster(t)
	dir := t.TempDir()
	background(t, "devnet", "--dir", dir, "--anchors", "3", "--validators", "1", "--standby", "0", "--wallets", "10")
	var m *testnet.Manifest
	devnettest.Eventually(t, "devnet.json", func() bool { m, _ = devnet.Read(dir); return m != nil })
	fields := readJSON(t, filepath.Join(dir, devnet.ManifestFile))
	needFields(t, fields["anchors"].([]any)[2], "api home pid")
	if first := fields["anchors"].([]any)[0].(map[string]any); first["pid"] != fields["anchor"].(map[string]any)["pid"] {
		t.Errorf("the anchor is not the first of %v", fields["anchors"])
	}
	last := m.Anchors[2]
	reform := []string{"group", "reform", "--home", last.Home, "anchor-3=" + last.API}
	refuse(t, "another process", reform...)

	kill := func(member testnet.AnchorEntry) {
		must.Pass(t, syscall.Kill(member.PID, syscall.SIGKILL))
		devnettest.Eventually(t, "a member's death", func() bool { return !alive(member.PID) })
	}
	second := m.Anchors[1]
	kill(second)
	must.Pass(t, os.WriteFile(filepath.Join(second.Home, home.TokenFile), []byte("a token of its own making"), 0o600))
	odd := background(t, "anchor", "--home", second.Home)
	devnettest.Eventually(t, "a warning of the token", func() bool {
		return strings.Contains(succeed(t, "group", "status", "--anchor", m.AnchorURL()), "another operator's token")
	})

	must.Pass(t, odd.Process.Kill())
	kill(m.Anchors[0])
	kill(last)
	refuse(t, "must be among", "group", "reform", "--home", last.Home, "anchor-1="+last.API)
	refuse(t, "different names and URLs", append(reform, "anchor-4="+last.API)...)
	succeed(t, reform...)
	background(t, "anchor", "--home", last.Home)
	awaitFinality(t, m.Nodes[0].API)
}

func TestABackupWhoseOtherMembersAreGoneLearnsTodaysFromTheNodes(t *testing.T) {
	slow.NeedsFaultsTag(t)
	cluster(t)
	dir, backup := t.TempDir(), filepath.Join(t.TempDir(), "backup")
	background(t, "devnet", "--dir", dir, "--anchors", "3", "--validators", "1", "--standby", "0", "--wallets", "10")
	var m *testnet.Manifest
	devnettest.Eventually(t, "devnet.json", func() bool { m, _ = devnet.Read(dir); return m != nil })
	first := m.Anchors[0]
	devnettest.Eventually(t, "a whole group", func() bool { return kestrel(t, "group", "status", "--check", "--anchor", first.API).Run() == nil })
	must.Pass(t, exec.CommandContext(t.Context(), "cp", "-a", first.Home, backup).Run())
	for _, name := range []string{"anchor-2", "anchor-3"} {
		succeed(t, "group", "remove", name, "--anchor", first.API, "--token", m.Anchor.Token)
	}
	for _, member := range m.Anchors {
		must.Pass(t, syscall.Kill(member.PID, syscall.SIGKILL))
		devnettest.Eventually(t, "a member's death", func() bool { return !alive(member.PID) })
	}
	background(t, "anchor", "--home", backup)
	awaitFinality(t, m.Nodes[0].API)
}
