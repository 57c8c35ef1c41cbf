package upkeep

import (
	"testing"

	"harbor.example/kestrel/chain"
)

func TestWhileRoomIsMadeTheStateStaysWithinTheSavedLog(t *testing.T) {
	r := newRig(t)
	r.m.cfg.ProofSaved = func(height chain.Height) bool { return height <= 2 }
	r.m.saving = makingRoom
	if r.anchor(3, 0); r.known.Final().Height != 2 {
		t.Errorf("the job could write the state of block %d", r.known.Final().Height)
	}
	r.m.saving = idle
	if r.anchor(3, 0); r.known.Final().Height != 3 {
		t.Errorf("clients wait for the disk, at block %d", r.known.Final().Height)
	}
}
