package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/lab/slow"
)

// firstMiss plays seeds until the script returns what went wrong, or the named check does. Any other check fails the test.
func firstMiss(t *testing.T, seeds uint64, check string, shape func(*plan), script func(*world) error) (wrong error) {
	t.Helper()
	slow.Test(t)
	for seed := range seeds {
		p := quietPlan(seed)
		shape(&p)
		if v := simulate(p, nil, func(w *world) { w.runFor(time.Second); wrong = script(w) }).Violation; v != nil {
			if v.Check != check {
				t.Fatalf("seed %d: %.600v", seed, v.Error())
			}
			wrong = v
		}
		if wrong != nil {
			return fmt.Errorf("seed %d: %w", seed, wrong)
		}
	}
	return nil
}

// The whole old set dies with a committed payment, and a reset replaces it.
func TestOpenAPaymentWithNoHolderIsNeverReportedDropped(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { p.spares, p.lateSpares, p.paymentGap = 4, 4, 24*time.Hour }
	openbug.Expect(t, firstMiss(t, 1, "", shape, func(w *world) error {
		w.wallets.stopped = true
		release, fresh := w.holdProofs(), w.nodes[4:]
		w.commitBlocks(2)
		pay := w.newPaymentFor(1, 0, 20*time.Second)
		w.nodes[0].process.submit(pay)
		w.within(commitLimit, "the payment commits", func() bool { return statusAt(w.nodes[0], pay).Status.Paid() })
		w.resetWithoutHolders(release)
		w.runFor(anchoringLimit)
		w.expect(w.model.checkpoint().Fork == 1 && !w.model.checkpoint().Carrying, "the new fork is not anchored")
		if !slices.ContainsFunc(fresh, func(n *node) bool { _, err := n.process.history.Receipt(pay.id); return err == nil }) {
			return errors.New("the payment has expired, and no node has a receipt for it")
		}
		return nil
	}))
}
