package startup

import (
	"testing"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/signer"
)

// inheriting returns a validator with an earlier release's record, which the quorum needs.
func inheriting(t *testing.T, upgraded *bool) *rig {
	r := newRig(t, signer.Marks{})
	r.inheritance.open, r.Fresh = true, false
	r.cfg.Upgraded, r.cfg.AwaitsUpgrade = func() bool { return *upgraded }, func() bool { return !*upgraded }
	r.expectNeed("")
	r.Fresh = true
	return r
}

func TestAnInheritedRecordSignsOnlyOnceTheAnchorHasNotedIt(t *testing.T) {
	upgraded := false
	r := inheriting(t, &upgraded)
	r.answer(wire.Survey{Height: 10, Unconfirmed: true}, 1, 2, 3)
	r.expectNeed(anchor.NeedUpgrade)
	r.expect(ready)
	upgraded = true
	if !r.step().Adopt || r.onDisk.Recovering {
		t.Fatalf("it did not take the record over, and saved %+v", r.onDisk)
	}
	r.expect(voting)
}

func TestASecondInheritedRecordIsACopy(t *testing.T) {
	r := inheriting(t, new(true))
	r.answer(wire.Survey{Height: 10, Unconfirmed: true}, 1, 2, 3)
	if r.expect(waiting); !r.onDisk.Recovering {
		t.Fatalf("it saved %+v", r.onDisk)
	}
}
