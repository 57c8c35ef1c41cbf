//go:build faults

package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/replica"
)

// Three validators of five reach the anchor and each other. The other two reach the anchor too.
func TestOpenASplitAmongValidatorsThatAllPollIsNeverRescued(t *testing.T) {
	t.Parallel()
	var wrong error
	playWithGroup(t, 1, 3, ofValidators(5), func(w *world, _ *anchorGroup) {
		w.suspendSoon()
		w.untilHealed(w.cut(w.nodes[:2], false, true))
		w.runFor(commitLimit)
		halted, limit := w.model.head(), 5*chain.MinSuspendAfter
		if !w.runUntil(limit, func() bool { return w.model.head() != halted }) {
			wrong = fmt.Errorf("nothing committed for %s, and %d keys are suspended", limit, len(w.suspended()))
		}
	})
	openbug.Expect(t, wrong)
}

// Without the leaver the quorum needs a validator whose disk has been full for longer than it takes to count as dead.
func TestOpenARemovalHaltsAChainThatThenNeedsAFullDisk(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) {
		p.spares, p.relay, p.epoch, p.blockInterval = 1, false, 10*time.Minute, chain.DefaultBlockInterval
	}
	openbug.Expect(t, firstMiss(t, 5, "", shape, func(w *world) error {
		w.commitBlocks(4)
		w.nodes[3].process.replica.Upkeep.SetDisk(replica.Disk{Size: 1 << 30})
		w.runFor(10 * time.Second)
		w.remove(w.nodes[0].id)
		for range 100 {
			if head := w.model.head(); !w.runUntil(commitLimit, func() bool { return w.model.head() != head }) {
				return fmt.Errorf("no block followed height %d, whose cursor is %d", head.Height, head.Cursor)
			}
		}
		return nil
	}))
}

// Just after a rescue, one of the validators that are left reboots and another is cut off. The suspended are back by then.
func TestOpenASecondLossJustAfterARescueMissesTheTenSeconds(t *testing.T) {
	t.Parallel()
	saved := must.Get(ReadPlan("testdata/open/seed-7042-outages-signers.toml"))
	for variation := range uint64(6) {
		if v := saved.Replay(variation).Violation; v != nil {
			if v.Check != checkCommits && v.Check != checkPayments {
				t.Fatalf("variation %d: %.600v", variation, v.Error())
			}
			openbug.Expect(t, fmt.Errorf("variation %d: %.100v", variation, v.Error()))
			return
		}
	}
	openbug.Expect(t, nil)
}
