package receiptproof_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/receiptproof"
)

func madeBatch(count, groupHeight int) (*chain.Batch, *receiptproof.Tree) {
	var body []byte
	for i := range count {
		body = chain.AppendEntry(body, &chain.Payment{Nonce: uint64(i)}, chain.Result(i%3))
	}
	batch := chain.NewBatch(chain.Hash{}, chain.BatchRef{}, 1, body, chain.Hash{})
	whole := batch.ReceiptTree(chain.Hash{})
	return batch, &receiptproof.Tree{
		Count: uint32(count), GroupHeight: groupHeight, Tops: whole[min(groupHeight, len(whole)):],
		Read: func(first, count int) ([]byte, error) {
			return body[first*chain.EntrySize : (first+count)*chain.EntrySize], nil
		},
	}
}

func proveRows(batch *chain.Batch, tree *receiptproof.Tree, indexes ...uint32) (p *receiptproof.Proof, rows []receiptproof.Row) {
	for _, index := range indexes {
		rows = append(rows, receiptproof.Row{Index: index, ID: batch.IDs(chain.Hash{})[index]})
	}
	return &receiptproof.Proof{Rows: must.Get(tree.Prove(indexes)), Batches: []chain.BatchHeader{batch.Header}}, rows
}

func TestRowsShowWhatSingleProofsDo(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for count := 1; count <= 140; count++ {
		batch, tree := madeBatch(count, count%7)
		whole := batch.ReceiptTree(chain.Hash{})
		var indexes []uint32
		for _, i := range dice.Perm(count)[:1+dice.IntN(count)] {
			indexes = append(indexes, uint32(i))
		}
		slices.Sort(indexes)
		p, rows := proveRows(batch, tree, indexes...)
		for i, result := range must.Get(p.VerifyRows(rows)) {
			in := must.Get(tree.Include(indexes[i]))
			if at := int(in.Index); result != batch.Result(at) || in.Result() != result || !slices.Equal(in.Path, whole.Path(at)) {
				t.Fatalf("row %d of %d has the result %d, and alone the proof %+v", at, count, result, in)
			}
		}
	}
}

func TestDoctoredRowsAreRefused(t *testing.T) {
	batch, tree := madeBatch(21, 2)
	var p *receiptproof.Proof
	var rows []receiptproof.Row
	for name, lie := range map[string]func(){
		"a forged payment":        func() { rows[1].ID[0]++ },
		"a failure that paid":     func() { p.Rows.Results = "1122" },
		"an opening fee left out": func() { p.Rows.Results = "0112" },
		"an opening fee added":    func() { p.Rows.Results = "0222" },
		"an unknown result":       func() { p.Rows.Results = "0x22" },
		"swapped payments":        func() { rows[2].ID, rows[3].ID = rows[3].ID, rows[2].ID },
		"swapped rows":            func() { rows[2], rows[3] = rows[3], rows[2] },
		"a repeated row":          func() { rows, p.Rows.Results = append(rows, rows[3]), "01222" },
		"a missing row":           func() { rows, p.Rows.Results = rows[1:], "122" },
		"a missing result":        func() { p.Rows.Results = "012" },
		"a missing sibling":       func() { p.Rows.Siblings = p.Rows.Siblings[:len(p.Rows.Siblings)-1] },
		"a spare sibling":         func() { p.Rows.Siblings = append(p.Rows.Siblings, chain.Hash{}) },
		"another batch":           func() { p.Batches[0].ReceiptsRoot[0]++ },
		"no rows":                 func() { p.Rows = nil },
		// Each of these leaves the first row's way to the root whole.
		"a second payment at one index": func() { p, rows = withStowaway(batch, tree, 3) },
		"a payment beyond the tree":     func() { p, rows = withStowaway(batch, tree, 32+3) },
	} {
		p, rows = proveRows(batch, tree, 3, 4, 5, 20)
		must.Get(p.VerifyRows(rows))
		lie()
		if results, err := p.VerifyRows(rows); err == nil {
			t.Errorf("%s was believed: %v", name, results)
		}
	}
}

func withStowaway(batch *chain.Batch, tree *receiptproof.Tree, index uint32) (*receiptproof.Proof, []receiptproof.Row) {
	p, rows := proveRows(batch, tree, 3)
	doubled := receiptproof.Rows{Results: "01"}
	for _, sibling := range p.Rows.Siblings {
		doubled.Siblings = append(doubled.Siblings, sibling, sibling)
	}
	p.Rows = &doubled
	return p, append(rows, receiptproof.Row{Index: index, ID: chain.Hash{1}})
}
