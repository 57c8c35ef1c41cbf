package httpapi

import (
	"cmp"
	"crypto/rand"
	"hash/maphash"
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
	mu sync.RWMutex
	// tags is nil once the list is forgotten, since a waiting page may still hold the rest.
	tags map[tag]struct{}

	// These belong to the lock of watchlists.
	hold    *intake.Hold
	used    time.Time
	readers int
	// room is the fewest addresses that it counts as.
	room int
}

// matches returns the places of up to so many watched tags, from an index on.
func (w *watchlist) matches(payees []tag, from, most int) (indexes []uint32, err error) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	if w.tags == nil {
		return nil, errNoWatchlist
	}
	for i := from; i < len(payees) && len(indexes) < most; i++ {
		if _, watched := w.tags[payees[i]]; watched {
			indexes = append(indexes, uint32(i))
		}
	}
	return indexes, nil
}

func (w *watchlist) put(addresses []chain.Key) (size int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, address := range addresses {
		w.tags[tagOf(address)] = struct{}{}
	}
	return len(w.tags)
}

func (w *watchlist) forget() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.tags = nil
}

// watchlists are kept only in memory, and share a quota of addresses.
type watchlists struct {
	most  int64
	quota *intake.Quota
	mu    sync.Mutex
	byID  map[string]*watchlist
}

var errNoWatchlist = api.Refuse(api.CodeNotFound, "this node has no such watchlist, or has forgotten it; post the addresses again, and go on from the same cursor")

// open returns a list, which counts as in use until it is closed.
func (all *watchlists) open(id string) (*watchlist, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	w, err := all.findLocked(id)
	if err == nil {
		w.readers++
	}
	return w, err
}

func (all *watchlists) close(w *watchlist) {
	all.mu.Lock()
	defer all.mu.Unlock()
	w.readers, w.used = w.readers-1, time.Now()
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
	made = api.Watchlist{ID: id, Size: w.put(addresses)}
	if w.room = max(w.room, size, made.Size); made.Size > api.MaxWatched {
		err = api.Refuse(api.CodeTooLarge, "a watchlist holds at most %d addresses", api.MaxWatched)
	} else {
		// The list outlives the call, so its eviction must not end whatever the connection then carries.
		w.hold, err = all.quota.Take(intake.Client{Source: client.Source, Weight: client.Weight}, w.room)
		all.forget(func(other *watchlist) bool { return other.hold.Evicted() })
	}
	if err != nil {
		w.forget()
		return api.Watchlist{}, err
	}
	all.byID[id] = w
	return made, nil
}

func (all *watchlists) sweep(coming int) {
	idle := watchlistIdle
	if all.quota.Used()+int64(max(coming, leastWatched)) > all.most {
		idle = crowdedIdle
	}
	all.forget(func(w *watchlist) bool { return w.readers == 0 && time.Since(w.used) >= idle })
}

func (all *watchlists) forget(which func(*watchlist) bool) {
	for id, w := range all.byID {
		if which(w) {
			delete(all.byID, id)
			w.hold.Release()
			w.forget()
		}
	}
}

func (rd *reader) postWatchlist(c *call) error {
	size, err := c.count("size", 0, api.MaxWatched)
	if err != nil {
		return err
	}
	id := c.r.PathValue("id")
	return rd.answerAddresses(c, func(addresses []chain.Key) (any, error) {
		final, _ := rd.History.LastBefore(math.MaxInt64, true)
		made, err := rd.watchlists.add(c.client, id, addresses, size)
		id, made.Cursor = cmp.Or(made.ID, id), api.EndOf(final).String() // a second try must not make a second list
		return made, err
	})
}
