package startup

import (
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/openbug"
)

// The anchor answers, but holds its proofs, so it shows no new block whether or not the present set goes on.
func TestOpenANodeThatHearsOnlyTheComingSetIsNotCutOff(t *testing.T) {
	hearsOnlyJoiners := func(registrations uint64) *rig {
		r := running(t)
		r.Registrations, r.Checkpoint = registrations, r.Published
		r.pass(time.Minute, heartbeat, 4, 5, 6)
		return r
	}
	hearsOnlyJoiners(0).expect(cutOff)

	var wrong error
	if state := hearsOnlyJoiners(1).State(); state.Ready && !state.CutOff {
		wrong = errors.New("it has heard no other validator for a minute, and still answers clients unmarked")
	}
	openbug.Expect(t, wrong)
}
