//go:build amd64 && !purego

package lanes

// A step adds each lane's point to one bucket.
type step struct {
	offsets [laneCount]uint32 // These count bytes from the first bucket.
	// negative has the lanes that subtract.
	negative mask
}

const (
	stepsAhead = 2
	maxWindows = 32
	// termsAtOnce is how many terms are scheduled before they are poured, so that buckets can be prefetched.
	termsAtOnce = 16
)

// A term is a point and its scalar in each lane.
type term struct {
	point  *addend
	scalar *words
}

// buckets sum many terms by Pippenger's method. Each point is added to one
// bucket in each window, and only the buckets are then multiplied.
type buckets struct {
	rows    []row
	windows [2 * maxWindows]row
	steps   [termsAtOnce*maxWindows + stepsAhead]step
	terms   []term
	base    words
}

// sum sets every lane of total to 8·Σ z·(R + h·A - s·B) over the groups.
func (b *buckets) sum(total *point, groups []group, l *layout) {
	b.rows = resized(b.rows, l.firstBucket(2*l.windows))
	b.base = baseWeight(groups)
	b.terms = append(b.terms[:0], term{&basePoint().negated, &b.base})
	for i := range groups {
		b.terms = append(b.terms, term{&groups[i].key, &groups[i].zh})
	}
	b.fill(l, 1)
	// The weights of the Rs have no upper half.
	for i := range groups {
		b.terms = append(b.terms, term{&groups[i].r, &groups[i].z})
	}
	b.fill(l, 0)
	b.empty(l)

	*total = identity
	var window point
	for w := 2*l.windows - 1; w >= 0; w-- {
		r := &b.windows[w]
		gatherPoints(&window, &[laneCount]*row{r, r, r, r, r, r, r, r})
		double(total, l.width(w))
		add(total, &window)
	}
	clearCofactor(total)
}

// clearCofactor multiplies by 8, which removes any part of small order.
func clearCofactor(p *point) { double(p, 3) }

// fill pours the terms into the buckets of one half. Only that half's buckets need then be in the cache.
func (b *buckets) fill(l *layout, half int) {
	rows := b.rows[l.firstBucket(half*l.windows):l.firstBucket((half+1)*l.windows)]
	rows[0] = identityRow
	for filled := 1; filled < len(rows); filled *= 2 {
		copy(rows[filled:], rows[:filled])
	}
	var zero vector
	for from := 0; from < len(b.terms); from += termsAtOnce {
		terms := b.terms[from:min(from+termsAtOnce, len(b.terms))]
		prefetch(terms, half)
		for i, t := range terms {
			below := &zero
			if half == 1 {
				below = &t.scalar[1]
			}
			schedule(&b.steps[i*l.windows], &l.turns[0], l.windows, (*[2]vector)(t.scalar[2*half:]), below)
		}
		for i, t := range terms {
			pour(&rows[0], t.point, &b.steps[i*l.windows], l.windows)
		}
	}
}

// prefetch reads each cache line of some terms, so that their misses overlap. A large batch's terms outgrow the second cache.
//
//go:noinline
func prefetch(terms []term, half int) (unused uint64) {
	for _, t := range terms {
		for limb := range t.point.sum {
			unused += t.point.sum[limb][0] + t.point.difference[limb][0] + t.point.product[limb][0]
		}
		unused += t.scalar[1][0] + t.scalar[2*half][0] + t.scalar[2*half+1][0]
	}
	return unused
}

// empty gives each window the sum of its buckets, each times its digit. A running
// sum goes from the largest digit down, and is added to the total once for each digit.
func (b *buckets) empty(l *layout) {
	for first := 0; first < 2*l.windows; first += laneCount {
		var rows [laneCount]*row
		var bucket point
		running, total := identity, identity
		for digit := l.largest; digit > 0; digit-- {
			for lane := range rows {
				rows[lane] = &b.rows[l.firstBucket(min(first+lane, 2*l.windows-1))+digit]
			}
			gatherPoints(&bucket, &rows)
			add(&running, &bucket)
			add(&total, &running)
		}
		for lane := range rows {
			rows[lane] = &b.windows[first+lane]
		}
		scatterPoints(&rows, &total)
	}
}
