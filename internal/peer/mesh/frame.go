package mesh

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"harbor.example/kestrel/chain"
)

// A message travels as one or more frames: two bytes of flags, two of length,
// then that much of its encoding. There are two streams, so that frames of an
// urgent message can pass between those of a bulk one. An empty message is a ping.
const (
	headerSize = 4
	// recordSize is the most that TLS seals, and so sends, at once.
	recordSize = 16 << 10

	flagBulk = 1 << 0
	flagLast = 1 << 1
)

// A stream is urgent or bulk.
type stream int

const (
	urgent stream = iota
	bulk
)

var errMalformed = errors.New("bad message")

// MaxMessage is the most bytes that a message may encode to: a full batch, and
// 4 MiB for whatever else, such as a snapshot piece or a run of certificates.
func MaxMessage(maxBatch int) int { return maxBatch*chain.EntrySize + 4<<20 }

// records lends buffers to links for as long as they are busy.
var records = sync.Pool{New: func() any { return new([recordSize]byte) }}

// appendFrame moves as much of a message as fits into a record that has room for a header.
func appendFrame(record []byte, s stream, message []byte) (grown, rest []byte) {
	n := min(len(message), recordSize-len(record)-headerSize)
	flags := uint16(s) * flagBulk
	if n == len(message) {
		flags |= flagLast
	}
	record = binary.BigEndian.AppendUint16(record, flags)
	record = binary.BigEndian.AppendUint16(record, uint16(n))
	return append(record, message[:n]...), message[n:]
}

// An assembler puts messages together from frames. It holds memory only for
// bytes that have arrived, whatever a peer claims is coming.
type assembler struct {
	from    io.Reader
	limit   int
	header  [headerSize]byte
	partial [2][]byte
}

// holding returns the bytes of the messages that have begun and not ended.
func (a *assembler) holding() int { return len(a.partial[urgent]) + len(a.partial[bulk]) }

// next reads one frame. If that ends a message it calls deliver, which must not keep the bytes.
func (a *assembler) next(deliver func(message []byte) error) error {
	if _, err := io.ReadFull(a.from, a.header[:]); err != nil {
		return err
	}
	flags, n := binary.BigEndian.Uint16(a.header[:]), int(binary.BigEndian.Uint16(a.header[2:]))
	partial := &a.partial[flags&flagBulk]
	switch {
	case flags > flagBulk|flagLast || n > recordSize:
		return fmt.Errorf("%w: frame header %x", errMalformed, a.header)
	case len(*partial)+n > a.limit:
		return fmt.Errorf("%w: longer than the limit of %d bytes", errMalformed, a.limit)
	}
	record := records.Get().(*[recordSize]byte)
	defer records.Put(record)
	message := record[:n]
	if _, err := io.ReadFull(a.from, message); err != nil {
		return err
	}
	if flags&flagLast == 0 {
		*partial = appendDoubling(*partial, message)
		return nil
	}
	if len(*partial) > 0 {
		message, *partial = append(*partial, message...), nil
	}
	if len(message) == 0 {
		return nil
	}
	return deliver(message)
}

// appendDoubling copies a long message twice in all, where append's gentler growth would five times.
func appendDoubling(whole, part []byte) []byte {
	if need := len(whole) + len(part); need > cap(whole) {
		whole = append(make([]byte, 0, 2*need), whole...)
	}
	return append(whole, part...)
}
