package trust

import (
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// reissuesKept spares the anchor a call for each row of a payroll or a statement.
const reissuesKept = 1024

// reissues holds the anchor's new entries for old blocks, by height.
type reissues struct {
	mu       sync.Mutex
	key      chain.Key
	byHeight map[chain.Height]*anchor.Entry
}

func (r *reissues) find(key chain.Key, height chain.Height) *anchor.Entry {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.key != key {
		return nil
	}
	return r.byHeight[height]
}

func (r *reissues) keep(key chain.Key, height chain.Height, e *anchor.Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.key != key || len(r.byHeight) == reissuesKept {
		r.key, r.byHeight = key, map[chain.Height]*anchor.Entry{}
	}
	r.byHeight[height] = e
}
