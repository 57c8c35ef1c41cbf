package replica

import (
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// surveyPatience gives every live peer a chance to show a lost signature.
	surveyPatience = time.Second
	askForSurveys  = 400 * time.Millisecond
	// pauseNoticed is well past the longest that a running replica sleeps.
	pauseNoticed = 3 * time.Second
)

// startUp holds a node back until it knows that its disk is not an old copy.
type startUp struct {
	began     chain.Time
	challenge chain.Hash
	// head is the anchor's answer to the challenge; fresh says that the log has reached it.
	head  *anchor.Head
	fresh bool
	// forkOpenedAfter is a length of the log at which the present fork had not yet opened.
	forkOpenedAfter uint64
	asked           chain.Time

	// surveyed says that quorums showed nothing above caughtUpAt.
	surveyed            bool
	caughtUpAt, finalAt chain.Height
	answering           bool
	// cleared says that nothing signed before this start can be contradicted unknowingly.
	cleared bool
	// saving counts changes to the signer's record that are on their way to disk.
	saving int
	// lostData says that this node may once have known more of the chain than it does.
	lostData bool
}

// AnchorHead takes the anchor's answer to Config.Challenge.
func (r *Replica) AnchorHead(head anchor.Head) error {
	if err := r.anchor.CheckHead(r.cfg.Verifier, head, r.cfg.Challenge); err != nil {
		return fmt.Errorf("the anchor's head: %w", err)
	}
	if r.start.head == nil {
		r.start.head = &head
	}
	return nil
}

func (r *Replica) startUp() {
	s := &r.start
	if !s.fresh && s.head != nil && r.anchor.Len() >= s.head.Len {
		s.fresh, s.finalAt = true, r.anchor.Checkpoint().Height
	}
	if s.fresh && !s.cleared && s.saving == 0 && s.forkOpenedAfter >= s.head.Len {
		r.clear(0) // nothing can have been signed for a fork that opened after this start
	}
	if !s.surveyed {
		r.runSurvey()
	}
	if s.surveyed && !s.answering && r.final.Height >= s.finalAt && r.published.Height >= min(s.caughtUpAt, r.head.Height) &&
		!r.ledger.moving && (r.carrying() || r.ledger.at.Seq >= r.published.Tip.Seq) {
		s.answering = true
		r.cfg.Log.Info("caught up", "fork", r.fork, "height", r.published.Height)
	}
	if s.lostData && s.surveyed && r.freeToSign() && !r.carrying() && r.head.Height > s.caughtUpAt {
		s.lostData = false
	}
}

func (r *Replica) runSurvey() {
	s := &r.start
	if r.every(&s.asked, askForSurveys) {
		for _, p := range r.connected {
			r.askForSurvey(p)
		}
	}
	if !s.fresh || s.saving > 0 {
		return
	}
	// The block after the head may be committed unseen, so the set that it would bring must answer too.
	sets := []*chain.Set{r.height.set}
	if valid := r.height.valid; valid != nil && r.record.Recovering {
		sets = append(sets, r.anchor.SetAt(valid.Header.Cursor))
	}
	for _, set := range sets {
		agreed := set.StakeOf(r.showsNothingHigher)
		if !set.IsQuorum(agreed) || (agreed < set.Total() && !r.reached(s.began.Add(surveyPatience))) {
			return
		}
	}
	s.surveyed, s.caughtUpAt = true, r.head.Height
	if !s.cleared {
		// A quorum had not committed head+1, so head+2 was not committed, and nothing was signed above it.
		r.clear(r.head.Height + 2)
	}
}

func (r *Replica) showsNothingHigher(key chain.Key) bool {
	if key == r.self {
		return !r.record.Recovering
	}
	p := r.peers[key]
	if p == nil || p.survey == nil || p.survey.Fork != r.fork || (p.survey.Recovering && r.record.Recovering) {
		return false
	}
	return p.survey.Height < r.head.Height ||
		(p.survey.Height == r.head.Height && (!r.record.Recovering || p.survey.Valid <= r.height.validRank()))
}

// clear frees the node to sign; if it was recovering, only above floor.
func (r *Replica) clear(floor chain.Height) {
	r.start.cleared = true
	if r.record.Recovering {
		fork := r.fork
		r.cfg.Log.Warn("recovered from a lost signing record", "fork", fork, "signs_above", floor)
		r.changeRecord(func() error { return r.signer.Recover(fork, floor) })
	}
}

func (r *Replica) changeRecord(change func() error) {
	r.start.saving++
	r.updateSigner(change, func() { r.start.saving-- })
}

// surveyAgain stops answers after a pause, until peers have shown how far the chain has gone.
func (r *Replica) surveyAgain() {
	s := &r.start
	s.surveyed, s.answering = false, false
	s.challenge = chain.Digest("kestrel/survey/v1", []chain.Hash{s.challenge})
	for _, p := range r.peers {
		p.survey = nil
	}
}

func (r *Replica) askForSurvey(p *peer) {
	if !r.start.surveyed && (p.survey == nil || p.survey.Fork != r.fork || p.survey.Recovering) {
		r.ask(p, wire.Want{Kind: wire.WantSurvey, ID: r.start.challenge})
	}
}

// surveyFor counts what the signer's record proves, in case the data folder is older.
func (r *Replica) surveyFor(p *peer, challenge chain.Hash) *wire.Survey {
	s := &wire.Survey{
		Challenge: challenge, Fork: r.fork, Height: r.head.Height, Valid: r.height.validRank(),
		Yours: p.newest, Recovering: r.sitsOut(),
	}
	last, lock := r.record.Last, r.record.Lock
	if last.Fork == r.fork && last.Height > s.Height+1 {
		s.Height, s.Valid = last.Height-1, 0
	}
	if forkBlock, _ := r.anchor.ForkBlock(r.fork); lock.Fork == r.fork && lock.Height == s.Height+1 && lock.Height != forkBlock.Height {
		s.Valid = max(s.Valid, uint64(lock.Round)+1)
	}
	return s
}

func (r *Replica) onSurvey(p *peer, survey *wire.Survey) {
	if survey.Challenge != r.start.challenge || !p.answered(question{kind: wire.WantSurvey}) {
		return
	}
	p.survey = survey
	if vote := survey.Yours; vote != nil && r.isLost(vote.Position) && r.cfg.Verifier.Verify(vote.Claim(r.chainID, r.self)) {
		r.beginRecovery(vote.Position)
	}
}

// noteOwnSignature looks in a verified certificate for a signature that the record doesn't show.
func (r *Replica) noteOwnSignature(cert *chain.Certificate) {
	if !r.isLost(cert.Position()) {
		return
	}
	if i, ok := r.anchor.SetAt(cert.Header.SetCursor).Index(r.self); ok && slices.Contains(cert.Signers, uint16(i)) {
		r.beginRecovery(cert.Position())
	}
}

func (r *Replica) isLost(signed chain.Position) bool {
	return signed.Compare(r.record.Last.Position) > 0 && !r.record.SitsOut(signed.Fork, signed.Height) && r.start.saving == 0
}

func (r *Replica) beginRecovery(signed chain.Position) {
	r.cfg.Log.Warn("the signing record is older than this key's signatures", "record", r.record.Last.Position, "signed", signed)
	r.start.cleared, r.start.surveyed, r.start.lostData = false, false, true
	r.changeRecord(r.signer.MarkRecovering)
}

func (r *Replica) sitsOut() bool { return r.record.SitsOut(r.fork, r.height.number) }

// freeToSign reports whether the node would vote at this height, were it in the set.
func (r *Replica) freeToSign() bool {
	last := r.record.Last
	passed := last.Fork > r.fork || (last.Fork == r.fork && last.Height > r.height.number)
	return r.start.cleared && r.start.saving == 0 && !r.sitsOut() && !passed
}

func (r *Replica) voting() bool { return r.freeToSign() && r.height.set.Has(r.self) }

// anchorIsFresh reports that the anchor's log here is at least as new as this start.
func (r *Replica) anchorIsFresh() bool { return r.start.fresh }

// surveyed reports that a quorum has shown no block above this node's head.
func (r *Replica) surveyed() bool { return r.start.surveyed }

// reportIsPartial reports that this node may once have held better certificates than it does.
func (r *Replica) reportIsPartial() bool { return r.start.lostData || !r.start.cleared }
