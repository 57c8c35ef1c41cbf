package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

func header(titles ...string) {
	fmt.Printf("\n| %s |\n|%s\n", strings.Join(titles, " | "), strings.Repeat("---|", len(titles)))
}

// rank returns the nearest-rank percentile of the values, which it sorts, or zero if there are none.
func rank[T cmp.Ordered](values []T, share float64) (value T) {
	if len(values) == 0 {
		return value
	}
	slices.Sort(values)
	return values[rankIndex(len(values), share)]
}

func rankIndex(count int, share float64) int { return max(int(math.Ceil(share*float64(count)))-1, 0) }

// spread writes the typical time and that of the slowest 1%, in milliseconds.
func spread(times []time.Duration) string {
	return fmt.Sprintf("%d / %d", rank(times, 0.5).Milliseconds(), rank(times, 0.99).Milliseconds())
}
