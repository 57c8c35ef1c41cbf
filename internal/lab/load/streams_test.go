package load

import (
	"testing"
	"time"
)

// stepUntil returns the streams that are opened up to a time, while news comes every gap, or never if that is 0.
func stepUntil(w *watchers, from, to, gap time.Duration) (opened []*stream) {
	for now := from; now <= to; now += retryGap {
		toldAt := w.toldAt
		if gap > 0 {
			toldAt = now.Truncate(gap)
		}
		for _, s := range w.step(now, toldAt) {
			s.leave, opened = func() {}, append(opened, s)
		}
	}
	return opened
}

func TestAStreamIsOpenedAtTheLiveliestNodeOnceNewsIs300MillisecondsLate(t *testing.T) {
	w := newWatchers(someNodes(), 0)
	first := stepUntil(w, 0, time.Second, 100*time.Millisecond)
	lively := w.roster.pickEvenly(first[0].node, first[1].node, first[2].node)
	w.roster.noteAnswer(lively, 0, 1)
	if len(first) != usualStreams || len(stepUntil(w, time.Second, 1350*time.Millisecond, 0)) > 0 {
		t.Fatal("a stream was opened early")
	}
	beside := stepUntil(w, 1400*time.Millisecond, 1400*time.Millisecond, 0)
	if len(beside) != 1 || beside[0].node != lively || len(w.streams) != usualStreams+1 {
		t.Fatalf("%d were opened, and %d are open", len(beside), len(w.streams))
	}
	beside[0].heardAt.Store(int64(1500 * time.Millisecond))
	stepUntil(w, 1500*time.Millisecond, 3*time.Second, 100*time.Millisecond)
	if len(w.streams) != usualStreams || w.streams[usualStreams-1] != beside[0] {
		t.Fatal("it did not take the place of a silent one")
	}
}

func TestAStallOpensOnlyAFewStreams(t *testing.T) {
	if opened := stepUntil(newWatchers(someNodes(), 0), 0, silence-retryGap, 0); len(opened) != mostStreams {
		t.Fatalf("%d were opened", len(opened))
	}
}
