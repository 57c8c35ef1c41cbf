package history

import (
	"encoding/binary"
	"fmt"
	"strings"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
)

// The anchor signs only the tip of a carry. So a wallet whose payment was committed before a reset needs the headers
// from that tip down to its batch, however long it has been away. Files of this name keep them for good, twice.
// They need no checksum, since a header is looked up by its hash.
const carriedPrefix = "carried-"

func (h *History) loadCarried() error {
	h.carried = map[chain.Hash]chain.BatchHeader{}
	names, err := h.dir.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		if !strings.HasPrefix(name, carriedPrefix) {
			continue
		}
		file, err := disk.ReadAll(h.dir, name)
		if err != nil && !disk.IsUnreadable(err) {
			return err
		}
		headers := make([]chain.BatchHeader, len(file)/binary.Size(chain.BatchHeader{}))
		if _, err := binary.Decode(file, binary.BigEndian, headers); err != nil {
			return fmt.Errorf("read %s: %w", name, err)
		}
		for _, header := range headers {
			h.carried[header.ID()] = header
		}
	}
	return nil
}

// keepCarried saves the headers that a newly anchored block adds, if a carry may be among them.
func (w *Writer) keepCarried(anchored *chain.Header) error {
	before := w.line.block(w.line.final)
	if anchored.Fork == before.fork && (before.header == nil || !before.header.Carrying) {
		return nil
	}
	var headers []chain.BatchHeader
	for at := anchored.Tip; at.Seq > before.tip.Seq; {
		header, kept := w.store.BatchHeader(at.ID)
		if !kept {
			break
		}
		headers, at = append(headers, header), header.ParentRef()
	}
	if headers == nil {
		return nil
	}
	w.mu.Lock()
	for _, header := range headers {
		w.carried[header.ID()] = header
	}
	w.mu.Unlock()
	file, err := binary.Append(nil, binary.BigEndian, headers)
	if err != nil {
		return err
	}
	return disk.UnlessFull(disk.ReplaceTwice(w.dir, fmt.Sprint(carriedPrefix, anchored.Tip.Seq), file))
}

// CarriedHeader returns the header of a batch that was anchored with a carry, even if it has been pruned.
func (h *History) CarriedHeader(id chain.Hash) (chain.BatchHeader, bool) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	header, kept := h.carried[id]
	return header, kept
}
