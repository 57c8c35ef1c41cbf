package httpapi

import (
	"sync"

	"harbor.example/kestrel/chain"
)

const (
	// cacheBytes holds the last few seconds' batches, which every client that follows the chain asks for.
	cacheBytes = 16 << 20
	// evidenceBytes holds what the proofs of some 30 million payments share.
	evidenceBytes = 32 << 20
	// itemBytes is what an item costs besides its value, so that empty ones count too.
	itemBytes = 512
)

// A form is something worked out from a batch, or a block's certificate.
type form uint8

const (
	asJSON form = iota
	asResults
	asListing
	asTops
	asCertificate
	asPayees
	// asAncestors is followed by a form for each doubling of their number.
	asAncestors
)

type cacheKey struct {
	batch chain.Hash
	form  form
}

type cacheItem struct {
	value any
	size  int
}

// A cache keeps the newest values that fit. A batch never changes, so none goes stale.
type cache struct {
	mu    sync.Mutex
	free  int
	items map[cacheKey]cacheItem
	order []cacheKey
}

func newCache(bytes int) *cache { return &cache{free: bytes, items: map[cacheKey]cacheItem{}} }

func (c *cache) get(key cacheKey) any {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.items[key].value
}

func (c *cache) put(key cacheKey, value any, size int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, held := c.items[key]; held {
		return
	}
	size += itemBytes
	// The newest stays even if it is too large alone, since it is the one in demand.
	for c.free -= size; c.free < 0 && len(c.order) > 0; c.order = c.order[1:] {
		c.free += c.items[c.order[0]].size
		delete(c.items, c.order[0])
	}
	c.items[key], c.order = cacheItem{value, size}, append(c.order, key)
}

// cached returns a form of a batch, and takes a worker only if it must be built.
func cached[T any](b *backend, kept *cache, c *call, id chain.Hash, form form, build func(*chain.Batch) (value T, size int)) (value T, err error) {
	key := cacheKey{id, form}
	value, held := kept.get(key).(T)
	if held {
		return value, nil
	}
	err = c.work(func() error {
		if value, held = kept.get(key).(T); held { // built while this call queued
			return nil
		}
		batch, err := b.batch(id)
		if err != nil {
			return err
		}
		var size int
		value, size = build(batch)
		kept.put(key, value, size)
		return nil
	})
	return value, err
}
