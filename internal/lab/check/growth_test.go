package check

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/load"
)

func TestGrowthShowsALeakAndNotTheFillingOfTables(t *testing.T) {
	measure := func(seconds int, leak float64) *Growth {
		r := &load.Record{Plan: load.Plan{Phases: []load.Phase{{Rate: 49}}}, Sent: 50 * seconds}
		for at := range seconds {
			used := 1e7*float64(min(at, 200)+at%50) + leak*float64(at)
			r.Usage = append(r.Usage, load.Usage{At: time.Duration(at) * time.Second, RSSBytes: used, FreeBytes: 1e11 - 2*used})
		}
		return (&judge{Evidence: Evidence{Parts: []Part{{Record: r}}}}).growth()
	}
	if err := measure(900, 0).Within(1); err != nil {
		t.Error(err)
	}
	if leaky := measure(900, 1e6); *leaky != (Growth{300, 600}) || leaky.Within(500e6) == nil {
		t.Errorf("a leak gives %+v", leaky)
	}
	if measure(60, 0).Within(500e6) == nil {
		t.Error("a short load passed for flat")
	}
}
