package ledger

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"pgregory.net/rapid"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/payments/ledger/ledgertest"
	"harbor.example/kestrel/tx"
)

const now chain.Time = 1_800_000_000_500

func open(t must.Test, m *ledgertest.Model) *State {
	t.Helper()
	var wallets []Wallet
	for _, address := range m.Order[:len(m.Order)-1] { // Open adds the fee account
		wallets = append(wallets, Wallet{address, m.Accounts[address].Balance})
	}
	s, err := Open(Wallets(wallets), m.Rules, chain.BatchRef{})
	if err != nil {
		t.Fatalf("%v", err)
	}
	return s
}

func sameAccounts(t must.Test, s *State, m *ledgertest.Model) {
	t.Helper()
	if s.Len() != len(m.Order) {
		t.Fatalf("%d accounts, want %d", s.Len(), len(m.Order))
	}
	for n := -2; n < 2*len(m.Order)+40; n++ {
		want, wantExists := m.Accounts[ledgertest.Address(n)]
		if got, exists, _ := s.Account(ledgertest.Address(n)); got != want || exists != wantExists {
			t.Fatalf("address %d: %v %t, want %v %t", n, got, exists, want, wantExists)
		}
	}
	address := func(n int) *chain.Key { return new(ledgertest.Address(n)) }
	for n, account := range s.Accounts(len(m.Order)+40, address) {
		got := account.Nonce
		if want, exists := m.Accounts[*address(n)]; exists != (got != NoAccount) || (exists && got != want.Nonce) {
			t.Fatalf("address %d has nonce %d, want %d %t", n, got, want.Nonce, exists)
		}
	}
}

type step struct {
	change *Change
	after  *ledgertest.Model
}

func changes(steps []step) (all []*Change) {
	for _, s := range steps {
		all = append(all, s.change)
	}
	return all
}

// A walk moves a trunk and its branch about at random, beside a model of each.
type walk struct {
	trunk, branch           *State
	trunkModel, branchModel *ledgertest.Model
	ahead                   []step // from the trunk to the branch
	parted                  bool
	still                   *State
	stillModel              *ledgertest.Model
}

func newWalk(t must.Test, m *ledgertest.Model) *walk {
	trunk := open(t, m)
	return &walk{trunk: trunk, branch: trunk.Branch(), trunkModel: m, branchModel: m}
}

// selected returns the body and the change of the first candidates that may enter and begin within a limit of room.
func selected(s *State, candidates []chain.Payment, at chain.Time, limit int) (body []byte, change *Change) {
	e := s.Begin(at)
	if limit > 0 {
		e.Run(s, candidates, nil, func(i int, result chain.Result, refusal string) bool {
			if p := &candidates[i]; refusal == "" && p.Attached != nil {
				body, limit = tx.Of(p).AppendBody(body, e.Effect()), limit-p.Room()
			} else if refusal == "" {
				body, limit = chain.AppendEntry(body, p, result), limit-1
			}
			return limit > 0
		})
	}
	return body, e.End(at)
}

// pause returns the time between two batches, which is now and then enough to end a span or to outlive one.
func pause(rng *rand.Rand) time.Duration {
	if rng.IntN(8) == 0 {
		return time.Duration(1+rng.IntN(3)*11) * time.Hour
	}
	return time.Duration(rng.IntN(2000)) * time.Millisecond
}

func grow(t must.Test, rng *rand.Rand, s *State, m *ledgertest.Model, most int) step {
	now := max(now, m.Time).Add(pause(rng))
	candidates := m.Traffic(rng, rng.IntN(most+1), now)
	limit := rng.IntN(2*most + 1)
	after, wantBody := m.Next(candidates, now, limit)
	for i, standing := range s.Standings(len(candidates), func(i int) *chain.Payment { return &candidates[i] }) {
		if p := &candidates[i]; (standing == Ready && Timely(p, now)) != m.Admits(p, now) {
			t.Fatalf("%+v: %s, but the model disagrees", p, standing)
		}
	}
	body, change := selected(s, candidates, now, limit)
	if !bytes.Equal(body, wantBody) {
		t.Fatalf("selected %d bytes that differ from the model's %d", len(body), len(wantBody))
	}
	if rng.IntN(2) == 0 {
		var err error
		if change, err = s.Execute(&chain.Batch{Header: chain.BatchHeader{Time: now}, Body: body, Attached: after.Attached}); err != nil {
			t.Fatalf("%v", err)
		}
	}
	var preview *Preview
	if rng.IntN(2) == 0 {
		if preview = s.Preview(change); preview.Root != after.Root() || s.Root() != m.Root() {
			t.Fatalf("the preview's root is wrong, or it changed the state's")
		}
	}
	s.Apply(chain.BatchRef{}, change, preview)
	return step{change, after}
}

func (w *walk) move(t must.Test, rng *rand.Rand, most int) {
	switch choice := rng.IntN(15); {
	case choice < 4:
		next := grow(t, rng, w.branch, w.branchModel, most)
		w.branchModel, w.ahead = next.after, append(w.ahead, next)
	case choice < 7 && len(w.ahead) > 0 && !w.parted:
		w.trunk.Apply(chain.BatchRef{}, w.ahead[0].change, nil)
		w.trunkModel, w.ahead = w.ahead[0].after, w.ahead[1:]
	case choice == 7:
		w.trunkModel, w.parted = grow(t, rng, w.trunk, w.trunkModel, most).after, true
	case choice == 8:
		w.branch.ResetTo(w.trunk)
		w.branchModel, w.ahead, w.parted = w.trunkModel, nil, false
	case choice == 9:
		w.checkRoots(t)
	case choice == 10 && len(w.ahead) > 1:
		keep := 1 + rng.IntN(len(w.ahead)-1)
		w.branch.Undo(chain.BatchRef{}, changes(w.ahead[keep:]))
		w.branchModel, w.ahead = w.ahead[keep-1].after, w.ahead[:keep]
	case choice == 11 && len(w.ahead) > 0 && !w.parted:
		past := 1 + rng.IntN(len(w.ahead))
		w.trunk.LeapTo(chain.BatchRef{}, w.branch, func(chain.BatchRef) ([]*Change, bool) { return changes(w.ahead[past:]), true })
		w.trunkModel, w.ahead = w.ahead[past-1].after, w.ahead[past:]
	case choice == 12:
		w.still, w.stillModel = w.trunk.Still(), w.trunkModel
	case choice == 13:
		w.still, w.stillModel = w.branch.Still(), w.branchModel
	case choice == 14 && !w.parted:
		w.trunk = reloaded(t, w.trunk)
		w.branch.Graft(w.trunk)
	}
	sameAccounts(t, w.trunk, w.trunkModel)
	sameAccounts(t, w.branch, w.branchModel)
}

func reloaded(t must.Test, s *State) *State {
	var loader Loader
	runs := s.Runs(4 * chain.LeafAccounts)
	must.Pass(t, loader.ReadRuns(runs, func(buf []byte, i uint64) ([]byte, error) { return s.AppendRun(buf[:0], runs, i), nil }))
	return must.Get(loader.Load(s.Book().First, s.At()))
}

func (w *walk) checkRoots(t must.Test) {
	if w.still != nil {
		sameAccounts(t, w.still, w.stillModel)
	}
	if w.trunk.Root() != w.trunkModel.Root() || w.branch.Root() != w.branchModel.Root() {
		t.Fatalf("a root differs from the model's")
	}
}

func TestTrunkAndBranchFollowTheModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := ledgertest.NewModel(rapid.IntRange(0, 140).Draw(t, "wallets"), 1000, rapid.Uint64Range(0, 3).Draw(t, "fee"))
		if rapid.Bool().Draw(t, "orders") {
			m.WithOrders(rapid.SampledFrom([]int{3, 100, 20_000}).Draw(t, "table"))
		}
		w := newWalk(t, m)
		t.Repeat(map[string]func(*rapid.T){"move": func(t *rapid.T) {
			w.move(t, rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 1)), 150)
		}})
		w.checkRoots(t)
	})
}

func TestTransactionsFollowTheModel(t *testing.T) {
	seen := map[tx.Refusal]int{}
	seeds := uint64(54)
	if slow.HasFaultsTag {
		seeds = 400
	}
	for seed := range seeds {
		rng := rand.New(rand.NewPCG(seed, 5))
		m := ledgertest.NewModel(8, 2000, seed%3).WithOrders([]int{3, 100, 20_000}[seed/3%3]).WithTransactions()
		m.Rules.OpeningFee = seed % 2 * 3
		w := newWalk(t, m)
		for range 60 {
			w.move(t, rng, 60)
			for _, p := range w.branchModel.Traffic(rng, 5, max(now, w.branchModel.Time)) {
				if p.Attached != nil {
					refusal, _ := w.branch.Judge(tx.Of(&p))
					seen[refusal]++
				}
			}
		}
		if w.checkRoots(t); w.branch.Sum() != 8*2000 {
			t.Fatalf("seed %d: balances and holds add up to %d", seed, w.branch.Sum())
		}
	}
	// The rest need a ration, a full ledger, a forged total or a batch's time.
	if len(seen) < 22 {
		t.Errorf("only %d verdicts were reached: %v", len(seen), seen)
	}
}

// The sizes cross page boundaries and are large enough to be hashed in parallel.
func TestLargeLedgersFollowTheModel(t *testing.T) {
	slow.NeedsFaultsTag(t)
	for _, wallets := range []int{pageLen - 300, 4*pageLen - 1} {
		t.Run(fmt.Sprint(wallets), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(uint64(wallets), 2))
			m := ledgertest.NewModel(wallets, 1000, 1)
			if wallets < pageLen { // the model hashes orders slowly
				m.WithOrders(wallets / 4)
			}
			w := newWalk(t, m)
			for range 25 {
				w.move(t, rng, 6000)
			}
			w.checkRoots(t)
		})
	}
}

func TestRefreshInSeveralRuns(t *testing.T) {
	m := ledgertest.NewModel(chain.LeafAccounts<<15+777, 5, 1)
	if open(t, m).Root() != m.Root() {
		t.Fatal("root differs from the model's")
	}
}

func TestATrunkMayMoveWhileItIsHashedInParts(t *testing.T) {
	const wallets = 3 * chain.LeafAccounts << 14
	trunk := must.Get(Open(Wallets(manyWallets(wallets)), chain.LedgerRules{FeeAccount: ledgertest.FeeAccount}, chain.BatchRef{}))
	branch, nonce := trunk.Branch(), uint64(0)
	pay := func(first, end int) {
		var payments []chain.Payment
		for to := first; to < end; to, nonce = to+chain.LeafAccounts, nonce+1 {
			payments = append(payments, chain.Payment{From: ledgertest.Address(wallets - 1), To: ledgertest.Address(to), Amount: 1, Nonce: nonce})
		}
		_, change := selected(branch, payments, 0, len(payments))
		branch.Apply(chain.BatchRef{}, change, branch.Preview(change))
		trunk.Apply(chain.BatchRef{}, change, nil)
	}
	pay(0, wallets+20_000)
	next := trunk.HashSome(0)
	if next == 0 {
		t.Fatal("it was all one part")
	}
	pay(1, wallets+40_000)
	for next > 0 {
		next = trunk.HashSome(next)
	}
	if trunk.Root() != branch.Root() {
		t.Fatal("the roots differ")
	}
}

// After a reset the same index can hold the same balance for a different address.
func TestResetWhereOnlyTheOwnersDiffer(t *testing.T) {
	trunk := open(t, ledgertest.NewModel(1, 1000, 1))
	branch := trunk.Branch()
	for firstPayee, s := range map[int]*State{100: trunk, 200: branch} {
		payments := make([]chain.Payment, 3*chain.LeafAccounts)
		for i := range payments {
			payments[i] = chain.Payment{From: ledgertest.Address(0), To: ledgertest.Address(firstPayee + i), Nonce: uint64(i)}
		}
		_, change := selected(s, payments, 0, len(payments))
		s.Apply(chain.BatchRef{}, change, s.Preview(change))
	}
	if branch.Root() == trunk.Root() {
		t.Fatal("the root does not cover addresses")
	}
	if branch.ResetTo(trunk); branch.Root() != trunk.Root() {
		t.Fatal("the branch kept hashes of its old addresses")
	}
}
