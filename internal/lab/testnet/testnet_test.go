package testnet

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/keys"
)

func plan(t *testing.T, edit func(*Rules)) *Plan {
	rules := Rules{Wallets: 40, Family: keys.DevnetFamily, Epoch: 10 * time.Second, BlockInterval: time.Second, MaxBatch: 100, Stakes: Stakes(3, true)}
	edit(&rules)
	places, err := OnHosts([]string{"a", "b"}, "0.0.0.0", 4, 7101, 7601)
	if err != nil {
		t.Fatal(err)
	}
	p, err := NewPlan(rules, OnHost("a", "", 7100), places)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func written(t *testing.T, seed string, node int) *home.Node {
	dir := t.TempDir()
	if err := plan(t, func(r *Rules) { r.Seed = seed }).WriteAll(dir, home.DefaultConfig()); err != nil {
		t.Fatal(err)
	}
	h, err := home.LoadNode(NodeHome(dir, node))
	if err != nil {
		t.Fatal(err)
	}
	return h
}

func TestOnlyASeedMakesTheSameChainTwice(t *testing.T) {
	chainID := func(seed string) string { return written(t, seed, 0).Genesis.ChainID().String() }
	first, random := chainID("one"), chainID("")
	if first != chainID("one") || first == chainID("two") || random == chainID("") {
		t.Fatal("chain IDs do not follow the seed")
	}
}

func TestHomeOfAStandbyNode(t *testing.T) {
	h := written(t, "one", 3)
	if h.Key.Public() != NodeKey("one", 3).Public() || h.Genesis.Set().Has(h.Key.Public()) || h.Genesis.Set().Len() != 3 {
		t.Fatalf("wrong key or set: %v", h.Genesis.Validators)
	}
	if c := h.Config; c.Peers.Listen != "0.0.0.0:7602" || c.Peers.Address() != "b:7602" || c.API.Listen != "0.0.0.0:7102" || c.Anchor.URL != "http://a:7100" {
		t.Fatalf("wrong addresses: %+v", c)
	}
	file, err := h.OpenAccounts()
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	i := 0
	for wallet, err := range ledger.ReadOpening(file) {
		if err != nil || wallet.Address != keys.TestWallet(keys.DevnetFamily, i).Public() || wallet.Balance != 1_000_000_000_000 {
			t.Fatalf("wallet %d is %v, %v", i, wallet, err)
		}
		i++
	}
	if i != 40 {
		t.Fatalf("%d wallets", i)
	}
}

func TestSharedAccountsFileMustMatch(t *testing.T) {
	shared := filepath.Join(t.TempDir(), "accounts.csv")
	for range 2 {
		if err := plan(t, func(*Rules) {}).WriteAccounts(t.TempDir(), shared); err != nil {
			t.Fatal(err)
		}
	}
	for _, edit := range []func(*Rules){func(r *Rules) { r.Wallets++ }, func(r *Rules) { r.Wallets-- }, func(r *Rules) { r.Family = "other" }} {
		if err := plan(t, edit).WriteAccounts(t.TempDir(), shared); err == nil || !strings.Contains(err.Error(), "does not hold") {
			t.Fatalf("got %v", err)
		}
	}
}

func TestBalancesFitIn64Bits(t *testing.T) {
	for _, wallets := range []int{1, 10_000_000, 40_000_000, MaxWallets} {
		if total := Balance(wallets) * uint64(wallets); total/uint64(wallets) != Balance(wallets) {
			t.Errorf("%d wallets overflow", wallets)
		}
	}
}

func TestOverlappingPortsAreRefused(t *testing.T) {
	if _, err := OnHosts([]string{"a", "a"}, "", 4, 7101, 7104); err == nil {
		t.Fatal("accepted")
	}
}
