package main

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/keys"
)

// released is what the nodes of the last release said just before they were killed.
type released struct {
	Status   api.Status
	Payee    chain.Key
	Receipts []chain.Receipt
	Accounts [2]api.Account
	// Locked is a height at which some validators had precommitted, and none had committed.
	Locked chain.Height
}

// The homes are those that testdata/make-released-homes had each release write. Only their ports are changed.
func TestReleasedHomesGoOnAsTheSameChain(t *testing.T) {
	t.Parallel()
	goOnFrom(t, "testdata/released-homes.tar.gz")
}

func TestHomesOfTheSecondReleaseGoOnAsTheSameChain(t *testing.T) {
	t.Parallel()
	goOnFrom(t, "testdata/released-homes-2.tar.gz")
}

func goOnFrom(t *testing.T, homes string) {
	dir := t.TempDir()
	in := func(name ...any) string { return filepath.Join(dir, fmt.Sprint(name...)) }
	runTool(t, "tar", "-xpzf", homes, "-C", dir)
	var before released
	must.Pass(t, json.Unmarshal(must.Get(os.ReadFile(in("before.json"))), &before))
	anchor, urls := moveToFreePorts(t, in("net"))
	lock := lockedBlock(t, in("net"), before.Locked)

	// The fourth stays down at first, so no block can commit against the lock.
	background(t, "anchor", "--home", in("net/anchor"))
	for i := range 3 {
		background(t, "node", "--home", in("net/node", i))
	}
	devnettest.Eventually(t, "the locked height to be final", func() bool { return status(urls[0]).FinalHeight >= before.Locked })
	background(t, "node", "--home", in("net/node3"))
	for _, url := range urls {
		devnettest.Eventually(t, url+" to vote", func() bool {
			s := status(url)
			return s.Ready && s.Voting && s.FinalHeight >= before.Locked
		})
		if s := status(url); s.ChainID != before.Status.ChainID || s.Fork != before.Status.Fork {
			t.Errorf("%s is at %+v, and was at %+v", url, s, before.Status)
		}
		if block := call[api.Block](fmt.Sprint(url, "/v1/blocks/", before.Locked), nil); block.Hash != lock {
			t.Errorf("%s has block %s at the locked height, want %s", url, block.Hash, lock)
		}
		expectSameAnswers(t, url, &before)
	}

	// The release's own examples, unchanged.
	runTool(t, "go", "build", "-o", in("exchange"), in("examples/exchange/main.go"), in("examples/exchange/book.go"))
	exchange := exec.CommandContext(t.Context(), in("exchange"), "-account", before.Payee.String(), "-genesis", in("net/genesis.toml"),
		"-anchor", anchor, "-nodes", strings.Join(urls, ","), "-book", in("book.json"))
	exchange.Stderr = t.Output()
	must.Pass(t, exchange.Start())
	t.Cleanup(func() { _ = exchange.Wait() })
	runTool(t, "node", in("examples/pay.mjs"), urls[0], "1", before.Payee.String(), "25", "7")
	devnettest.Eventually(t, "the exchange to credit the old deposits and the new one", func() bool {
		var book struct{ Balances map[uint64]uint64 }
		text, _ := os.ReadFile(in("book.json"))
		return json.Unmarshal(text, &book) == nil && book.Balances[7] == before.Accounts[1].Committed.Balance+25
	})
}

func expectSameAnswers(t *testing.T, url string, before *released) {
	for _, want := range before.Receipts {
		got := call[chain.Receipt](url+"/v1/payments/"+want.ID.String(), nil)
		if want.Time = got.Time; want.Status == chain.StatusCommitted {
			want.Status = chain.StatusFinal
		}
		if got != want {
			t.Errorf("%s gives the receipt %+v, want %+v", url, got, want)
		}
	}
	for i, address := range []chain.Key{keys.TestWallet(keys.DevnetFamily, 0).Public(), before.Payee} {
		got, want := call[api.Account](url+"/v1/accounts/"+address.String(), nil).Final, before.Accounts[i].Committed
		if got.Balance != want.Balance || got.Nonce != want.Nonce {
			t.Errorf("%s gives the account %+v, want %+v", url, got, want)
		}
	}
}

func runTool(t *testing.T, name string, args ...string) {
	t.Helper()
	if out, err := exec.CommandContext(t.Context(), name, args...).CombinedOutput(); err != nil {
		t.Fatalf("%s %v: %v\n%s", name, args, err, out)
	}
}

func moveToFreePorts(t *testing.T, net string) (anchorURL string, urls []string) {
	anchor, places, err := testnet.OnFreePorts(4)
	must.Pass(t, err)
	moves := []string{"127.0.0.1:17100", anchor.Listen}
	for i, place := range places {
		moves = append(moves, fmt.Sprint("127.0.0.1:", 17101+i), place.API.Listen, fmt.Sprint("127.0.0.1:", 17601+i), place.Peers.Listen)
		urls = append(urls, "http://"+place.API.Listen)
	}
	for _, name := range []string{"config.toml", "genesis.toml"} {
		for _, path := range must.Get(filepath.Glob(filepath.Join(net, "*", name))) {
			must.Pass(t, os.WriteFile(path, []byte(strings.NewReplacer(moves...).Replace(string(must.Get(os.ReadFile(path))))), 0o600))
		}
	}
	return "http://" + anchor.Listen, urls
}

// lockedBlock reads the lock from the signing records, in the release's format.
func lockedBlock(t *testing.T, net string, height chain.Height) chain.Hash {
	for _, path := range must.Get(filepath.Glob(filepath.Join(net, "node*/signer/record"))) {
		var record struct {
			Version    uint32
			Last, Lock chain.Ballot
		}
		must.Get(binary.Decode(must.Get(os.ReadFile(path)), binary.BigEndian, &record))
		if record.Version <= 2 && record.Lock.Height == height {
			return record.Lock.Value
		}
	}
	t.Fatalf("no validator is locked at height %d", height)
	return chain.Hash{}
}
