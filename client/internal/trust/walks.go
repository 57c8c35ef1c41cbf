package trust

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"harbor.example/kestrel/chain"
)

const (
	// HeadersInProof reaches a block's tip unless a carry or a lapse of proofs lies between.
	HeadersInProof = 8
	// HeadersAtOnce is about 90 KB.
	HeadersAtOnce = 256
	mostWalks     = 64
)

// walks keeps the checked ancestors of each tip, so that all the payments of a carry share one download.
// They are kept by tip, since a batch that one fork holds may be missing from the next.
type walks struct {
	mu    sync.Mutex
	byTip map[chain.BatchRef]*walk
}

type walk struct {
	// turn is held while the walk is read or extended.
	turn chan struct{}
	// ids are of the tip and its ancestors, newest first.
	ids    []chain.Hash
	length atomic.Int64
}

func (ws *walks) from(tip chain.BatchRef) *walk {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.byTip[tip] == nil {
		if len(ws.byTip) == mostWalks { // the shortest is the cheapest to fetch again
			delete(ws.byTip, slices.MinFunc(slices.Collect(maps.Keys(ws.byTip)), func(a, b chain.BatchRef) int {
				return cmp.Compare(ws.byTip[a].length.Load(), ws.byTip[b].length.Load())
			}))
		}
		ws.byTip[tip] = &walk{turn: make(chan struct{}, 1), ids: []chain.Hash{tip.ID}}
	}
	return ws.byTip[tip]
}
