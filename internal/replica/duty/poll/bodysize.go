package poll

import (
	"errors"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor/remote"
)

const (
	// entryBytes is a little over a proof's size in CBOR.
	entryBytes   = 512
	leastEntries = 16
	firstBody    = 32 << 10
	// quickHandBack leaves a body of twice the size far within the anchor's patience.
	quickHandBack = 2 * time.Second
)

// A BodySize finds how much one request can take through the link and any proxy. It doubles until a request fails, and then only falls.
type BodySize struct {
	bytes  int
	capped bool
}

// FirstBodySize returns the size to begin with.
func FirstBodySize() BodySize { return BodySize{bytes: firstBody} }

// Bytes returns how many a request may have.
func (b *BodySize) Bytes() int { return b.bytes }

// Entries returns how many a page may have.
func (b *BodySize) Entries() int { return max(b.bytes/entryBytes, leastEntries) }

// Learn takes the outcome of a request.
func (b *BodySize) Learn(took time.Duration, err error) {
	_, refused := errors.AsType[*api.Error](err)
	switch {
	case err != nil && !refused:
		b.bytes, b.capped = max(b.bytes/2, entryBytes/2), true
	case err == nil && took < quickHandBack && !b.capped:
		b.bytes = min(2*b.bytes, remote.MaxPage*entryBytes)
	}
}
