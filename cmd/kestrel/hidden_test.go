package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/testnet"
)

// A hidden validator's votes go only to the set, so a follower has its upstream's word for whether it runs. Here it does not.
func TestAValidatorAndItsFollowerSayThatAHiddenOneIsNotVoting(t *testing.T) {
	cluster(t)
	const validator, hidden, follower = 0, 1, 2
	dir := t.TempDir()
	in := func(name ...any) string { return filepath.Join(dir, fmt.Sprint(name...)) }
	anchor, places, err := testnet.OnFreePorts(3)
	must.Pass(t, err)
	at := func(i int, args ...string) []string {
		return append(args, "--home", in(i), "--listen", places[i].Peers.Listen, "--api", places[i].API.Listen)
	}
	succeed(t, "launch", "apply", "--home", in("anchor"), "--chain", "c", "--anchor", "--listen", anchor.Listen)
	succeed(t, at(validator, "launch", "apply", "--chain", "c", "--stake", "70")...)
	key := hexID.FindString(succeed(t, at(hidden, "launch", "apply", "--chain", "c", "--stake", "30", "--hidden")...))
	must.Pass(t, os.WriteFile(in("balances.csv"), []byte("address,balance\n"+key+",1\n"), 0o600))
	_, terms, _ := strings.Cut(succeed(t, "launch", "assemble", in("anchor/application.toml"), in(validator, "/application.toml"), in(hidden, "/application.toml"),
		"--out", in("bundle"), "--chain", "c", "--balances", in("balances.csv"), "--fee-account", key, "--as-read"), "Chain ID:")
	for _, name := range []any{"anchor", validator} {
		succeed(t, "launch", "join", in("bundle"), "--home", in(name), "--chain-id", hexID.FindString(terms))
	}
	succeed(t, at(follower, "init", "--genesis", in("bundle/genesis.toml"), "--anchor", "http://"+anchor.Listen, "--seeds", places[validator].Peers.Listen)...)
	devnettest.AllowAlone(t, in("anchor"))
	background(t, "anchor", "--home", in("anchor"), "--alone")
	background(t, "node", "--home", in(validator))
	background(t, "node", "--home", in(follower))
	devnettest.Eventually(t, "a final block", func() bool { return status("http://"+places[follower].API.Listen).FinalHeight > 0 })

	if said := succeed(t, "status", "--home", in(validator)); !strings.Contains(said, "Only a stake of 70") || !strings.Contains(said, "not voting") {
		t.Errorf("the validator knows that the hidden one is down:\n%s", said)
	}
	devnettest.Eventually(t, "the follower's word that the hidden one is down", func() bool {
		said := succeed(t, "status", "--home", in(follower))
		return strings.Contains(said, "Only a stake of 70") && strings.Contains(said, "not voting") && strings.Contains(said, "follower at level 1")
	})
}
