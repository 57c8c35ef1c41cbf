package replay

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/reset/view"
	"harbor.example/kestrel/internal/replica/reset/view/viewtest"
)

// A peer that restarts may have no link to a holder.
func TestAFetchedOrphanIsServedWhileItsPaymentWaits(t *testing.T) {
	r := newRig(t)
	headers, offer := r.part(1, 4, false)
	r.sendHeaders(1, headers)
	r.report(1, offer)
	if r.Wait(fanOutWait); !r.sendBatch(viewtest.Key(1), headers[0], nil) {
		t.Fatal("it was not asked for")
	}
	r.owe(headers, func(a *chain.Arrears) { a.Settle(a.Tip.Seq+1, nil) })
	if r.Wait(10 * serveOn); r.Offer.Serves() != offer.Serves || r.Offer.Body(headers[0].ID()) == nil {
		t.Errorf("while it waits, the node serves %v", r.Offer.Serves())
	}
	r.owe(headers, func(a *chain.Arrears) { a.Next = a.Tip.Seq + 1 })
	if r.Wait(2 * serveOn); r.Offer.Serves() != (wire.Span{}) || r.Offer.Body(headers[0].ID()) != nil {
		t.Errorf("once it is settled, the node serves %v", r.Offer.Serves())
	}
}

// The arrears may begin before the first orphan. Voters whose history is shorter take those batches for a hole, which orders wait behind.
func TestACarriedBatchIsServedOnceTheArrearsTakeItForAHole(t *testing.T) {
	r := newRig(t)
	headers, cert := r.RunWith(4, 4, 1)
	r.Learn(headers, true)
	for _, carried := range headers[:2] {
		r.Known[carried.ID()] = view.Batch{Header: carried, Stored: true, Published: true}
	}
	r.keep(cert)
	first, last := headers[2].Seq, headers[3].Seq
	if r.owe(headers, pausing); r.Offer.Serves() != (wire.Span{From: first, To: last}) {
		t.Errorf("at first the node serves %v", r.Offer.Serves())
	}
	r.owe(headers, func(a *chain.Arrears) { a.Passed = first; a.Settle(last+1, nil) })
	if r.Offer.Serves() != (wire.Span{From: headers[0].Seq, To: last}) {
		t.Errorf("once they are passed, the node serves %v", r.Offer.Serves())
	}
}
