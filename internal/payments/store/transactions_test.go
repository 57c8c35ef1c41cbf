package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/ledger/ledgertest"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

// An unsigned key stands for a wallet, since a store checks no signature.
type unsigned chain.Key

func (u unsigned) Public() chain.Key             { return chain.Key(u) }
func (unsigned) Sign(chain.Hash) chain.Signature { return chain.Signature{} }

func (w *world) handle(id string, life uint64, transfers int) chain.Payment {
	payer := txtest.Payer{Chain: w.genesis.ChainID(), Signer: unsigned(ledgertest.Address(3))}
	e := payer.Envelope(id, w.genesis.Time.Seconds())
	e.Expiry = e.Since + life
	return payer.One(e, tx.Step{Transfers: slices.Repeat([]tx.Transfer{{To: ledgertest.Address(1), Amount: 1}}, transfers)}).Handle()
}

func (w *world) plain(nonce uint64) chain.Payment {
	return chain.Payment{From: ledgertest.Address(2), To: ledgertest.Address(1), Amount: 1, Nonce: nonce, Expires: w.genesis.Time.Seconds() + 60}
}

func (w *world) draft(t *testing.T, b *Store, parent chain.BatchRef, finish time.Duration, payments ...chain.Payment) *chain.Batch {
	t.Helper()
	must.Pass(t, b.MoveTo(parent))
	d := must.Get(b.Begin(parent, w.genesis.Time))
	must.Pass(t, d.Append(&Serving{Lot: ledger.NewLot(b.chainID, payments, nil)}))
	return must.Get(d.Finish(w.genesis.Time.Add(finish)))
}

func (w *world) wantSigned(t *testing.T, batch *chain.Batch, want ...chain.Payment) {
	t.Helper()
	got, _, err := ledger.Signed(w.genesis.ChainID(), batch)
	if err != nil || batch.VerifyContent() != nil || !slices.Equal(got.IDs, ledger.NewLot(w.genesis.ChainID(), want, nil).IDs) {
		t.Fatalf("the batch has %d signed payments, want %d: %v", got.Len(), len(want), err)
	}
}

func TestADraftOfTransactionsIsTheModelsBatch(t *testing.T) {
	attached := 0
	for seed := range uint64(6) {
		w := transactionWorld(t, 8, 1+3*seed)
		b := w.open(t, disk.NewMemory())
		for _, m := range w.line(w.root, 12)[1:] {
			must.Pass(t, b.MoveTo(m.parent.ref()))
			d := must.Get(b.Begin(m.parent.ref(), m.Header.Time))
			signed, _, err := ledger.Signed(b.chainID, m.Batch)
			must.Pass(t, err)
			for run := range slices.Chunk(signed.Payments, 1+w.rng.IntN(4)) {
				must.Pass(t, d.Append(&Serving{Lot: ledger.NewLot(b.chainID, run, nil)}))
			}
			if batch := must.Get(d.Finish(m.Header.Time)); batch.Header != m.Header {
				t.Fatalf("batch %d of seed %d differs from the model's", m.Header.Seq, seed)
			}
			wantBatch(t, b, m)
			attached += len(m.Attached)
		}
	}
	if attached == 0 {
		t.Error("no batch had a transaction")
	}
}

func TestALateDraftLosesOnlyTheTransactionThatExpired(t *testing.T) {
	w := transactionWorld(t, 8, 1)
	first, last := w.handle("first", 60, 2), w.handle("last", 60, 1)
	batch := w.draft(t, w.open(t, disk.NewMemory()), w.root.ref(), 10*time.Second, first, w.handle("brief", 5, 1), w.plain(0), last)
	w.wantSigned(t, batch, first, w.plain(0), last)
	must.Pass(t, w.open(t, disk.NewMemory()).Add(batch))
}

func TestOnlyABatchsLastTransactionPassesItsLimit(t *testing.T) {
	w := transactionWorld(t, 8, 1)
	b, large := w.open(t, disk.NewMemory()), w.handle("large", 60, 10*maxBatch)
	batch := w.draft(t, b, w.root.ref(), 0, w.plain(0), large, w.plain(1))
	w.wantSigned(t, batch, w.plain(0), large)
	if must.Pass(t, w.open(t, disk.NewMemory()).Add(batch)); batch.Len() > b.LargestBatch() {
		t.Errorf("peers take %d entries, and it has %d", b.LargestBatch(), batch.Len())
	}
}

func TestNoTransactionEntersBeforeTheyAreSwitchedOn(t *testing.T) {
	w := transactionWorld(t, 8, 1)
	b, early := w.open(t, disk.NewMemory()), w.handle("early", 60, 1)
	b.AllowTransactions(false)
	w.wantSigned(t, w.draft(t, b, w.root.ref(), 0, early, w.plain(0)), w.plain(0))

	batch := w.draft(t, w.open(t, disk.NewMemory()), w.root.ref(), 0, early)
	wantError(t, b.Add(batch), ErrNotEnacted)
	b.AllowTransactions(true)
	must.Pass(t, b.Add(batch))
}

func TestDamageToATransactionIsFoundAndMended(t *testing.T) {
	w, whole := transactionWorld(t, 8, 1), disk.NewMemory()
	written := w.open(t, whole)
	batch := w.draft(t, written, w.root.ref(), 0, w.handle("a", 60, 7), w.plain(0), w.handle("b", 60, 1), w.handle("c", 60, 1))
	id, leads, want := batch.Header.ID(), slices.Collect(batch.Leads()), slices.Collect(batch.Transactions())
	readAll := func(b *Store) (failures error) {
		for i, lead := range leads {
			got, err := b.Transaction(id, lead)
			if failures = errors.Join(failures, err); err == nil && !bytes.Equal(got, want[i]) {
				t.Fatalf("transaction %d is another", i)
			}
		}
		return failures
	}
	must.Pass(t, readAll(w.open(t, whole.Clone())))
	record := must.Get(written.batches.locate(id)).record
	for at := plainLength(batch.Len()); at < int(record.Length); at += 3 {
		dir := whole.Clone()
		b := w.open(t, dir)
		disktest.Rewrite(t, dir, reclog.FileName(batchLog, record.Segment), flip(int(record.Offset)+8+at))
		if err := readAll(b); err == nil && at >= attachedOffset(batch.Len()) {
			t.Fatalf("damage to byte %d went unseen", at)
		}
		if started := w.open(t, dir.Clone()); started.HasBody(id) || started.Add(batch) != nil {
			t.Fatalf("with byte %d damaged, a start claims the batch or can't take it again", at)
		}
		if b.MendBatch(id, batch.Body) == nil {
			t.Fatal("it was mended without its transactions")
		}
		must.Pass(t, b.MendBatch(id, batch.Content()), readAll(b), readAll(w.open(t, dir)))
	}
}

func TestAnOrphanIsKeptWhileItsTransactionMayEnter(t *testing.T) {
	w := transactionWorld(t, 8, 1)
	owed := w.handle("owed", 60, 1)
	for name, c := range map[string]struct {
		anchored []chain.Payment
		after    time.Duration
		kept     bool
	}{"open": {nil, 0, true}, "entered": {[]chain.Payment{owed}, 0, false}, "expired": {nil, 2 * time.Minute, false}} {
		b := w.open(t, disk.NewMemory())
		orphan := w.draft(t, b, w.root.ref(), 0, owed).Header.ID()
		tip := w.draft(t, b, w.root.ref(), time.Second, c.anchored...).Header.Ref()
		must.Pass(t, b.Finalize(chain.Header{Height: 1, Tip: tip}))
		file := batchFile{batches: []chain.Hash{orphan}}
		_, kept, err := b.lastOpen(file, map[chain.Hash]bool{orphan: true}, anchoredState{b.final.Load(), w.genesis.Time.Add(c.after)})
		if err != nil || kept != c.kept {
			t.Errorf("%s: kept is %t: %v", name, kept, err)
		}
	}
}
