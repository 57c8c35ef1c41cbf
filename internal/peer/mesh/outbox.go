package mesh

import (
	"net"
	"slices"
	"sync"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
)

// A stream's queue takes messages until it holds this many bytes, so one of any size fits.
var queueBytes = [streams]int{urgent: 8 << 20, wire.ForBlock: 16 << 20, wire.ForLater: 8 << 20, bulk: 32 << 20}

// allBulkBytes bounds the bulk queues together. Past it a link gets one message at a time.
const allBulkBytes = 128 << 20

// bulkTurn is how often a write takes bulk ahead of other data, so that no flow of that can starve a peer that is catching up.
const bulkTurn = 8

// sparingFor is how long a queue in which a message has gone stale takes such messages only while it is empty.
// Their receiver's link is too slow for them, and needs its room for the block.
const sparingFor = 10 * time.Second

// An outbox holds what a link has yet to send.
type outbox struct {
	filled chan struct{}

	mu     sync.Mutex
	queues [streams]queue
	shut   bool
}

type queue struct {
	parcels []*parcel
	head    int
	bytes   int
	// sending is what was last taken, which may be far from written.
	sending      answer
	sparingUntil time.Time
}

// holds reports that a peer has asked again for what is still waiting here. On a slow link the copies would crowd out all else.
func (q *queue) holds(a answer) bool {
	return a != answer{} && (a == q.sending || slices.ContainsFunc(q.parcels[q.head:], func(p *parcel) bool { return p.answer == a }))
}

// enqueue is called with the mesh's lock held.
func (l *link) enqueue(p *parcel) {
	o := &l.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	q := &o.queues[p.stream]
	if q.holds(p.answer) || (q.bytes > 0 && !p.staleAt.IsZero() && time.Now().Before(q.sparingUntil)) {
		return
	}
	crowded := p.stream == bulk && q.bytes > 0 && l.mesh.bulkQueued.Load() >= allBulkBytes
	if o.shut || q.bytes >= queueBytes[p.stream] || crowded {
		l.mesh.counters.overflowed.Add(1)
		return
	}
	q.parcels = append(q.parcels, p)
	l.charge(p.stream, p.weight)
	l.mesh.wakeWriter(l)
}

func (l *link) dequeue(s stream) *parcel {
	l.outbox.mu.Lock()
	defer l.outbox.mu.Unlock()
	q := &l.outbox.queues[s]
	if q.head == len(q.parcels) {
		q.sending = answer{}
		return nil
	}
	p := q.parcels[q.head]
	q.parcels[q.head], q.sending = nil, p.answer
	q.head++
	if 2*q.head >= len(q.parcels) {
		waiting := copy(q.parcels, q.parcels[q.head:])
		clear(q.parcels[waiting:])
		q.parcels, q.head = q.parcels[:waiting], 0
	}
	l.charge(s, -p.weight)
	return p
}

func (l *link) spare(s stream) {
	l.outbox.mu.Lock()
	defer l.outbox.mu.Unlock()
	l.outbox.queues[s].sparingUntil = time.Now().Add(sparingFor)
}

// charge counts bytes against a stream's limits. The caller holds the outbox's lock.
func (l *link) charge(s stream, bytes int) {
	l.outbox.queues[s].bytes += bytes
	if s == bulk {
		l.mesh.bulkQueued.Add(int64(bytes))
	}
}

func (l *link) shutOutbox() {
	l.outbox.mu.Lock()
	defer l.outbox.mu.Unlock()
	l.charge(bulk, -l.outbox.queues[bulk].bytes)
	l.outbox.queues, l.outbox.shut = [streams]queue{}, true
}

// write empties the outbox until the link fails.
func (l *link) write() error {
	defer l.shutOutbox()
	for {
		select {
		case <-l.outbox.filled:
		case <-l.closed:
			return net.ErrClosed
		}
		if err := l.flush(); err != nil {
			return err
		}
	}
}

// flush packs all that is queued into as few writes as it can, the most urgent messages first in each.
func (l *link) flush() error {
	buffer := lend()
	defer giveBack(buffer)
	var unsent [streams][]byte
	for write := 1; ; write++ {
		record := l.fill(buffer, urgent, &unsent[urgent])
		if write%bulkTurn == 0 {
			record = l.fill(record, bulk, &unsent[bulk])
		}
		for s := urgent + 1; s < streams; s++ {
			record = l.fill(record, s, &unsent[s])
		}
		if len(record) == 0 {
			return nil
		}
		l.socket.records.Store(int32((len(record) + recordSize - 1) / recordSize))
		if _, err := l.conn.Write(record); err != nil {
			return err
		}
		l.ticksUnwritten.Store(0)
	}
}

// fill adds a stream's frames to a write. unsent carries the rest of a message to the next.
func (l *link) fill(record []byte, s stream, unsent *[]byte) []byte {
	for len(record)+headerSize < writeSize {
		if len(*unsent) == 0 {
			p := l.dequeue(s)
			if p == nil {
				break
			}
			if p.isStale() {
				l.spare(s)
				continue
			}
			*unsent = p.bytes()
			if len(*unsent) > l.mesh.longest() {
				l.mesh.config.Log.Error("message too long to send", "peer", l.peer, "bytes", len(*unsent), "limit", l.mesh.longest())
				*unsent = nil
				continue
			}
			if p != ping {
				l.mesh.counters.sent.Add(1)
			}
		}
		record, *unsent = appendFrame(record, s, *unsent)
	}
	return record
}
