package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// A validator with 33% of the stake reads the anchor on time, says so, and never votes. One small honest validator
// reads it 4 s late, with the relay off. Registrations keep coming, at 5,000 a minute, and change no stake that matters.
//
// Each honest proposer includes what a quorum says that it has read. That quorum has the silent validator in it,
// and not the slow reader, whose vote the round needs. The next proposer includes newer registrations still. So honest
// rounds fail until the slow reader has a turn, or until round 31, which is four times as long. The cursor then rests
// for a few blocks, and it all begins again. With a testnet's epoch of 10 s, each deadline passes meanwhile, and
// idle blocks fail too once one is near.
//
// In the controls the silent validator says that it has read nothing.
func TestASilentReaderStallsTheChainInAFlood(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	const flood, tick, watched = 5000, 250 * time.Millisecond, 2 * time.Minute
	for _, c := range []struct {
		name  string
		epoch time.Duration
		reads bool
	}{
		{"control, 60 s epochs", time.Minute, false}, {"60 s epochs", time.Minute, true},
		{"control, 10 s epochs", 10 * time.Second, false}, {"10 s epochs", 10 * time.Second, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			if !slowCases && (c.epoch == time.Minute || !c.reads) {
				t.Skip("each case takes seconds; pass -tags faults")
			}
			t.Parallel()
			shape := func(p *plan) {
				p.validators, p.maxValidators, p.epoch, p.relay, p.snapshotEvery = 10, 10, c.epoch, false, 1024
			}
			once(t, 0, shape, func(w *world) {
				slow, silent := w.nodes[8], w.nodes[9]
				w.register(slow.key, usualStake/10)
				w.register(silent.key, 4*usualStake+20)
				w.within(commitLimit, "the stakes change", func() bool { return w.model.head().SetCursor == 2 })
				slow.lag = 4 * time.Second
				z := w.takeOver([]*node{silent}, func() bool { return true })
				w.drop(func(_, _ *node, m *wire.Message) bool {
					if z.allowed[m] && m.Status != nil && !c.reads {
						m.Status.Registrations = 0
					}
					return false
				})
				var register func()
				register = func() {
					w.flood(flood / int(time.Minute/tick))
					w.after(tick, register)
				}
				register()

				blocks, tip := 0, w.model.head().Tip
				for end := w.now.Add(watched); w.now < end; blocks++ {
					began, head := w.now, w.model.head()
					if !w.runUntil(end.Sub(w.now), func() bool { return w.model.head() != head }) || w.model.fork() != head.Fork {
						continue
					}
					turns := w.hostileTurns(head.Height)
					if took, limit := w.now.Sub(began), commitLimit+time.Duration(turns)*hostileTurnLimit; took > limit {
						t.Errorf("height %d took %s, and the limit with %d hostile turns is %s", head.Height+1, took, turns, limit)
					}
				}
				t.Logf("%d blocks, %d batches and %d resets in %s", blocks, w.model.head().Tip.Seq-tip.Seq, w.model.fork(), watched)
				for f := chain.Fork(1); f < w.model.fork(); f++ {
					if fork, next := w.model.forks[f], w.model.forks[f+1]; len(fork.blocks) < 2 && next.opened.Sub(fork.opened) >= commitLimit {
						t.Errorf("fork %d had no block after its fork block in %s", f, next.opened.Sub(fork.opened))
					}
				}
				if w.model.fork() > 0 {
					t.Errorf("%d resets, with all the honest stake up and connected and the anchor taking proofs", w.model.fork())
				}
			})
		})
	}
}
