package spread

import (
	"errors"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// streamSilence is how long a slow proposer may take from its last part to its proposal.
	streamSilence = time.Second
	maxParts      = 32
	// picksBytes is the room in a stream for naming runs.
	picksBytes = 2 << 20
)

// A stream is the parts of one proposal's batch. It is only a cache: a batch whose stream breaks is pulled whole.
type stream struct {
	at       chain.Position
	streamer chain.Key
	parts    [maxParts]*part
	bytes    int
	heard    chain.Time
	// next is the part to execute.
	next  int
	draft *store.Draft
	// spelled and named count the payments of its parts, as far as they are known.
	spelled, named int
	rations        []*ledger.Ration
	readings       []reading
	standIns       map[pack.Slot]spelledStandIn
	// only is the one batch that it may make, once it has taken payments unchecked. It is otherwise zero.
	only chain.BatchRef
	// ended says that it has made its batch, or never will.
	busy, ended bool
	// read counts the payments that the draft has been given, and took is how long they needed.
	read int
	took time.Duration
}

type part struct {
	assembly
	// step and spelled are set once the part has been opened. unchecked are what is left of the spelled payments' signatures.
	step      *pack.Step
	spelled   ledger.Lot
	unchecked ledger.Signatures
	// runs are filled in as they are found, and found counts their payments.
	runs  []namedRun
	found int
	// unfound are the indexes of the picks whose runs are not ready, and lacking says that some are not even here.
	unfound []int
	lacking bool
	pullAt  chain.Time
	tries   int
}

// A namedRun keeps a run's payments for a part, even if the run ends meanwhile.
type namedRun struct {
	run *run
	lot ledger.Lot
}

// OnPart takes a shard of a part. It may return a message to pass to all, and a job that opens the part.
func (r *Receiver) OnPart(from chain.Key, m wire.PartShare) (toAll *wire.Message, job Job, err error) {
	announced := m.Part
	s := r.streamAt(announced.Position())
	if announced.Index >= maxParts || announced.Streamer == r.Self || (s != nil && s.streamer != announced.Streamer) {
		return nil, nil, nil
	}
	if s == nil || s.parts[announced.Index] == nil {
		if !r.hasRoomFor(s, announced) {
			return nil, nil, nil
		}
		if !r.Verifier.Verify(announced.Claim(r.ChainID)) {
			return nil, nil, errors.New("a part is not signed by its streamer")
		}
		s = r.addPart(announced)
	}
	p := s.parts[announced.Index]
	if p.layout != announced.Shards {
		return nil, nil, nil
	}
	toAll, complete, err := r.collect(from, &p.assembly, m.Share)
	s.heard = max(s.heard, p.heard)
	if complete {
		job = r.openPart(s, p)
	}
	return toAll, job, err
}

func (r *Receiver) streamAt(at chain.Position) *stream {
	if i := slices.IndexFunc(r.streams, func(s *stream) bool { return s.at == at }); i >= 0 {
		return r.streams[i]
	}
	return nil
}

// hasRoomFor takes a batch's worth from each proposer whose turn is near.
func (r *Receiver) hasRoomFor(s *stream, announced *wire.Part) bool {
	size := int(announced.Shards.Size)
	if s != nil {
		size += s.bytes
	}
	return size <= r.Packer.LargestBatch()*ledger.MaxCompactBytes+picksBytes && (s != nil || r.Turns.Proposes(announced.Streamer, announced.Position()))
}

func (r *Receiver) addPart(announced *wire.Part) *stream {
	s := r.streamAt(announced.Position())
	if s == nil {
		s = &stream{at: announced.Position(), streamer: announced.Streamer, standIns: map[pack.Slot]spelledStandIn{}}
		r.streams = append(r.streams, s)
	}
	s.bytes, s.heard = s.bytes+int(announced.Shards.Size), r.Clock.Now()
	s.parts[announced.Index] = &part{assembly: assembly{layout: announced.Shards, source: announced.Streamer, cover: announced}}
	return s
}

// addOwnPart takes a part that this node has made, and so has checked. It ends the stream of any other that took the turn for its own.
func (r *Receiver) addOwnPart(announced *wire.Part, step *pack.Step, spelled ledger.Lot, runs []namedRun) {
	if rival := r.streamAt(announced.Position()); rival != nil && rival.streamer != r.Self {
		r.breakStream(rival, errors.New("this node has the same turn"))
		r.streams = slices.DeleteFunc(r.streams, func(s *stream) bool { return s == rival })
	}
	s := r.addPart(announced)
	p := s.parts[announced.Index]
	p.step, p.spelled, p.runs, p.done = step, spelled, runs, true
	s.spelled += spelled.Room()
	r.runs.traffic.noteSpelled(step, s.spelled)
}

func (r *Receiver) openPart(s *stream, p *part) Job {
	join := p.join
	p.join = nil
	return func() func() {
		var step *pack.Step
		var payments []chain.Payment
		var places []ledger.Places
		joined, err := join()
		if err == nil {
			step, err = pack.Decode(joined)
		}
		if err == nil && len(step.Orphans) > 0 {
			err = errors.New("they name orphans, so the batch is pulled whole")
		}
		if err == nil && len(step.Spelled) > 0 {
			payments, places, err = r.Packer.Unpack(step.Spelled, r.Packer.LargestBatch())
		}
		spelled := ledger.NewLot(r.ChainID, payments, places)
		var unchecked ledger.Signatures
		unchecked.AddLot(spelled)
		return func() {
			s.spelled += spelled.Room()
			if err == nil && s.spelled > r.Packer.LargestBatch() {
				err = errors.New("they spell out more than a batch")
			}
			if err != nil {
				r.breakStream(s, err)
				return
			}
			p.step, p.spelled, p.unchecked, p.runs = step, spelled, unchecked, make([]namedRun, len(step.Picks))
			p.pullAt = r.Clock.Now().Add(runPatience)
			r.runs.traffic.noteSpelled(step, s.spelled)
			for i := range step.Picks {
				p.unfound = append(p.unfound, i)
			}
			r.Log.Debug("part arrived", "at", s.at, "runs", len(step.Picks), "spelled", spelled.Len(), "last", step.Last)
		}
	}
}

func (r *Receiver) breakStream(s *stream, cause error) {
	r.Log.Debug("a proposer's parts are of no use", "at", s.at, "cause", cause)
	s.ended, s.draft = true, nil
}

// findRuns looks for the runs that a part still waits for, and pulls those that are overdue.
func (r *Receiver) findRuns(s *stream, p *part) (sends []Send) {
	var lacks []wire.RunName
	p.unfound = slices.DeleteFunc(p.unfound, func(i int) bool {
		pick := &p.step.Picks[i]
		found, standing := r.runs.need(pick.Run, s.at)
		switch standing {
		case ready:
			p.runs[i] = namedRun{found, *found.lot}
			p.found, s.named = p.found+found.room, s.named+max(found.count(), 1)
		case absent:
			lacks = append(lacks, pick.Run)
		case unreadable:
			r.breakStream(s, errors.New("a run can't be read"))
		case waitsForCores:
		}
		return standing == ready
	})
	r.limitNamed(s)
	p.lacking = len(lacks) > 0
	// A node that is far behind has kept no run, and would take the whole batch from the proposer just when its link is needed.
	hopeless := r.runs.isFarBehind() && !r.Chain.Holds(p.step.Parent)
	if p.lacking && !hopeless && !s.ended && r.Clock.Reached(p.pullAt) {
		r.Log.Debug("pulling runs", "at", s.at, "runs", len(lacks), "tries", p.tries)
		sends = r.runs.pull(s.streamer, lacks, p.tries)
		p.tries++
		p.pullAt = r.Clock.Now().Add(time.Duration(p.tries) * runRetry)
		r.Clock.WakeAt(p.pullAt)
	}
	return sends
}

func (r *Receiver) limitNamed(s *stream) {
	if s.named > r.mostNamed() {
		r.breakStream(s, errors.New("they name more than a batch"))
	}
}

// Streaming reports that a part for the present round has lately come from its proposer.
func (r *Receiver) Streaming(proposer chain.Key) bool {
	s := r.streamAt(r.Turns.Present())
	return s != nil && s.streamer == proposer && !r.Clock.Reached(s.heard.Add(streamSilence))
}

// NamedRuns reports that the parts of the proposal at a position named any run.
func (r *Receiver) NamedRuns(at chain.Position) bool {
	s := r.streamAt(at)
	return s != nil && slices.ContainsFunc(s.parts[:], func(p *part) bool { return p != nil && p.step != nil && len(p.step.Picks) > 0 })
}

func (r *Receiver) dropOldStreams() {
	r.streams = slices.DeleteFunc(r.streams, func(s *stream) bool {
		// A registration draws the turns again, so a stream that came early may no longer be its turn's.
		d := r.deliveryAt(s.at)
		return !r.Turns.Proposes(s.streamer, s.at) && (d == nil || d.source != s.streamer)
	})
}
