package spread

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// checkAtOnce is enough forwarded payments for a batch check to pay, and few enough to leave to the last moment.
	checkAtOnce = 256
	// checkAtMost is checked at a time, so that voters verify one part while the proposer verifies the next.
	checkAtMost = 4096
	// A batch spells out leastSpelled payments, or twice what recent ones did. After a stall, every node's
	// backlog comes to one proposer, and it is sooner sent in runs than through that one's link.
	leastSpelled = 4096
	// A part has leastPart payments or a 32nd of a batch, and comes streamEvery after the last unless there are more than a
	// part takes. That is mostPart, or a 16th of a batch, so that voters execute one while the proposer picks the next.
	leastPart   = 2048
	mostPart    = 1 << 15
	streamEvery = 100 * time.Millisecond
)

// A Streamer is a proposer's work ahead of its proposal. It checks forwarded payments. Once the batch before has
// committed, it picks from them and from the runs, and sends each step as a part. Then it drafts the batch from its
// own parts just as the voters do, and at the same time, so that they all have the batch when it has.
type Streamer struct {
	Config
	receiver *Receiver
	busy     bool
	turn     streamTurn
}

type streamTurn struct {
	at      chain.Position
	picking *pool.Turn
	sentAt  chain.Time
	// taken and checked are the runs' and the pool's counts when the last part was picked.
	taken, checked int
	// more says that runs were left unread, full that the batch has no more room, and closed that the last part has been begun.
	more, full, closed bool
	layouts            []shard.Layout
}

// A Batch is what a proposer is about to build.
type Batch struct {
	Parent chain.BatchRef
	// Time is when it is due, or the present if that is later.
	Time  chain.Time
	Limit int
}

// NewStreamer returns a Streamer that hands its parts to the node's own receiver too.
func NewStreamer(receiver *Receiver) *Streamer {
	return &Streamer{Config: receiver.Config, receiver: receiver}
}

// NextCheck returns a job that verifies forwarded payments for this node's turn at a height, or nil.
func (s *Streamer) NextCheck(height chain.Height) Job {
	if t := s.present(); s.busy || s.Pool.Unchecked() < checkAtOnce || (t.closed && t.at.Height == height) {
		return nil
	}
	s.busy = true
	return func() func() {
		s.Pool.Check(checkAtMost)
		return func() { s.busy = false }
	}
}

func (s *Streamer) present() *streamTurn {
	if at := s.Turns.Present(); s.turn.at != at {
		s.turn = streamTurn{at: at}
	}
	return &s.turn
}

// Streams reports that the present batch is to go in parts. A small one with nothing from runs is sent whole.
func (s *Streamer) Streams() bool {
	return s.present().picking != nil || s.Pool.HasRuns() || s.Pool.Checked()+s.Pool.Unchecked() >= s.leastPart()
}

func (s *Streamer) leastPart() int { return min(leastPart, (s.Genesis.MaxBatch+maxParts-1)/maxParts) }

// NextPart returns a job that picks and cuts a part, if enough is new. The ledger's head must be at the parent.
func (s *Streamer) NextPart(batch Batch, planner func() Planner) SendJob {
	t := s.present()
	if s.busy || t.closed || t.full || len(t.layouts) >= maxParts-1 || !s.Streams() || s.outrunsLedger() {
		return nil
	}
	fresh := s.fresh()
	// A part just before the last would only hold that up.
	nearlyDue := batch.Time.Sub(s.Clock.Now()) < streamEvery/2 && !s.Behind()
	if !s.Backlogged() && (fresh < s.leastPart() || nearlyDue || !s.Clock.Reached(t.sentAt.Add(streamEvery))) {
		return nil
	}
	return s.cut(batch, planner(), false)
}

// outrunsLedger reports that this node has yet to execute two of its own parts. Waiting for
// them keeps a batch to what a node can execute in its turn, however large the backlog.
func (s *Streamer) outrunsLedger() bool {
	t := s.present()
	own := s.receiver.streamAt(t.at)
	return own != nil && len(t.layouts)-own.next >= 2
}

// fresh is about how many checked payments the turn has not read.
func (s *Streamer) fresh() int {
	t := s.present()
	if t.picking == nil {
		return s.Pool.InRuns() + s.Pool.Checked()
	}
	return (s.receiver.runs.taken-t.taken)/usualBytes + s.Pool.Checked() - t.checked
}

func (s *Streamer) mostPart() int { return max(mostPart, s.Genesis.MaxBatch/16) }

// mostSpelled is how many forwarded payments the next batch takes.
func (r *Runs) mostSpelled() int { return max(leastSpelled, 2*r.unspread) }

// Backlogged reports that more waits than a part takes. In one last part, the proposer would pick it all before any voter began.
func (s *Streamer) Backlogged() bool {
	t := s.present()
	return !t.full && len(t.layouts) < maxParts-1 && (t.more || s.fresh() > s.mostPart())
}

// LastPart returns the job that ends the batch, which is dated batch.Time.
func (s *Streamer) LastPart(batch Batch, planner Planner) SendJob {
	s.present().closed = true
	return s.cut(batch, planner, true)
}

func (s *Streamer) cut(batch Batch, planner Planner, last bool) SendJob {
	t, runs := s.present(), s.receiver.runs
	s.busy, t.sentAt, t.taken = true, s.Clock.Now(), runs.taken
	at, index, picking, known := t.at, uint32(len(t.layouts)), t.picking, runs.knownAccounts()
	most, expected, lastCheck := s.mostPart(), s.tipCount(), s.LastCheck()
	spelled := runs.mostSpelled()
	return func() func() Outgoing {
		if picking == nil {
			picking = s.Pool.BeginTurn(Slot(at.Fork, at.Height, s.Self)+uint64(at.Round)<<32, batch.Time, batch.Limit, expected, spelled)
		}
		s.Pool.Check(lastCheck)
		checked := s.Pool.Checked()
		picks, more, full := picking.Next(most, last)
		step := s.describe(picks, known)
		step.Parent, step.Time, step.Last = batch.Parent, batch.Time, last
		plan := planner.part(step.Encode())
		announced := &wire.Part{Streamer: s.Self, Fork: at.Fork, Height: at.Height, Round: at.Round, Index: index, Shards: plan.layout}
		announced.Signature = s.Key.Sign(announced.Claim(s.ChainID).Digest)
		return func() Outgoing {
			if s.busy = false; s.present().at != at {
				return Outgoing{}
			}
			if t.picking, t.checked, t.more, t.full = picking, checked, more, full; picks.Len() == 0 && !last {
				return Outgoing{}
			}
			s.Log.Debug("part sent", "at", at, "payments", picks.Len(), "runs", len(picks.Runs), "bytes", plan.layout.Size, "last", last)
			t.layouts = append(t.layouts, plan.layout)
			own := s.receiver.addPart(announced).parts[index]
			own.step, own.picks, own.done = step, picks, true
			for _, pick := range step.Picks {
				if held := runs.byName[pick.Run]; held != nil {
					held.named = true
				}
			}
			return plan.shardsUnder(wire.Message{Part: announced})
		}
	}
}

func (s *Streamer) describe(picks pool.Picks, known int) *pack.Step {
	step := &pack.Step{Picks: make([]pack.Pick, len(picks.Runs))}
	for i, some := range picks.Runs {
		step.Picks[i] = pack.Pick{Run: some.Run.Name, Chosen: some.Chosen}
	}
	if len(picks.Spelled) > 0 {
		step.Spelled, _ = s.Packer.Pack(nil, picks.Spelled, known)
	}
	return step
}

// LastCheck returns how many more forwarded payments to check for a batch that is due.
func (s *Streamer) LastCheck() int {
	switch {
	case len(s.present().layouts) == 0:
		return 4 * checkAtMost // there was no time to stream, and a backlog still needs a useful batch
	case s.Behind():
		return 0 // the next proposer will take the rest
	}
	return checkAtMost
}

// Close sends no more parts in the present round, and returns those that were sent.
func (s *Streamer) Close() Plan {
	t := s.present()
	t.closed, t.picking = true, nil
	return Plan{parts: slices.Clip(t.layouts)}
}

// Busy reports that a job is running.
func (s *Streamer) Busy() bool { return s.busy }

// Behind reports that proposing now would leave out many forwarded payments that are not yet checked.
func (s *Streamer) Behind() bool { return s.Pool.Unchecked() > checkAtMost }

// Unready reports that a batch with room would leave out payments that were here when it was due.
func (s *Streamer) Unready(due chain.Time) bool {
	t := s.present()
	return !t.full && (s.Behind() || s.receiver.runs.uncheckedSince(due))
}
