package ledger

import (
	"errors"
	"flag"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger/ledgertest"
)

func TestALargeIndexGrowsAFewTablesAtATime(t *testing.T) {
	const total, step = 5 * splitFrom, 256
	d, regrown := newDirectory(), 0
	var sizes [manyTables]int
	for d.len() < total {
		var addresses []chain.Key
		for i := range step {
			addresses = append(addresses, ledgertest.Address(d.len()+i))
		}
		d.add(addresses)
		grown := 0
		for i, table := range d.index.tables {
			if len(table.slots) != sizes[i] && d.len() > splitFrom {
				grown++
			}
			sizes[i] = len(table.slots)
		}
		if regrown += grown; grown > manyTables/4 {
			t.Fatalf("%d tables grew at once, at %d addresses", grown, d.len())
		}
	}
	if regrown < 2*manyTables {
		t.Errorf("tables grew only %d times", regrown)
	}
	for n := range total + 1000 {
		if got := d.find(new(ledgertest.Address(n))); (n < total && got != n) || (n >= total && got != absent) {
			t.Fatalf("address %d has index %d", n, got)
		}
	}
}

func manyWallets(n int) (wallets []Wallet) {
	for i := range n {
		wallets = append(wallets, Wallet{ledgertest.Address(i), uint64(i)})
	}
	return wallets
}

func TestARepeatIsFoundAmongManyTables(t *testing.T) {
	wallets := manyWallets(2 * splitFrom)
	wallets[splitFrom] = wallets[0]
	if _, err := Open(Wallets(wallets), chain.LedgerRules{}, chain.BatchRef{}); err == nil || !strings.Contains(err.Error(), "listed twice") {
		t.Errorf("got %v", err)
	}
}

func TestALargeLedgerIsIndexedAndHashedAsASmallOne(t *testing.T) {
	const wallets = (chain.LeafAccounts+2)*pageLen + 5
	trunk := must.Get(Open(Wallets(manyWallets(wallets)), chain.LedgerRules{FeeAccount: ledgertest.FeeAccount}, chain.BatchRef{}))
	for n := range wallets {
		if got := trunk.find(new(ledgertest.Address(n))); got != n {
			t.Fatalf("address %d has index %d", n, got)
		}
	}
	branch, still, runs := trunk.Branch(), trunk.Still(), trunk.Runs(pageLen)
	for n := range uint32(2 * recentBatches) {
		branch.Apply(chain.BatchRef{}, &Change{deltas: []delta{{index: n, balance: 1}, {index: wallets - n, nonce: 1}}}, nil)
	}
	hashes := still.RunHashes(runs)
	for i, hash := range hashes {
		if _, want := still.Run(nil, runs, uint64(i)); hash != want {
			t.Fatalf("run %d has another hash than its bytes", i)
		}
	}
	if still.names.fixed == 0 || runs.Root(hashes) != trunk.Root() {
		t.Fatalf("with %d pages of names shared, the runs lead to %s, want %s", still.names.fixed, runs.Root(hashes), trunk.Root())
	}
}

func TestAnIndexOfSeveralRegionsFindsEveryAddress(t *testing.T) {
	var addresses column[chain.Key]
	for n := range 4 * splitFrom {
		addresses.push(ledgertest.Address(n))
	}
	d := newDirectory()
	d.addresses, d.index = addresses, must.Get(newAddressIndex(&addresses, manyTables*regionSlots))
	for n := range addresses.len {
		if got := d.find(addresses.at(n)); got != n {
			t.Fatalf("address %d has index %d", n, got)
		}
	}
}

func TestRunsAreReadOnSeveralCores(t *testing.T) {
	rules := chain.LedgerRules{FeeAccount: ledgertest.FeeAccount}
	s := must.Get(Open(Wallets(manyWallets(5*pageLen+9)), rules, chain.BatchRef{}))
	root, unreadable := s.Root(), errors.New("unreadable")
	for _, size := range []uint64{pageLen, 4 * pageLen} {
		runs := s.Runs(size)
		for bad := range runs.Count() + 1 {
			var loader Loader
			err := loader.ReadRuns(runs, func(buf []byte, i uint64) ([]byte, error) {
				if i == bad {
					return nil, unreadable
				}
				return s.AppendRun(buf[:0], runs, i), nil
			})
			if bad < runs.Count() && !errors.Is(err, unreadable) {
				t.Errorf("with run %d unreadable: %v", bad, err)
			} else if bad == runs.Count() && (err != nil || must.Get(loader.Load(rules, chain.BatchRef{})).Root() != root) {
				t.Errorf("runs of %d give another root: %v", size, err)
			}
		}
	}
}

var indexed = flag.Int("addresses", 4_000_000, "the size of the index in BenchmarkIndexGrowth")

// BenchmarkIndexGrowth times the growth of one table, which a Finalize may wait for.
func BenchmarkIndexGrowth(b *testing.B) {
	var addresses column[chain.Key]
	for n := range *indexed {
		addresses.push(ledgertest.Address(n))
	}
	index := must.Get(newAddressIndex(&addresses, *indexed))
	for b.Loop() {
		index.regrown(&addresses, 0, 1, *indexed+1)
	}
}
