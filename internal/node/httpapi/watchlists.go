package httpapi

import (
	"crypto/rand"
	"hash/maphash"
	"maps"
	"math"
	"sync"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/intake"
)

const (
	// watchlistIdle is how long a list is kept that nobody reads. Its owner can always send it again.
	watchlistIdle = 10 * time.Minute
	// crowdedIdle takes its place once room is short, since each restart of a subscriber leaves a list behind.
	crowdedIdle = 15 * time.Second
	// leastWatched is the fewest addresses that a list counts as, which bounds the number of lists.
	leastWatched = 256
)

// A tag stands for an address. Its seed is secret, so two share one only by a chance of one in 2⁶⁴.
type tag uint64

var tagSeed = maphash.MakeSeed()

func tagOf(address chain.Key) tag { return tag(maphash.Comparable(tagSeed, address)) }

// A watchlist is one subscriber's addresses.
type watchlist struct {
	mu   sync.RWMutex
	tags map[tag]struct{}

	// These belong to the lock of watchlists.
	hold *intake.Hold
	used time.Time
	// room is the fewest addresses that it counts as.
	room int
}

// matches returns the places of up to so many watched tags, from an index on.
func (w *watchlist) matches(payees []tag, from, most int) (indexes []uint32) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	for i := from; i < len(payees) && len(indexes) < most; i++ {
		if _, watched := w.tags[payees[i]]; watched {
			indexes = append(indexes, uint32(i))
		}
	}
	return indexes
}

// watchlists are kept only in memory, and share a quota of addresses.
type watchlists struct {
	most  int64
	quota *intake.Quota
	mu    sync.Mutex
	byID  map[string]*watchlist
}

var errNoWatchlist = api.Refuse(api.CodeNotFound, "this node has no such watchlist, or has forgotten it; post the addresses again, and go on from the same cursor")

func (all *watchlists) find(id string) (*watchlist, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.findLocked(id)
}

func (all *watchlists) findLocked(id string) (*watchlist, error) {
	w := all.byID[id]
	if w == nil || w.hold.Evicted() {
		return nil, errNoWatchlist
	}
	w.used = time.Now()
	return w, nil
}

// add puts addresses in a list, or in a new one if id is empty. A list that can't take them all is forgotten, so none is ever short.
// It takes room for size addresses at once, or lists that grow side by side would each be refused only after most of their upload.
func (all *watchlists) add(client intake.Client, id string, addresses []chain.Key, size int) (made api.Watchlist, err error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.sweep(max(len(addresses), size))
	w := &watchlist{tags: map[tag]struct{}{}, used: time.Now(), room: leastWatched}
	if id == "" {
		id = rand.Text()
	} else if w, err = all.findLocked(id); err != nil {
		return made, err
	} else {
		delete(all.byID, id)
		w.hold.Release()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, address := range addresses {
		w.tags[tagOf(address)] = struct{}{}
	}
	if len(w.tags) > api.MaxWatched {
		return made, api.Refuse(api.CodeTooLarge, "a watchlist holds at most %d addresses", api.MaxWatched)
	}
	w.room = max(w.room, size, len(w.tags))
	// The list outlives the call, so its eviction must not end whatever the connection then carries.
	if w.hold, err = all.quota.Take(intake.Client{Source: client.Source, Weight: client.Weight}, w.room); err == nil {
		all.byID[id] = w
	}
	return api.Watchlist{ID: id, Size: len(w.tags)}, err
}

func (all *watchlists) sweep(coming int) {
	idle := watchlistIdle
	if all.quota.Used()+int64(max(coming, leastWatched)) > all.most {
		idle = crowdedIdle
	}
	maps.DeleteFunc(all.byID, func(_ string, w *watchlist) bool {
		if time.Since(w.used) < idle && !w.hold.Evicted() {
			return false
		}
		w.hold.Release()
		return true
	})
}

func (s *server) postWatchlist(c *call) error {
	size, err := c.count("size", 0, api.MaxWatched)
	if err != nil {
		return err
	}
	return s.answerAddresses(c, func(addresses []chain.Key) (any, error) {
		made, err := s.watchlists.add(c.client, c.r.PathValue("id"), addresses, size)
		final, _ := s.History.LastBefore(math.MaxInt64, true)
		made.Cursor = api.EndOf(final).String()
		return made, err
	})
}
