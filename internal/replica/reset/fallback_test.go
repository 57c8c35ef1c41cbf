package reset

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// part ends the carry short of some orphans, which the node then hears of.
func (r *rig) part(length int, stored bool) (headers []chain.BatchHeader, offer wire.Report) {
	return r.partWith(length, maxBatch, stored)
}

func (r *rig) partWith(length int, count uint32, stored bool) (headers []chain.BatchHeader, offer wire.Report) {
	r.in.Head.Carrying = false
	r.commit(chain.BatchRef{ID: chain.Hash{9}, Seq: r.base.Tip.Seq + 1})
	headers, cert := r.runWith(length, count, 1)
	if stored {
		r.learn(headers, true)
	}
	r.Keep(cert)
	r.step()
	return headers, wire.Report{Serves: wire.Span{From: headers[0].Seq, To: cert.Header.Tip.Seq}}
}

func (r *rig) sendHeaders(from byte, headers []chain.BatchHeader) {
	headers = slices.Clone(headers)
	slices.Reverse(headers)
	r.OnHeaders(key(from), headers)
	r.step()
}

func (r *rig) sendBatch(from chain.Key, header chain.BatchHeader, err error) (taken bool) {
	r.cfg.Peers.Up(from, false)
	if taken = r.OnBatch(from, header.ID()); taken {
		r.BatchChecked(from, &chain.Batch{Header: header, Body: []byte{1}}, err)
	}
	r.step()
	return taken
}

func TestHolderFeedsItsOrphansInOrderAndThenLetsThemGo(t *testing.T) {
	r := newRig(t)
	headers, offer := r.part(5, true)
	if got := r.Report(false, false).Serves; got != offer.Serves || len(r.feed) != batchesFed {
		t.Fatalf("it serves %v, and fed %d batches", got, len(r.feed))
	}
	r.Fed(2 * maxBatch)
	r.in.Owed = 2 * maxBatch
	if r.step(); len(r.feed) != batchesFed || r.Fallback() != (Fallback{true, true, true, true}) {
		t.Fatalf("with a full pool it fed %d batches, and demands %+v", len(r.feed), r.Fallback())
	}
	for r.in.Owed = maxBatch; len(r.feed) < len(headers); r.Fed(maxBatch) {
		r.step()
	}
	if !slices.EqualFunc(r.feed, headers, func(b chain.Batch, h chain.BatchHeader) bool { return b.Header == h }) {
		t.Error("they were fed out of order")
	}
	if r.step(); r.Fallback().Only || !r.KeepsOrphans() {
		t.Errorf("with all of them in the pool it demands %+v", r.Fallback())
	}
	r.in.Owed, r.in.Final = 0, r.in.Head
	if r.wait(serveOn); r.KeepsOrphans() || r.Report(false, false).Serves != (wire.Span{}) {
		t.Error("it still keeps or serves them")
	}
}

// A second reset could revoke the block that re-included a payment, or that gave its nonce to a rival.
func TestOrphansAreKeptUntilWhatSettledThemIsAnchored(t *testing.T) {
	r := newRig(t)
	r.part(1, true)
	r.in.Final = r.in.Head
	r.idle(2)
	r.Fed(0)
	if r.idle(int(2 * serveOn / time.Second)); !r.KeepsOrphans() || len(r.Report(false, false).Orphans) == 0 {
		t.Error("it has let them go")
	}
	r.in.Final = r.in.Head
	if r.idle(1); r.KeepsOrphans() || len(r.Report(false, false).Orphans) > 0 {
		t.Error("it never lets them go")
	}
}

func TestPartedBatchesAreTakenOnlyByHashFromThoseAsked(t *testing.T) {
	r := newRig(t)
	headers, offer := r.part(3, false)
	if r.Fallback().Active {
		t.Fatal("payments are held back although nobody serves the orphans")
	}
	r.report(1, offer)
	if len(r.asked(wire.WantOrphanHeaders)) != 1 || !r.Fallback().Only {
		t.Fatal("it did not start on a holder's offer")
	}
	forged, _ := r.run(3, 2)
	if r.sendHeaders(1, forged); len(r.asked(wire.WantOrphan)) > 0 {
		t.Fatal("it took headers that the certificate does not lead to")
	}
	r.sendHeaders(1, headers)
	if r.sendBatch(key(2), headers[0], nil) || !r.sendBatch(key(1), headers[1], nil) || len(r.feed) > 0 {
		t.Fatal("it took a batch unasked, or fed one ahead of its parent")
	}
	r.report(2, offer)
	r.asks = nil
	r.sendBatch(key(1), headers[0], chain.ErrWrongBody)
	again := r.asked(wire.WantOrphan)
	if len(again) != 1 || len(r.feed) > 0 {
		t.Fatalf("after a wrong body it asked %v", again)
	}
	r.sendBatch(again[0].To, headers[0], nil)
	r.Fed(2 * maxBatch)
	if len(r.feed) != 2 || r.Body(headers[0].ID()) == nil || r.Report(false, false).Serves.To != headers[1].Seq {
		t.Errorf("it fed %d batches, and serves %v", len(r.feed), r.Report(false, false).Serves)
	}
}

func TestAHolderThatIsStillSendingIsNotAskedAgainOnceNoPaymentIsHeldBack(t *testing.T) {
	r := newRig(t)
	r.in.Head.Carrying = false
	r.commit(chain.BatchRef{ID: chain.Hash{9}, Seq: r.base.Tip.Seq + 1})
	header := chain.BatchHeader{Parent: r.base.Tip.ID, Seq: r.base.Tip.Seq + 1, Count: 20_000}
	_, cert := r.run(1, 1)
	cert.Header.Tip = header.Ref()
	r.learn([]chain.BatchHeader{header}, false)
	r.Keep(cert)
	asksIn := func(d time.Duration, bytes int) int {
		for range d / lookEvery {
			r.report(1, wire.Report{Serves: wire.Span{From: header.Seq, To: header.Seq}})
			r.cfg.Peers.Arriving(key(1), bytes)
			r.wait(lookEvery)
		}
		return len(r.asked(wire.WantOrphan))
	}
	if asks := asksIn(holdBack, 16<<10); asks < 3 {
		t.Errorf("a source that drips was given %d tries in the whole hold", asks)
	}
	asksIn(3*holdBack, 16<<10)
	if sending, silent := asksIn(holdBack, 16<<10), asksIn(holdBack, 0); sending > 0 || silent == 0 {
		t.Errorf("it asked again %d times while the holder sent, and %d once it was silent", sending, silent)
	}
}

func TestTheWindowOfPartedBatchesOpensAsTheyCome(t *testing.T) {
	r := newRig(t)
	r.fallback.full = 1000
	headers, offer := r.part(40, false)
	r.report(1, offer)
	r.sendHeaders(1, headers)
	for i := range 3 {
		if asks := r.asked(wire.WantOrphan); len(asks) != firstWindow {
			t.Fatalf("with %d batches here it asked for %d more", i, len(asks))
		}
		r.sendBatch(key(1), headers[i], nil)
		r.Fed(maxBatch)
		r.step()
	}
}

func TestFalseHolderHoldsOtherPaymentsBackOnlyOnce(t *testing.T) {
	r := newRig(t)
	_, offer := r.part(3, false)
	var held time.Duration
	for i := range 600 {
		if i%50 < 30 { // going quiet earns it nothing
			r.report(12, offer)
		}
		if r.wait(100 * time.Millisecond); r.Fallback().Only {
			held += 100 * time.Millisecond
		}
	}
	if held == 0 || held > holdBack {
		t.Errorf("other payments were held back for %s", held)
	}
}

func TestVotersHoldProposersToTheFallback(t *testing.T) {
	r := newRig(t)
	r.part(9, true)
	r.report(12, wire.Report{Owes: true})
	for i, c := range []struct {
		owed  int
		found Comparison
		want  Verdict
	}{
		{maxBatch, Comparison{}, Accept},
		{1, Comparison{Wrongs: true, Others: true}, Refuse},
		{maxBatch, Comparison{Others: true}, Refuse},
		{1, Comparison{Others: true}, Wait},
	} {
		r.in.Owed = c.owed
		r.step()
		if got := r.JudgeFresh(chain.Position{Height: 13}, backedBy(), func() (Comparison, bool) { return c.found, true }); got != c.want {
			t.Errorf("case %d: verdict %d, want %d", i, got, c.want)
		}
	}
}

// refusalsOf counts the rivals in a row that the node refuses, up to a limit.
func (r *rig) refusalsOf(most int) (count int) {
	rival := func() (Comparison, bool) { return Comparison{Wrongs: true, Others: true}, true }
	for ; count < most; count++ {
		r.in.Head.Height++
		r.step()
		at := chain.Position{Height: r.in.Head.Height}
		r.JudgeFresh(at, backedBy(), rival) // a proposal is judged many times
		if r.JudgeFresh(at, backedBy(), rival) != Refuse {
			break
		}
	}
	return count
}

func TestAVoterGivesWayOnlyAfterItsOwnRefusals(t *testing.T) {
	for peer, want := range map[byte]int{1: refusalsAlone, 12: refusalsInCompany} {
		r := newRig(t)
		r.in.Owed = 3
		r.part(1, true)
		r.report(peer, wire.Report{Owes: true})
		r.refusalsOf(want - 1)
		r.in.Owed--
		if got := r.refusalsOf(100); got != want {
			t.Errorf("beside node %d it refused %d after a payment was included, want %d", peer, got, want)
		}
		if r.in.Owed--; r.refusalsOf(1) > 0 {
			t.Error("it began again once a rival had won")
		}
	}
}

func TestAVoterThatGaveWayAloneInsistsAgainInCompany(t *testing.T) {
	r := newRig(t)
	r.in.Owed = 3
	r.part(1, true)
	r.refusalsOf(100)
	if r.report(12, wire.Report{Owes: true}); r.refusalsOf(1) == 0 {
		t.Error("it lets rivals past for the rest of the fallback")
	}
}

func TestPeersAreDrawnByStakeAndNotBySeats(t *testing.T) {
	r := newRig(t)
	for from := range byte(100) {
		r.report(100+from, wire.Report{})
	}
	r.report(1, wire.Report{})
	holder := 0
	for range 1000 {
		if r.choose(r.peers.list).key == key(1) {
			holder++
		}
	}
	if holder < 850 || holder == 1000 {
		t.Errorf("the one validator among 100 guests was drawn %d times in 1,000", holder)
	}
}

func TestDrippingPartedHeadersKeepsNoTurnAndSpoilsNoAnswer(t *testing.T) {
	r := newRig(t)
	headers, offer := r.part(40, false)
	r.report(1, offer)
	r.report(100, offer) // the holder, which has no stake
	left := len(headers)
	for !slices.ContainsFunc(r.asked(wire.WantOrphanHeaders), func(a Ask) bool { return a.To == key(100) }) {
		if r.wait(retrySmall / 2); r.in.Now.Sub(dawn) > holdBack/2 {
			t.Error("the holder was not asked in half of the time that other payments wait")
			break
		}
		left--
		r.report(1, offer)
		r.report(100, offer)
		r.sendHeaders(1, headers[left:left+1])
	}
	if r.sendHeaders(100, headers); len(r.asked(wire.WantOrphan)) == 0 {
		t.Error("it took nothing of an answer whose first header had come already")
	}
}
