package node

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/internal/replica"
)

func TestSerialLaneKeepsOrder(t *testing.T) {
	l := newLane(1)
	defer l.stop()
	var ran []int
	var all sync.WaitGroup
	for i := range 10_000 {
		all.Add(1)
		l.add(func() { ran = append(ran, i); all.Done() })
	}
	if all.Wait(); len(ran) != 10_000 || !slices.IsSorted(ran) {
		t.Fatal("jobs were lost or out of order")
	}
}

func TestWideLaneRunsPastSlowJobsAndStopDropsTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, began := newLane(3), make(chan int, 5)
		l.add(func() {})
		synctest.Wait() // leaves one worker idle
		start := time.Now()
		for i := range 5 {
			l.add(func() { began <- i; time.Sleep(time.Second) })
		}
		if synctest.Wait(); len(began) != 3 || l.waiting() != 2 {
			t.Fatalf("%d jobs began and %d wait", len(began), l.waiting())
		}
		if l.stop(); len(began) != 3 || time.Since(start) != time.Second {
			t.Fatalf("%d jobs began, and stop returned after %s", len(began), time.Since(start))
		}
	})
}

func TestFrontWaitsForTheLoopAfterAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answer := func(status int) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) })
		}
		f := &front{loading: answer(503)}
		stepped, passes, stuck := time.Now(), 0, false
		expect := func(when string, status, wantPasses int) {
			w := httptest.NewRecorder()
			if f.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/", nil)); w.Code != status || passes != wantPasses {
				t.Fatalf("%s: answered %d after %d passes", when, w.Code, passes)
			}
		}
		expect("loading", 503, 0)
		f.opened.Store(&opened{api: answer(200), stepped: func() time.Time { return stepped }, renew: func(ctx context.Context) {
			if stuck {
				<-ctx.Done()
				return
			}
			stepped, passes = time.Now(), passes+1
		}})
		expect("running", 200, 0)
		time.Sleep(lease)
		expect("woken", 200, 1)
		time.Sleep(lease)
		stuck = true
		expect("stuck", 503, 1)
	})
}

func TestAbandonedCallNeverRuns(t *testing.T) {
	l := &loop{woken: make(chan struct{}, 1)}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if l.call(ctx, func(*replica.Replica) { t.Error("ran after its caller had gone") }) == nil {
		t.Error("no error")
	}
	l.runPosted()
}

func TestGarbageGetsAboutTheSameRoomAtAnySize(t *testing.T) {
	for live, want := range map[uint64]int{0: mostGCPercent, 64 << 20: 100, 400 << 20: 16, 4 << 30: leastGCPercent, 13 << 30: 4, 80 << 30: 1} {
		if got := gcPercent(live, 0, 0); got != want {
			t.Errorf("%d MiB live: got %d%%, want %d%%", live>>20, got, want)
		}
	}
}

func TestGarbageGetsMoreRoomUnderLoadUpToALimit(t *testing.T) {
	for perSecond, want := range map[uint64]int{5 << 20: 16, 100 << 20: 25, 4 << 30: 64} {
		if got := gcPercent(400<<20, 0, perSecond); got != want {
			t.Errorf("%d MiB a second: got %d%%, want %d%%", perSecond>>20, got, want)
		}
	}
}

func TestATenthOfTheMemoryStaysFreeUnlessTheNodeNeedsIt(t *testing.T) {
	const memory = 16 << 30
	for _, needed := range []uint64{0, 12_700_000_000, 14_200_000_000} {
		if limit := memoryLimit(memory, needed); limit > memory*9/10 {
			t.Errorf("a node that needs %d bytes may take %d", needed, limit)
		}
	}
	if limit := memoryLimit(memory, 15_500_000_000); limit < 15_500_000_000+tightGarbageRoom {
		t.Errorf("a limit of %d would have the node do little but collect", limit)
	}
	if limit := memoryLimit(memory, memory); limit >= memory {
		t.Errorf("a limit of %d leaves the kernel nothing", limit)
	}
}
