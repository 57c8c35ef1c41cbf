package check

import (
	"errors"
	"fmt"
	"math"
	"time"
)

// leastGrowthRun is the shortest load in which nodes fill their tables and prune several times, so that growth means something.
const leastGrowthRun = 10 * time.Minute

// Growth is how far the peaks in the last third of a load lay above those in the middle third, at the worst node.
// The disk's is that of the whole volume.
type Growth struct {
	MemoryMB float64 `json:"memory_mb"`
	DiskMB   float64 `json:"disk_mb"`
}

// Within fails if memory or disk grew by more than so many bytes, or if g is nil. A limit of 0 is none.
func (g *Growth) Within(limit int64) error {
	switch {
	case limit == 0:
	case g == nil:
		return errors.New("growth was not measured; it needs the nodes' metrics over " + leastGrowthRun.String())
	case max(g.MemoryMB, g.DiskMB)*1e6 > float64(limit):
		return fmt.Errorf("memory grew by %.0f MB and the disk by %.0f MB, where the limit is %.0f MB", g.MemoryMB, g.DiskMB, float64(limit)/1e6)
	}
	return nil
}

func (j *judge) growth() (worst *Growth) {
	type peaks struct{ memory, leastFree float64 }
	for _, part := range j.Parts {
		r := part.Record
		length, _ := r.Plan.Due(r.Sent)
		if length < leastGrowthRun {
			continue
		}
		thirds := [3]map[int]peaks{{}, {}, {}}
		for _, u := range r.Usage {
			if u.At >= 0 && u.At < length {
				third := thirds[3*u.At/length]
				p, seen := third[u.Node]
				if !seen {
					p.leastFree = u.FreeBytes
				}
				third[u.Node] = peaks{max(p.memory, u.RSSBytes), min(p.leastFree, u.FreeBytes)}
			}
		}
		for node, last := range thirds[2] {
			if middle, seen := thirds[1][node]; seen {
				g := Growth{math.Round((last.memory - middle.memory) / 1e6), math.Round((middle.leastFree - last.leastFree) / 1e6)}
				if worst == nil {
					worst = &g
				}
				*worst = Growth{max(worst.MemoryMB, g.MemoryMB), max(worst.DiskMB, g.DiskMB)}
			}
		}
	}
	return worst
}
