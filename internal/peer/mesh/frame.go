package mesh

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// A message travels as one or more frames: two bytes of flags, two of length,
// then that much of its encoding. Each priority has a stream, so that frames of an
// urgent message can pass between those of any other. An empty message is a ping.
const (
	headerSize = 4
	// recordSize is the most that TLS seals at once.
	recordSize = 16 << 10
	// writeSize is the most that goes to the kernel at once. It fits one packet of the largest kind.
	writeSize  = 56 << 10
	bufferSize = 64 << 10

	flagLast    = 1 << 1
	streamFlags = 1<<0 | 1<<2
)

type stream = wire.Priority

const (
	urgent  = wire.Urgent
	bulk    = wire.Bulk
	streams = wire.Priorities
)

var flagsOf = [streams]uint16{wire.Urgent: 0, wire.Bulk: 1, wire.ForBlock: 4, wire.ForLater: 5}

var errMalformed = errors.New("bad message")

// MaxMessage is the most bytes that a message may encode to: a full batch with its transactions' bytes, and
// 4 MiB for whatever else, such as a snapshot piece or a run of certificates.
func MaxMessage(maxBatch int) int { return chain.MostContent(maxBatch) + 4<<20 }

// AllowBatches sets the largest message by a new limit on batches, on the open links too.
func (m *Mesh) AllowBatches(payments int) { m.maxMessage.Store(int64(MaxMessage(payments))) }

func (m *Mesh) longest() int { return int(m.maxMessage.Load()) }

// buffers are lent to links for as long as they are busy. Each pool's are twice as large as the last's, up to the size of a full run.
var buffers [6]sync.Pool

func lend() []byte { return lendFor(bufferSize) }

func poolFor(size int) int { return bits.Len(uint(size-1) / bufferSize) }

// lendFor returns an empty buffer with room for size bytes, and under twice that if it is not of the smallest kind.
func lendFor(size int) []byte {
	pool := poolFor(size)
	if pool < len(buffers) {
		if start, ok := buffers[pool].Get().(*byte); ok {
			return unsafe.Slice(start, bufferSize<<pool)[:0]
		}
	}
	return make([]byte, 0, bufferSize<<pool)
}

func giveBack(buffer []byte) {
	if pool := poolFor(cap(buffer)); pool < len(buffers) && cap(buffer) == bufferSize<<pool {
		buffers[pool].Put(unsafe.SliceData(buffer)) // a slice would cost an allocation
	}
}

// appendFrame moves as much of a message as fits into a write that has room for a header.
func appendFrame(record []byte, s stream, message []byte) (grown, rest []byte) {
	n := min(len(message), min(recordSize, writeSize-len(record))-headerSize)
	flags := flagsOf[s]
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
	limit   func() int
	header  [headerSize]byte
	partial [streams][]byte
	// arrived counts the bytes of frames that ended no message.
	arrived int
}

// holding returns the bytes of the messages that have begun and not ended.
func (a *assembler) holding() (bytes int) {
	for _, partial := range a.partial {
		bytes += len(partial)
	}
	return bytes
}

// next reads one frame. If that ends a message it calls deliver, which must not keep the bytes.
func (a *assembler) next(deliver func(message []byte) error) error {
	if _, err := io.ReadFull(a.from, a.header[:]); err != nil {
		return err
	}
	flags, n := binary.BigEndian.Uint16(a.header[:]), int(binary.BigEndian.Uint16(a.header[2:]))
	partial := &a.partial[slices.Index(flagsOf[:], flags&streamFlags)]
	switch limit := a.limit(); {
	case flags > streamFlags|flagLast || n > recordSize:
		return fmt.Errorf("%w: frame header %x", errMalformed, a.header)
	case a.holding()+n > 2*limit || len(*partial)+n > limit:
		return fmt.Errorf("%w: longer than the limit of %d bytes", errMalformed, limit)
	}
	if *partial == nil {
		*partial = lend()
	}
	// Doubling copies a long message twice in all, where append's gentler growth would five times.
	end := len(*partial) + n
	if end > cap(*partial) {
		outgrown := *partial
		*partial = append(lendFor(end), outgrown...)
		giveBack(outgrown)
	}
	if _, err := io.ReadFull(a.from, (*partial)[end-n:end]); err != nil {
		return err
	}
	*partial = (*partial)[:end]
	if flags&flagLast == 0 {
		a.arrived += n
		return nil
	}
	message := *partial
	*partial = nil
	defer giveBack(message)
	if len(message) == 0 {
		return nil
	}
	return deliver(message)
}
