package history

import (
	"errors"
	"fmt"
	"io"
)

// scrubPages is how many pages are checked between two pauses, and so under one hold of the lock.
const scrubPages = 64

// Scrub reads every page that the index has stored by now, and returns an error that wraps ErrDamaged
// if one is bad. It calls pause after every few, and ends with pause's error.
func (h *History) Scrub(pause func() error) error {
	h.mu.RLock()
	first, end, pages := h.index.firstRun, h.index.openRun(), uint32(len(h.index.pages))
	h.mu.RUnlock()
	var buffer []byte
	for run := first; run < end; run++ {
		for page := uint32(0); page < pages; page += scrubPages {
			if err := h.checkPages(run, page, min(page+scrubPages, pages), &buffer); err != nil {
				return err
			}
			if err := pause(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (h *History) checkPages(run, from, to uint32, buffer *[]byte) (err error) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	// The run may have been pruned since the scrub began.
	for page := from; err == nil && page < to && run >= h.index.firstRun; page++ {
		_, err = h.index.files[run-h.index.firstRun].page(page, buffer)
	}
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: %w", err, ErrDamaged)
	}
	return err
}
