package store

import (
	"bytes"
	"io"
	"runtime"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/ledger/ledgertest"
)

func (w *world) openSharing(t must.Test, dir disk.Dir, options Options) *Store {
	t.Helper()
	options.ShareFrom = 1
	b := must.Get(Open(dir, w.genesis, w.opening, options))
	b.Enact(ledgertest.Changes)
	b.AllowChanges()
	b.AllowTransactions(w.transacts)
	return b
}

func TestStatesThatShareMemoryStayApart(t *testing.T) {
	for seed := range uint64(80) {
		w := worldFor(seed, 60)(t, 150, seed)
		line := w.line(w.root, 12)
		rival := w.line(line[2], 6)
		options := small
		options.DeferOpening = seed%4 == 0
		b, final := w.openSharing(t, disk.NewMemory(), options), w.root
		if !options.DeferOpening {
			addAll(t, b, line[:3])
			addAll(t, b, rival[:3])
			final = line[2]
			must.Pass(t, b.Finalize(final.block()))
		}
		lent, at := line, 9
		if seed%5 < 2 { // its new accounts have the indexes of others
			lent, at = append(line[:2:2], rival...), 7
		}
		w.lend(t, b, lent, at)
		addAll(t, b, lent[at:at+2])
		w.wantState(t, b.Head, lent[at])
		if !options.DeferOpening {
			if !b.loan.Load().trunk.RestsOn(b.final.Load()) {
				t.Fatal("the loan shares nothing")
			}
			w.wantState(t, b.Final, final)
		}
		final = line[4+w.rng.IntN(7)]
		must.Pass(t, b.Restore(fetch(t, b, w.snapshotted(t, disk.NewMemory(), final), final.block()), Shortfall{}))
		w.wantState(t, b.Final, final)
		if _, borrowed := b.Loan(); borrowed {
			w.wantState(t, b.Head, lent[at])
		}
		addAll(t, b, line[final.Header.Seq:])
		must.Pass(t, b.Finalize(line[11].block()), b.MoveTo(line[12].ref()), b.Snapshot())
		w.wantState(t, b.Final, line[11])
		w.wantState(t, b.Head, line[12])
		must.Get(must.Get(b.ProveAccount(ledgertest.FeeAccount)).Verify(ledgertest.FeeAccount))
		if differing := b.head.Load().Differing(); differing > 0 {
			t.Fatalf("the head differs from the array in %d accounts", differing)
		}
	}
}

func TestASavedHeadOfChangesLeadsOnFromLaterSnapshots(t *testing.T) {
	for seed := range uint64(16) {
		w := worldFor(seed, 12)(t, 2000, seed)
		b, dir, line := w.aged(t, 3)
		line = w.line(line[3], 8)
		addAll(t, b, line)
		must.Pass(t, b.Finalize(line[2].block()), b.SaveHead(must.Get(b.Freeze(line[7].ref()))))
		if size := len(must.Get(disk.ReadAll(dir, headName(line[7].Header.Seq).String()))); int64(size) > b.SnapshotBytes()/8 {
			t.Fatalf("the saved head has %d bytes", size)
		}
		w.wantState(t, w.wantSoundStart(t, dir, line[0]).Head, line[7])
		must.Pass(t, advance(b, line[4]))
		started := w.wantSoundStart(t, dir, line[4])
		w.wantState(t, started.Head, line[7])
		w.wantState(t, started.Final, line[4])
		rival := w.line(line[4], 2)
		must.Pass(t, advance(b, rival[1]), advance(b, rival[2]))
		started = w.wantSoundStart(t, dir, rival[2])
		must.Pass(t, started.MoveTo(rival[2].ref()))
		w.wantState(t, started.Head, rival[2])
	}
}

func TestABorrowedStateTakesLittleMemoryAndCannotChangeAnAddress(t *testing.T) {
	const wallets = 3*defaultPieceAccounts + 7
	w := newWorld(t, wallets, 1)
	tip := w.child(w.root)
	b, lender := w.openSharing(t, disk.NewMemory(), Options{}), w.openSharing(t, disk.NewMemory(), Options{})
	must.Pass(t, lender.Add(tip.Batch))
	view := must.Get(lender.Freeze(tip.ref()))
	runs := view.frozen.Runs()

	forged := b.newLoader(runs.Total)
	must.Pass(t, forged.ReadRuns(runs, func(_ []byte, i uint64) ([]byte, error) {
		return flip(20)(must.Get(view.Piece(i)).Accounts), nil
	}))
	wantMessage(t, b.takeLoan(forged, tip.Header), "but the batch says")
	w.wantState(t, b.Head, w.root)

	before := liveBytes()
	d := b.NewDownload(chain.Header{Tip: tip.ref()})
	for i := range runs.Count() {
		must.Pass(t, d.Accept(must.Get(view.Piece(i))))
	}
	must.Pass(t, b.Borrow(d))
	if took := liveBytes() - before; took > wallets*accountBytes/2 {
		t.Errorf("a loan of %d accounts took %d bytes", wallets, took)
	}
	w.wantState(t, b.Head, tip)
	runtime.KeepAlive(view)
	runtime.KeepAlive(lender)
}

func TestASharedLoanUnpacksPaymentsToItsNewAccounts(t *testing.T) {
	w := newWorld(t, 150, 1)
	line := w.line(w.root, 12)
	b, peer := w.openSharing(t, disk.NewMemory(), small), w.snapshotted(t, disk.NewMemory(), line[12])
	w.lend(t, b, line, 6)
	addresses, lent := line[12].after.Order, len(line[6].after.Order)
	if lent == b.AnchoredAccounts() {
		t.Fatal("the loan has no new account")
	}
	payments := []chain.Payment{{From: addresses[0], To: addresses[lent-1]}, {From: addresses[0], To: addresses[lent]}}
	packed, _ := peer.Pack(nil, payments[:1], len(addresses))
	if got, _, err := b.Unpack(packed, 1); err != nil || got[0] != payments[0] {
		t.Errorf("got %v, %v", got, err)
	}
	packed, _ = peer.Pack(nil, payments[1:], len(addresses))
	_, _, err := b.Unpack(packed, 1)
	wantError(t, err, ledger.ErrUnknownAccount)
}

func liveBytes() int {
	var memory runtime.MemStats
	for range 3 { // pools are emptied in two
		runtime.GC()
	}
	runtime.ReadMemStats(&memory)
	return int(memory.HeapAlloc)
}

func TestABorrowersOwnStateTakesLittleMoreThanItsTrees(t *testing.T) {
	const wallets, treesBytes = 32*defaultPieceAccounts - 500, 8
	w := newWorld(t, wallets, 1)
	line := w.line(w.root, 2)
	lender := w.openSharing(t, disk.NewMemory(), Options{})
	addAll(t, lender, line)
	must.Pass(t, lender.Finalize(line[1].block()), lender.Snapshot())
	view := must.Get(lender.Freeze(line[2].ref()))
	for from, load := range []func(*Store) error{
		(*Store).LoadOpening,
		func(b *Store) error { return b.Restore(fetch(t, b, lender, line[1].block()), Shortfall{}) },
	} {
		b := w.openSharing(t, must.Get(disk.OS(t.TempDir())), Options{DeferOpening: true})
		d := b.NewDownload(chain.Header{Tip: line[2].ref()})
		for i := range view.frozen.Runs().Count() {
			must.Pass(t, d.Accept(must.Get(view.Piece(i))))
		}
		must.Pass(t, b.Borrow(d))
		before := liveBytes()
		must.Pass(t, load(b))
		must.Get(b.Backfill(bodies(line[from+1:])))
		if took := liveBytes() - before; took > 2*treesBytes*wallets {
			t.Errorf("the state after batch %d took %d bytes for each account", from, took/wallets)
		}
		must.Pass(t, b.MoveTo(line[2].ref()), b.Finalize(line[2].block()), b.Snapshot(), b.Close())
	}
	runtime.KeepAlive(view)
}

func TestNoDownloadBeginsASecondLedgerWhileTheOpeningIsRead(t *testing.T) {
	w := newWorld(t, 150, 1)
	final := w.child(w.root)
	source := w.snapshotted(t, disk.NewMemory(), final)
	options := small
	options.DeferOpening, options.ShareFrom = true, 1
	file, writer := io.Pipe()
	b := must.Get(Open(disk.NewMemory(), w.genesis, func() (io.ReadCloser, error) { return file, nil }, options))
	loaded := make(chan error)
	go func() { loaded <- b.LoadOpening() }()
	must.Get(io.Copy(writer, bytes.NewReader(w.accounts)))
	d := b.NewDownload(final.block())
	accept := func() { must.Pass(t, d.Accept(must.Get(source.Piece(uint64(final.block().Height), d.Missing(1)[0])))) }
	accept()
	must.Pass(t, writer.Close(), <-loaded)
	before := b.final.Load()
	for !d.Done() {
		accept()
	}
	must.Pass(t, b.Restore(d, Shortfall{}))
	if w.wantState(t, b.Final, final); b.final.Load() != before {
		t.Error("the snapshot was loaded apart")
	}
}

func TestADownloadThatBeganFirstGivesWayToTheOpening(t *testing.T) {
	w := newWorld(t, 16*leastPartialPieces, 1)
	final := w.child(w.root)
	source := w.snapshotted(t, disk.NewMemory(), final)
	options := small
	options.DeferOpening, options.ShareFrom = true, 1
	for _, early := range []int{1, 100, 1000} {
		b := must.Get(Open(disk.NewMemory(), w.genesis, w.opening, options))
		d, fetched := b.NewDownload(final.block()), 0
		fetchUpTo := func(most int) {
			for ; fetched < most && !d.Done(); fetched++ {
				must.Pass(t, d.Accept(must.Get(source.Piece(uint64(final.block().Height), d.Missing(1)[0]))))
			}
		}
		fetchUpTo(early)
		must.Pass(t, b.LoadOpening())
		before := b.final.Load()
		fetchUpTo(leastPartialPieces + 8) // the early ones are on the disk
		must.Pass(t, b.Restore(d, Shortfall{}))
		if w.wantState(t, b.Final, final); b.final.Load() != before {
			t.Errorf("with %d early pieces, the snapshot was loaded apart", early)
		}
	}
}
