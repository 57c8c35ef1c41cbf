package reset

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

func TestPassingGuestsLeaveOnlySoManyReportsBehind(t *testing.T) {
	r := newRig(t)
	r.report(1, wire.Report{})
	for i := range 1000 {
		guest := chain.Key{0: 0xff, 1: byte(i), 2: byte(i >> 8)}
		if err := r.OnReport(guest, &wire.Report{Fork: 99}, r.in.Now); err != nil {
			t.Fatal(err)
		}
	}
	if kept := len(r.peers.byKey); kept > 100 || r.peers.byKey[key(1)] == nil {
		t.Errorf("%d peers are kept, and the validator is %v", kept, r.peers.byKey[key(1)])
	}
	huge := []chain.Certificate{{Signatures: make([]chain.Signature, chain.MaxSetSize+1)}}
	if r.OnReport(key(2), &wire.Report{Fork: 99, Orphans: huge}, r.in.Now) == nil {
		t.Error("a certificate with more signatures than any set has members was kept")
	}
}
