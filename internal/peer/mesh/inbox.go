package mesh

import (
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// A link stops reading once this much of its input is waiting, and TCP pushes
// back on the peer. So each Drain holds a bounded share from any one peer.
const (
	shareMessages = 64
	shareBytes    = 1 << 20
)

// restAfterDrain lets messages for later blocks gather, since each wake-up costs the loop a whole step.
const restAfterDrain = 5 * time.Millisecond

// arrivingEvery is how often a link tells of a long message that is arriving.
const arrivingEvery = 100 * time.Millisecond

// A Kind says what an Event reports.
type Kind uint8

// For each peer, Up and Down alternate, and messages come only between the two.
const (
	Up Kind = iota + 1
	Down
	Received
	Arriving
)

// An Event is news of one peer. Message is set if Kind is Received. Arriving tells of so many Bytes in frames that have ended no message.
type Event struct {
	Kind    Kind
	Peer    chain.Key
	Message *wire.Message
	Bytes   int
	// Silent says that a link went Down because nothing came over it.
	Silent bool
}

type inbox struct {
	ready chan struct{}

	mu            sync.Mutex
	events, spare []Event
	// senders are the links with input among events.
	senders []*link
	// restUntil is when a message for later blocks may next wake the loop. alarm is set if one is waiting for that.
	restUntil time.Time
	alarm     *time.Timer
}

// A share is what one link has waiting. The inbox's lock guards it.
type share struct {
	messages, bytes int
	down            bool
	drained         chan struct{}
}

func (s *share) full() bool { return s.messages >= shareMessages || s.bytes >= shareBytes }

// Ready receives when there may be events to Drain.
func (m *Mesh) Ready() <-chan struct{} { return m.inbox.ready }

// Drain hands over the events that are waiting, in order. Only one goroutine may call it.
func (m *Mesh) Drain(handle func(Event)) {
	in := &m.inbox
	in.mu.Lock()
	events := in.events
	in.events, in.spare = in.spare, events[:0]
	for _, l := range in.senders {
		if l.share.full() {
			signal(l.share.drained)
		}
		l.share.messages, l.share.bytes = 0, 0
	}
	clear(in.senders)
	in.senders = in.senders[:0]
	if in.alarm != nil {
		in.alarm.Stop()
	}
	in.restUntil, in.alarm = time.Now().Add(restAfterDrain), nil
	in.mu.Unlock()

	for _, e := range events {
		handle(e)
	}
	clear(events)
}

func (in *inbox) announce(l *link, kind Kind) {
	in.mu.Lock()
	l.share.down = kind == Down
	in.events = append(in.events, Event{Kind: kind, Peer: l.peer, Silent: kind == Down && l.ticksUnheard.Load() > silentTicks})
	in.mu.Unlock()
	signal(in.ready)
}

func (in *inbox) arriving(l *link, bytes int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !l.share.down {
		in.events = append(in.events, Event{Kind: Arriving, Peer: l.peer, Bytes: bytes})
		in.wakeAfterRest()
	}
}

// put adds a message, and reports whether the link has now used up its share.
func (in *inbox) put(l *link, message *wire.Message, size int) (full bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if l.share.down {
		return false
	}
	if l.share.messages == 0 {
		in.senders = append(in.senders, l)
	}
	l.share.messages++
	l.share.bytes += size
	in.events = append(in.events, Event{Kind: Received, Peer: l.peer, Message: message})
	if message.Priority() == wire.ForLater && !l.share.full() {
		in.wakeAfterRest()
	} else {
		signal(in.ready)
	}
	return l.share.full()
}

// wakeAfterRest is called with the inbox's lock held.
func (in *inbox) wakeAfterRest() {
	switch rest := time.Until(in.restUntil); {
	case rest <= 0:
		signal(in.ready)
	case in.alarm == nil:
		in.alarm = time.AfterFunc(rest, func() { signal(in.ready) })
	}
}

// read feeds the inbox until the link fails.
func (l *link) read() error {
	frames, deliver := assembler{from: l.conn, limit: l.mesh.longest}, l.deliver
	var told time.Time
	for {
		if err := frames.next(deliver); errors.Is(err, io.EOF) {
			return errHungUp
		} else if err != nil {
			return err
		}
		l.ticksUnheard.Store(0)
		l.unfinished.Store(int64(frames.holding()))
		if frames.arrived > 0 && time.Since(told) >= arrivingEvery {
			l.mesh.inbox.arriving(l, frames.arrived)
			frames.arrived, told = 0, time.Now()
		}
	}
}

func (l *link) deliver(encoded []byte) error {
	message, size, err := decode(encoded)
	if err != nil {
		return err
	}
	l.mesh.counters.received.Add(1)
	if !l.mesh.inbox.put(l, message, size) {
		return nil
	}
	l.paused.Store(true)
	defer l.paused.Store(false)
	select {
	case <-l.share.drained:
		return nil
	case <-l.closed:
		return net.ErrClosed
	}
}
