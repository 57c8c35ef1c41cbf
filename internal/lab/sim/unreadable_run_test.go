package sim

import (
	"encoding/binary"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// A validator opens an account, and writes a run of one payment that names the account by its index. It shows the run
// to the voters just before the account is anchored, and to the coming proposer just after. The voters keep it as
// unreadable and never open it again, so the proposer's stream breaks at all of them, and all pull the whole batch
// from the proposer. Anyone may send a proof, so this can be done at every block, for two fees.
//
// In the control the voters too get the run after the proof.
func TestAnEarlyRunMakesEveryVoterPullTheBatch(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name  string
		early bool
	}{{"control", false}, {"attack", true}} {
		t.Run(c.name, func(t *testing.T) {
			once(t, 0, spreadingSet, func(w *world) {
				w.commitBlocks(2)
				w.holdProofs()
				w.runFor(500 * time.Millisecond)
				liar, fresh := w.nodes[0], chain.Key{1}
				index, expires := liar.process.store.AnchoredAccounts(), w.now.Add(longLife).Seconds()
				opening := w.signPayment(1, chain.Payment{To: fresh, Amount: 1, Expires: expires})
				liar.process.submit(opening)
				turn := w.awaitTurn(func(t turn) bool { return t.proposer != liar && w.hasCommitted(opening) })

				pay := w.signPayment(1, chain.Payment{To: fresh, Amount: 1, Nonce: 1, Expires: expires})
				run := append([]byte{1, 0}, pay.From[:]...)
				for _, number := range []uint64{uint64(index) + 1, pay.Amount, pay.Nonce, 2 * pay.Expires, pay.Reference} {
					run = binary.AppendUvarint(run, number)
				}
				run = append(run, pay.Signature[:]...)
				show := func(to func(*node) bool) {
					each(w.nodesWhere(to), func(n *node) { w.transmit(liar.process, n, &wire.Message{Run: run}) })
				}
				show(func(n *node) bool { return c.early && n != turn.proposer })
				w.runFor(150 * time.Millisecond)
				w.must(w.proveThrough(liar, turn.height-1))
				w.runFor(150 * time.Millisecond)
				show(func(n *node) bool { return !c.early || n == turn.proposer })

				served := 0
				w.drop(func(from, _ *node, m *wire.Message) bool {
					if from == turn.proposer && m.Batch != nil && m.Proposal == nil {
						served++
					}
					return false
				})
				w.payAt(w.nodesWhere(func(n *node) bool { return n != liar && n != turn.proposer })[0], 2, 100)
				w.expectNextBatchOf(101)
				// The limit is that of TestARunShownToTheProposerAloneCostsNoRound.
				if served >= len(w.nodes)/3 {
					t.Errorf("the honest proposer had to send its whole batch to %d of %d voters", served, len(w.nodes)-1)
				}
			})
		})
	}
}
