package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/apikey"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
)

func TestCommandsAndTheLibraryUseTLSAndAPIKeys(t *testing.T) {
	slow.NeedsFaultsTag(t)
	cluster(t)
	kestrels := loneValidator(t)
	secured, dir, node := kestrels.Secure(), t.TempDir(), kestrels.Manifest.Nodes[0]
	run := func(args ...string) (said string, err error) {
		command := devnettest.Command(t, args...)
		command.Dir, command.Env = dir, append(os.Environ(), "SSL_CERT_FILE="+secured.Authority,
			"KESTREL_GENESIS="+filepath.Join(node.Home, "genesis.toml"), "KESTREL_ANCHOR="+secured.Anchor, "KESTREL_NODE="+secured.Node)
		out, err := command.CombinedOutput()
		if strings.Contains(string(out), apikey.Prefix) {
			t.Errorf("%v showed a secret: %s", args[:2], out)
		}
		return string(out), err
	}
	operator := strings.TrimSpace(string(must.Get(devnettest.Command(t, "apikey", "add", "ops", "--operator", "--home", node.Home).Output())))
	with := func(secret, url string) string { return regexp.MustCompile(`shop:\w+@`).ReplaceAllString(url, secret) }
	devnettest.Eventually(t, "the operator's key work", func() bool {
		_, err := run("status", "--node", with("ops:"+operator+"@", secured.Node))
		return err == nil
	})
	payee := devnettest.Wallet(1).Public().String()
	for _, c := range []struct {
		refusal string
		args    []string
	}{
		{"", []string{"admit", node.Key.String(), "--max-stake", "5", "--anchor", secured.Anchor, "--token", kestrels.Manifest.Anchor.Token}},
		{"", []string{"wallet", "new", "--test-wallet", "0"}},
		{"", []string{"wallet", "pay", payee, "5", "--wait", "final", "--timeout", "60s"}},
		{"", []string{"wallet", "history"}},
		{"", []string{"status", "--home", node.Home}},
		{"", []string{"group", "init", "b=http://127.0.0.1:1", "--home", "b", "--from", kestrels.Manifest.Anchor.Home}},
		{"", []string{"apikey", "remove", "shop", "--home", "b"}},
		{"an operator's API key", []string{"status", "--json"}},
		{"needs an API key", []string{"wallet", "balance", "--node", with("", secured.Node)}},
		{"does not know that API key", []string{"group", "status", "--anchor", with("ops:"+operator+"@", secured.Anchor)}},
		{"is taken", []string{"apikey", "add", "ops", "--home", node.Home}},
		{"no key named", []string{"apikey", "remove", "nobody", "--home", node.Home}},
	} {
		if said, err := run(c.args...); (err == nil) != (c.refusal == "") || !strings.Contains(said, c.refusal) {
			t.Errorf("%v: %v\n%s", c.args[:2], err, said)
		}
	}
	library := must.Get(client.New(client.Config{Genesis: kestrels.Genesis, Anchor: secured.Anchor, Nodes: []string{secured.Node}, RootCAs: secured.Roots}))
	defer library.Close()
	must.Pass(t, payRows(kestrels.Context, library, 2, 20))

	succeed(t, "apikey", "remove", "shop", "--home", node.Home)
	if listed := succeed(t, "apikey", "--home", node.Home); strings.Contains(listed, "shop") || !strings.Contains(listed, "ops") {
		t.Errorf("the keys are %s", listed)
	}
	devnettest.Eventually(t, "the removed key refused", func() bool {
		said, _ := run("wallet", "balance")
		return strings.Contains(said, "does not know that API key")
	})
}
