package chain_test

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
)

func randomPayments(count int) []chain.Payment {
	source, form := rand.NewChaCha8([32]byte{byte(count)}), make([]byte, chain.PaymentSize)
	payments := make([]chain.Payment, count)
	for i := range payments {
		_, _ = source.Read(form) // it never fails
		payments[i].Decode(form)
	}
	return payments
}

func plainRoot(level []chain.Hash) chain.Hash {
	for len(level) > 1 {
		var parents []chain.Hash
		for pair := range slices.Chunk(level, 2) {
			parents = append(parents, chain.MerkleParent(pair[0], append(pair, chain.Hash{})[1]))
		}
		level = parents
	}
	return append(level, chain.Hash{})[0]
}

func TestHashingTogetherMatchesHashingOneByOne(t *testing.T) {
	chainID := chain.Hash{7}
	for _, count := range []int{0, 1, 2, 3, 17, 512, 513, 1023, 1024, 1025, 2048, 3001, 4096, 5121} {
		payments, ids := randomPayments(count), make([]chain.Hash, count)
		chain.PaymentIDs(chainID, payments, ids)
		var body []byte
		var leaves []chain.Hash
		var sealer chain.Sealer
		for i := range payments {
			if ids[i] != payments[i].ID(chainID) {
				t.Fatalf("payment %d of %d has the wrong ID", i, count)
			}
			body, leaves = chain.AppendEntry(body, &payments[i], chain.ResultOf(i%3 > 0)), append(leaves, chain.ReceiptLeaf(ids[i], chain.ResultOf(i%3 > 0)))
			if i%700 == 5 {
				sealer.Absorb(body, ids[:i+1])
			}
		}
		want := chain.BatchHeader{Seq: 1, Count: uint32(count), BodyHash: sha256.Sum256(body), ReceiptsRoot: plainRoot(leaves)}
		whole := chain.NewBatch(chainID, chain.BatchRef{}, 0, body, chain.Hash{})
		if grown := sealer.Seal(chain.BatchRef{}, 0, body, ids, chain.Hash{}); grown.Header != want || whole.Header != want {
			t.Fatalf("a batch of %d has the wrong header", count)
		}
		if !slices.Equal(whole.IDs(chainID), ids) || whole.ReceiptTree(chainID).Root() != want.ReceiptsRoot {
			t.Fatalf("a batch of %d has the wrong IDs or tree", count)
		}
		if tree := whole.ReceiptTree(chainID); len(tree) > chain.ReceiptGroupHeight && !slices.Equal(whole.ReceiptGroups(), tree[chain.ReceiptGroupHeight]) {
			t.Fatalf("a batch of %d has the wrong groups", count)
		}
	}
}

func BenchmarkPaymentIDs(b *testing.B) {
	payments, ids := randomPayments(1024), make([]chain.Hash, 1024)
	for name, hash := range map[string]func(){
		"together": func() { chain.PaymentIDs(chain.Hash{}, payments, ids) },
		"alone": func() {
			for i := range payments {
				ids[i] = payments[i].ID(chain.Hash{})
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				hash()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(ids)), "ns/payment")
		})
	}
}
