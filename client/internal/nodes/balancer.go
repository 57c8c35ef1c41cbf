package nodes

import (
	"strings"
	"sync"

	"harbor.example/kestrel/chain"
)

// One URL may lead to several nodes, of which only some keep old blocks.
const (
	// probes is how often a URL is asked again, once, to find out whether it does.
	probes = 24
	// digs is how often one that does is asked again for the node that keeps most.
	digs = 64
	// A balancer may choose a node for each connection, so every few tries take a new one.
	triesPerConnection = 4
)

// depths keeps what each URL's answers have shown of how far back it reaches.
type depths struct {
	mu    sync.Mutex
	nodes map[string]*depth
}

type depth struct {
	lowest, last chain.Height
	// probed says that the URL has had its probes. several shows when the first block falls, which pruning never makes it do.
	probed, several bool
}

// again notes an answer, and reports whether one that pruning has cut short is worth another try.
func (d *depths) again(address string, first chain.Height, cutShort bool, tries int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	node := nodeOf(address)
	if d.nodes[node] == nil {
		d.nodes[node] = &depth{lowest: first}
	}
	h := d.nodes[node]
	h.several = h.several || first < h.last
	h.lowest, h.last = min(h.lowest, first), first
	switch {
	case !cutShort || first <= 1:
		return false
	case !h.probed && tries < probes: // two nodes that have pruned unevenly don't show that there is no third
		return true
	case tries >= digs: // that node has gone, or has pruned too
		h.lowest = first
	}
	h.probed = true
	return h.several && first > h.lowest
}

func nodeOf(address string) string {
	root, _, _ := strings.Cut(address, "/v1/")
	return root
}
