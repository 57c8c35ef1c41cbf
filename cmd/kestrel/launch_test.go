package main

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/keys"
)

var hexID = regexp.MustCompile(`[0-9a-fA-F]{64}`)

// The third validator hides behind a sentry, and no block commits without it.
func TestLaunchWithAHiddenValidatorAndPayThroughAReset(t *testing.T) {
	slow.NeedsFaultsTag(t)
	cluster(t)
	const validators, hidden, sentry = 3, 2, 3
	dir := t.TempDir()
	in := func(name ...any) string { return filepath.Join(dir, fmt.Sprint(name...)) }
	anchor, places, err := testnet.OnFreePorts(validators + 1)
	must.Pass(t, err)
	url := func(i int) string { return "http://" + places[i].API.Listen }

	more := must.Get(testnet.FreePorts(2))
	succeed(t, "launch", "apply", "--home", in("anchor"), "--chain", "Café", "--anchor",
		"--member", "http://"+anchor.Listen, "--member", "http://"+more[0].Listen, "--member", "http://"+more[1].Listen)
	assemble := []string{"launch", "assemble", in("anchor/application.toml")}
	for i := range validators {
		args := []string{"launch", "apply", "--home", in(i), "--chain", "Cafe\u0301", "--stake", "100", "--listen", places[i].Peers.Listen, "--api", places[i].API.Listen}
		if i == hidden {
			args = append(args, "--hidden")
		}
		succeed(t, args...)
		assemble = append(assemble, in(i, "/application.toml"))
	}
	refuse(t, "kestrel launch join", "node", "--home", in(0))
	payer, payee := hexID.FindString(succeed(t, "wallet", "new", "--key", in("payer.toml"))), hexID.FindString(succeed(t, "wallet", "new", "--key", in("payee.toml")))
	must.Pass(t, os.WriteFile(in("balances.csv"), []byte("Balance;Address\n\"1,000,000\";"+payer+"\n"), 0o600))
	public := keys.FormatAddress(keys.TestWallet(keys.DevnetFamily, 0).Public())
	must.Pass(t, os.WriteFile(in("rehearsal.csv"), []byte("address,balance\n"+public+",5\n"), 0o600))
	if said := succeed(t, append(assemble, "--out", in("rehearsal"), "--chain", "Café", "--balances", in("rehearsal.csv"), "--fee-account", payee)...); !strings.Contains(said, "anyone can spend") {
		t.Errorf("of a test wallet's balance it says %s", said)
	}
	succeed(t, append(assemble, "--out", in("bundle"), "--chain", "Café", "--balances", in("balances.csv"), "--fee-account", payee, "--epoch", "4s")...)
	_, terms, _ := strings.Cut(succeed(t, "launch", "verify", in("bundle"), "--balances", in("balances.csv")), "Chain ID:")
	refuse(t, "holds the chain", "launch", "join", in("bundle"), "--home", in(0), "--chain-id", strings.ToLower(payer))
	for _, name := range []any{"anchor", 0, 1, 2} {
		succeed(t, "launch", "join", in("bundle"), "--home", in(name), "--chain-id", hexID.FindString(terms))
	}

	sentryKey := hexID.FindString(succeed(t, "init", "--home", in(sentry), "--genesis", in("bundle/genesis.toml"),
		"--anchor", "http://"+anchor.Listen, "--listen", places[sentry].Peers.Listen, "--api", places[sentry].API.Listen))
	config := must.Get(os.OpenFile(in(hidden, "/config.toml"), os.O_APPEND|os.O_WRONLY, 0))
	must.Get(fmt.Fprintf(config, "[[peers.extra]]\nkey = %q\naddress = %q\n", sentryKey, places[sentry].Peers.Listen))
	// The second sentry's key is mistyped, so it never links.
	must.Get(fmt.Fprintf(config, "[[peers.extra]]\nkey = %q\naddress = %q\n", payee, places[sentry].Peers.Listen))
	must.Pass(t, config.Close())
	must.Pass(t, exec.CommandContext(t.Context(), "cp", "-a", in("anchor"), in("backup")).Run())
	var members []*exec.Cmd
	memberHomes := []string{"", "/members/anchor-2", "/members/anchor-3"}
	for _, dir := range memberHomes {
		members = append(members, background(t, "anchor", "--home", in("anchor", dir)))
	}
	for i := range places {
		background(t, "node", "--home", in(i))
	}
	devnettest.Eventually(t, "the first blocks", func() bool {
		return status(url(0)).Ready && status(url(hidden)).Height > 1 && status(url(hidden)).Ready
	})

	operator := must.Get(home.LoadAnchor(in("anchor")))
	client := remote.NewClient("http://"+anchor.Listen, operator.Key.Public())
	defer client.Close()
	must.Pass(t, client.SetFaults(t.Context(), operator.Token, remote.Faults{HoldProofs: true}))
	wallet := []string{"--key", in("payer.toml"), "--genesis", in("bundle/genesis.toml"), "--anchor", "http://" + anchor.Listen, "--node", url(hidden), "--timeout", "1m"}
	payment := hexID.FindString(succeed(t, append([]string{"wallet", "pay", payee, "2,500", "--wait=committed", "--json"}, wallet...)...))
	token := succeed(t, "admit", must.Get(home.LoadNode(in(hidden))).Key.Public().String(), "--max-stake", "100", "--anchor", "http://"+anchor.Listen, "--token", operator.Token)
	succeed(t, "register", "--home", in(hidden), "--stake", "99", "--token", token, "--fragile")
	devnettest.Eventually(t, "a reset", func() bool { return status(url(0)).Fork > 0 })
	must.Pass(t, client.SetFaults(t.Context(), operator.Token, remote.Faults{}))
	succeed(t, append([]string{"wallet", "receipt", payment, "--wait", "final"}, wallet[2:]...)...)

	if said := succeed(t, "status", "--home", in(hidden)); !strings.Contains(said, "; 1 peer\n") || !strings.Contains(said, "no link to its sentry "+strings.ToLower(payee[:12])) {
		t.Errorf("the hidden validator has one link, and lacks one:\n%s", said)
	}

	if conn, err := net.Dial("tcp", places[hidden].Peers.Listen); err == nil {
		conn.Close()
		t.Error("the hidden validator can be dialed by whoever knows or guesses its address")
	}

	// All the anchor's members are lost, and the backup is from before the chain began.
	for _, member := range members {
		must.Pass(t, member.Process.Kill())
		_, _ = member.Process.Wait()
	}
	for _, dir := range memberHomes {
		background(t, "anchor", "--home", in("backup", dir))
	}
	succeed(t, append([]string{"wallet", "pay", payee, "1", "--wait", "final"}, wallet...)...)

	for page, want := range map[string]string{
		url(hidden) + "/metrics":               "\nkestrel_peers_linked 1\n",
		url(hidden) + "/metrics?":              "\nkestrel_peers_wanted 2\n",
		url(0) + "/metrics":                    "\nkestrel_peers_wanted 1\n",
		url(0) + "/v1/genesis":                 "Café",
		url(0) + "/v1/blocks/latest":           `"time":`,
		"http://" + anchor.Listen + "/healthz": "",
		"http://" + anchor.Listen + "/readyz":  "",
		"http://" + anchor.Listen + "/metrics": "\nkestrel_anchor_",
	} {
		response, err := http.Get(page)
		must.Pass(t, err)
		text := string(must.Get(io.ReadAll(response.Body)))
		if response.Body.Close(); response.StatusCode != http.StatusOK || !strings.Contains(text, want) {
			t.Errorf("%s gave %s, and should say %q:\n%s", page, response.Status, want, text)
		}
	}
}
