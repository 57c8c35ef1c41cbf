package group

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/slow"
)

func TestALossyElectionFoundsNoNewGroup(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for seed := range *seeds {
		w := newWorld(t, seed, []int{3, 5}[seed%2])
		w.demandProgress()
		w.loss = 0.2
		w.run(w.between(0, time.Second))
		if leader := w.leader(); leader != nil {
			w.kill(leader)
			w.after(w.between(0, 10*time.Second), func() { w.start(leader) })
		}
		if w.run(10 * time.Second); w.seen["founding"] > 1 {
			t.Errorf("seed %d founded one", seed)
		}
	}
}
