//go:build faults

package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/peer/wire"
)

// heldTooLong plays an old set's attack, and returns how it broke the stated bound. Anything else that goes wrong fails the test.
func heldTooLong(t *testing.T, shape func(*plan), attack func(*oldSet), late bool) error {
	t.Helper()
	slow.Test(t)
	p := quietPlan(0)
	newSetOf(4)(&p)
	shape(&p)
	v := simulate(p, nil, func(w *world) {
		w.runFor(time.Second)
		w.sufferOldSet(t, attack, late)
	}).Violation
	if v == nil {
		return nil
	}
	miss, _, _ := strings.Cut(v.Detail, "\n")
	if !strings.Contains(miss, "new payment") {
		t.Fatal(v)
	}
	return errors.New(miss)
}

// The voters check 100 payments a second, and the old set supplies valid ones as fast.
func TestOpenAnOldSetKeepsSlowVotersChecking(t *testing.T) {
	t.Parallel()
	openbug.Expect(t, heldTooLong(t, func(p *plan) { p.maxBatch, p.signatureTime = 200, 10*time.Millisecond }, func(o *oldSet) {
		var shown []chain.Certificate
		o.script(func() {
			for range 100 {
				payments := make([]chain.Payment, o.w.plan.maxBatch)
				for i := range payments {
					payments[i] = o.spend()
				}
				o.tip = o.build(o.tip, o.w.now, payments...).Header.Ref()
			}
			shown = []chain.Certificate{o.certify(o.tip, 100)}
		}, func(*node, time.Duration) []chain.Certificate { return shown })
	}, false))
}

// Two liars of seven say that they read the orphans, and back no batch, while the old set shows each needed voter in turn a revoked payment.
func TestLiarsThatSayTheyReadTheOrphansHoldNoPaymentsUp(t *testing.T) {
	t.Parallel()
	must.Pass(t, heldTooLong(t, ofSeven, func(o *oldSet) {
		liars := o.w.takeOver(o.w.nodes[9:], func() bool { return false }).nodes
		o.w.drop(func(from, to *node, m *wire.Message) bool {
			if m.Report != nil && from == o.nodes[0] {
				each(liars, func(liar *node) {
					o.w.after(0, func() { o.send(liar, to, &wire.Message{Report: o.claimToHaveRead()}) })
				})
			}
			return false
		})
		undercutInTurn(o)
	}, true))
}
