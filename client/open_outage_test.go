package client

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
)

// An order with a made ID commits then, and the manual allows an hour.
func TestOpenNoOwnIDCommitsAfterTwentyMinutesWithoutTheAnchor(t *testing.T) {
	for kind, draw := range map[string]func(*world, uint64) Order{
		"dated": (*world).dated, "lasting": func(_ *world, amount uint64) Order { return invoice(amount) },
	} {
		tell(t, kind, func(w *world) {
			w.with(func() { w.anchorDown, w.unanchored = true, true })
			w.passes(5 * time.Minute)
			w.commits(draw(w, 7))
			w.passes(20 * time.Minute)
			w.commits(w.made(9))
			var wrong error
			if o, err := w.device().Pay(w.soon(), draw(w, 8), Committed); err != nil || o.Receipt.Status != chain.StatusCommitted {
				wrong = fmt.Errorf("the order is %s: %w", o.State, err)
			}
			openbug.Expect(w.T, wrong)
		})
	}
}
