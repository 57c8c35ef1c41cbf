package store

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/trie"
)

// wantRecords compares what the final state proves of each busy account with the model.
func wantRecords(t must.Test, b *Store, m *made) {
	t.Helper()
	for _, address := range m.after.Order[:5] {
		final := must.Get(b.ProveRecords(address, tx.Query{Kind: tx.KindGrant}, tx.Query{Kind: tx.KindHold}, tx.Query{Kind: tx.KindOrder}))
		view := must.Get(final.Records.Verify(&m.Header, address))
		if got, want := must.Get(view.Reserved()), m.after.Lasting.Reserved()[address]; got != want {
			t.Fatalf("%d is reserved after batch %d, want %d", got, m.Header.Seq, want)
		}
		for id, want := range m.after.Lasting.Orders {
			key := chain.OrderKey{Series: uint32(id.Series), Number: id.Number}
			if id.Payer == address && must.Get(view.Order(key)).State.String() != want.State {
				t.Fatalf("an order is not %s after batch %d", want.State, m.Header.Seq)
			}
		}
	}
}

func TestLastingRecordsFollowTheModelThroughCrashes(t *testing.T) {
	slow.Test(t)
	for seed := range uint64(12) {
		m := newMachine(t, transactionWorld(t, 8, seed))
		actions := append(m.actions(), m.allowChanges)
		for range 100 {
			if m.rng.IntN(10) == 0 {
				m.dir.FailAfter(m.rng.IntN(13), syscall.ENOSPC)
			}
			if err := actions[m.rng.IntN(len(actions))](t); err != nil {
				wantError(t, err, syscall.ENOSPC)
				must.Pass(t, m.restart(t))
			}
			m.check(t)
		}
		wantRecords(t, m.store, m.final)
	}
}

// chunky returns a store that has taken snapshots of changes until its trie has several chunks.
func chunky(t *testing.T) (*world, *Store, *disk.Memory, *made) {
	w := transactionWorld(t, 40, 1)
	b, dir, line := w.aged(t, 1)
	tip := line[1]
	for tip.Header.Seq%3 != 0 || len(b.snapshots.newest().Lasting.Chunks()) < 5 {
		if tip = w.child(tip); tip.Header.Seq > 300 {
			t.Fatal("the trie stays small")
		}
		must.Pass(t, advance(b, tip))
	}
	return w, b, dir, tip
}

func TestEverySnapshotOfAGrowingTrieStartsAndIsServed(t *testing.T) {
	slow.Test(t)
	w, b, dir, tip := chunky(t)
	spared := false
	for range longestCycle + 5 {
		tip = w.child(tip)
		must.Pass(t, advance(b, tip))
		started, newest := w.wantSoundStart(t, dir, tip), b.snapshots.newest()
		spared = spared || newest.Changes != nil && slices.Contains(newest.Changes.Spans[len(newest.Changes.Spans)-len(newest.Lasting.Chunks()):], 0)
		if tip.Header.Seq%3 == 0 {
			joiner := w.open(t, disk.NewMemory())
			must.Pass(t, joiner.Restore(fetch(t, joiner, started, tip.block()), Shortfall{}))
			wantRecords(t, joiner, tip)
		}
	}
	if !spared {
		t.Error("each file of changes held every chunk")
	}
}

func TestADamagedChunkIsFoundAndMended(t *testing.T) {
	w, _, _, tip := chunky(t)
	whole := disk.NewMemory()
	base := w.snapshotted(t, whole, tip).snapshots.newest()
	for _, back := range []int64{1, 20, int64(base.Lasting.Sum().Bytes)} {
		dir := whole.Clone()
		b := w.open(t, dir)
		disktest.Rewrite(t, dir, base.name.String(), flip(int(base.bodyBytes-back)))
		if started := w.open(t, dir.Clone()); started.Base() == tip.block() || len(started.Repairs()) == 0 {
			t.Fatal("a start took the damaged file")
		}
		for i := range base.runs().Count() {
			_, _ = b.Piece(uint64(tip.block().Height), i) // one fails
		}
		wantError(t, b.SaveSnapshot(b.StillFinal(), ForPeers, AnyRoom), ErrFlawed)
		wantRecords(t, w.wantSoundStart(t, dir, tip), tip)
	}
}

func TestAPeerCanChangeNoChunkAndNoOutline(t *testing.T) {
	w, source, _, tip := chunky(t)
	runs, whole := source.snapshots.newest().runs(), source.final.Load().Lasting()
	piece := func(i uint64) (p *SnapshotPiece) {
		must.Pass(t, codec.Decode(codec.Encode(must.Get(source.Piece(uint64(tip.block().Height), i))), &p))
		return p
	}
	d, last := w.open(t, disk.NewMemory()).NewDownload(tip.block()), runs.Count()-1
	for name, lie := range map[string]func(*SnapshotPiece){
		"no records": func(p *SnapshotPiece) { p.Lasting = nil },
		"one chunk":  func(p *SnapshotPiece) { p.Lasting, _ = whole.Cut(1 << 30) },
		"its records in its supply": func(p *SnapshotPiece) {
			p.Lasting, p.Supply = nil, p.Supply.Folded(whole.Sum().Root())
		},
	} {
		first := piece(0)
		if lie(first); !errors.Is(d.Accept(first), ErrInvalid) {
			t.Errorf("it took a ledger with %s", name)
		}
	}
	must.Pass(t, d.Accept(piece(0)))
	for i := range piece(last).Accounts {
		changed := piece(last)
		if changed.Accounts[i] ^= 1; i%7 == 0 && !errors.Is(d.Accept(changed), ErrInvalid) {
			t.Fatalf("it took a chunk whose byte %d was changed", i)
		}
	}
	must.Pass(t, d.Accept(piece(last)))
}

func TestALoanOfManyRecordsNeedsProofThatHalfAreAnchored(t *testing.T) {
	w, lender, _, final := chunky(t)
	tip := w.child(final)
	must.Pass(t, lender.Add(tip.Batch))
	joiner := w.openDeferred(t, disk.NewMemory())
	lender.loanAllowance, joiner.loanAllowance = 1, 1
	view, loan := must.Get(lender.Freeze(tip.ref())), chain.Header{Tip: tip.ref()}
	for _, lie := range []func(*SnapshotPiece){
		func(p *SnapshotPiece) { p.AnchoredLasting = nil },
		func(p *SnapshotPiece) { p.AnchoredLasting.Records.Trie = trie.Sum{Bytes: 1 << 40} },
	} {
		first := must.Get(lender.Lend(view, 0))
		lie(first)
		wantMessage(t, joiner.NewDownload(loan, final.block()).Accept(first), "bytes of lasting records")
	}
	d := joiner.NewDownload(loan, final.block())
	for !d.Done() {
		must.Pass(t, d.Accept(must.Get(lender.Lend(view, d.Missing(1)[0]))))
	}
	must.Pass(t, joiner.Borrow(d), joiner.SaveHead(must.Get(joiner.Freeze(tip.ref()))))
	w.wantState(t, joiner.Head, tip)
}
