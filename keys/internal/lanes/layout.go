//go:build amd64 && !purego

package lanes

// A layout cuts each half of a scalar, 128 bits, into windows of nearly equal width.
// A window's signed digit picks one of the window's buckets.
type layout struct {
	windows int
	// largest is the size of the largest digit. A window has a bucket for each size.
	// The one for zero is never read, so that every lane can add at every step.
	largest int
	turns   []turn
}

// A turn gives each lane a different window, so no two lanes add to one bucket at once.
// After as many turns as there are windows, each lane has had them all.
type turn struct {
	// up is the shift that brings the window to the top of the half, and down the
	// shift that brings it, with the bit under it, from the top of a word to the bottom.
	up, down vector
	// firstBucket is the window's bucket for zero.
	firstBucket vector
}

const halfBits = 128

// layouts has the fewest windows for each width from 4 bits to 8, and for 10.
var layouts = []layout{newLayout(4), newLayout(5), newLayout(6), newLayout(7), newLayout(8), newLayout(10)}

// cachedDigits is the most whose buckets fit a second cache that two threads share. With IFMA an addition is too short to hide a miss.
const cachedDigits = 128

func newLayout(maxWidth int) layout {
	l := layout{windows: (halfBits + maxWidth - 1) / maxWidth, largest: 1 << (maxWidth - 1)}
	l.turns = make([]turn, l.windows)
	for i := range l.turns {
		for lane := range laneCount {
			t, window := &l.turns[i], (i+lane)%l.windows
			t.up[lane] = uint64(halfBits - l.start(window+1))
			t.down[lane] = uint64(63 - l.width(window))
			t.firstBucket[lane] = uint64(l.firstBucket(window))
		}
	}
	return l
}

// start is the lowest bit of a window. The upper half's windows are numbered on from the lower half's.
func (l *layout) start(window int) int       { return window * halfBits / l.windows }
func (l *layout) width(window int) int       { return l.start(window+1) - l.start(window) }
func (l *layout) firstBucket(window int) int { return window * (l.largest + 1) }

// cost counts multiplications. A group pours three halves at 7 for each window,
// and eight windows are emptied together at 18 for each bucket.
func (l *layout) cost(groups int) int {
	return (3*groups+2)*l.windows*7 + groupsFor(2*l.windows)*l.largest*18
}

func cheapestLayout(groups int) *layout {
	best := &layouts[0]
	for i := range layouts {
		if layouts[i].cost(groups) < best.cost(groups) && (chosen != ifma || layouts[i].largest <= cachedDigits) {
			best = &layouts[i]
		}
	}
	return best
}
