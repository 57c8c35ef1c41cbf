package replica

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/peers"
)

// A round waits a second for its proposal. These say how much of that may have
// passed when an honest proposer begins a fresh batch, or proposes an idle block.
const (
	headStart     = 500 * time.Millisecond
	idleHeadStart = 700 * time.Millisecond
)

// A height is the block being agreed on: the one after the head.
type height struct {
	number    chain.Height
	setCursor uint64
	set       *chain.Set
	// rotas are for this height and the next ones, as far as this set can tell.
	rotas [heightsStreamed]chain.Rota
	// unseeded means that the height began before the anchor's first entry was read, so no rota is kept.
	unseeded bool
	// began is when this node entered the height, and roundBegan the present round.
	began, roundBegan chain.Time
	due               chain.Time
	tally             *consensus.Tally
	// machine is nil for a fork block, which has one valid value and so no rounds.
	machine   *consensus.Machine
	forkBlock chain.Header
	// candidates are the blocks that could follow the head, by hash.
	candidates map[chain.Hash]chain.Header
	valid      *chain.Certificate
	// wanted is the tip that the machine is waiting to have checked.
	wanted chain.BatchRef

	// mine are this node's latest votes. The slice is replaced, never changed.
	mine       []chain.Vote
	resent     bool
	signing    bool
	certifying map[chain.Ballot]bool
	// proposed is one more than the last round that this node began a proposal for.
	proposed uint64
	// tipRefused means that a proposal to move the tip has failed at this height.
	tipRefused bool
	// readAtStart is how many registrations a quorum had read when the height began.
	readAtStart uint64
	// slowRounds have failed although their proposer was there.
	slowRounds int
	// plain says that the batch goes whole, since even confirmed runs have just failed.
	plain bool
	// accused has each witness and suspect checked, and with no witness each one proven.
	accused   map[[2]chain.Key]bool
	pullRound peers.Request
	// Peers have claimed a prevote quorum of rank claimed, and voted for a block in the round before backed.
	claimed, backed uint64
	// showing has the peers whose prevote quorum is being checked, or was bad.
	showing map[chain.Key]bool
	// This node last sent its own to the proposer of lockShownFor.
	lockShownFor chain.Round
	lockShownAt  chain.Time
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

func (h *height) validRank() uint64 {
	if h.valid == nil {
		return 0
	}
	return uint64(h.valid.Round) + 1
}

func (r *Replica) rotaAt(number chain.Height) chain.Rota {
	rota := &r.height.rotas[number-r.height.number]
	if *rota == nil || r.height.unseeded {
		*rota = r.anchor.Rota(r.fork, r.height.setCursor, number)
	}
	return *rota
}

func (r *Replica) proposerOf(round chain.Round) chain.Key {
	return r.rotaAt(r.height.number).Proposer(round)
}

func (r *Replica) enterHeight() {
	h := &height{
		number: r.chain.Head().Height + 1, setCursor: r.chain.Head().Cursor, unseeded: r.anchor.Len() == 0,
		due: min(r.dueTime(), r.latestDue()), began: r.now, roundBegan: r.now,
		candidates: map[chain.Hash]chain.Header{}, certifying: map[chain.Ballot]bool{}, accused: map[[2]chain.Key]bool{},
		showing: map[chain.Key]bool{},
	}
	forking := r.chain.Head().Fork < r.fork
	if forking {
		h.forkBlock, _ = r.anchor.ForkBlock(r.fork)
		h.setCursor, h.due = h.forkBlock.SetCursor, r.now
		h.candidates[h.forkBlock.Hash()] = h.forkBlock
	}
	h.set = r.anchor.SetAt(h.setCursor)
	h.tally = consensus.NewTally(h.set)
	if !forking {
		h.machine = consensus.NewMachine(r.fork, h.number, h.tally, judge{r, h}, r.now, r.firstRoundStart(h.due))
		h.machine.Resume(r.record.Last, r.record.Lock)
	}
	r.height = h
	r.carryChanged()
	r.dropOldProposals()
	r.markSeenRegistrations()
	for _, p := range r.connected {
		r.hearStatus(p)
		early := p.early
		p.early = nil
		for _, vote := range early {
			r.onVote(p, vote)
		}
	}
}

// paymentsOverdue reports that the head brought no fresh batch. Then only
// another idle block waits for its due time, and anything better goes at once.
func (r *Replica) paymentsOverdue() bool {
	parent, kept := r.chain.Block(r.chain.Head().Height - 1)
	return r.carrying() || (kept && parent.Header.Tip == r.chain.Head().Tip)
}

// firstRoundStart returns the time from which the deadlines of round 0 count.
func (r *Replica) firstRoundStart(due chain.Time) chain.Time {
	if r.carrying() || (r.paymentsOverdue() && r.height != nil && r.tipIsHeld()) {
		return due.Add(-idleHeadStart) // the proposer goes at once, unless it has only an idle block to offer
	}
	// By a proposer's slower clock the batch can be due up to a whole interval from now.
	return max(due, min(r.now.Add(r.cfg.Genesis.BlockInterval), r.latestDue()).Add(-headStart))
}

// latestDue lets no pause follow a late block that brought no payments. A hostile proposer can get one committed
// in the round after its own, and could otherwise add the pause to each of its turns.
func (r *Replica) latestDue() chain.Time {
	head := r.chain.Head()
	parent, kept := r.chain.Block(head.Height - 1)
	if !kept || parent.Header.Fork != r.fork || r.height == nil || r.height.number != head.Height {
		return consensus.Never
	}
	if tip := r.chain.Batch(head.Tip.ID); parent.Header.Tip != head.Tip && (!tip.Known() || tip.Header.Count > 0) {
		return consensus.Never
	}
	return max(r.now, r.height.began.Add(2*idlePace(r.cfg.Genesis)))
}

// tipIsHeld reports that this node and a quorum could check a fresh batch.
func (r *Replica) tipIsHeld() bool {
	tip := r.chain.Head().Tip
	return r.chain.Holds(tip) && r.quorumHeld() >= tip.Seq
}

// dueTime paces fresh batches on a grid of the block interval, so that delays don't add up.
func (r *Replica) dueTime() chain.Time {
	tip := r.chain.Batch(r.chain.Head().Tip.ID)
	if parent, kept := r.chain.Block(r.chain.Head().Height - 1); kept && parent.Header.Fork < r.chain.Head().Fork {
		return r.now.Add(headStart) // so that a hung proposer right after a fork block is found out in a second
	}
	if r.paymentsOverdue() {
		return r.now.Add(idlePace(r.cfg.Genesis))
	}
	grid := chain.Time(r.cfg.Genesis.BlockInterval.Milliseconds())
	if !tip.Known() || grid == 0 {
		return r.now
	}
	return min(max((tip.Header.Time/grid+1)*grid, r.now), r.now+grid)
}

func (r *Replica) runHeight() {
	h := r.height
	r.certifyQuorums()
	if h.machine == nil {
		if !h.resent && r.maySignForkBlock() && h.set.Has(r.self) {
			h.resent = true
			r.castVote(func() (chain.Vote, error) { return r.signer.SignForkBlock(h.forkBlock) })
		}
		return
	}
	voting := r.voting()
	if last := r.record.Last; voting && !h.resent {
		// A crash may have come between signing and sending.
		h.resent = true
		if last.Fork == r.fork && last.Height == h.number && last.Step != chain.Propose {
			r.castBallot(last)
		}
	}
	r.reviewProposal()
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
	r.showLock()
	if voting && r.proposerOf(h.round()) == r.self && r.knowsLocks() {
		r.propose()
	}
	r.pullRound()
}

func (r *Replica) leaveRound(round chain.Round) {
	h, prop := r.height, r.proposalAt(round)
	if proposer := r.proposerOf(round); prop != nil || r.proposerPresence(proposer) == consensus.Up {
		h.slowRounds++
		h.plain = h.slowRounds > 1 && r.spread.Receiver.NamedRuns(chain.Position{Fork: r.fork, Height: h.number, Round: round, Step: chain.Propose})
		r.cfg.Log.Info("a round failed", "fork", r.fork, "height", h.number, "round", round, "proposer", proposer, "proposal_seen", prop != nil)
	}
	h.tipRefused = h.tipRefused || (prop != nil && prop.signed.Header.Tip != r.chain.Head().Tip)
	h.roundBegan = r.now
	r.clock.WakeAt(r.now)
	r.dropOldProposals()
}
