package replay

import (
	"errors"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/reset/view/viewtest"
)

func TestPartedBatchesAreTakenOnlyByHashFromThoseAsked(t *testing.T) {
	r := newRig(t)
	headers, offer := r.part(3, 4, false)
	if r.report(1, offer); len(r.asked(wire.WantOrphanHeaders)) != 1 || !r.Busy() || len(r.tried(Round{Due: true})) > 0 {
		t.Fatal("it did not start on a holder's offer, or would hold payments back for a mere offer")
	}
	forged, _ := r.Run(3, 2)
	if r.sendHeaders(1, forged); len(r.asked(wire.WantOrphan)) > 0 {
		t.Fatal("it took headers that the certificate does not lead to")
	}
	r.sendHeaders(1, headers)
	if r.sendBatch(viewtest.Key(2), headers[0], nil) || !r.sendBatch(viewtest.Key(1), headers[1], nil) {
		t.Fatal("it took a batch unasked, or none")
	}
	r.report(2, offer)
	r.asks = nil
	r.sendBatch(viewtest.Key(1), headers[0], chain.ErrWrongBody)
	again := r.asked(wire.WantOrphan)
	if len(again) != 1 || len(r.read) != 1 {
		t.Fatalf("after a wrong body it asked %v", again)
	}
	if r.sendBatch(again[0].To, headers[0], nil); r.Offer.Body(headers[0].ID()) == nil || r.Offer.Serves().To != headers[1].Seq {
		t.Errorf("it serves %v", r.Offer.Serves())
	}
}

func TestAnOrphanWithAForgedPaymentIsEmptyForEveryVoter(t *testing.T) {
	r := newRig(t)
	headers, offer := r.part(1, 4, false)
	r.report(1, offer)
	r.sendHeaders(1, headers)
	r.owe(headers, pausing)
	r.sendBatch(viewtest.Key(1), headers[0], errors.New("forged"))
	r.quorumReads(headers, headers[0].Seq)
	if tries := r.Turn.Tries(Round{}); len(tries) != 1 || len(tries[0].Orphans) != 1 || tries[0].Orphans[0].Len() > 0 {
		t.Errorf("it tries %+v", tries)
	}
}

func TestAHolderThatIsStillSendingIsNotAskedAgainOnceNoPaymentIsHeldBack(t *testing.T) {
	r := newRig(t)
	headers, offer := r.part(1, 20_000, false)
	r.sendHeaders(1, headers)
	asksIn := func(d time.Duration, bytes int) int {
		for range d / lookEvery {
			r.report(1, offer)
			r.cfg.Peers.Arriving(viewtest.Key(1), bytes)
			r.Wait(lookEvery)
		}
		return len(r.asked(wire.WantOrphan))
	}
	if asks := asksIn(firstHurry, 16<<10); asks < 3 {
		t.Errorf("a source that drips was given %d tries at first", asks)
	}
	asksIn(3*firstHurry, 16<<10)
	if sending, silent := asksIn(firstHurry, 16<<10), asksIn(firstHurry, 0); sending > 0 || silent == 0 {
		t.Errorf("it asked again %d times while the holder sent, and %d once it was silent", sending, silent)
	}
}

func TestTheWindowOfPartedBatchesOpensAsTheyCome(t *testing.T) {
	r := newRig(t)
	headers, offer := r.part(40, 4, false)
	r.report(1, offer)
	r.sendHeaders(1, headers)
	for i := range 3 {
		if asks := r.asked(wire.WantOrphan); len(asks) != firstWindow {
			t.Fatalf("with %d batches here it asked for %d more", i, len(asks))
		}
		r.sendBatch(viewtest.Key(1), headers[i], nil)
	}
}

func TestNoOrphanIsAskedForThatThereIsNoRoomFor(t *testing.T) {
	const each = 50_000
	r := newRig(t)
	headers, offer := r.part(30, each, false)
	r.report(1, offer)
	r.sendHeaders(1, headers)
	sent := 0
	for asks := r.asked(wire.WantOrphan); len(asks) > 0; asks = r.asked(wire.WantOrphan) {
		for _, ask := range asks {
			r.sendBatch(ask.To, headers[slices.IndexFunc(headers, func(h chain.BatchHeader) bool { return h.ID() == ask.Want.ID })], nil)
			sent += each
		}
	}
	if r.Held() < mostHeld || sent != r.Held() {
		t.Errorf("it was sent %d payments, and holds %d", sent, r.Held())
	}
}

// The first is a liar, or its copies are damaged.
func TestOrphansThatNeverComeKeepNoLaterOneFromBeingAskedFor(t *testing.T) {
	for name, laterFrom := range map[string]byte{"from another": 2, "from the same": 1} {
		r := newRig(t)
		headers, offer := r.part(8, 4, false)
		r.sendHeaders(1, headers)
		wanted := func(a peers.Ask) bool { return a.Want.ID == headers[2].ID() }
		for began := r.Now; !slices.ContainsFunc(r.asked(wire.WantOrphan), wanted); r.Wait(lookEvery) {
			if r.report(1, offer); laterFrom != 1 {
				r.report(laterFrom, wire.Report{Serves: wire.Span{From: headers[2].Seq, To: offer.Serves.To}})
			}
			if r.Now.Sub(began) > firstHurry {
				t.Fatalf("%s: it never asks for the third", name)
			}
		}
	}
}

func TestDrippingPartedHeadersKeepsNoTurnAndSpoilsNoAnswer(t *testing.T) {
	r := newRig(t)
	headers, offer := r.part(40, 4, false)
	r.report(1, offer)
	r.report(100, offer) // the holder, which has no stake
	left := len(headers)
	for !slices.ContainsFunc(r.asked(wire.WantOrphanHeaders), func(a peers.Ask) bool { return a.To == viewtest.Key(100) }) {
		if r.Wait(peers.RetrySmall / 2); r.Now.Sub(viewtest.Dawn) > 2*time.Second {
			t.Fatal("the holder was not asked in 2 s")
		}
		left--
		r.report(1, offer)
		r.report(100, offer)
		r.sendHeaders(1, headers[left:left+1])
	}
	if r.sendHeaders(100, headers); !r.lines[0].whole {
		t.Error("it took nothing of an answer whose first header had come already")
	}
}

func TestAnEndlessChainOfOrphansTakesBoundedMemory(t *testing.T) {
	slow.NeedsFaultsTag(t)
	r := newRig(t)
	headers, _ := r.part(chain.MostOrphans+3*maxHeaders, 4, false)
	for ; len(r.lacks) > 0; headers = headers[:len(headers)-maxHeaders] {
		r.sendHeaders(1, headers[len(headers)-maxHeaders:])
	}
	if len(r.headers) != chain.MostOrphans || len(r.known) != chain.MostOrphans {
		t.Errorf("it keeps %d headers, and plans to read %d batches", len(r.headers), len(r.known))
	}
}
