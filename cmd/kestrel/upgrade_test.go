package main

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/tx"
)

// released is what the nodes of the last release said just before they were killed.
type released struct {
	Status   api.Status
	Payee    chain.Key
	Receipts []chain.Receipt
	Accounts map[chain.Key]api.Account
	Blocks   []api.Block
	// Locked is a height at which some validators had precommitted, and none had committed.
	Locked chain.Height
	// Placed is the date of one order, if the release paid by transactions.
	Placed string
}

// The homes are those that testdata/make-released-homes had each release write. Only their ports are changed.
func TestReleasedHomesGoOnAsTheSameChain(t *testing.T) {
	slow.NeedsFaultsTag(t)
	goOnFrom(t, "testdata/released-homes.tar.gz")
}

func TestHomesOfTheSecondReleaseGoOnAsTheSameChain(t *testing.T) {
	slow.NeedsFaultsTag(t)
	goOnFrom(t, "testdata/released-homes-2.tar.gz")
}

func TestHomesOfTheThirdReleaseGoOnAsTheSameChain(t *testing.T) {
	slow.NeedsFaultsTag(t)
	goOnFrom(t, "testdata/released-homes-3.tar.gz")
}

func TestHomesOfTheFourthReleaseGoOnAsTheSameChain(t *testing.T) {
	slow.NeedsFaultsTag(t)
	goOnFrom(t, "testdata/released-homes-4.tar.gz")
}

func TestHomesOfTheFifthReleaseGoOnAsTheSameChain(t *testing.T) {
	slow.NeedsFaultsTag(t)
	goOnFrom(t, "testdata/released-homes-5.tar.gz")
}

func TestHomesOfTheSixthReleaseGoOnAsTheSameChain(t *testing.T) {
	slow.NeedsFaultsTag(t)
	goOnFrom(t, "testdata/released-homes-6.tar.gz")
}

func TestHomesOfTheSeventhReleaseGoOnAsTheSameChain(t *testing.T) {
	slow.NeedsFaultsTag(t)
	goOnFrom(t, "testdata/released-homes-7.tar.gz")
}

func goOnFrom(t *testing.T, homes string) {
	cluster(t)
	dir := t.TempDir()
	in := func(name ...any) string { return filepath.Join(dir, fmt.Sprint(name...)) }
	runTool(t, "tar", "-xpzf", homes, "-C", dir)
	var before released
	must.Pass(t, json.Unmarshal(must.Get(os.ReadFile(in("before.json"))), &before))
	if before.Status.Fork < 2 || before.Blocks[before.Status.FinalHeight-1].Fork != 1 {
		t.Fatalf("the homes must have one reset anchored and one not, but stopped at %+v", before.Status)
	}
	anchor, urls := moveToFreePorts(t, dir)
	lock := savedHeader(t, in("net"), lockedBlock(t, in("net"), before.Locked))
	if savedHeader(t, in("net"), lock.Parent).Tip == lock.Tip {
		t.Fatal("the locked block must bring a batch, or nothing would show that the renewal keeps the lock")
	}

	// Nothing vouches for an earlier release's records, so the upgrade is one renewal. The fourth comes too late for that.
	background(t, "anchor", "--home", in("net/anchor"))
	for i := range 3 {
		background(t, "node", "--home", in("net/node", i))
	}
	devnettest.Eventually(t, "the locked height to be final", func() bool { return status(urls[0]).FinalHeight > before.Locked })
	// With the homes' own setting, a validator that is five batches behind skips to a snapshot, and so lacks the blocks that are compared.
	settings := in("net/node3/config.toml")
	must.Pass(t, os.WriteFile(settings, []byte(strings.Replace(string(must.Get(os.ReadFile(settings))), "snapshot_every = 4", "snapshot_every = 1024", 1)), 0o600))
	background(t, "node", "--home", in("net/node3"))
	for _, url := range urls {
		devnettest.Eventually(t, url+" to vote", func() bool {
			s := status(url)
			return s.Ready && s.Voting && s.FinalHeight > before.Locked
		})
		if s := status(url); s.ChainID != before.Status.ChainID || s.Fork != before.Status.Fork+1 {
			t.Errorf("%s is at %+v, and was at %+v", url, s, before.Status)
		}
		expectOnChain(t, url, lock.Tip.ID)
		expectSameAnswers(t, url, &before)
	}
	for i := range urls {
		devnettest.Eventually(t, "all to be well", func() bool { return kestrel(t, "status", "--home", in("net/node", i), "--check").Run() == nil })
	}
	issueTokens(t, in("net"), anchor, call[struct{ Node chain.Key }](urls[1]+"/v1/overview", nil).Node)

	// The release's key file and wallet's record, with the new wallet.
	chainFlags := []string{"--genesis", in("net/genesis.toml"), "--anchor", anchor, "--node", strings.Join(urls, ",")}
	for _, want := range before.Receipts {
		if want.Status != chain.StatusDropped {
			succeed(t, append([]string{"wallet", "receipt", want.ID.String(), "--wait", "final"}, chainFlags...)...)
		}
	}
	payer := append([]string{"--key", in("payer.toml")}, chainFlags...)
	transacts := before.Placed != ""
	if transacts {
		expectOrdersKept(t, &before, payer)
	} else if out, err := kestrel(t, append([]string{"wallet", "migrate", "--trust-book"}, payer...)...).Output(); err == nil {
		t.Errorf("the key has migrated before the chain takes transactions: %s", out)
	}

	// The release's own examples, unchanged. The exchange goes on from the book and cursors that it had.
	runTool(t, "go", append([]string{"build", "-o", in("exchange")}, must.Get(filepath.Glob(in("examples/exchange/*.go")))...)...)
	exchange := exec.CommandContext(t.Context(), in("exchange"), "-account", before.Payee.String(), "-genesis", in("net/genesis.toml"),
		"-anchor", anchor, "-nodes", strings.Join(urls, ","), "-book", in("book.json"))
	exchange.Stderr = t.Output()
	must.Pass(t, exchange.Start())
	t.Cleanup(func() { _ = exchange.Wait() })
	runTool(t, "node", in("examples/pay.mjs"), urls[0], "1", before.Payee.String(), "25", "7")
	credits := func(added uint64) {
		devnettest.Eventually(t, fmt.Sprint("the exchange to credit the old deposits and ", added, " more"), func() bool {
			var book struct{ Balances map[uint64]uint64 }
			text, _ := os.ReadFile(in("book.json"))
			return json.Unmarshal(text, &book) == nil && book.Balances[7] == before.Accounts[before.Payee].Committed.Balance+added
		})
	}
	credits(25)

	switchOnNewest(t, in("net"), anchor)
	devnettest.Eventually(t, "the nodes to take transactions", func() bool { // the first releases' payments had no IDs
		return transacts || kestrel(t, append([]string{"wallet", "migrate", "--trust-book"}, payer...)...).Run() == nil
	})
	succeed(t, append([]string{"wallet", "pay", before.Payee.String(), "60", "--reference", "7", "--id", "rent"}, payer...)...)
	credits(25 + 60)
	if transacts {
		held := devnettest.Wallet(0).Public().String()
		succeed(t, append([]string{"wallet", "capture", "320", "--reference", "7", "--id", "night", "--account", held, "--grant", "room", "--key", in("payee.toml")}, chainFlags...)...)
		credits(25 + 60 + 320)
	}
	resizeSet(t, in("net"), anchor, urls[0], "3")
}

// expectOrdersKept reads the release's notes, hold and records. What the exchange credits later shows that no repeat has paid.
func expectOrdersKept(t *testing.T, before *released, payer []string) {
	says := func(want string, args ...string) {
		t.Helper()
		if out, err := kestrel(t, slices.Concat([]string{"wallet"}, args, payer)...).CombinedOutput(); err != nil || !strings.Contains(string(out), want) {
			t.Errorf("wallet %v does not say %q: %v\n%s", args, want, err, out)
		}
	}
	says("bill-9223372036854775808", "pending")
	says("a hold of 700", "grant", "list", "room")
	for _, amount := range []string{"100", "200", "500"} { // anchored at once, after a carry, and only since the upgrade
		says("An earlier run", "pay", before.Payee.String(), amount, "--reference", "7", "--id", "bill-"+amount)
	}
}

// switchOnNewest goes one version at a time, as the rules demand.
func switchOnNewest(t *testing.T, net, anchor string) {
	on := func() release.Protocol {
		return release.Protocol(must.Get(strconv.Atoi(call[api.Rules](anchor+"/v1/rules", nil).InForce["protocol"])))
	}
	for next := on() + 1; next <= release.Newest(); next++ {
		succeed(t, "rules", "approve", proposeRules(t, net, anchor, fmt.Sprint("protocol=", next), "--notice=0s"), "--devnet", net)
		devnettest.Eventually(t, fmt.Sprint("protocol ", next, " to be on"), func() bool { return on() == next })
	}
}

// expectOnChain waits, since a carry may take several blocks.
func expectOnChain(t *testing.T, url string, batch chain.Hash) {
	devnettest.Eventually(t, "the locked block's batch to be final at "+url, func() bool {
		for height := status(url).FinalHeight; height > 0; height-- {
			if slices.Contains(call[api.Block](fmt.Sprint(url, "/v1/blocks/", height), nil).Batches, batch) {
				return true
			}
		}
		return false
	})
}

func expectSameAnswers(t *testing.T, url string, before *released) {
	resets := call[api.Resets](url+"/v1/resets", nil).Resets
	if len(resets) != int(before.Status.Fork)+1 {
		t.Fatalf("%s lists the resets %+v, and was on fork %d", url, resets, before.Status.Fork)
	}
	// The blocks that were open are normally proved before the renewal comes.
	kept := resets[before.Status.Fork].FirstDiscarded - 1
	if kept < before.Status.FinalHeight {
		t.Errorf("%s kept only %d blocks", url, kept)
	} else if kept >= before.Locked {
		t.Errorf("%s committed the locked height before the renewal, on the word of records that nothing vouches for", url)
	}
	// The third release's last node had pruned, but had deleted none of its batches' files yet.
	page := call[api.AccountHistory](url+"/v1/accounts/"+before.Payee.String()+"/payments?failed=true", nil)
	for i, want := range before.Receipts {
		if i >= len(page.Payments) || paidBy(&page.Payments[i]) != want.ID {
			t.Errorf("%s does not list %+v in its place, in a page from block %d", url, want, page.FromHeight)
		}
		got := call[chain.Receipt](url+"/v1/payments/"+want.ID.String(), nil)
		want.Time = cmp.Or(want.Time, got.Time) // the first release gave none
		if want.Status.Paid() {
			want.Status, want.Fee = chain.StatusFinal, before.Status.Fee
		}
		if want.Height > kept {
			want.Fork, want.Height = before.Status.Fork+1, got.Height // carried, in the same batch and place
		}
		if got != want {
			t.Errorf("%s gives the receipt %+v, want %+v", url, got, want)
		}
	}
	for address, account := range before.Accounts {
		got, want := call[api.Account](url+"/v1/accounts/"+address.String(), nil).Final, account.Committed
		if !got.Exists || got.Balance != want.Balance || got.Nonce != want.Nonce {
			t.Errorf("%s gives the account %+v, want %+v", url, got, want)
		}
	}
	for _, want := range before.Blocks {
		got := call[api.Block](fmt.Sprint(url, "/v1/blocks/", want.Height), nil)
		if want.Height > kept {
			for _, batch := range want.Batches {
				expectOnChain(t, url, batch)
			}
		} else if got.Hash != want.Hash || !slices.Equal(got.Batches, want.Batches) {
			t.Errorf("%s gives the block %+v, want %+v", url, got, want)
		}
	}
}

// paidBy returns the ID that a row's payer knows.
func paidBy(row *api.AccountPayment) chain.Hash {
	transfer, _ := tx.ReadTransfer(&row.Payment)
	return cmp.Or(transfer.Transaction, row.Receipt.ID)
}

// issueTokens takes the changelog's step for the shared token, and has a validator use its own.
func issueTokens(t *testing.T, net, anchor string, key chain.Key) {
	read := func(name string) string {
		text, _ := os.ReadFile(filepath.Join(net, name))
		return strings.TrimSpace(string(text))
	}
	register := []string{"register", "--home", filepath.Join(net, "node1"), "--stake", "100", "--token"}
	if shared := read("anchor/registration-token"); shared != "" {
		refuse(t, "token", append(register, shared)...)
		must.Pass(t, os.Remove(filepath.Join(net, "anchor/registration-token")))
	}
	token := succeed(t, "admit", key.String(), "--max-stake", "100", "--anchor", anchor, "--token", read("anchor/token"))
	succeed(t, append(register, strings.TrimSpace(token))...)
}

func runTool(t *testing.T, name string, args ...string) {
	t.Helper()
	if out, err := exec.CommandContext(t.Context(), name, args...).CombinedOutput(); err != nil {
		t.Fatalf("%s %v: %v\n%s", name, args, err, out)
	}
}

func moveToFreePorts(t *testing.T, dir string) (anchorURL string, urls []string) {
	anchor, places, err := testnet.OnFreePorts(4)
	must.Pass(t, err)
	moves := []string{"127.0.0.1:17100", anchor.Listen}
	for i, place := range places {
		moves = append(moves, fmt.Sprint("127.0.0.1:", 17101+i), place.API.Listen, fmt.Sprint("127.0.0.1:", 17601+i), place.Peers.Listen)
		urls = append(urls, "http://"+place.API.Listen)
	}
	for _, name := range []string{"net/*/config.toml", "net/*/genesis.toml", "book.json"} {
		for _, path := range must.Get(filepath.Glob(filepath.Join(dir, name))) {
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
		if record.Version <= 3 && record.Lock.Height == height {
			return record.Lock.Value
		}
	}
	t.Fatalf("no validator is locked at height %d", height)
	return chain.Hash{}
}

// savedHeader searches the block logs at every offset, since each release frames their records in its own way.
func savedHeader(t *testing.T, net string, hash chain.Hash) (header chain.Header) {
	for _, path := range must.Get(filepath.Glob(filepath.Join(net, "node*/data/chain/blocks-*.log"))) {
		for data := must.Get(os.ReadFile(path)); len(data) > 0; data = data[1:] {
			header = chain.Header{}
			if _, err := cbor.UnmarshalFirst(data, &header); err == nil && header.Hash() == hash {
				return header
			}
		}
	}
	t.Fatalf("no validator has saved block %s", hash)
	return header
}
