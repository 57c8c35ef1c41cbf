package sim

import (
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
)

func TestTheModelRefusesAYieldThatNoFallbackMayMake(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		protocol release.Protocol
		reset    bool
		want     string
	}{{release.Yielding, false, "before any reset"}, {release.Yielding - 1, true, "before its protocol"}, {release.Yielding, true, "had never failed"}} {
		p := quietPlan(0)
		noWallets(&p)
		p.protocol, p.extraWallets = c.protocol, 1
		v := simulate(p, nil, func(w *world) {
			w.runFor(time.Second)
			w.commitBlocks(1)
			pay := w.smallPayment(payingWallets, 0)
			w.nodes[0].process.submit(pay)
			w.within(commitLimit, "a payment commits", func() bool { return w.hasCommitted(pay) })
			if c.reset {
				w.resetNow()
			}
			w.model.checkYield(pay, new(chain.Batch))
		}).Violation
		if v == nil || v.Check != checkYields || !strings.Contains(v.Error(), c.want) {
			t.Errorf("%+v: the violation was %.300v", c, v)
		}
	}
}

func TestTheModelTakesAChangeOnlyWithItsOwnNumberAndDate(t *testing.T) {
	t.Parallel()
	for name, doctor := range map[string]func(*chain.LedgerChange){
		"":                 func(*chain.LedgerChange) {},
		"a higher number":  func(c *chain.LedgerChange) { c.Number += 5 },
		"an earlier date":  func(c *chain.LedgerChange) { c.Date-- },
		"the distant rule": func(c *chain.LedgerChange) { c.Rules.OpeningFee = 7 },
	} {
		p := quietPlan(0)
		p.anchors = 1
		v := simulate(p, nil, func(w *world) {
			w.runFor(time.Second)
			w.demandWholeGroup()
			before := *w.model.batch(w.model.head().Tip.ID)
			w.enact(chain.Settings{"opening_fee": "7"}, time.Hour)
			w.enact(chain.Settings{"fee": "3"}, 0)
			tip := func() *batchState { return w.model.batch(w.model.head().Tip.ID) }
			w.within(rulesLimit, "the urgent change overtakes", func() bool { return tip().rules.Fee == 3 })
			made := w.model.batch(tip().changedBy)
			change, _ := made.body.LedgerChange()
			doctor(&change)
			before.header = made.header
			w.model.amend(&before, change)
		}).Violation
		if (v == nil) != (name == "") || (v != nil && v.Check != checkRulesApproved) {
			t.Errorf("with %q, the violation was %.300v", name, v)
		}
	}
}
