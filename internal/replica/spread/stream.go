package spread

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

// Forwarded is the side of the pool that holds payments for this node's own proposal.
type Forwarded interface {
	Len() (own, offered int)
	Unchecked() int
	Check(most int)
	Stream(slot uint64, least, most int) []byte
}

// A Streamer is a coming proposer's work ahead of its turn. It checks forwarded
// payments and sends them on in parts, so that once it proposes, the other
// validators have already received and verified nearly the whole batch.
type Streamer struct {
	Config
	key     chain.Signer
	pool    Forwarded
	planner func() Planner
	busy    bool
	turn    streamTurn
}

type streamTurn struct {
	slot   uint64
	sentAt chain.Time
	// closed says that no more parts go out, and built that no more is checked either.
	closed, built bool
	sent          Streamed
}

// Streamed is the parts that went out ahead of one proposal.
type Streamed struct {
	layouts  []shard.Layout
	payments [][]byte
	count    int
}

// Len returns the number of parts.
func (s Streamed) Len() int { return len(s.layouts) }

// NewStreamer calls planner for the relays of each part.
func NewStreamer(cfg Config, key chain.Signer, pool Forwarded, planner func() Planner) *Streamer {
	return &Streamer{Config: cfg, key: key, pool: pool, planner: planner}
}

// A StreamJob checks payments, and may cut a part from them.
type StreamJob func() (done func() (toRelays []Send, toAll *wire.Message))

// Next returns the next work for this node's turn at a height, or nil. The job runs off the loop, and what it returns on it.
func (s *Streamer) Next(height chain.Height) StreamJob {
	if s.busy {
		return nil
	}
	t, slot, maxBatch := &s.turn, s.slot(s.Self, height), s.Genesis.MaxBatch
	if t.slot != slot {
		*t = streamTurn{slot: slot, closed: !slices.Contains(s.Turns.Streamers(height), s.Self)}
	}
	if t.built {
		return nil
	}
	_, offered := s.pool.Len()
	unchecked := s.pool.Unchecked()
	least, room := (maxBatch+maxParts-1)/maxParts, maxBatch-t.sent.count
	sending := !t.closed && min(room, offered-t.sent.count) >= least && (unchecked > checkAtMost || s.Clock.Every(&t.sentAt, streamEvery))
	if !sending && unchecked < checkAtOnce {
		return nil
	}
	s.busy = true
	var planner Planner
	if sending {
		planner = s.planner()
	}
	return func() func() ([]Send, *wire.Message) {
		s.pool.Check(checkAtMost)
		var payments []byte
		var plan Plan
		announced := &wire.Part{Streamer: s.Self, Height: height}
		if sending {
			payments = s.pool.Stream(slot, least, room)
		}
		if len(payments) > 0 {
			plan = planner.cut(payments, partBytesPerRelay(len(planner.Relays)))
			announced.Shards = plan.layout
			announced.Signature = s.key.Sign(announced.Claim(s.ChainID).Digest)
		}
		return func() ([]Send, *wire.Message) { return s.finish(announced, payments, plan) }
	}
}

func (s *Streamer) finish(announced *wire.Part, payments []byte, plan Plan) (toRelays []Send, toAll *wire.Message) {
	s.busy = false
	if len(payments) == 0 || s.turn.closed {
		return nil, nil
	}
	sent := &s.turn.sent
	sent.layouts, sent.payments = append(sent.layouts, plan.layout), append(sent.payments, payments)
	sent.count += len(payments) / chain.PaymentSize
	if toRelays, toAll = plan.Messages(wire.Message{Part: announced}); toAll.Shard == nil {
		return toRelays, nil
	}
	return toRelays, toAll
}

// Close sends no more parts for the present height. It returns those that were sent, and how many more payments to check for the batch.
func (s *Streamer) Close() (sent Streamed, lastCheck int) {
	slot := s.slot(s.Self, s.Turns.Present().Height)
	if s.turn.slot == slot {
		sent = s.turn.sent
	}
	s.turn = streamTurn{slot: slot, closed: true, built: true}
	switch {
	case sent.Len() == 0:
		return sent, 4 * checkAtMost // there was no time to stream, and a backlog still needs a useful batch
	case s.Behind():
		return sent, 0 // the next proposer will stream the rest
	}
	return sent, checkAtMost
}

// Busy reports that a job is running.
func (s *Streamer) Busy() bool { return s.busy }

// Behind reports that proposing now would leave out much that is not yet checked.
func (s *Streamer) Behind() bool { return s.pool.Unchecked() > checkAtMost }
