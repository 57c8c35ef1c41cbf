package replica

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// checkAtOnce is enough signatures for a batch check to pay, and few enough to leave to the last moment.
	checkAtOnce = 256
	// checkAtMost is checked between parts, so that voters verify one while the streamer verifies the next.
	checkAtMost = 4096
	streamEvery = 60 * time.Millisecond
	// maxParts is the most that a full batch is streamed in, which sets a part's least size.
	maxParts = 32
)

// stream is a coming proposer's work ahead of its turn. It checks forwarded
// payments and sends them on in parts, so that once it proposes, the other
// validators have already received and verified nearly the whole batch.
type stream struct {
	busy   bool
	sentAt chain.Time
	// The rest is for one slot.
	slot uint64
	// closed says that no more parts go out, and built that no more is checked either.
	closed, built bool
	layouts       []shard.Layout
	payments      [][]byte
	count         int
}

func (r *Replica) streamParts(number chain.Height) {
	s, maxBatch := &r.stream, r.cfg.Genesis.MaxBatch
	// It can't propose without the batch before, so that one's signatures come first.
	if s.busy || r.checkingNeededPart() {
		return
	}
	slot := r.slotOf(r.self, number)
	if s.slot != slot {
		*s = stream{slot: slot, closed: !slices.Contains(r.streamers(number), r.self)}
	}
	if s.built {
		return
	}
	_, offered := r.cfg.Pool.Len()
	unchecked := r.cfg.Pool.Unchecked()
	least, room := (maxBatch+maxParts-1)/maxParts, maxBatch-s.count
	sending := !s.closed && min(room, offered-s.count) >= least && (unchecked > checkAtMost || r.every(&s.sentAt, streamEvery))
	if !sending && unchecked < checkAtOnce {
		return
	}
	s.busy = true
	var relays []chain.Validator
	if sending {
		relays = r.liveRelays()
	}
	var payments []byte
	var planned spread
	announced := &wire.Part{Streamer: r.self, Height: number}
	r.run(Parallel, "stream a part", func() error {
		r.cfg.Pool.Check(checkAtMost)
		if sending {
			payments = r.cfg.Pool.Stream(slot, least, room)
		}
		if len(payments) > 0 {
			planned = r.planSpread(payments, relays, partBytesPerRelay(len(relays)))
			announced.Shards = planned.layout
			announced.Signature = r.cfg.Key.Sign(announced.Claim(r.chainID).Digest)
		}
		return nil
	}, func() {
		s.busy = false
		if len(payments) == 0 || s.closed {
			return
		}
		s.layouts, s.payments = append(s.layouts, planned.layout), append(s.payments, payments)
		s.count += len(payments) / chain.PaymentSize
		if m := r.sendShards(wire.Message{Part: announced}, planned); m.Shard != nil {
			r.cfg.Env.Broadcast(m)
		}
	})
}

// closeStream returns the parts that were sent for this height, and sends no more.
func (r *Replica) closeStream() ([]shard.Layout, [][]byte) {
	s, slot := &r.stream, r.slotOf(r.self, r.height.number)
	layouts, payments := s.layouts, s.payments
	if s.slot != slot {
		layouts, payments = nil, nil
	}
	*s = stream{busy: s.busy, slot: slot, closed: true, built: true}
	return layouts, payments
}

// streamBehind reports that proposing now would leave out much that is not yet checked.
func (r *Replica) streamBehind() bool { return r.cfg.Pool.Unchecked() > checkAtMost }
