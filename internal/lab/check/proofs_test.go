package check

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/internal/payments/receiptproof"
)

// provedRecord has one payment, alone in the first of an anchored block's two batches. Its own node is 0.3 s behind the streams.
func provedRecord() *load.Record {
	r := &load.Record{Start: time.Unix(1e9, 0), Sent: 1, Plan: load.Plan{Wallets: 1000, Phases: []load.Phase{{Rate: 1}}}}
	payment := chain.Payment{Amount: 1}
	id := payment.ID(r.ChainID)
	first := chain.BatchHeader{Seq: 1, Count: 1, ReceiptsRoot: chain.ReceiptLeaf(id, chain.Paid)}
	second := chain.BatchHeader{Seq: 2, Parent: first.ID()}
	block := chain.Header{Height: 1, Tip: second.Ref()}
	r.Anchor = []anchor.Entry{{Proof: &block}}
	r.Batches = []load.Batch{{ID: first.ID(), Paid: load.Numbers{0}}}
	r.Blocks = []load.Block{{Height: 1, Hash: block.Hash(), Batches: []int{0}}, {Height: 2, Parent: block.Hash()}}
	r.Finals = []load.Final{{Known: time.Second}}
	r.Finals[0].Height, r.Finals[0].Hash = 1, block.Hash()
	r.FinalReceipts = []load.FinalReceipt{{ID: id, Answered: 1300 * time.Millisecond,
		Receipt: chain.Receipt{ID: id, Status: chain.StatusFinal, Height: 1, Batch: first.ID()},
		Proof: &receiptproof.Proof{Payment: payment, Inclusion: &receiptproof.Inclusion{Paid: true},
			Batches: []chain.BatchHeader{first, second}, Anchored: new(r.Anchor[0])}}}
	return r
}

func TestAFinalReceiptMustMatchItsProof(t *testing.T) {
	judge := func(spoil func(*load.FinalReceipt)) *Report {
		r := provedRecord()
		spoil(&r.FinalReceipts[0])
		return Judge(Evidence{Parts: []Part{{Record: r}}})
	}
	if got := judge(func(*load.FinalReceipt) {}); !got.PromisesHeld || got.Proved.Verified != 1 || !near(got.Proved.Behind.Max, 0.3) {
		t.Fatalf("a good proof:\n%s", got.Summary())
	}
	got := judge(func(f *load.FinalReceipt) { f.Proof = nil })
	if got.Proved.Unanswered != 1 || !slices.ContainsFunc(got.Unchecked, func(gap string) bool { return strings.Contains(gap, "proofs") }) {
		t.Errorf("no proof:\n%s", got.Summary())
	}
	for _, c := range []struct {
		detail string
		spoil  func(*load.FinalReceipt)
	}{
		{"lacks", func(f *load.FinalReceipt) { f.Proof.Anchored = nil }},
		{"another payment", func(f *load.FinalReceipt) { f.Proof.Payment.Amount++ }},
		{"that it paid", func(f *load.FinalReceipt) { f.Proof.Inclusion.Path = []chain.Hash{{1}} }},
		{"that it paid", func(f *load.FinalReceipt) { f.Proof.Inclusion.Paid = false }},
		{"another place", func(f *load.FinalReceipt) { f.Receipt.Index++ }},
		{"another place", func(f *load.FinalReceipt) { f.Receipt.Batch[0]++ }},
		{"follow one another", func(f *load.FinalReceipt) { f.Proof.Batches[1].Parent[0]++ }},
		{"end at the anchored", func(f *load.FinalReceipt) { f.Proof.Batches = f.Proof.Batches[:1] }},
		{"not in the anchor's log", func(f *load.FinalReceipt) { f.Proof.Anchored.Index++ }},
		{"not in the anchor's log", func(f *load.FinalReceipt) { f.Proof.Anchored.Time++ }},
		{"not in the anchor's log", func(f *load.FinalReceipt) { f.Proof.Anchored.Signature[0]++ }},
		{"does not hold it", func(f *load.FinalReceipt) { f.Receipt.Height++ }},
	} {
		wantViolation(t, judge(c.spoil).Violations, Finality, c.detail)
	}
}
