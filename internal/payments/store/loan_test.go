package store

import (
	"runtime"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger"
)

func (w *world) openDeferred(t must.Test, dir disk.Dir) *Store {
	t.Helper()
	options := w.options()
	options.DeferOpening = true
	b, err := Open(dir, w.genesis, w.opening, options)
	must.Pass(t, err)
	return b
}

// lend has a joiner borrow the state after a batch of a line, from a store that has since moved on to the line's end.
func (w *world) lend(t *testing.T, joiner *Store, line []*made, at int) {
	t.Helper()
	warm := w.open(t, disk.NewMemory())
	addAll(t, warm, line)
	view, err := warm.Freeze(line[at].ref())
	must.Pass(t, err, warm.MoveTo(line[len(line)-1].ref()))
	d := joiner.NewDownload(chain.Header{Tip: line[at].ref()})
	for !d.Done() {
		piece, err := view.Piece(d.Missing(1)[0])
		must.Pass(t, err)
		must.Pass(t, d.Accept(piece))
	}
	must.Pass(t, joiner.Borrow(d))
}

func bodies(line []*made) (batches []*chain.Batch) {
	for _, m := range line {
		batches = append(batches, m.Batch)
	}
	return batches
}

func TestLoanLeadsOnAndIsMadeGood(t *testing.T) {
	w := orderWorld(t, 50, 1)
	line := w.line(w.root, 14)
	b := w.openDeferred(t, disk.NewMemory())
	w.lend(t, b, line, 10)
	rival := w.child(line[10])
	must.Pass(t, b.Add(rival.Batch), b.MoveTo(rival.ref()))
	b.changes.dropThrough(rival.Header.Seq) // so that the head can't step back
	addAll(t, b, line[10:13])
	must.Pass(t, b.MoveTo(line[12].ref()))
	w.wantState(t, b.Head, line[12])
	if b.Loaded() {
		t.Error("it read the opening balances")
	}
	wantError(t, b.MoveTo(line[9].ref()), ErrNotFound)

	for run := range slices.Chunk(bodies(line[1:11]), 4) {
		must.Get(b.Backfill(run))
		w.wantState(t, b.Head, line[12])
		w.wantState(t, b.Final, w.root)
	}
	addAll(t, b, line[12:])
	if _, borrowed := b.Loan(); borrowed {
		t.Error("the loan has not ended")
	}
	must.Pass(t, b.Finalize(line[11].block()), b.Snapshot(), b.MoveTo(line[14].ref()))
	w.wantState(t, b.Final, line[11])
	w.wantState(t, b.Head, line[14])
}

func TestBackfillChecksWhatALoanSkipped(t *testing.T) {
	w := newWorld(t, 50, 2)
	line := w.line(w.root, 5)
	b := w.openDeferred(t, disk.NewMemory())
	w.lend(t, b, line, 5)
	run := bodies(line[1:4])
	run[1] = chain.NewBatch(w.genesis.ChainID(), line[1].ref(), line[2].Header.Time, line[2].Body, chain.Hash{1})
	stored, err := b.Backfill(run[:2])
	wantError(t, err, ErrInvalid)
	if stored != 1 || b.HasBody(run[1].Header.ID()) {
		t.Errorf("it stored %d batches", stored)
	}
}

func TestSnapshotLeavesAFurtherLoanInPlace(t *testing.T) {
	for _, at := range []int{4, 9} {
		w := orderWorld(t, 50, uint64(at))
		line := w.line(w.root, 10)
		b := w.openDeferred(t, disk.NewMemory())
		w.lend(t, b, line, 8)
		addAll(t, b, line[8:])
		must.Pass(t, b.Restore(fetch(t, b, w.snapshotted(t, disk.NewMemory(), line[at]), line[at].block()), Shortfall{}), b.MoveTo(line[10].ref()))
		w.wantState(t, b.Head, line[10])
		w.wantState(t, b.Final, line[at])
		if _, borrowed := b.Loan(); borrowed != (at < 8) {
			t.Errorf("with a snapshot at %d, borrowed is %t", at, borrowed)
		}
	}
}

func TestSavedHeadIsOnlyAShortcut(t *testing.T) {
	for _, borrowed := range []bool{false, true} {
		w, dir := orderWorld(t, 50, 4), disk.NewMemory()
		line := w.line(w.root, 8)
		b := w.openDeferred(t, dir)
		if borrowed {
			w.lend(t, b, line, 5)
			addAll(t, b, line[5:])
		} else {
			addAll(t, b, line)
		}
		must.Pass(t, b.SaveHead(must.Get(b.Freeze(line[6].ref()))), b.SaveHead(must.Get(b.Freeze(line[7].ref()))))
		name := headName(7).String()

		again := w.openDeferred(t, dir.Crash(w.rng))
		w.wantState(t, again.Head, line[7])
		must.Pass(t, again.MoveTo(line[8].ref()))
		w.wantState(t, again.Head, line[8])

		damaged := dir.Clone()
		must.Pass(t, disk.Replace(damaged, name, disk.Bytes(flip(40)(must.Get(disk.ReadAll(damaged, name))))))
		again = w.openDeferred(t, damaged)
		if len(again.Repairs()) != 1 || again.SavedHead().Seq != 0 {
			t.Errorf("a damaged head gave the repairs %v", again.Repairs())
		}
		addAll(t, again, line)
		must.Pass(t, again.MoveTo(line[8].ref()))
		w.wantState(t, again.Head, line[8])

		addAll(t, b, line)
		must.Pass(t, b.Finalize(line[7].block()), b.Snapshot())
		if names := must.Get(dir.List()); slices.Contains(names, name) || slices.Contains(names, headName(6).String()) {
			t.Errorf("the folder still has %v", names)
		}
	}
}

// A false root can claim any number of accounts, and one piece is enough to lead to it.
func TestLoanTakesMemoryOnlyForWhatHasCome(t *testing.T) {
	const levels = 18
	b := newWorld(t, 50, 4).openDeferred(t, disk.NewMemory())
	size := small.PieceAccounts
	piece := &SnapshotPiece{Total: uint64(size) << levels, Accounts: make([]byte, size*ledger.AccountBytes), Path: make([]chain.Hash, levels)}
	leaf := chain.HashLeaf(chain.HashAddresses(make([]chain.Key, chain.LeafAccounts)), make([]chain.Account, chain.LeafAccounts))
	top, _ := chain.MerkleRoot(chain.NewMerkleTree(slices.Repeat([]chain.Hash{leaf}, size/chain.LeafAccounts)).Root(), 0, piece.Path)
	piece.Batch = chain.BatchHeader{Seq: 1, LedgerRoot: chain.LedgerRoot(top, piece.Total)}
	d := b.NewDownload(chain.Header{Tip: piece.Batch.Ref()})

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	must.Pass(t, d.Accept(piece))
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took > piece.Total {
		t.Errorf("a piece of %d bytes took %d", len(piece.Accounts), took)
	}
}
