package archive

import (
	"context"
	"fmt"
	"sync"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// confirm shows that an entry's block is anchored, though a thief may have its key. For a block
// in a gap of its log, the anchor vouches for the first after the gap, so the headers must lead there.
func (w *Writer) confirm(ctx context.Context, source Source, e *anchor.Entry, slack time.Duration) error {
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	vouched, err := w.cfg.Confirm(asking, e)
	if err != nil {
		return err
	}
	for vouched = w.milestones.nearest(e.Proof.Height, vouched); vouched.Height > e.Proof.Height; {
		from := max(e.Proof.Height, vouched.Height-min(vouched.Height, PageBlocks))
		blocks, err := blocksLeadingTo(ctx, source, vouched, from, slack)
		if err != nil {
			return err
		} else if blocks[0].Height > from {
			return fmt.Errorf("its block %d is %w, and it does not show the way from there to block %d", e.Proof.Height, anchor.ErrRetired, vouched.Height)
		}
		if vouched = blocks[0]; from > e.Proof.Height {
			w.milestones.add(vouched)
		}
	}
	if vouched != *e.Proof {
		return fmt.Errorf("its block %d is %w, and the anchor does not know it", e.Proof.Height, anchor.ErrRetired)
	}
	return nil
}

// milestones are anchored blocks, a page apart, so that a gap's headers are not read again for each stretch in it.
type milestones struct {
	mu     sync.Mutex
	blocks []chain.Header
}

func (m *milestones) add(block chain.Header) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.blocks = append(m.blocks, block)
}

// nearest returns the lowest that lies between a height and a block, or else that block.
func (m *milestones) nearest(height chain.Height, top chain.Header) chain.Header {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, block := range m.blocks {
		if height <= block.Height && block.Height < top.Height {
			top = block
		}
	}
	return top
}
