package ledger

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger/ledgertest"
)

var firstPaysFees = chain.LedgerRules{FeeAccount: ledgertest.Address(0)}

func opened(wallets ...[]Wallet) *State {
	return must.Get(Open(Wallets(wallets...), firstPaysFees, chain.BatchRef{}))
}

// keepAll gives a loader a state's runs, a little out of order.
func keepAll(loader *Loader, s, like *State) *Loader {
	frozen := s.Freeze(pageLen)
	runs, root := frozen.Runs(), s.Root()
	path := runs.Paths(frozen.Hashes)
	for first := uint64(0); first < runs.Count(); first += 4 {
		for _, k := range rand.New(rand.NewPCG(first, 1)).Perm(int(min(4, runs.Count()-first))) {
			i := first + uint64(k)
			loader.Keep(runs, must.Get(runs.Verify(root, i, s.AppendRun(nil, runs, i), path(i), like)))
		}
	}
	return loader
}

func wantWallets(t *testing.T, s *State, wallets, strangers []Wallet) {
	t.Helper()
	for i, w := range wallets {
		if account, _, _ := s.Account(w.Address); s.find(&w.Address) != i || account.Balance != w.Balance {
			t.Errorf("wallet %d has index %d and %v", i, s.find(&w.Address), account)
			return
		}
	}
	for i, account := range s.Accounts(len(strangers), func(i int) *chain.Key { return &strangers[i].Address }) {
		if account.Nonce != NoAccount || s.find(&strangers[i].Address) != absent {
			t.Errorf("stranger %d has an account", i)
			return
		}
	}
}

func TestLittleIsLeftToBuildAfterTheLastRun(t *testing.T) {
	wallets := manyWallets(2*splitFrom + 21)
	source := opened(wallets)
	loader := keepAll(&Loader{}, source, nil)
	if h := loader.ahead; h.leaves.len != leafCount(len(wallets)) || h.index.next < len(wallets)-2*pageLen {
		t.Errorf("%d leaves are hashed and %d addresses filed", h.leaves.len, h.index.next)
	}
	loaded := must.Get(loader.Load(firstPaysFees, chain.BatchRef{}))
	wantWallets(t, loaded, wallets, nil)
	change := &Change{deltas: []delta{{index: 3, balance: 1}, {index: splitFrom, nonce: 1}}}
	if loaded.Root() != source.Root() || loaded.Preview(change).Root != source.Preview(change).Root {
		t.Error("the tree differs")
	}
}

func TestAnHeirSharesAnIndexWithAStateThatIsStillRead(t *testing.T) {
	for _, size := range []int{600, chain.LeafAccounts*pageLen + 600} {
		all := manyWallets(2 * size)
		common, lent, rival, later := all[:size-100], all[size-100:size], all[size:size+7], all[size+7:]
		loan, _ := opened(common, lent).Split()
		anchored := slices.Concat(common, rival)
		anchored[5].Balance++
		source := opened(anchored)
		load := func() *State {
			return must.Get(keepAll(loan.Heir(), source, loan).Load(firstPaysFees, chain.BatchRef{}))
		}
		heir, second := load(), load()
		shares := func(s *State) bool { return &s.own.index.tables[0].slots[0] == &loan.own.index.tables[0].slots[0] }
		if !shares(heir) || shares(second) || heir.Root() != source.Root() || second.Root() != source.Root() {
			t.Fatal("want the right roots, and one heir to the index")
		}
		wantWallets(t, heir, anchored, lent)

		// Some of the loan's addresses come at other indexes, and some at their own. Then the tables must grow.
		added := slices.Concat(lent[:3], later[:10], lent[20:], later[10:])
		var reading sync.WaitGroup
		reading.Go(func() { wantWallets(t, loan, all[:size], all[size:]) })
		for some := range slices.Chunk(added, size/20) {
			change := &Change{}
			for i, w := range some {
				change.opened = append(change.opened, w.Address)
				change.deltas = append(change.deltas, delta{index: uint32(heir.Len() + i), balance: w.Balance})
			}
			heir.Apply(chain.BatchRef{}, change, nil)
		}
		reading.Wait()
		wantWallets(t, heir, slices.Concat(anchored, added), lent[3:20])
		if heir.Root() != must.Get(Root(Wallets(anchored, added), firstPaysFees.FeeAccount)) {
			t.Error("the heir's root has gone wrong")
		}
	}
}

func TestAnHeirIsCheckedLikeAnyState(t *testing.T) {
	wallets := manyWallets(chain.LeafAccounts * pageLen)
	loan, head := opened(wallets).Split()
	if _, err := loan.Heir().Open(Wallets(wallets, wallets[9:10]), firstPaysFees, chain.BatchRef{}); err == nil || !strings.Contains(err.Error(), "listed twice") {
		t.Errorf("got %v", err)
	}
	frozen := head.Freeze(pageLen)
	runs := frozen.Runs()
	run := head.AppendRun(nil, runs, 1)
	if loan.namesOf(pageLen, run) == nil {
		t.Fatal("the loan's hashes are not used")
	}
	run[len(run)-AccountBytes]++
	if _, err := runs.Verify(head.Root(), 1, run, runs.Paths(frozen.Hashes)(1), loan); err == nil {
		t.Error("a run with a changed address passed")
	}
}

func TestATrunkTakesManyNewAddressesWithNoCopy(t *testing.T) {
	wallets := manyWallets(5*pageLen + 3)
	source := opened(wallets)
	for _, had := range []int{50, pageLen, pageLen + 50} {
		trunk := opened(wallets[:had])
		branch, loader := trunk.Branch(), keepAll(trunk.LoaderLike(), source, nil)
		later := must.Get(loader.LoadAfter(trunk, chain.BatchRef{}))
		branch.ResetTo(later)
		trunk.Become(later)
		wantWallets(t, trunk, wallets, nil)
		wantWallets(t, branch, wallets, nil)
		if trunk.Root() != source.Root() || branch.Root() != source.Root() || trunk.own.addresses.at(3*pageLen) != loader.addresses.at(3*pageLen) {
			t.Errorf("from %d accounts, a root differs or the addresses were copied", had)
		}
	}
}
