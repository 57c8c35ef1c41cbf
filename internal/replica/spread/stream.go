package spread

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// A part has leastPart payments or a 32nd of a batch, and comes streamEvery after the last unless there are more than
	// a part takes, which is mostPart. Each part costs the proposer a packet to every node, when it can least spare the time.
	leastPart   = 2048
	mostPart    = 1 << 16
	streamEvery = 150 * time.Millisecond
)

// A Streamer is a proposer's work ahead of its proposal. Once the batch before has committed, it names runs and spells
// out offers, and sends each step as a part. Then it drafts the batch from its own parts just as the voters do, and at the
// same time. It names only what it has checked, and no faster than it executes, so a batch is what a node can do in a turn.
type Streamer struct {
	Config
	runs     *Runs
	tray     *Tray
	reach    *reach
	receiver *Receiver
	known    *knownAccounts
	busy     bool
	turn     *streamTurn
	// ahead is the next height's first turn, or one that this node is heir to, once that has been begun.
	ahead *streamTurn
	// fits is what a quorum could execute in a turn, as the round at fitsAt began.
	fits   int
	fitsAt chain.Position
}

type streamTurn struct {
	naming
	// offers lines up what is spelled out.
	offers   *pool.Lineup
	spelling spelling
	sentAt   chain.Time
	// dryAt is the runs' news when the turn last found none to name.
	dryAt uint64
	// closed says that the last part has been begun.
	closed  bool
	layouts []shard.Layout
	lookout lookout
	// proposes is as in its last step.
	proposes bool
	// cutAfter is the batch that was still being voted on when the turn was cut, or zero. givenUp says that nothing came of that.
	cutAfter chain.BatchRef
	givenUp  bool
	// inheritBy is when an heir's round must have begun, or zero.
	inheritBy chain.Time
	// spent says that its parts follow a batch which did not commit, so that its own must go whole.
	spent bool
}

// A Batch is what a proposer is about to build.
type Batch struct {
	Parent chain.BatchRef
	// Time is when it is due, or the present if that is later.
	Time  chain.Time
	Limit int
	// FailedRounds counts those of its height that failed although their proposer was there.
	FailedRounds int
	// ReadyBy, if set, is when it must be ready. A last part adds none of a backlog if that would make it later.
	ReadyBy chain.Time
	// Proposes is as in pack.Step.
	Proposes bool
	// Entered returns the IDs in a parent that the ledger's head has yet to reach. It is for CutAhead, and runs off the loop.
	Entered func() ([]chain.Hash, error)
}

func (s *Streamer) present() *streamTurn {
	if at := s.Turns.Present(); s.turn == nil || s.turn.at != at {
		s.turn = s.begin(at)
	}
	return s.turn
}

// Streams reports that the present batch is to go in parts. A small one with nothing from runs is sent whole.
func (s *Streamer) Streams() bool {
	t := s.present()
	if t.spent {
		return false
	}
	return t.offers != nil || (!s.Pool.Paused() && (len(s.runs.live) > 0 || s.tray.unread(t.at)+s.tray.waiting >= s.leastPart()))
}

func (s *Streamer) leastPart() int { return min(leastPart, (s.maxBatch()+maxParts-1)/maxParts) }

// NextPart returns a job that cuts a part, if enough is new. The ledger's head must be at the parent.
func (s *Streamer) NextPart(batch Batch, planner func() Planner) SendJob {
	t := s.present()
	if s.busy || t.closed || !s.hasRoom() || !s.Streams() {
		return nil
	}
	if t.cancelsDue(false) {
		return s.cut(t, batch, planner, false)
	}
	if s.OutrunsLedger() {
		return nil
	}
	// A part just before the last would only hold that up.
	nearlyDue := batch.Time.Sub(s.Clock.Now()) < streamEvery/2 && !s.behind()
	urgent := t.more || (s.Backlogged() && batch.Time <= s.Clock.Now())
	if !urgent && (s.fresh() < s.leastPart() || nearlyDue || !s.Clock.Reached(t.sentAt.Add(streamEvery))) {
		return nil
	}
	return s.cut(t, batch, planner, false)
}

// hasRoom reports that there may be another part before the last.
func (s *Streamer) hasRoom() bool {
	t := s.present()
	return !t.full && len(t.layouts) < maxParts-1
}

// OutrunsLedger reports that this node has yet to execute two of its own parts.
func (s *Streamer) OutrunsLedger() bool {
	t := s.present()
	own := s.receiver.streamAt(t.at)
	return own != nil && len(t.layouts)-own.next >= 2
}

// fresh is about how many checked payments the turn has not taken.
func (s *Streamer) fresh() int {
	t := s.present()
	if t.dryAt == s.runs.news {
		return s.tray.unread(t.at)
	}
	return s.runs.ready - t.fromRuns + s.tray.unread(t.at)
}

// Backlogged reports that more waits than a part takes.
func (s *Streamer) Backlogged() bool { return s.hasRoom() && s.fresh() > mostPart }

// TimeToEnd is about how long after a last part the batch would be ready, at the pace of its parts so far.
func (s *Streamer) TimeToEnd() time.Duration {
	t := s.present()
	own := s.receiver.streamAt(t.at)
	if own == nil {
		return 0
	}
	left := t.spelled + t.fromRuns - own.read + 2*mostPart // hashing and storing take about as long as that part
	return own.took * time.Duration(left) / time.Duration(max(own.read, mostPart))
}

func (s *Streamer) isOutOfTime(batch Batch) bool {
	return batch.ReadyBy != 0 && s.present().fromRuns > 0 && s.Backlogged() && s.Clock.Now().Add(s.TimeToEnd()) > batch.ReadyBy
}

// LastPart returns the job that ends the batch, which is dated batch.Time.
func (s *Streamer) LastPart(batch Batch, planner func() Planner) SendJob {
	return s.cut(s.present(), batch, planner, true)
}

func (s *Streamer) cut(t *streamTurn, batch Batch, planner func() Planner, last bool) SendJob {
	t.closed, t.proposes = t.closed || last, last && batch.Proposes
	step := &pack.Step{Parent: batch.Parent, Time: batch.Time, Last: last, Proposes: t.proposes}
	if t.offers == nil {
		ration := s.OfferedRation(batch)
		t.offers = s.newLineup(batch, ration)
		t.grant(ration)
		if s.runs.Lagging() && s.Backlogged() {
			t.spelling = spellInOnePart
		}
	}
	cancelsDue := t.cancelsDue(last)
	defers := t.spelling != spellAtOnce && !cancelsDue
	var named []namedRun
	if (last && !s.isOutOfTime(batch)) || (!last && !cancelsDue) {
		named = s.nameRuns(t, step, batch)
	}
	if cancelsDue {
		t.spelling = leaveToNextTurn
	} else if !last && len(named) == 0 && s.tray.unread(t.at) == 0 {
		return nil
	}
	s.busy, t.sentAt = true, s.Clock.Now()
	step.Grants = slices.Clone(t.grants[t.granted:])
	announced := s.nextAnnouncement(t)
	toCheck := s.lastCheck()
	if cancelsDue && !last {
		toCheck = s.tray.waiting
	}
	lineup, read, known, plans := t.offers, s.tray.read(t.at, toCheck), s.known.count(), planner()
	checkStandIns := s.runs.checkStandIns(named)
	return func() func() Outgoing {
		lots, done := read()
		if defers {
			lineup.AddDeferring(lots, lotsOf(named))
		} else {
			lineup.AddDeferred()
			lineup.Add(lots...)
		}
		voids := 0
		for _, held := range named {
			voids += lineup.AddVoidsFor(held.lot, s.maxBatch())
		}
		standIns, withheld, barForgers := checkStandIns()
		for i, held := range named {
			step.StandIns += lineup.AddStandIns(held.lot, standIns[i], s.maxBatch())
			step.Withheld = append(step.Withheld, oustedSlots(held.lot, withheld[i])...)
		}
		spelled := withoutEntered(ledger.NewLot(s.ChainID, lineup.Take(), nil), batch)
		if spelled.Len() > 0 {
			step.Spelled, spelled.Places = s.Packer.Pack(nil, spelled.Payments, known)
		}
		plan, err := s.announce(announced, step, plans)
		return func() Outgoing {
			s.busy = false
			done()
			barForgers()
			isPresent, isEmpty := t == s.present(), spelled.Len() == 0 && len(named) == 0
			if err != nil || (!isPresent && t != s.ahead) || (isEmpty && (!last || !isPresent)) {
				s.giveUpAhead(t)
				return Outgoing{}
			}
			t.spelled, t.granted, t.layouts = t.spelled+spelled.Room()-voids-step.StandIns, len(t.grants), append(t.layouts, plan.layout)
			s.Log.Debug("part sent", "at", t.at, "payments", t.spelled+t.fromRuns, "runs", len(named), "bytes", plan.layout.Size, "last", last)
			s.receiver.addOwnPart(announced, step, spelled, named)
			return plan.shardsUnder(announced)
		}
	}
}

func (s *Streamer) nameRuns(t *streamTurn, step *pack.Step, batch Batch) (named []namedRun) {
	if s.reach.isBriefed() {
		named = t.name(s.runs, step, batch)
	}
	if len(named) == 0 {
		t.dryAt = s.runs.news
	}
	return named
}

func lotsOf(named []namedRun) (lots []ledger.Lot) {
	for _, held := range named {
		lots = append(lots, held.lot)
	}
	return lots
}

func (s *Streamer) nextAnnouncement(t *streamTurn) *wire.Part {
	return &wire.Part{Streamer: s.Self, Fork: t.at.Fork, Height: t.at.Height, Round: t.at.Round, Index: uint32(len(t.layouts))}
}

// announce cuts a step into shards and signs for them, off the loop.
func (s *Streamer) announce(announced *wire.Part, step *pack.Step, plans Planner) (plan Plan, err error) {
	plan = plans.part(step.Encode())
	announced.Shards = plan.layout
	announced.Signature, err = s.Key.Sign(announced.Statement(s.ChainID))
	return plan, err
}

// OfferedRation returns what a batch takes of the payments that this node sends itself.
func (s *Streamer) OfferedRation(batch Batch) ledger.Ration {
	overdraws := func(v chain.Validator) bool { return s.runs.credit.overdraws(v.Key) }
	return s.Pool.OfferedRation(s.Chain.Batch(batch.Parent.ID).Header.Time, batch.Time, slices.ContainsFunc(s.runs.owners.present().members, overdraws))
}

// Whole returns how many payments a batch that is sent whole may take, and a job that gives them, the offers first.
func (s *Streamer) Whole(batch Batch) (most int, read func() (lots []ledger.Lot, done func())) {
	if s.Pool.Paused() {
		return 0, func() ([]ledger.Lot, func()) { return nil, func() {} }
	}
	offers := s.tray.read(s.present().at, s.lastCheck())
	var runs []namedRun
	for i, count := 0, 0; i < len(s.runs.live) && count < 2*s.mostSpelled() && s.reach.isBriefed(); i++ {
		if held := s.runs.live[i]; s.runs.mayPropose(held) {
			runs, count = append(runs, namedRun{held, *held.lot}), count+held.room
		}
	}
	checkStandIns := s.runs.checkStandIns(runs)
	return min(batch.Limit, s.mostSpelled()), func() ([]ledger.Lot, func()) {
		lots, done := offers()
		standIns, withheld, barForgers := checkStandIns()
		lots = append(lots, standIns...)
		for i, held := range runs {
			lots = append(lots, withoutOusted(held.lot, standIns[i], withheld[i]))
		}
		return lots, func() {
			done()
			barForgers()
		}
	}
}

// lastCheck returns how many more offers to check for a part or a batch that can't wait.
func (s *Streamer) lastCheck() int {
	if s.behind() && len(s.present().layouts) > 0 {
		return 0 // the next proposer will take the rest
	}
	return s.checkAtMost()
}

// Close sends no more parts in the present round, and returns those that were sent.
func (s *Streamer) Close() Plan {
	t := s.present()
	t.closed = true
	s.tray.endTurn(t.at)
	return Plan{parts: slices.Clip(t.layouts), Proposed: t.proposes}
}

// Busy reports that a job is running whose payments the batch should not miss.
func (s *Streamer) Busy() bool { return s.busy }

// behind reports that proposing now would leave out many offers that are not yet checked.
func (s *Streamer) behind() bool { return s.tray.waiting > s.checkAtMost() }

// Unready reports that a batch with room would leave out payments that were here when it was due.
func (s *Streamer) Unready(due chain.Time) bool {
	return !s.present().full && (s.behind() || s.tray.checking || s.runs.uncheckedSince(due))
}
