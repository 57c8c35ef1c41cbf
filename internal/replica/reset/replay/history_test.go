package replay

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/reset/view/viewtest"
)

// The first two lie before the voters' history, and nobody offered them when a proposer began the arrears at the third.
func TestOrphansThatWereTakenForCarriedComeBackWithTheirHolder(t *testing.T) {
	r := newRig(t)
	r.in.Oldest = 100
	headers, offer := r.part(3, 4, false)
	r.sendHeaders(1, headers)
	r.owe(headers[2:], func(a *chain.Arrears) { a.Next = a.Tip.Seq + 1 })
	r.report(1, offer)
	for _, header := range headers[:2] {
		if r.Wait(fanOutWait); !r.sendBatch(viewtest.Key(1), header, nil) {
			t.Fatalf("orphan %d was not asked for", header.Seq)
		}
		r.report(1, offer)
	}
	r.block()
	r.block()
	r.quorumReads(headers, headers[2].Seq)
	if tried := r.tried(Round{Due: true}); r.Held() != 8 || !slices.ContainsFunc(tried, func(in chain.Instalment) bool { return in.First == headers[0].Seq }) {
		t.Errorf("it holds %d payments, and tries %+v", r.Held(), tried)
	}
}

// Nobody serves the headers of settled orphans, so a node that restarts never gets them again.
func TestOrphansThatTheArrearsHaveSettledAreNotLacked(t *testing.T) {
	r := newRig(t)
	headers, _ := r.part(3, 4, false)
	if r.owe(headers, func(*chain.Arrears) {}); !r.LacksOrphans() {
		t.Error("it lacks no orphan while all are owed")
	}
	if r.owe(headers, func(a *chain.Arrears) { a.Next = a.Tip.Seq + 1 }); r.LacksOrphans() || !r.LacksHeaders() {
		t.Error("it lacks orphans that are settled, or has their headers")
	}
}
