package reports

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/reset/orphan"
	"harbor.example/kestrel/internal/replica/reset/view/viewtest"
)

type rig struct {
	*viewtest.Rig
	*Exchange
	t *testing.T
}

func newRig(t *testing.T) *rig {
	r := &rig{Rig: viewtest.New(), t: t}
	book := orphan.NewBook(r.View)
	roster := NewRoster(r.View, book, peers.New(r.View.Self, &alarm.Alarm{}, 1).Draw)
	r.Exchange = NewExchange(roster, func(_ *Reporter, cert *chain.Certificate) bool { return book.Wants(cert) })
	return r
}

func (r *rig) report(from byte, report wire.Report) []Check {
	report.Fork = 1
	_, err := r.Hear(viewtest.Key(from), &report, r.Now)
	must.Pass(r.t, err)
	return r.Step(false)
}

func TestGuestsAndLiarsDoNotHoldUpAValidatorsCertificate(t *testing.T) {
	r := newRig(t)
	_, cert := r.Run(2, 1)
	whole := wire.Report{Orphans: []chain.Certificate{*cert}}
	r.report(99, whole)
	if len(r.report(1, whole)) != 1 {
		t.Fatal("a guest's check held up a validator's")
	}
	r.Checked(viewtest.Key(1), false)
	if len(r.report(1, whole)) != 0 || len(r.report(2, whole)) != 1 {
		t.Error("a forger was checked again, or the next validator was not")
	}
}

// A liar can demand one old certificate after another, and each is news.
func TestPeersTakeTurnsToHaveCertificatesChecked(t *testing.T) {
	r := newRig(t)
	_, cert := r.Run(2, 1)
	whole := wire.Report{Orphans: []chain.Certificate{*cert}}
	r.report(1, whole)
	r.report(2, whole)
	r.report(1, whole)
	r.Checked(viewtest.Key(1), true)
	if checks := r.Step(false); len(checks) != 1 || checks[0].From != viewtest.Key(2) {
		t.Errorf("the next checks are %v", checks)
	}
}

func TestPassingGuestsLeaveOnlySoManyReportsBehind(t *testing.T) {
	r := newRig(t)
	r.report(1, wire.Report{})
	for i := range 1000 {
		guest := chain.Key{0: 0xff, 1: byte(i), 2: byte(i >> 8)}
		if _, err := r.Hear(guest, &wire.Report{Fork: 99}, r.Now); err != nil {
			t.Fatal(err)
		}
	}
	if kept := len(r.roster.byKey); kept > 100 || r.roster.byKey[viewtest.Key(1)] == nil {
		t.Errorf("%d peers are kept, and the validator is %v", kept, r.roster.byKey[viewtest.Key(1)])
	}
	huge := []chain.Certificate{{Signatures: make([]chain.Signature, chain.MaxSetSize+1)}}
	if _, err := r.Hear(viewtest.Key(2), &wire.Report{Fork: 99, Orphans: huge}, r.Now); err == nil {
		t.Error("a certificate with more signatures than any set has members was kept")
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
		if r.roster.choose(r.roster.list).Key == viewtest.Key(1) {
			holder++
		}
	}
	if holder < 850 || holder == 1000 {
		t.Errorf("the one validator among 100 guests was drawn %d times in 1,000", holder)
	}
}
