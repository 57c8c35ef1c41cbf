package patience

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

const ms = time.Millisecond

func newWait() Wait { return Wait{Least: 200 * ms, Margin: 400 * ms, Most: 1500 * ms} }

func observe(w *Wait, took time.Duration, times int) {
	for range times {
		w.Observe(took)
	}
}

func expectLimit(t *testing.T, w *Wait, want time.Duration) {
	t.Helper()
	if got := w.Limit(); (got - want).Abs() > 5*ms {
		t.Fatalf("the limit is %s, not %s", got, want)
	}
}

func TestAWaitFollowsWhatIsMeasured(t *testing.T) {
	w := newWait()
	expectLimit(t, &w, 600*ms)
	observe(&w, 700*ms, 20)
	expectLimit(t, &w, 1100*ms)
	observe(&w, 300*ms, 100)
	expectLimit(t, &w, 700*ms)
}

func TestOneSlowAnswerAddsLittle(t *testing.T) {
	w := ForCall(100*ms, time.Minute)
	w.Observe(time.Hour)
	expectLimit(t, &w, 100*ms+Silence+Silence/2)
}

func TestAFalseAlarmDoublesAWaitForAWhile(t *testing.T) {
	w := newWait()
	w.BackOff()
	expectLimit(t, &w, 1200*ms)
	for range 100 {
		w.BackOff()
	}
	expectLimit(t, &w, w.Most)
	if observe(&w, 0, fadesOver/2); w.Limit() < 1100*ms {
		t.Fatalf("the back-off has faded to %s already", w.Limit())
	}
	observe(&w, 0, 6*fadesOver)
	expectLimit(t, &w, 600*ms)
}

func TestNoLieTakesAWaitOutOfItsBounds(t *testing.T) {
	w, dice := newWait(), rand.New(rand.NewPCG(1, 2))
	lies := []time.Duration{math.MinInt64, -1, 0, time.Second, math.MaxInt64}
	for range 1000 {
		observe(&w, lies[dice.IntN(len(lies))], dice.IntN(500))
		if dice.IntN(4) == 0 {
			w.BackOff()
		}
		if limit := w.Limit(); limit < w.Least+w.Margin || limit > w.Most {
			t.Fatalf("the limit is %s", limit)
		}
	}
}

func TestRetriesAddATenthAtMost(t *testing.T) {
	var b Budget
	for range 1000 {
		b.Earn()
	}
	retries := 0
	for range 1000 {
		for b.Spend() {
			retries++
		}
		b.Earn()
	}
	if want := mostSaved + 999/callsPerRetry; retries != want {
		t.Fatalf("1000 calls allowed %d retries, not %d", retries, want)
	}
}
