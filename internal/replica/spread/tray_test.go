package spread

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers/peerstest"
)

func (r *rig) offerFrom(t *testing.T, peer int, payments ...chain.Payment) {
	t.Helper()
	if err := r.Tray.OnOffer(peerstest.Key(peer), wire.Offered{Payments: appendPayments(nil, payments)}); err != nil {
		t.Fatal(err)
	}
}

func TestAForgedOfferBarsItsPeerForAWhileAndHidesNothing(t *testing.T) {
	r := newEqualRig()
	r.offerFrom(t, 8, forgery(1))
	r.offerFrom(t, 9, pay(1, 0))
	first := r.commit()
	r.offerFrom(t, 8, pay(2, 0))
	barred := r.commit()
	r.Wait(barTime)
	r.offerFrom(t, 8, pay(2, 0))
	if later := r.commit(); first != 1 || barred != 0 || later != 1 {
		t.Errorf("the batches took %d, %d and %d", first, barred, later)
	}
}

func TestJunkOffersLeaveOthersTheirRoomAndThenGo(t *testing.T) {
	r := newEqualRig()
	junk := slices.Repeat([]chain.Payment{pay(1, 5)}, r.Tray.limit())
	for _, peer := range []int{100, 101, 102, 2, 3, 4, 5, 6, 7} {
		r.offerFrom(t, peer, junk...)
	}
	r.offerFrom(t, 10, pay(2, 0))
	r.offerFrom(t, 200, pay(3, 0))
	if held, taken := r.Tray.Len(), r.commit(); held > 2*r.Tray.limit() || taken != 2 {
		t.Errorf("it held %d, and the batch took %d of the 2 honest payments", held, taken)
	}
	r.Wait(10 * time.Second)
	r.offerFrom(t, 10, pay(4, 0))
	if r.Tray.Len() != 1 {
		t.Errorf("%d offers outlived their time", r.Tray.Len()-1)
	}
}

func FuzzOffer(f *testing.F) {
	f.Add(appendPayments(nil, []chain.Payment{pay(1, 1), pay(1, 0), pay(1, 0), forgery(3), pay(2, 1<<64-1)}))
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, raw []byte) {
		r := newEqualRig()
		err := r.Tray.OnOffer(peerstest.Key(2), wire.Offered{Payments: raw})
		if len(raw)%chain.PaymentSize != 0 && (err == nil || r.Tray.Len() > 0) {
			t.Fatalf("it took %d payments from %d bytes, with the error %v", r.Tray.Len(), len(raw), err)
		}
		r.lastPart()
		spelled := r.follow(nil).Servings[0].Payments
		if slices.ContainsFunc(spelled, func(p chain.Payment) bool { return p.Signature[0] != 0 }) {
			t.Fatal("it spelled out a forgery")
		}
	})
}

// The first offer came just too late for this node's last turn, so it is still there when its rival comes for the next.
func TestOfRivalOffersAVoidWinsAndThenTheLast(t *testing.T) {
	r := newEqualRig()
	newer, void := pay(1, 0), pay(2, 0)
	newer.Reference++
	void.To, void.Amount, void.Reference = void.From, 0, 0
	r.offerFrom(t, 2, pay(1, 0), void)
	r.offerFrom(t, 2, newer, pay(2, 0))
	lots, _ := r.Tray.read(r.Present(), maxBatch)()
	lineup := r.cfg.Pool.NewLineup(r.Clock.Now(), maxBatch, ledger.Ration{})
	lineup.Add(lots...)
	if spelled := lineup.Take(); !slices.Equal(spelled, []chain.Payment{void, newer}) {
		t.Errorf("the turn took %+v", spelled)
	}
}
