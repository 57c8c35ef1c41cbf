package replica

import (
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/startup"
)

// pauseNoticed is well past the longest that a running replica sleeps.
const pauseNoticed = 3 * time.Second

// State is the cheap part of Status, as of the last Step.
func (r *Replica) State() startup.State {
	state := r.start.State()
	state.Ready = state.Ready && !r.ledger.Borrowed() && r.cfg.Store.Loaded() // a loan is ahead of any history that the node has
	state.Ready = state.Ready && !r.startedOnUntoldReset()
	return state
}

// PublishedAt is the time of the newest batch that was announced to clients, or 0 before the chain is open.
func (r *Replica) PublishedAt() chain.Time {
	if !r.chainIsOpen() {
		return 0
	}
	return r.chain.Batch(r.chain.Published().Tip.ID).Header.Time
}

// ChallengeAnchor replaces Config.Challenge, so that the anchor can be checked again.
func (r *Replica) ChallengeAnchor(challenge chain.Hash) { r.freshness.Challenge(challenge) }

// AwaitsHead reports that no answer has yet shown the log to be fresh. The last one never will, if a restore has since lost its entries.
func (r *Replica) AwaitsHead() bool { return !r.anchorIsFresh() }

// AnchorHead takes the anchor's answer to the challenge.
func (r *Replica) AnchorHead(head anchor.Head) error { return r.freshness.Head(head) }

func (r *Replica) openStartUp() {
	r.freshness = startup.NewFreshness(r.anchor, r.cfg.Verifier, r.cfg.Challenge)
	r.start = startup.New(startup.Config{
		ChainID: r.chainID, Self: r.self, Verifier: r.cfg.Verifier, Challenge: r.cfg.Challenge,
		BlockInterval: r.blockInterval, Epoch: r.anchor.EpochLength, Log: r.cfg.Log, Rebooted: r.signer.Rebooted(),
		SetAt: r.anchor.SetAt, SettledAt: r.settledAt, Linked: r.surveyed, Unstarted: r.unstarted,
		Listed:      func() chain.Hash { return r.anchor.ListedRecord(r.self) },
		AwaitsStart: func(record chain.Hash) bool { return r.anchor.AwaitsStart(r.self, record) },
	}, r.signing.Record())
	if foreign := r.signer.Foreign(); foreign != nil {
		r.cfg.Log.Error("found a foreign signing record", "cause", foreign)
	}
}

func (r *Replica) startUpView() *startup.View {
	forkBlock, _ := r.anchor.ForkBlock(r.fork)
	v := &startup.View{
		Now: r.now, Fork: r.fork, ForkBlock: forkBlock.Height, Fresh: r.freshness.Fresh(), NewFork: r.freshness.NewFork(),
		Head: r.chain.Head(), HeadCert: r.chain.HeadCert(), Valid: r.height.evidence.Valid(), Set: r.height.set, Registrations: r.anchor.Registrations(),
		Published: r.chain.Published().Height, Final: r.chain.Final().Height, Checkpoint: r.anchor.Checkpoint().Height,
		LedgerLevel: !r.ledger.Moving() && (r.carrying() || r.ledger.At().Seq >= r.chain.Published().Tip.Seq), Carrying: r.carrying(),
		Last: r.signing.Record().Last, Lock: r.signing.Record().Lock, Marks: r.signing.Record().Marks,
	}
	if r.tree.Role().Follows() {
		v.Follows, v.Current = true, r.tree.Current()
	}
	v.Touched = r.tree.Renewed()
	v.PublishedAt, v.CheckpointFork = r.PublishedAt(), r.anchor.Checkpoint().Fork
	keys, _ := r.freshness.Keys()
	v.Handovers, v.Echoes = len(keys.Handovers), r.anchor.Allows(release.Echoes)
	v.NoVoids = !r.spread.Owner.VoidsMayWait() && r.anchor.Allows(release.NoVoidsMark)
	if rounds := r.height.machine; rounds != nil {
		v.RoundEnds = rounds.RoundEnds()
	}
	block, lacked := r.lackedBlock()
	v.LacksBatch, v.Unclaimed, v.Stored = lacked, lacked && r.unclaimed(block), r.chain.StoredSoFar()
	return v
}

// lackedBlock returns the one whose batch must come before more can be anchored: a committed one, or one that a lock may hold voters to.
func (r *Replica) lackedBlock() (block chain.Header, lacked bool) {
	published, checkpoint := r.chain.Published(), r.anchor.Checkpoint()
	if published.Height < checkpoint.Height {
		return block, false
	}
	if next, known := r.chain.Block(published.Height + 1); known {
		return next.Header, checkpoint.Fork == r.fork && !r.chain.Keeps(next.Header.Tip)
	}
	if valid := r.height.evidence.Valid(); valid != nil {
		return valid.Header, !r.chain.Holds(valid.Header.Tip)
	}
	return block, false
}

// unclaimed reports that all who could have voted for a block are there, and that no peer says it has the next batch.
func (r *Replica) unclaimed(block chain.Header) bool {
	claims := func(p *peer) bool { return p.Status.Held > r.chain.Published().Tip.Seq }
	gone := func(v chain.Validator) bool { return r.presence(v.Key) == consensus.Gone }
	return !slices.ContainsFunc(r.net.Connected(), claims) && !slices.ContainsFunc(r.anchor.SetAt(block.SetCursor).Members(), gone)
}

// settledAt returns the height up to which a fork's blocks follow from the anchor's log alone.
func (r *Replica) settledAt(fork chain.Fork) chain.Height {
	forkBlock, _ := r.anchor.ForkBlock(fork)
	if fork < r.anchor.FirstFork() {
		return math.MaxUint64
	}
	if fork < r.fork {
		return max(forkBlock.Height, r.anchor.Base(fork+1).Height)
	}
	return max(forkBlock.Height, r.anchor.Checkpoint().Height)
}

// startUp comes first in a Step, so that the Durable lane saves its marks ahead of any signature that they allow.
// It reports whether the rest of the replica can run.
func (r *Replica) startUp() bool {
	r.freshness.Step()
	r.freshness.ReadStart(r.now)
	if r.anchorIsFresh() {
		if err := release.Newest().CheckReaches(r.anchor.Protocol()); err != nil {
			r.jobs.Fail(err)
			return false
		}
	}
	if !r.chainIsOpen() {
		if err := r.openChain(); err != nil {
			r.jobs.Fail(err)
		}
		if r.jobs.Err() != nil || !r.chainIsOpen() {
			r.reached(r.now.Add(pauseNoticed / 2))
			return false
		}
	}
	out := r.start.Step(r.startUpView())
	if marks := out.Save; marks != nil {
		r.signing.Mark(*marks)
	}
	for _, key := range out.Ask {
		r.table.Ask(r.net.Find(key).Peer, out.Question)
	}
	for _, key := range out.Unheard {
		r.net.Send(key, &wire.Message{Unheard: true})
	}
	for _, need := range out.Needs {
		r.request(need)
	}
	r.reached(out.Wake)
	return true
}

func (r *Replica) request(need anchor.Need) {
	sent := r.signing.Record().Name
	if need == anchor.NeedEcho {
		sent = r.cfg.Challenge
	}
	if need != anchor.NeedFork {
		r.freshness.AwaitStart(r.self, sent)
	}
	r.cfg.Env.Request(r.anchor.Request(need, r.cfg.Key, sent, r.chain.Head().Height))
}

// judgeState comes last in a Step, so that clients are told of a state that agrees with all that it did.
func (r *Replica) judgeState() {
	was := r.State().CutOff
	r.start.Publish(r.startUpView())
	if r.State().CutOff && !was {
		r.counters.CutOffs++
	}
}

// surveyed yields no peer for a follower, whose few links could never be a quorum.
func (r *Replica) surveyed(yield func(chain.Key) bool) {
	if r.inMesh() {
		r.net.Keys(yield)
	}
}

func (r *Replica) askForSurvey(p *peer) {
	if question, ask := r.start.Linked(r.now, p.Key); ask && r.inMesh() {
		r.table.Ask(p.Peer, question)
	}
}

func (r *Replica) surveyFor(p *peer, challenge chain.Hash) *wire.Survey {
	return r.start.Answer(r.startUpView(), p.Key, challenge, p.Newest)
}

func (r *Replica) onSurvey(p *peer, survey *wire.Survey) {
	if r.start.Answers(survey) && p.Answered(peers.Question{Kind: wire.WantSurvey}) {
		r.start.Answered(p.Key, survey, r.signing.Record().Last.Position)
	}
}

// noteOwnSignature must be shown every verified certificate, which may hold a signature that some record has lost.
func (r *Replica) noteOwnSignature(cert *chain.Certificate) {
	if cert.Header.SetCursor >= r.anchor.FirstCursor() {
		r.start.Certified(cert, r.signing.Record().Last.Position)
	}
}

// anchorIsFresh reports that the anchor's log here is at least as new as this start.
func (r *Replica) anchorIsFresh() bool { return r.freshness.Fresh() }

func (r *Replica) unstarted() bool { return r.anchor.Unstarted(r.self) }

// reportIsPartial reports that this node may once have held better certificates than it does.
func (r *Replica) reportIsPartial() bool { return r.start.LostData() }

func (r *Replica) sitsOut() bool { return r.start.SitsOut(r.fork, r.height.number) }

// awaitsFork waits for a fresh log, since only a fork that opens after that frees the node.
func (r *Replica) awaitsFork() bool {
	return r.anchorIsFresh() && r.start.AwaitsFork(r.fork, r.height.number, r.signing.Record().Last.Position)
}

// freeToSign reports whether the node would vote at this height, were it in the set.
func (r *Replica) freeToSign() bool {
	return r.start.MaySign(r.fork, r.height.number, r.signing.Record().Last.Position)
}

func (r *Replica) voting() bool { return r.freeToSign() && r.height.set.Has(r.self) }

// describeStartUp fills in what the node waits for, and what an operator has to mend.
func (r *Replica) describeStartUp(s *Status) {
	v := r.startUpView()
	if err := r.start.RecordAhead(v); err != nil {
		s.SignerFault = err.Error()
	} else if err := r.signer.Foreign(); err != nil && r.sitsOut() {
		s.SignerFault = err.Error()
	}
	if err := r.freshness.Fault(); err != nil {
		s.AnchorFault = err.Error()
	}
	switch {
	case !v.Fresh && s.AnchorFault != "":
		s.Waiting = "the anchor to show the history that this node holds"
	case !v.Fresh:
		s.Waiting = "a fresh answer from the anchor"
	case r.chain.Bare() && !r.catchUp.Downloading():
		s.Waiting = "a peer that has a snapshot, since this node has no accounts file"
	case r.catchUp.Downloading():
		s.Waiting = "a snapshot from peers"
	case r.start.State().Ready && r.startedOnUntoldReset():
		s.Waiting = "a quorum to save the reset"
	default:
		s.Waiting = r.start.Waiting(v)
	}
}
