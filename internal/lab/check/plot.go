package check

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
)

// A Second holds the waits of the payments that were due in one second of the load.
type Second struct {
	Second int
	// First is the wait for the first committed receipt.
	First Spread
	// Again is for those that were rolled back: the wait for the new fork, from the deadline or when they were due.
	Again Spread
	// Final is the wait for the final receipt, which starts again at the end of an outage.
	Final Spread
}

func (t *tally) series() (series []Second) {
	for _, second := range slices.Sorted(maps.Keys(t.first)) {
		s := Second{Second: second, First: t.first[second].spread(), Final: t.excusedFinal[second].spread()}
		if again := t.again[second]; again != nil {
			s.Again = again.spread()
		}
		series = append(series, s)
	}
	return series
}

// WriteSeries writes the figures behind the plot as CSV. An infinite wait is +Inf.
func (r *Report) WriteSeries(w io.Writer) error {
	var b strings.Builder
	b.WriteString("due_s,payments,p50_s,p99_s,max_s,rolled_back,again_p99_s,final_p50_s,final_p99_s\n")
	for _, s := range r.Series {
		fmt.Fprintf(&b, "%d,%d,%.3f,%.3f,%.3f,%d,%.3f,%.3f,%.3f\n",
			s.Second, s.First.Payments, s.First.P50, s.First.P99, s.First.Max, s.Again.Payments, s.Again.P99, s.Final.P50, s.Final.P99)
	}
	_, err := io.WriteString(w, b.String())
	return err
}

// The plot's frame, in pixels.
const (
	plotLeft, plotRight = 56, 784
	plotTop, plotBottom = 64, 336
)

// Plot draws the wait against when each payment was due, as SVG. If there were
// resets it shows the minute either side of them. An infinite wait is drawn at the top edge.
func (r *Report) Plot(w io.Writer) error {
	series, origin, axis := r.Series, 0.0, "seconds from the start"
	if n := len(r.Resets); n > 0 {
		origin, axis = float64(r.Resets[0].At), "seconds from the deadline"
		series = slices.DeleteFunc(slices.Clone(series), func(s Second) bool {
			return Seconds(s.Second) < r.Resets[0].At-60 || Seconds(s.Second) > r.Resets[n-1].At+60
		})
	}
	from, to, top := 0.0, 1.0, 0.1
	if len(series) > 0 {
		from, to = float64(series[0].Second)-origin, float64(series[len(series)-1].Second+1)-origin
	}
	for _, s := range series {
		for _, wait := range []Seconds{s.First.P99, s.Again.P99, s.Final.P99} {
			if wait != Forever {
				top = max(top, 1.1*float64(wait))
			}
		}
	}
	x := func(at float64) float64 { return plotLeft + (at-from)/(to-from)*(plotRight-plotLeft) }
	y := func(wait float64) float64 { return plotBottom - min(wait/top, 1)*(plotBottom-plotTop) }

	var b strings.Builder
	put := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }
	put(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 800 384" font-family="sans-serif" font-size="12" fill="#333">`)
	put(`<rect width="800" height="384" fill="#fff"/>`)
	put(`<text x="%d" y="22" font-size="15" font-weight="bold">Worst final wait %s: %d validators, %.0f payments a second</text>`,
		plotLeft, r.WorstFinalP99, r.Validators, r.CommittedPerS)
	for _, outage := range r.Excused {
		if left, right := x(max(float64(outage.From)-origin, from)), x(min(float64(outage.To)-origin, to)); left < right {
			put(`<path d="M%.1f %dH%.1fV%dH%.1fz" fill="#eee"/><text x="%.1f" y="%d">withheld</text>`, left, plotTop, right, plotBottom, left, left+4, plotBottom-6)
		}
	}
	for _, wait := range ticks(0, top) {
		put(`<path d="M%d %.1fH%d" stroke="#ddd"/><text x="%d" y="%.1f" text-anchor="end">%.3g s</text>`, plotLeft, y(wait), plotRight, plotLeft-6, y(wait)+4, wait)
	}
	for _, at := range ticks(from, to) {
		put(`<text x="%.1f" y="%d" text-anchor="middle">%.4g</text>`, x(at), plotBottom+17, at)
	}
	put(`<text x="%d" y="%d" text-anchor="middle">When the payment was due, in %s</text>`, (plotLeft+plotRight)/2, plotBottom+38, axis)
	for _, reset := range r.Resets {
		at := x(float64(reset.At) - origin)
		put(`<path d="M%.1f %dV%d" stroke="#333" stroke-dasharray="4 3"/>`, at, plotTop-4, plotBottom)
		put(`<text x="%.1f" y="%d">deadline: %d blocks discarded</text>`, at+6, plotTop+4, reset.BlocksDiscarded)
	}
	for i, curve := range []struct {
		name, colour string
		value        func(Second) (Seconds, int)
	}{
		{"final: p99", "#009e73", func(s Second) (Seconds, int) { return s.Final.P99, s.Final.Payments }},
		{"committed: median", "#56b4e9", func(s Second) (Seconds, int) { return s.First.P50, s.First.Payments }},
		{"committed: p99", "#0072b2", func(s Second) (Seconds, int) { return s.First.P99, s.First.Payments }},
		{"rolled back: p99 from the deadline", "#d55e00", func(s Second) (Seconds, int) { return s.Again.P99, s.Again.Payments }},
	} {
		path, pen := "", "M"
		for _, s := range series {
			if wait, payments := curve.value(s); payments == 0 {
				pen = "M"
			} else {
				path, pen = fmt.Sprintf("%s%s%.1f %.1fh0", path, pen, x(float64(s.Second)+0.5-origin), y(float64(wait))), "L"
			}
		}
		if left := plotLeft + 160*i; path != "" {
			put(`<path d="%sM%d 42h16" fill="none" stroke="%s" stroke-width="2" stroke-linecap="round" stroke-linejoin="round"/><text x="%d" y="46">%s</text>`,
				path, left, curve.colour, left+22, curve.name)
		}
	}
	put(`</svg>`)
	_, err := io.WriteString(w, b.String())
	return err
}

// ticks returns round values from one number to another.
func ticks(from, to float64) (values []float64) {
	step := math.Pow(10, math.Floor(math.Log10((to-from)/2)))
	for _, factor := range []float64{2, 2.5} {
		if (to-from)/step > 8 {
			step *= factor
		}
	}
	for i := int(math.Ceil(from / step)); float64(i)*step <= to; i++ {
		values = append(values, float64(i)*step)
	}
	return values
}
