package reset

import (
	"testing"

	"harbor.example/kestrel/internal/peer/wire"
)

var rebooted = wire.Report{Partial: true, Rebooted: true}

func TestAQuorumThatHasRebootedWaitsOnlyForThoseWhoAreHeard(t *testing.T) {
	r := newRig(t)
	r.idle(3)
	r.hear(99)
	for i := range byte(3) {
		r.report(i+1, rebooted)
	}
	r.expectFresh(Wait, "while a follower has yet to report")
	r.report(99, wire.Report{Partial: true})
	r.expectFresh(Accept, "with one validator absent")
}

func (r *rig) hear(from byte) {
	r.cfg.Peers.Follow(r.SetAt(oldCursor))
	r.cfg.Peers.Up(key(from), false)
	r.cfg.Peers.Hear(key(from), new(wire.Status))
}

func TestAQuorumThatHasRebootedWaitsForAValidatorThatMayBeDialling(t *testing.T) {
	r := newRig(t)
	for i := range byte(3) {
		r.report(i+1, rebooted)
	}
	r.expectFresh(Wait, "just after this node's start")
	r.hear(4)
	r.cfg.Peers.Down(key(4))
	r.idle(4)
	r.expectFresh(Wait, "just after a validator has lost its link")
}

func TestAReportAfterALossMakesUpNoQuorum(t *testing.T) {
	r := newRig(t)
	r.idle(3)
	r.report(1, rebooted)
	r.report(2, wire.Report{})
	r.report(3, wire.Report{Partial: true})
	r.expectFresh(Wait, "with one disk lost and one validator absent")
}

func TestAQuorumThatHasRebootedWaitsForAClaimedCertificate(t *testing.T) {
	r := newRig(t)
	r.idle(3)
	r.hear(4)
	_, cert := r.run(2, dawn)
	r.report(4, wire.Report{Partial: true, Orphans: claim(cert)})
	for i := range byte(3) {
		r.report(i+1, rebooted)
	}
	r.expectFresh(Wait, "while a claim is unchecked")
}
