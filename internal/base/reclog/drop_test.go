package reclog

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

func TestPowerLossWhileAMiddleSegmentIsDropped(t *testing.T) {
	for writes, done := 0, false; !done; writes++ {
		dir, l, refs := filled(t, 24)
		dir.FailAfter(writes, syscall.EIO)
		done = l.Drop(3) == nil
		dir = dir.Crash(rand.New(rand.NewPCG(1, 1)))
		l, _, err := open(dir)
		must.Pass(t, err)
		must.Pass(t, l.Drop(3), l.Drop(1))
		var want []string
		for i, ref := range refs {
			if ref.Segment != 1 && ref.Segment != 3 {
				want = append(want, record(i))
				must.Get(l.Read(ref))
			}
		}
		goesOn(t, dir, l, want)
	}
}
