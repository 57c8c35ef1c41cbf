//go:build faults

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/peer/wire"
)

// In both tests 10 of 31 lie, one validator says that it sits out, and turn after turn fails. A rule must tell them apart.
func withThirtyOne(p *plan) {
	noWallets(p)
	p.validators, p.maxValidators, p.epoch, p.snapshotEvery = 31, 31, time.Hour, 1024
}

// rebootAmongNilVoters has the liars answer no survey and vote nil, so the quorum needs the validator that has rebooted.
func (w *world) rebootAmongNilVoters() {
	rebooted, liars := w.nodes[0], w.nodes[1:11]
	w.commitBlocks(2)
	w.runFor(300 * time.Millisecond)
	w.drop(func(from, to *node, m *wire.Message) bool {
		lies := slices.Contains(liars, from)
		lost := (lies && m.Survey != nil) || ((lies || slices.Contains(liars, to)) && m.Proposal != nil)
		if lost && m.Status != nil {
			w.transmit(from.process, to, &wire.Message{Status: m.Status})
		}
		return lost
	})
	rebooted.cutPower()
	rebooted.start()
}

func TestLiarsThatVoteNilStopNoValidatorWithASigner(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		once(t, seed, func(p *plan) { withThirtyOne(p); p.signers = true }, func(w *world) {
			w.rebootAmongNilVoters()
			w.commitBlocks(1)
			w.expect(w.model.fork() == 0 && statusOf(w.nodes[0]).Voting, "it needed a renewal")
		})
	}
}

func TestOpenLiarsThatVoteNilPutOffARenewal(t *testing.T) {
	t.Parallel()
	openbug.Expect(t, firstMiss(t, 3, "", withThirtyOne, func(w *world) error {
		w.rebootAmongNilVoters()
		began := w.now
		w.within(55*time.Second, "a renewal", func() bool { return w.model.fork() == 1 })
		if took := w.now.Sub(began); took > commitLimit {
			return fmt.Errorf("the renewal took %s", took)
		}
		return nil
	}))
}

// One liar says that it sits out, and the rest waste their turns. Every 20 s an honest turn fails too.
func TestLiarsThatWasteTheirTurnsForceNoRenewal(t *testing.T) {
	t.Parallel()
	once(t, 0, withThirtyOne, func(w *world) {
		liars, hiccup := w.nodes[:10], false
		w.commitBlocks(2)
		w.claimToSitOut(liars[:1])
		w.drop(func(from, _ *node, m *wire.Message) bool {
			return m.Proposal != nil && (slices.Contains(liars, from) || (hiccup && m.Proposal.Round == 0))
		})
		for range 12 {
			w.askForForks(liars, 19*time.Second)
			hiccup = true
			w.askForForks(liars, time.Second)
			hiccup = false
		}
		w.expect(w.model.fork() == 0, "%d renewals", w.model.fork())
	})
}
