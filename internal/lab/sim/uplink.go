package sim

import (
	"time"

	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/wire"
)

// packetBytes is what TCP, TLS and a frame add to a message.
const packetBytes = 100

const frameBytes = 16 << 10

// An uplink carries all that a process sends, at the plan's rate and the most urgent first.
type uplink struct {
	queues [wire.Priorities][]parcel
	// credit is what may still leave in this millisecond. While draining, the next one is scheduled.
	credit   int
	draining bool
	// sent counts the bytes so far.
	sent int
}

type parcel struct {
	// framed is what has left of its next frame.
	unsent, framed int
	// frame is called with the bytes of each frame but the last, and left after that one.
	frame func(bytes int)
	left  func()
}

// measured is the last message whose size was needed. It is often sent to all.
type measured struct {
	message *wire.Message
	size    int
}

// sizeOf returns 0 unless the plan has a cost for bytes, since encoding is slow.
func (w *world) sizeOf(m *wire.Message) int {
	if w.plan.kilobyteTime == 0 && w.plan.uplinkRate == 0 {
		return 0
	}
	if w.measured.message != m {
		w.measured = measured{m, len(codec.Encode(m)) + packetBytes}
	}
	return w.measured.size
}

// upload calls left once a message is on its way.
func (p *process) upload(priority wire.Priority, size int, frame func(bytes int), left func()) {
	u := &p.uplink
	u.sent += size
	if p.w.plan.uplinkRate == 0 {
		left()
		return
	}
	u.queues[priority] = append(u.queues[priority], parcel{unsent: size, frame: frame, left: left})
	if u.draining {
		u.spend()
	} else {
		p.drainUplink()
	}
}

func (p *process) drainUplink() {
	u := &p.uplink
	whole := max(p.w.plan.uplinkRate/1000, 1)
	u.credit = whole
	u.spend()
	u.draining = u.credit < whole && p.alive()
	if u.draining {
		p.w.after(time.Millisecond, p.drainUplink)
	}
}

func (u *uplink) spend() {
	for priority := range u.queues {
		for queue := &u.queues[priority]; len(*queue) > 0 && u.credit > 0; {
			first := &(*queue)[0]
			spent := min(first.unsent, u.credit)
			first.unsent -= spent
			u.credit -= spent
			if first.unsent == 0 {
				first.left()
				*first = parcel{}
				*queue = (*queue)[1:]
			} else if first.framed += spent; first.framed >= frameBytes {
				first.frame(first.framed)
				first.framed = 0
			}
		}
	}
}
