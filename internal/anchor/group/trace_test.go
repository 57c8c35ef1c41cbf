package group

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/lab/slow"
)

// A groupEnd is all that a founder had of a group which it took to have committed no more.
type groupEnd struct {
	group ID
	lines []line
}

// Homes also move to other machines, and start again where they had been, beside their old traces.
func TestNoGroupCommitsPastWhatItsTracesShow(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	ends := 0
	for seed := range *seeds {
		w := newWorld(t, seed, []int{1, 3, 3, 5}[seed%4])
		w.loss = []float64{0, 0.1}[w.rng.IntN(2)]
		moveBack := map[*host]func(){}
		for _, h := range w.hosts {
			w.kill(h)
			h.witness, moveBack[h] = disk.NewMemory(), func() {}
			w.start(h)
			w.backUp(h)
		}
		for range 40 {
			switch h := w.hosts[w.rng.IntN(3)]; w.rng.IntN(6) {
			case 0, 1:
				w.kill(h)
				left, witness := disks{h.dir.Clone(), h.lines}, h.witness
				h.witness, moveBack[h] = disk.NewMemory(), func() { w.putBack(h, left); h.witness = witness; w.start(h) }
				w.start(h)
			case 2:
				for _, h := range w.hosts {
					moveBack[h]()
				}
			default:
				w.strikeAtRandom()
				w.backUp(h)
			}
			w.run(w.between(0, 4*time.Second))
		}
		for _, end := range w.ends {
			ends++
			for _, l := range w.byGroup[end.group] {
				if !slices.Contains(end.lines, l) {
					w.failf("seed %d: a founder lacked %+v", seed, l)
				}
			}
		}
	}
	if t.Log(ends, "foundings went by traces"); ends == 0 {
		t.Fail()
	}
}
