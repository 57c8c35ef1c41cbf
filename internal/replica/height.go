package replica

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/evidence"
	"harbor.example/kestrel/internal/replica/pace"
)

// A height is the block being agreed on: the one after the head.
type height struct {
	number    chain.Height
	parent    chain.Header
	setCursor uint64
	set       *chain.Set
	// stays has the last answer of mostlyStays.
	stays map[uint64]bool
	// rotas are for this height and the next ones, as far as this set can tell.
	rotas [heightsStreamed]chain.Rota
	// began is when this node entered the height, and roundBegan the present round.
	began, roundBegan chain.Time
	due               chain.Time
	tally             *consensus.Tally
	// machine is nil for a fork block, which has one valid value and so no rounds.
	machine   *consensus.Machine
	forkBlock chain.Header
	evidence  *evidence.Book
	// wanted is the tip that the machine is waiting to have checked.
	wanted chain.BatchRef

	// mine are this node's latest votes. The slice is replaced, never changed.
	mine    []chain.Vote
	resent  bool
	signing bool
	// proposed is one more than the last round that this node began a proposal for.
	proposed uint64
	// tipRefused means that a proposal to move the tip has failed at this height.
	tipRefused bool
	// readAtStart is how many registrations a quorum had read when the height began.
	readAtStart uint64
	// movementsAtStart is how many of the escrow's this node then knew to be confirmed.
	movementsAtStart uint64
	setbacks
}

// setbacks are the failures of the next batch. They outlast an idle block that one of them has
// brought, or a liar that says it lacks the ledger could keep every remedy from being tried.
type setbacks struct {
	// slowRounds have failed although their proposer was there.
	slowRounds int
	// plain says that the batch goes whole, since even confirmed runs have just failed.
	plain bool
}

func (h *height) round() chain.Round {
	if h.machine == nil {
		return 0
	}
	return h.machine.Round()
}

func (h *height) wish() chain.Round {
	if h.machine == nil {
		return 0
	}
	return h.machine.Wish()
}

func (r *Replica) paymentsOverdue() bool { return pace.HeadOf(r.chain, r.fork).PaymentsOverdue() }

// blockInterval only paces blocks, so nodes that read the anchor's log late may differ on it for a while.
func (r *Replica) blockInterval() time.Duration { return r.anchor.Rules().BlockInterval }

func (r *Replica) idlePace() time.Duration { return pace.Idle(r.blockInterval()) }

// nextStart describes the height that is about to be entered.
func (r *Replica) nextStart() pace.Start {
	start := pace.Start{Head: pace.HeadOf(r.chain, r.fork), Now: r.now, Interval: r.blockInterval()}
	last, head := r.height, r.chain.Head()
	if last == nil {
		return start
	}
	if last.number == head.Height {
		start.HeadBegan = last.began
	}
	if start.SameTip && !start.Carrying {
		start.TipHeld = r.chain.Holds(head.Tip) && r.quorumHeld() >= head.Tip.Seq
	}
	return start
}

func (r *Replica) enterHeight() {
	r.followSpan()
	start := r.nextStart()
	due, firstRound := start.Times()
	h := &height{
		number: r.chain.Head().Height + 1, parent: r.chain.Head(), setCursor: r.chain.Head().Cursor,
		due: due, began: r.now, roundBegan: r.now, movementsAtStart: r.escrow.confirmed,
	}
	if last := r.height; last != nil && last.tipRefused && start.SameTip && !start.Carrying {
		h.setbacks = last.setbacks
	}
	forking := r.chain.Head().Fork < r.fork
	if forking {
		h.forkBlock, _ = r.anchor.ForkBlock(r.fork)
		h.setCursor, h.due = h.forkBlock.SetCursor, r.now
	}
	h.set = r.anchor.SetAt(h.setCursor)
	h.tally = consensus.NewTally(h.set)
	book := evidence.Config{
		ChainID: r.chainID, Self: r.self, Fork: r.fork, Height: h.number, Set: h.set, Verifier: r.cfg.Verifier, Tally: h.tally,
		Clock: &r.clock, Jobs: r.jobs, Peers: r.table, Log: r.cfg.Log, Node: clerk{r},
	}
	if !forking {
		h.machine = consensus.NewMachine(r.fork, h.number, h.tally, judge{r, h}, r.now, firstRound)
		h.machine.Resume(r.signing.Record().Last, r.signing.Record().Lock)
		book.Rounds = h.machine
	}
	h.evidence = evidence.New(book)
	if forking {
		h.evidence.AddCandidate(h.forkBlock)
	}
	if r.height != nil {
		r.height.evidence.Close()
	}
	r.height = h
	r.carryChanged()
	r.dropOldProposals()
	r.markSeenRegistrations()
	for _, p := range r.net.Connected() {
		r.height.evidence.OnStatus(p.Key, &p.Status)
		early := p.Early
		p.Early = nil
		for _, vote := range early {
			r.onVote(p, vote)
		}
	}
}

func (r *Replica) runHeight() {
	h := r.height
	h.evidence.Certify()
	if h.machine == nil {
		r.signForkBlock()
		return
	}
	r.pullSpan()
	voting := r.voting()
	if last := r.signing.Record().Last; voting && !h.resent {
		// A crash may have come between signing and sending.
		h.resent = true
		if last.Fork == r.fork && last.Height == h.number && last.Step != chain.Propose {
			r.castBallot(last)
		}
	}
	r.proposals.Review()
	round := h.round()
	h.wanted = chain.BatchRef{}
	ballots, wake := h.machine.Step(r.now, voting)
	r.reached(wake)
	for _, ballot := range ballots {
		r.castBallot(ballot)
	}
	if h.round() != round {
		r.leaveRound(round)
	}
	r.tellWish(ballots)
	if r.anchorIsFresh() {
		h.evidence.RecallLock(r.signing.Record().Lock, r.signer.Quorum)
	}
	if voting && r.proposalAt(h.wish()) == nil {
		h.evidence.ShowLock(r.proposerOf)
	}
	if voting && r.proposerOf(h.round()) == r.self && h.evidence.KnowsLocks() {
		r.propose()
	}
	h.evidence.Pull(r.proposalAt(h.round()) == nil)
}

func (r *Replica) leaveRound(round chain.Round) {
	h, prop := r.height, r.proposalAt(round)
	if proposer := r.proposerOf(round); prop != nil || r.proposerPresence(proposer) == consensus.Up {
		h.slowRounds++
		h.plain = h.slowRounds > 1 && r.spread.Receiver.NamedRuns(chain.Position{Fork: r.fork, Height: h.number, Round: round, Step: chain.Propose})
		r.cfg.Log.Info("a round failed", "fork", r.fork, "height", h.number, "round", round, "proposer", proposer, "proposal_seen", prop != nil)
	}
	h.tipRefused = h.tipRefused || (prop != nil && prop.Signed.Header.Tip != r.chain.Head().Tip)
	r.noteOwnBatch(round, false)
	if prop != nil && prop.Fresh && r.fork > 0 {
		r.orphans.Fallback.Guard.Failed(r.prevotersOf(round))
	}
	r.start.TurnEnded(r.proposerOf(round), false)
	h.roundBegan = r.now
	r.clock.WakeAt(r.now)
	r.dropOldProposals()
}
