package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// A holder dies after its first orphan, and is back six minutes later. The wage then takes 3 s longer than the rent.
func TestAHoleThatIsFirstOfferedLateGetsItsWholeWait(t *testing.T) {
	t.Parallel()
	once(t, 0, blockedOrphans, func(w *world) {
		w.wallets.stopped = true
		release, holder, first := w.holdProofs(), w.nodes[0], w.smallPayment(3, 0)
		wage, _ := w.twoSpends()
		rent := w.signPayment(2, chain.Payment{To: w.genesis.FeeAccount, Amount: openingBalance + 100, Expires: wage.Expires})
		w.commitApart(first)
		w.commitAt(holder, wage)
		wages := w.model.head().Tip
		w.commitAt(holder, rent)
		rents := w.model.head().Tip
		withheld := map[chain.BatchRef]bool{wages: true, rents: true}
		w.expect(rents.Seq == wages.Seq+1, "a batch lies between")
		w.commitBlocks(1)
		w.resetWithoutHolders(release)
		w.within(anchoringLimit, "the new fork goes on", w.freshBatchIsAnchored)
		w.drop(func(from, _ *node, m *wire.Message) bool {
			return from == holder && m.Batch != nil && m.Proposal == nil && withheld[m.Batch.Header.Ref()]
		})
		holder.start()
		w.within(time.Minute, "the first is back", func() bool { return w.hasCommitted(first) })
		holder.kill()
		w.runFor(6 * time.Minute)

		delete(withheld, rents)
		holder.start()
		w.within(time.Minute, "the rent is read", func() bool { return heldAt(w.nodes[4]) > 0 || w.hasCommitted(rent) })
		w.runFor(3 * time.Second)
		clear(withheld)
		w.within(time.Minute, "both are back", func() bool { return w.allEntered([]*payment{wage, rent}) })
		w.expect(w.hasPaid(rent), "the rent has failed, while its money was on its way")
	})
}
