package archive

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

// transactingChain has batches with and without tops, and with and without transactions.
func transactingChain() (m *madeChain, all []*tx.Signed) {
	m = newMadeChain(5)
	payer, count := txtest.Payer{Chain: m.chainID, Signer: keys.TestWallet("payer", 0)}, uint64(0)
	for _, sizes := range [][]int{{1}, {2, 300, 1}, {1, 1, 1, 1, 7}} {
		var body, attached []byte
		for _, size := range sizes {
			t := payer.Pay(fmt.Sprint(len(all)), madeAt.Seconds(), slices.Repeat([]tx.Transfer{{To: account(1), Amount: 1}}, size)...)
			count += uint64(size)
			all, body, attached = append(all, t), t.AppendBody(body, tx.Effect{Count: count}), chain.Attach(attached, t.Bytes())
		}
		parent := m.blocks[len(m.blocks)-1]
		batch := chain.NewBatch(m.chainID, parent.Tip, madeAt+chain.Time(1000*(parent.Tip.Seq+1)), body, chain.Hash{})
		batch.Attached, m.batches[batch.Header.ID()] = attached, batch
		m.blocks = append(m.blocks, chain.Header{Height: parent.Height + 1, Parent: parent.Hash(), Tip: batch.Header.Ref()})
		m.block(257)
		m.prove()
	}
	return m, all
}

func wantTransactions(t *testing.T, a *Archive, m *madeChain, all []*tx.Signed) {
	t.Helper()
	for i, want := range all {
		got, err := a.Transaction(want.ID())
		if err != nil || !bytes.Equal(got, want.Bytes()) {
			t.Fatalf("transaction %d differs: %v", i, err)
		}
		must.Get(m.checker().Verify(must.Get(a.Prove(want.ID(), 1<<20)), want.ID(), nil))
	}
	for _, block := range m.blocks[1:] {
		if !bytes.Equal(must.Get(a.Batch(block.Tip.ID)).Content(), m.batches[block.Tip.ID].Content()) {
			t.Fatalf("batch %d has changed", block.Tip.Seq)
		}
	}
}

func TestTakesNoBatchWithoutItsOwnTransactions(t *testing.T) {
	m, all := transactingChain()
	dir := disk.NewMemory()
	a := m.open(dir)
	for name, lie := range map[string]func([]byte) []byte{
		"changed": func(b []byte) []byte { b[len(b)-1] ^= 1; return b },
		"missing": func(b []byte) []byte { return b[:3*chain.EntrySize] },
		"extra":   func(b []byte) []byte { return chain.Attach(b, all[0].Bytes()) },
	} {
		err := a.Writer.Take(t.Context(), liar{Source: m, body: lie}, 0)
		if _, theirs := errors.AsType[SourceError](err); !theirs || a.Top() != 0 {
			t.Fatalf("a %s transaction gave %v", name, err)
		}
	}
	must.Pass(t, takeAll(a, m.between(4, 6)), takeAll(a, m))
	wantTransactions(t, m.open(dir), m, all)
}

func TestTransactionsAreMendedAfterDamageToAnyFile(t *testing.T) {
	m, all := transactingChain()
	whole := disk.NewMemory()
	must.Pass(t, takeAll(m.open(whole), m))
	for _, name := range filesOfRows(whole) {
		synctest.Test(t, func(t *testing.T) {
			dir := whole.Clone()
			a := m.open(dir)
			disktest.Rewrite(t, dir, name, flipMiddle)
			for _, want := range all {
				if got, err := a.Transaction(want.ID()); err == nil && !bytes.Equal(got, want.Bytes()) {
					t.Fatalf("damage to %s changed a transaction", name)
				}
			}
			if keepFor(t, time.Minute, a, m, m); a.Damaged() {
				t.Fatalf("%s is still damaged", name)
			}
			wantTransactions(t, m.open(dir), m, all)
		})
	}
}
