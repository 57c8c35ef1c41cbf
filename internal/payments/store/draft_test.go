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

// appendAll cuts the candidates at random, and calls between after each piece. It returns those that entered.
func (w *world) appendAll(t *testing.T, b *Store, d *Draft, candidates []chain.Payment, between func()) (entered []chain.Payment) {
	t.Helper()
	for run := range slices.Chunk(candidates, 1+w.rng.IntN(9)) {
		_, places := b.Pack(nil, run, b.AnchoredAccounts())
		if w.rng.IntN(3) == 0 {
			slices.Reverse(places) // wrong places must do no harm
		}
		served := &Serving{Lot: ledger.NewLot(b.chainID, run, places)}
		must.Pass(t, d.Append(served))
		for i := d.Len() - served.Entered; i < d.Len(); i++ {
			entered = append(entered, chain.DecodePayment(d.filling.Body[i*chain.EntrySize:]))
		}
		between()
	}
	return entered
}

func TestADraftMakesTheSameBatchHoweverItsPaymentsCome(t *testing.T) {
	for seed := range uint64(30) {
		w := worlds[seed/2%2](t, int(seed), seed)
		b := w.open(t, disk.NewMemory())
		for _, m := range w.line(w.root, 12)[1:] {
			must.Pass(t, b.MoveTo(m.parent.ref()))
			d, rival := must.Get(b.Begin(m.parent.ref(), m.Header.Time)), must.Get(b.Begin(m.parent.ref(), m.Header.Time))
			w.appendAll(t, b, rival, w.child(m.parent).candidates, func() {})
			entered := w.appendAll(t, b, d, m.candidates, func() {
				if w.rng.IntN(6) == 0 {
					rival.Abandon()
					must.Pass(t, b.Add(m.Batch), b.Finalize(m.parent.block()))
				}
			})
			batch, err := d.Finish(m.Header.Time)
			if err != nil || batch.Header != m.Header {
				t.Fatalf("batch %d differs from the model's: %v", m.Header.Seq, err)
			}
			_, err = d.Finish(m.Header.Time)
			wantError(t, err, ErrStale)
			for j, id := range batch.IDs(w.genesis.ChainID()) {
				if len(entered) != m.Len() || entered[j] != m.Payment(j) || id != entered[j].ID(w.genesis.ChainID()) {
					t.Fatalf("batch %d: the wrong payments were reported as skipped, or an ID is wrong", m.Header.Seq)
				}
			}
			wantBatch(t, b, m)
			w.wantState(t, b.Head, m.parent)
		}
	}
}

func TestADroppedDraftCostsTheNextBatchNoFreshMemory(t *testing.T) {
	const wallets, dropped = 200_000, 40
	w := newWorld(t, wallets, 1)
	b, tip := w.open(t, disk.NewMemory()), w.child(w.root)
	lot := ledger.NewLot(b.chainID, tip.candidates[:1], nil)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range dropped {
		must.Pass(t, must.Get(b.Begin(w.root.ref(), tip.Header.Time)).Append(&Serving{Lot: lot}))
	}
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / dropped; each > wallets/4 {
		t.Errorf("each draft took %d bytes", each)
	}
}

// Other cores look such a batch up ahead of its execution, in stretches that cut across the servings.
func TestALargeBatchMatchesTheModelAsADraftAndWhole(t *testing.T) {
	for seed, newWorld := range worlds {
		w := newWorld(t, 3000, uint64(seed))
		w.genesis.MaxBatch = 9000
		parent, at := w.genesis.Header().Tip, w.genesis.Time
		candidates := w.root.after.Traffic(w.rng, 3*w.genesis.MaxBatch, at)
		b := w.open(t, disk.NewMemory())
		var servings []*Serving
		for run := range slices.Chunk(candidates, 777) {
			_, places := b.Pack(nil, run, b.AnchoredAccounts())
			servings = append(servings, &Serving{Lot: ledger.NewLot(b.chainID, run, places)}, &Serving{})
		}
		d := must.Get(b.Begin(parent, at))
		must.Pass(t, d.Append(servings[:15]...), d.Append(servings[15:]...))
		batch := must.Get(d.Finish(at))

		after, body := w.root.after.Next(candidates, at, w.genesis.MaxBatch)
		if batch.Len() != w.genesis.MaxBatch || batch.Header != chain.NewBatch(b.chainID, parent, at, body, after.Root()).Header {
			t.Fatalf("a batch of %d differs from the model's", batch.Len())
		}
		var entered []chain.Hash
		for _, s := range servings {
			entered = append(entered, s.Only(func(i int) bool { return i < s.Read && !slices.Contains(s.Skipped, i) }).IDs...)
		}
		if !slices.Equal(entered, batch.IDs(b.chainID)) {
			t.Fatal("the servings don't tell which payments entered")
		}
		must.Pass(t, w.open(t, disk.NewMemory()).Add(batch))
	}
}

func TestADraftFinishedAtAnotherTimeDropsWhatIsNotTimely(t *testing.T) {
	dropped := 0
	for seed := range uint64(120) {
		w := worlds[seed/60](t, 30, seed)
		b, planned := w.open(t, disk.NewMemory()), w.genesis.Time+5000
		at := planned - 2000 + chain.Time(w.rng.IntN(4000))
		d, err := b.Begin(w.root.ref(), planned)
		must.Pass(t, err)
		entered := w.appendAll(t, b, d, w.root.after.Traffic(w.rng, maxBatch+5, planned), func() {})
		batch, err := d.Finish(at)
		must.Pass(t, err)
		after, body := w.root.after.Next(entered, at, maxBatch)
		if batch.Header != chain.NewBatch(w.genesis.ChainID(), w.root.ref(), at, body, after.Root()).Header {
			t.Fatalf("seed %d: the batch differs from the model's", seed)
		}
		dropped += len(entered) - batch.Len()
	}
	if dropped == 0 {
		t.Fatal("no payment was ever untimely")
	}
}

func TestALargeDraftIsWholeOrAbsentAfterAPowerLoss(t *testing.T) {
	w := newWorld(t, 500, 1)
	w.genesis.MaxBatch = 16_000
	parent, at := w.genesis.Header().Tip, w.genesis.Time
	candidates := w.root.after.Traffic(w.rng, 2*w.genesis.MaxBatch, at)
	for _, finish := range []bool{false, true} {
		dir := disk.NewMemory()
		b := w.open(t, dir)
		must.Get(b.Build(parent, at, candidates[:40], 40)) // this fills the first file
		d := must.Get(b.Begin(parent, at))
		for run := range slices.Chunk(candidates, 5000) {
			must.Pass(t, d.Append(&Serving{Lot: ledger.NewLot(d.store.chainID, run, nil)}))
		}
		if _, last := b.batches.log.Segments(); last != 2 {
			t.Fatal("nothing was written ahead")
		}
		if !finish {
			if b = w.open(t, dir.Crash(w.rng)); len(b.Stored()) != 2 {
				t.Fatalf("%d batches are stored", len(b.Stored()))
			}
			continue
		}
		batch := must.Get(d.Finish(at))
		if !slices.Contains(must.Get(dir.List()), indexName(1)) {
			t.Fatal("the first file has no index")
		}
		wantBatch(t, w.open(t, dir.Crash(w.rng)), &made{Batch: batch})
	}
}

func TestADraftStopsWhenTheHeadGoesElsewhere(t *testing.T) {
	w := newWorld(t, 30, 1)
	b, ours, other := w.open(t, disk.NewMemory()), w.child(w.root), w.child(w.root)
	_, err := b.Begin(ours.ref(), 0)
	wantError(t, err, ErrStale)
	must.Pass(t, b.Add(ours.Batch), b.Add(other.Batch), b.MoveTo(ours.ref()))
	d := must.Get(b.Begin(ours.ref(), 0))
	must.Pass(t, b.MoveTo(other.ref()))
	err = d.Append(&Serving{Lot: ledger.NewLot(d.store.chainID, w.child(ours).candidates, nil)})
	wantError(t, err, ErrStale)
	w.wantState(t, b.Head, other)
}

func TestTheHeadStepsBackWithoutReadingABatch(t *testing.T) {
	for seed := range uint64(20) {
		w, dir := worlds[seed/2%2](t, 20, seed), &watchedDir{disk.NewMemory(), func() {}}
		line := w.line(w.root, 12)
		addAll(t, w.open(t, dir), line[:7])
		b := w.open(t, dir)
		addAll(t, b, line[6:])
		must.Pass(t, b.MoveTo(line[12].ref()))
		b.changes.dropThrough(6) // so the way from the final state would need the disk
		dir.onRead = func() { t.Fatal("read a batch on the way") }
		target := line[6+seed%6]
		must.Pass(t, b.MoveTo(target.ref()))
		w.wantState(t, b.Head, target)
		addAll(t, b, w.line(target, 3))
	}
}

func TestNodesAtDifferentBlocksAgreeOnPackedPayments(t *testing.T) {
	w := orderWorld(t, 40, 1)
	line := w.line(w.root, 10)
	ahead, behind := w.snapshotted(t, disk.NewMemory(), line[10]), w.open(t, disk.NewMemory())
	// The head's accounts have the same indexes as the other node's anchored ones, but other owners.
	addAll(t, behind, w.line(w.root, 10))
	payments := line[10].after.Traffic(w.rng, 300, line[10].Header.Time)

	packed, _ := ahead.Pack(nil, payments, behind.AnchoredAccounts())
	if got, _, err := behind.Unpack(packed, len(payments)); err != nil || !slices.Equal(got, payments) {
		t.Fatalf("the payments differ: %v", err)
	}
	packed, _ = ahead.Pack(nil, payments, ahead.AnchoredAccounts())
	_, _, err := behind.Unpack(packed, len(payments))
	wantError(t, err, ledger.ErrUnknownAccount)

	must.Pass(t, behind.Restore(fetch(t, behind, ahead, line[10].block()), Shortfall{}))
	if got, _, err := behind.Unpack(packed, len(payments)); err != nil || !slices.Equal(got, payments) {
		t.Fatalf("the payments differ after a snapshot: %v", err)
	}
}

func TestADraftThatMayMakeOnlyOneBatchSavesNoOther(t *testing.T) {
	w := worlds[0](t, 0, 0)
	b := w.open(t, disk.NewMemory())
	m := w.line(w.root, 1)[1]
	for _, only := range []chain.BatchRef{{ID: chain.Hash{1}, Seq: 1}, m.ref()} {
		d := must.Get(b.Begin(m.parent.ref(), m.Header.Time))
		d.Only = only
		w.appendAll(t, b, d, m.candidates, func() {})
		_, err := d.Finish(m.Header.Time)
		if right := only == m.ref(); (err == nil) != right || b.has(m.ref().ID) != right {
			t.Errorf("for the right batch %t: it returns %v, and has saved it: %t", right, err, b.has(m.ref().ID))
		}
	}
}
