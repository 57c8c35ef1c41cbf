// Package patience says how long to wait for a peer before going round it, and how often that may be done.
// It has no clock, and its types are not safe for concurrent use.
package patience

import "time"

const (
	// The usual time follows slower answers within a few, and quicker ones within dozens.
	risesOver, fallsOver = 4, 16
	// fadesOver is about how many observations a false alarm is remembered for, unless Wait.Memory says.
	fadesOver = 64
)

// A Wait follows how long something usually takes. Whatever is observed, it stays between Least+Margin and Most.
type Wait struct {
	// Usual may start as a guess. It counts as no less than Least, since liars can answer early.
	Usual, Least time.Duration
	// Margin is for what no measurement foretells, such as a machine that stalls.
	Margin, Most time.Duration
	// Memory is the number of observations over which two-thirds of a back-off fades.
	Memory int

	extra time.Duration
}

// Limit is how long to wait now.
func (w *Wait) Limit() time.Duration { return min(max(w.Usual, w.Least)+w.Margin+w.extra, w.Most) }

// Observe takes a time that was measured. However long that is, it adds at most half of the margin.
func (w *Wait) Observe(took time.Duration) {
	if took = min(max(took, 0), w.Most); took > w.Usual {
		w.Usual += min(took-w.Usual, 2*w.Margin) / risesOver
	} else {
		w.Usual -= (w.Usual - took) / fallsOver
	}
	memory := time.Duration(w.Memory)
	if memory <= 0 {
		memory = fadesOver
	}
	w.extra = w.extra * (memory - 1) / memory
}

// BackOff doubles the limit. It is for a false alarm, so that going round a peer that was there can't feed itself.
func (w *Wait) BackOff() { w.extra += min(w.Limit(), w.Most-w.Limit()) }

// ForgetAlarms undoes every BackOff.
func (w *Wait) ForgetAlarms() { w.extra = 0 }
