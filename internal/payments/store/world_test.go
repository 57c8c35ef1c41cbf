package store

import (
	"bytes"
	"errors"
	"io"
	"math/bits"
	"math/rand/v2"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/ledger/ledgertest"
)

const maxBatch = 20

var small = Options{SegmentBytes: 4000, PieceAccounts: 16}

func wantError(t must.Test, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

// A made batch was worked out by the model alone.
type made struct {
	*chain.Batch
	parent     *made
	candidates []chain.Payment
	after      *ledgertest.Model
}

func (m *made) ref() chain.BatchRef { return m.Header.Ref() }

// block is the anchored block whose tip is the batch.
func (m *made) block() chain.Header {
	return chain.Header{Height: chain.Height(2 * m.Header.Seq), Tip: m.ref()}
}

func (m *made) descendsFrom(ancestor *made) bool {
	return m == ancestor || (m.parent != nil && m.parent.descendsFrom(ancestor))
}

// A world is a genesis and a tree of batches on it.
type world struct {
	genesis   *chain.Genesis
	accounts  []byte
	rng       *rand.Rand
	root      *made
	byRef     map[chain.BatchRef]*made
	amends    bool
	transacts bool
	// changes has its stores write snapshots of changes.
	changes bool
	opened  uint
}

func newWorld(t must.Test, wallets int, seed uint64) *world {
	return worldOf(t, ledgertest.NewModel(wallets, 1000, 1), seed)
}

// orderWorld is one whose batches have orders too, and soon fill the table.
func orderWorld(t must.Test, wallets int, seed uint64) *world {
	return worldOf(t, ledgertest.NewModel(wallets, 1000, 1).WithOrders([]int{8, 20_000}[seed%2]), seed)
}

// changingWorld is an orderWorld whose rules often change.
func changingWorld(t must.Test, wallets int, seed uint64) *world {
	w := orderWorld(t, wallets, seed)
	w.amends = true
	return w
}

// transactionWorld is an orderWorld whose batches have transactions too. In some, the rules change.
func transactionWorld(t must.Test, wallets int, seed uint64) *world {
	w := worldOf(t, ledgertest.NewModel(wallets, 1000, 1).WithOrders([]int{8, 20_000}[seed%2]).WithTransactions(), seed)
	w.root.after.ChainID, w.amends, w.transacts = w.genesis.ChainID(), seed%3 == 0, true
	return w
}

var worlds = []func(t must.Test, wallets int, seed uint64) *world{newWorld, orderWorld, changingWorld}

// worldFor takes turns among the worlds, and has transactions from some seed on.
func worldFor(seed, transactsFrom uint64) func(t must.Test, wallets int, seed uint64) *world {
	if seed >= transactsFrom {
		return transactionWorld
	}
	return worlds[seed%3]
}

func worldOf(t must.Test, model *ledgertest.Model, seed uint64) *world {
	wallets := len(model.Order) - 1
	w := &world{rng: rand.New(rand.NewPCG(seed, 0)), genesis: &chain.Genesis{
		Time: 1_800_000_000_000, Fee: 1, FeeAccount: ledgertest.FeeAccount, MaxBatch: maxBatch, OrderTable: model.Rules.OrderTable % chain.DefaultOrderTable, LedgerRoot: model.Root(),
	}}
	model.Rules.MaxBatch = maxBatch
	var file bytes.Buffer
	must.Pass(t, ledger.WriteOpening(&file, testWallets(wallets, 1000)))
	w.accounts, w.root = file.Bytes(), &made{Batch: &chain.Batch{Header: w.genesis.Batch()}, after: model}
	w.byRef = map[chain.BatchRef]*made{w.root.ref(): w.root}
	return w
}

func testWallets(n int, balance uint64) ledger.Opening {
	return func(yield func(ledger.Wallet, error) bool) {
		for i := 0; i < n && yield(ledger.Wallet{Address: ledgertest.Address(i), Balance: balance}, nil); i++ {
		}
	}
}

func (w *world) opening() (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(w.accounts)), nil
}

// options has half of the stores share memory between their states.
func (w *world) options() Options {
	options := small
	w.opened++
	options.ShareFrom = bits.OnesCount(w.opened) % 2
	return options
}

func (w *world) open(t must.Test, dir disk.Dir) *Store {
	t.Helper()
	b, err := Open(dir, w.genesis, w.opening, w.options())
	must.Pass(t, err)
	b.Enact(ledgertest.Changes)
	b.AllowTransactions(w.transacts)
	if w.changes {
		b.AllowChanges()
	}
	return b
}

func (w *world) child(parent *made) *made {
	if w.amends && w.rng.IntN(5) == 0 {
		return w.amend(parent, w.rng.IntN(2))
	}
	at := parent.Header.Time + 1 + chain.Time(w.rng.IntN(2000))
	m := &made{parent: parent, candidates: parent.after.Traffic(w.rng, w.rng.IntN(maxBatch+10), at)}
	var body []byte
	m.after, body = parent.after.Next(m.candidates, at, parent.after.Rules.MaxBatch)
	return w.seal(m, body)
}

func (w *world) amend(parent *made, passed int) *made {
	after, body := parent.after.Amend(parent.Header.Seq+1, parent.Header.Time, passed)
	return w.seal(&made{parent: parent, after: after}, body)
}

func (w *world) seal(m *made, body []byte) *made {
	m.Batch = chain.NewBatch(w.genesis.ChainID(), m.parent.ref(), m.after.Time, body, m.after.Root())
	m.Attached = m.after.Attached
	if same := w.byRef[m.ref()]; same != nil {
		return same
	}
	w.byRef[m.ref()] = m
	return m
}

// line returns from and then n batches after it.
func (w *world) line(from *made, n int) []*made {
	line := []*made{from}
	for range n {
		line = append(line, w.child(line[len(line)-1]))
	}
	return line
}

func addAll(t must.Test, b *Store, line []*made) {
	t.Helper()
	for _, m := range line[1:] {
		must.Pass(t, b.Add(m.Batch))
	}
}

// snapshotted returns a store that has a snapshot at each of the given batches of one line.
func (w *world) snapshotted(t must.Test, dir disk.Dir, tips ...*made) *Store {
	t.Helper()
	b := w.open(t, dir)
	for _, tip := range tips {
		var line []*made
		for m := tip; m != nil; m = m.parent {
			line = append(line, m)
		}
		slices.Reverse(line)
		addAll(t, b, line)
		must.Pass(t, b.Finalize(tip.block()), b.Snapshot())
	}
	return b
}

func fetch(t must.Test, into, from *Store, block chain.Header) *Download {
	t.Helper()
	d := into.NewDownload(block)
	for !d.Done() {
		for _, index := range slices.Backward(d.Missing(3)) {
			piece, err := from.Piece(uint64(block.Height), index)
			must.Pass(t, err)
			must.Pass(t, d.Accept(piece), d.Accept(piece))
		}
	}
	return d
}

type reader = func(chain.Key) (chain.Account, bool, chain.BatchRef)

// check compares one answer with the model after the batch that the answer names.
func (w *world) check(t must.Test, read reader, n int) *made {
	t.Helper()
	account, exists, at := read(ledgertest.Address(n))
	m := w.byRef[at]
	if want, wantExists := m.after.Accounts[ledgertest.Address(n)]; account != want || exists != wantExists {
		t.Fatalf("address %d after batch %d: %v %t, want %v %t", n, at.Seq, account, exists, want, wantExists)
	}
	return m
}

func (w *world) wantState(t must.Test, read reader, want *made) {
	t.Helper()
	for n := -2; n < 2*len(want.after.Order)+20; n++ {
		if got := w.check(t, read, n); got != want {
			t.Fatalf("state is after batch %d, want batch %d", got.Header.Seq, want.Header.Seq)
		}
	}
}

func wantBatch(t must.Test, b *Store, want *made) {
	t.Helper()
	got, err := b.Batch(want.ref().ID)
	if err != nil || got.Header != want.Header || !bytes.Equal(got.Content(), want.Content()) {
		t.Fatalf("batch %d differs: %v", want.Header.Seq, err)
	}
	for i := range want.Len() {
		if p, result, err := b.Entry(want.ref().ID, i); err != nil || p != want.Payment(i) || result != want.Result(i) {
			t.Fatalf("entry %d of batch %d differs: %v", i, want.Header.Seq, err)
		}
	}
}

func wantRules(t must.Test, b *Store, m *made) {
	t.Helper()
	if got := b.RulesOf(m.ref()); got != m.parent.after.Rules {
		t.Fatalf("batch %d was made under %+v, want %+v", m.Header.Seq, got, m.parent.after.Rules)
	}
}

func flip(at int) func([]byte) []byte {
	return func(data []byte) []byte {
		data[at] ^= 0x10
		return data
	}
}
