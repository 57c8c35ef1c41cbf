package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/peer/wire"
)

func TestVotersMakeAnInstalmentWithoutWaitingForItsProposal(t *testing.T) {
	t.Parallel()
	for _, protocol := range []release.Protocol{release.Intents - 1, release.Intents} {
		once(t, 0, onProtocol(protocol), func(w *world) {
			r := w.revokePayments(40)
			var withheld *chain.BatchHeader
			withholds := true
			w.drop(func(_, _ *node, m *wire.Message) bool {
				if p := m.Proposal; withheld == nil && p != nil && p.Instalment != nil && p.Instalment.Last > 0 && !p.Instalment.SetsTip() {
					withheld = p.Batch
				}
				return withholds && withheld != nil && m.Proposal != nil
			})
			r.startSlowly(100 * time.Millisecond)
			w.within(commitLimit, "an instalment is proposed", func() bool { return withheld != nil })
			w.runFor(300 * time.Millisecond)
			makers := 0
			each(w.nodes[1:], func(n *node) {
				if slices.Contains(n.process.store.Stored(), *withheld) {
					makers++
				}
			})
			w.expect((makers > 2) == (protocol == release.Intents), "on protocol %d, %d nodes have made it", protocol, makers)
			withholds = false
			r.expectAllBack()
		})
	}
}

// Each intent comes in many wrong forms, from its proposer and from all the others.
func TestWrongIntentsCostAVoterOneBatchInARoundAndChangeNothing(t *testing.T) {
	t.Parallel()
	once(t, 0, forRevocation, func(w *world) {
		const shift = 77 * time.Hour
		r, rounds := w.revokePayments(40), map[chain.Position]bool{}
		w.drop(func(from, to *node, m *wire.Message) bool {
			if m.Intent == nil || m.Intent.Time > w.now.Add(shift/2) {
				return false
			}
			rounds[m.Intent.At] = true
			for i, liar := range append(slices.Clone(w.nodes), from, from, from) {
				wrong := *m.Intent
				if wrong.Time = wrong.Time.Add(shift + time.Duration(i)*time.Second); liar != to && liar.running() {
					w.transmit(liar.process, to, wire.About(&wrong))
				}
			}
			return true
		})
		r.startSlowly(100 * time.Millisecond)
		r.expectAllBack()
		most := 0
		each(w.nodes[1:], func(n *node) {
			vain := slices.DeleteFunc(n.process.store.Stored(), func(b chain.BatchHeader) bool { return b.Time < w.now.Add(shift/2) })
			most = max(most, len(vain))
		})
		w.expect(most > 0 && most <= len(rounds), "a voter has made %d batches in vain, in %d rounds", most, len(rounds))
	})
}
