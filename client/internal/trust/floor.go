package trust

import (
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
)

// proven is the floor that follows from the proofs which a client has checked.
type proven struct {
	mu    sync.Mutex
	floor nodes.Floor
}

func (p *proven) note(block *chain.Header, anchored bool) {
	var final chain.Height
	if anchored {
		final = block.Height
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.floor.Raise(nodes.Position{Fork: block.Fork, Height: block.Height}, final)
}

func (p *proven) now() nodes.Floor {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.floor
}
