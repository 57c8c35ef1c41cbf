package sim

import (
	"reflect"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/must"
)

func TestMovementsAreListedAfterASummaryHasForgottenThem(t *testing.T) {
	playWithEscrow(t, 1, func(p *plan) { p.summaries, p.snapshotEvery = anchor.Period{Batches: 8}, 2 }, func(w *world, g *anchorGroup) {
		m := g.members[0]
		w.deposit(api.Deposit{ID: "wire-1", To: w.wallets.keys[0].Public(), Amount: 5, Reference: 6, Placed: 7})
		w.commitDeposit(1, 8)
		want := must.Get(m.life.Desk().Movements(1, 2))
		w.within(2*time.Minute, "a summary forgets them", func() bool { return m.life.Authority().Log().Escrow().Base.Movements == 3 })
		for _, harm := range []func(){func() {}, m.kill, func() { m.kill(); _ = m.disks.log.Remove("movements") }} {
			g.checks.mayCall = true
			harm()
			m.start()
			w.within(commitLimit, "the anchor signs", g.isWhole)
			got, err := m.life.Desk().Movements(1, 2)
			w.expect(len(want.Movements) == 2 && reflect.DeepEqual(got, want), "got %+v, %v, want %+v", got, err, want)
		}
	})
}
