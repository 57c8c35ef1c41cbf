package pool

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history/historytest"
)

// unpaidStops empties wallets 2 to 7, and returns stops of theirs.
func (r *orderRig) unpaidStops(count int) (stops []chain.Payment) {
	for wallet := 2; wallet < 8; wallet++ {
		r.block(r.PayOrder(r.Order(wallet, "", "all"), historytest.Balance-r.Genesis.Fee))
	}
	for i := range count {
		stops = append(stops, r.Signed(r.Order(2+i%6, fmt.Sprint(i), "").Stop(0)))
	}
	return stops
}

func TestStopsThatCannotPayKeepNothingElseOut(t *testing.T) {
	const limit = 16
	r := newOrderRig(t, limit)
	stops, taken := r.unpaidStops(10*limit), 0
	for _, stop := range stops {
		if !errors.Is(r.post(stop), ErrFull) {
			taken++
		}
	}
	r.hand(stops...)
	if taken == 0 {
		t.Error("an empty account can stop nothing")
	}
	sound := append(r.rows("payroll", limit/2, 5), r.Pay(1, 0, 5, 0), r.Signed(r.Order(0, "other", "").Stop(0)))
	r.submit(sound...)
	r.hand(sound...)
	if cut := r.cut(roomy, 0); len(cut) < len(sound) {
		t.Errorf("as their owner it spread %d of %d", len(cut), len(sound))
	}
}

func TestPaymentsThatFailTakeAtMostAQuarterOfSmallBatches(t *testing.T) {
	const maxBatch, seconds = 256, 10
	c := historytest.New(8, 1_800_000_000_000, func(g *chain.Genesis) { g.MaxBatch = maxBatch })
	r := &orderRig{Chain: c, pool: New(c.ChainID, c.Store, 1<<15, time.Second), t: t}
	r.hand(r.unpaidStops(2 * seconds * maxBatch)...)
	r.cut(maxBatch, 1) // what it had saved up
	cut, offered := 0, 0
	for range seconds {
		r.Now = r.Now.Add(time.Second)
		cut += len(r.cut(maxBatch, 1))
		offered += r.pool.OfferedRation(r.Now.Add(-time.Second), r.Now, false).Overdrafts
	}
	if quarter := seconds * maxBatch / 4; cut != quarter || offered != quarter {
		t.Errorf("an owner spread %d and a proposer would take %d, want %d", cut, offered, quarter)
	}
}
