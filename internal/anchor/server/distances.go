package server

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
)

// distances holds the round trips to this member that validators have lately told of. Liars move a quorum's only within the honest range.
type distances struct {
	mu    sync.Mutex
	trips map[chain.Key]trip
	// quorum is the time.Duration within which a quorum reaches this member, or 0 if none has a line.
	quorum atomic.Int64
}

type trip struct {
	took time.Duration
	told time.Time
}

func (d *distances) note(key chain.Key, took time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, known := d.trips[key]; known {
		d.trips[key] = trip{took, time.Now()}
	}
}

// review also says whose trips count.
func (d *distances) review(set *chain.Set) {
	d.mu.Lock()
	defer d.mu.Unlock()
	fresh := make(map[chain.Key]trip, set.Len())
	for _, v := range set.Members() {
		if fresh[v.Key] = d.trips[v.Key]; time.Since(fresh[v.Key].told) > 3*remote.PingEvery {
			fresh[v.Key] = trip{}
		}
	}
	d.trips = fresh
	trips := slices.SortedFunc(maps.Values(fresh), func(a, b trip) int { return cmp.Compare(a.took, b.took) })
	i, _ := slices.BinarySearchFunc(trips, true, func(t trip, _ bool) int {
		if set.IsQuorum(set.StakeOf(func(key chain.Key) bool { return 0 < fresh[key].took && fresh[key].took <= t.took })) {
			return 1
		}
		return -1
	})
	d.quorum.Store(int64(append(trips, trip{})[i].took))
}
