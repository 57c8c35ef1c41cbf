package history

import "harbor.example/kestrel/chain"

// HeightOf returns the height of the announced block with a hash, searching the newest first.
func (h *History) HeightOf(hash chain.Hash) (chain.Height, error) {
	// The lock is let go between stretches, so that a long search doesn't hold up the next block.
	const stretch = 4096
	h.mu.RLock()
	top := h.line.height()
	h.mu.RUnlock()
	for ; ; top -= stretch {
		height, more := h.searchBlocks(hash, top, stretch)
		if height != 0 {
			return height, nil
		} else if !more {
			return 0, ErrUnknown
		}
	}
}

func (h *History) searchBlocks(hash chain.Hash, top, count chain.Height) (found chain.Height, more bool) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	bottom := max(h.line.base, top-min(top, count))
	for height := min(top, h.line.height()); height > bottom; height-- {
		if h.line.block(height).hash == hash {
			return height, false
		}
	}
	return 0, bottom > h.line.base
}
