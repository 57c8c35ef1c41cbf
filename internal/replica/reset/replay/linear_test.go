package replay

import (
	"runtime"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
)

// A toll is what fetching orphans of one payment each has taken.
type toll struct {
	// bytes were allocated for each, and looks were taken at them all.
	bytes, looks, roundTrips int
}

func fetchAll(t *testing.T, orphans int, pauses, queues bool) (its toll) {
	r := newRig(t)
	r.in.Queues = queues
	headers, offer := r.part(orphans, 1, false)
	byID := map[chain.Hash]chain.BatchHeader{}
	for _, header := range headers {
		byID[header.ID()] = header
	}
	r.report(1, offer)
	for end := orphans; end > 0; end -= maxHeaders {
		r.sendHeaders(1, headers[max(end-maxHeaders, 0):end])
	}
	if pauses {
		r.owe(headers, pausing)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	stock := r.stock
	for asks := r.asked(wire.WantOrphan); len(asks) > 0; asks = r.asked(wire.WantOrphan) {
		its.roundTrips++
		for _, ask := range asks {
			r.sendBatch(ask.To, byID[ask.Want.ID], nil)
		}
	}
	if runtime.ReadMemStats(&after); r.Held() != orphans {
		t.Fatalf("it holds %d of %d orphans", r.Held(), orphans)
	}
	its.bytes, its.looks = int(after.TotalAlloc-before.TotalAlloc)/orphans, r.stock-stock
	return its
}

// Allocation stands in for time, which a busy machine would blur.
func TestAnOrphanCostsNoMoreAmongMany(t *testing.T) {
	for _, pauses := range []bool{false, true} {
		few := fetchAll(t, 25, pauses, false)
		for _, orphans := range []int{500, 5000} {
			if many := fetchAll(t, orphans, pauses, false); many.bytes > 4*few.bytes || many.looks > 4*looksRepaid {
				t.Errorf("in a pause: %t; 25 orphans take %+v, and %d take %+v", pauses, few, orphans, many)
			}
		}
	}
}

func TestSmallOrphansComeByTheHundredInARoundTrip(t *testing.T) {
	const orphans = 2500
	if its := fetchAll(t, orphans, true, true); its.roundTrips > 8+2*orphans/peers.MostOrphansOwed {
		t.Errorf("they take %+v", its)
	}
}

func TestReportsAndBlocksCostNoLookAtAllOrphans(t *testing.T) {
	r := newRig(t)
	headers, offer := r.part(100, 1, true)
	r.owe(headers, func(a *chain.Arrears) { a.Settle(a.Tip.Seq+1, nil) })
	stock := r.stock
	for i := range uint64(10) {
		offer.Serves.From = headers[0].Seq + i
		r.report(1, offer)
		r.Wait(lookEvery)
		r.block()
	}
	if r.Held() != 100 || r.stock != stock {
		t.Errorf("it holds %d payments, after %d looks", r.Held(), r.stock-stock)
	}
}

// A liar keeps some on their way for ever.
func TestAnOrphanAmongManyIsReadThoughNoOtherComes(t *testing.T) {
	r := newRig(t)
	headers, offer := r.part(500, 1, false)
	r.report(1, offer)
	r.sendHeaders(1, headers)
	r.sendBatch(r.asked(wire.WantOrphan)[0].To, headers[0], nil)
	if r.Wait(lookEvery); r.Held() != 1 {
		t.Errorf("it holds %d payments", r.Held())
	}
}
