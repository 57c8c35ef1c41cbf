package sim

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/attendance"
)

// The quorum needs them as soon as they have their seats, which is before they can have voted.
func TestAQuorumStaysInSightAsSuspendedValidatorsReturn(t *testing.T) {
	t.Parallel()
	playWithGroup(t, 2, 3, ofValidators(4), func(w *world, _ *anchorGroup) {
		lost := w.nodes[2:]
		w.lose(lost...)
		w.finalizePayment(rescueLimit)
		each(lost, (*node).start)
		w.within(attendance.ReturnAfter+rescueLimit, "they are back", func() bool {
			var seen, all chain.Stake
			for _, v := range w.nodes[0].process.replica.Report.Validators() {
				if all += v.Stake; v.NewlyFree || v.LastVote != 0 {
					seen += v.Stake
				}
			}
			w.expect(3*seen > 2*all, "only a stake of %d of %d seems to vote", seen, all)
			return len(w.suspended()) == 0
		})
	})
}
