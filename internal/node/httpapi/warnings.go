package httpapi

import (
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// A Warning is something that an operator should act on. Each code has a section in the runbook.
type Warning struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

const (
	// anchorSilence allows for a node's view of the anchor being 4 s late.
	anchorSilence = 6 * time.Second
	// proofSilence allows for that, and for a few missed turns of the provers.
	proofSilence = 12 * time.Second
)

// LastProofTime returns when the anchor last accepted a proof, or else when its log began.
func LastProofTime(log *anchor.Log) chain.Time {
	for i, entry := range slices.Backward(log.Entries(0, int(log.Len()))) {
		if entry.Proof != nil || i == 0 {
			return entry.Time
		}
	}
	return 0
}

// Warn returns the warnings that follow from an overview, as of its Now.
func (o *Overview) Warn(lastProof chain.Time) []Warning {
	found := []Warning{}
	warn := func(when bool, code, format string, args ...any) {
		if when {
			found = append(found, Warning{code, fmt.Sprintf(format, args...)})
		}
	}
	since := func(t chain.Time) time.Duration { return o.Now.Sub(t).Round(time.Second) }
	resetting := o.Checkpoint.Fork < o.Fork
	stalled := lastProof != 0 && since(lastProof) > proofSilence
	// A healthy cluster anchors a registration in seconds, so one that has outlived its own epoch is late.
	late := o.Deadline != 0 && (stalled || o.Deadline <= o.EpochEnds)

	warn(resetting, "resetting", "A reset is under way: fork %d is not anchored yet.", o.Fork)
	warn(late, "deadline_near",
		"A reset is coming in %s, unless a proof anchors the waiting registrations first. It would roll back every block after %d.",
		max(0, -since(o.Deadline)), o.Checkpoint.Height)
	warn(o.EpochEnds != 0 && since(o.EpochEnds) > anchorSilence, "anchor_silent",
		"The anchor seems down: epoch %d was due to end %s ago.", o.Epoch, since(o.EpochEnds))
	warn(stalled, "not_anchoring", "Nothing is becoming final: the last proof was accepted %s ago.", since(lastProof))
	warn(o.Waiting != "", "waiting", "The node is waiting for %s.", o.Waiting)
	warn(o.CutOff, "cut_off", "The node is cut off from over two-thirds of the stake, and is sending its clients elsewhere.")
	warn(3*o.StakeByFork[o.Fork] <= 2*o.TotalStake, "no_quorum",
		"No quorum in sight: a stake of %d out of %d is linked and on fork %d.", o.StakeByFork[o.Fork], o.TotalStake, o.Fork)
	warn(o.Evidence > 0, "double_signing", "A validator has signed twice. Cases on record: %d.", o.Evidence)
	return found
}

// UnanchoredBlocks returns how many of the announced blocks a reset would discard now.
func (o *Overview) UnanchoredBlocks() uint64 {
	return uint64(max(o.Height, o.Checkpoint.Height) - o.Checkpoint.Height)
}
