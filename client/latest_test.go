package client

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

func TestTheLatestPaymentsComeFromTheNodeThatHasThem(t *testing.T) {
	latest := func(w *world, payments int, cutShort bool, nodes ...string) {
		w.Helper()
		if got := must.Get(w.client(nodes...).LatestSent(w.soon(), payer.Public(), 100)); len(got.Payments) != payments || (got.From > 1) != cutShort {
			w.Errorf("%v list %d payments from block %d", nodes, len(got.Payments), got.From)
		}
	}
	tell(t, "though others have pruned", func(w *world) {
		w.pays(w.device(), invoice(1))
		w.passes(time.Minute)
		w.with(w.prune)
		latest(w, 1, false, "a", "b", "archive")
		latest(w, 0, true, "a", "b")
	})
	tell(t, "though the fee has changed", func(w *world) {
		w.with(func() { w.happen(func(n *worldNode) { n.Amend(func(r *chain.LedgerRules) { r.Fee++ }) }) })
		w.passes(0)
		w.enters(w.plain(invoice(1)))
		latest(w, 1, false, "a")
		var past Past
		must.Pass(w, w.client().ReadPast(w.soon(), payer.Public(), 1, &past, func() bool { return len(past.Outcomes) == 1 }))
	})
	tell(t, "though another is behind", func(w *world) {
		w.set(func(f *faults) { f.lags = true }, "a")
		w.pays(w.device("b"), invoice(1))
		latest(w, 1, false, "a", "b")
	})
}
