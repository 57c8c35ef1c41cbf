// Package proposals owns the signed proposals for this height and the next. It keeps the first
// from each round's proposer, and decides whether the present one is well formed.
package proposals

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/consensus"
)

// RoundsAhead bounds the proposals kept for rounds that have not begun here.
const RoundsAhead = 3

// A Proposal is a signed one, with what this node has made of it.
type Proposal struct {
	Signed   *wire.Proposal
	Vote     chain.Vote
	Proposer chain.Key
	// Hash is its block's.
	Hash chain.Hash
	// Fresh says that it brings a new batch.
	Fresh bool
	// Presumed says that this node has made it from the proposer's parts. It has no signature, and must not be sent.
	Presumed bool
	// PassedOn says that this node has sent it along its tracks.
	PassedOn bool
	// Review is whether the block can follow the head, with sound evidence.
	Review    consensus.Verdict
	reviewing bool
}

// Evidence is the part of the present height's evidence.Book that proposals feed.
type Evidence interface {
	AddCandidate(chain.Header)
	Candidate(chain.Hash) (chain.Header, bool)
	Accuse(accuser, accused chain.Key, first, second chain.Vote)
	Learn(*chain.Certificate)
}

// A View is where the node stands.
type View struct {
	Fork  chain.Fork
	Head  chain.Header
	Round chain.Round
	// Evidence is for the height after Head.
	Evidence Evidence
}

// Config is all that the table may touch.
type Config struct {
	ChainID  chain.Hash
	Self     chain.Key
	Verifier chain.Verifier
	Log      *slog.Logger
	View     func() View
	// Proposer returns who proposes a child of a block in a round, or false if that can't be told yet.
	Proposer func(parent chain.Header, round chain.Round) (Proposer, bool)
	// CheckNext says why a header can't follow the head, if it can't.
	CheckNext func(chain.Header) error
	// Expect announces a kept proposal, and reports whether it brings a new batch.
	Expect func(p *Proposal, parent chain.BatchRef) (fresh bool)
	// Verify passes done whether a proposer's certificate is sound.
	Verify   func(proposer chain.Key, cert *chain.Certificate, done func(sound bool))
	Complain func(proposer chain.Key, err error)
	// WantsOrphan reports that a certificate is news to the carry, and Orphan gives it one that is verified.
	WantsOrphan func(*chain.Certificate) bool
	Orphan      func(*chain.Certificate)
}

// A Table holds at most one proposal for each round.
type Table struct {
	cfg  Config
	kept map[chain.Position]*Proposal
	// presumed stands in while none is kept for its round.
	presumed *Proposal
	// early were last heard again with the head at earlyAt.
	early   map[chain.Key][]wire.Round
	earlyAt chain.Height
}

// A Proposer is whose turn it is.
type Proposer struct {
	Key chain.Key
	// Drawn is the same unless it has ceded the turn. It may propose even then, since it may just have taken its word back.
	Drawn chain.Key
	// Deputies could have the turn by other words than this node has heard.
	Deputies []chain.Key
	// Guessed says that this node lacks a block which the turns depend on, so another's signature shows no forgery.
	Guessed bool
}

// New returns an empty table.
func New(cfg Config) *Table {
	return &Table{cfg: cfg, kept: map[chain.Position]*Proposal{}, early: map[chain.Key][]wire.Round{}}
}

// At returns nil if none is kept.
func (t *Table) At(at chain.Position) *Proposal {
	if p := t.presumed; t.kept[at] == nil && p != nil && p.Vote.Position == at {
		return p
	}
	return t.kept[at]
}

// Presume takes the block that a proposer's last part has promised for round 0. A vote for it is as safe as for any valid block.
func (t *Table) Presume(block chain.Header, batch *chain.BatchHeader, proposer chain.Key) {
	unsigned := &wire.Proposal{Header: block, Batch: batch}
	t.presumed = &Proposal{Signed: unsigned, Vote: unsigned.Vote(), Proposer: proposer, Hash: block.Hash(), Fresh: true, Presumed: true}
}

// Hear takes a peer's copy of a proposal. It returns the kept one if the copy is of that, and an error for a forgery.
func (t *Table) Hear(from chain.Key, signed *wire.Proposal) (*Proposal, error) {
	v, vote := t.cfg.View(), signed.Vote()
	p := t.kept[vote.Position]
	if p == nil {
		proposer, expected := t.expectedProposer(v, from, signed)
		if !expected {
			return nil, nil
		}
		signedBy := func(key chain.Key) bool { return t.cfg.Verifier.Verify(vote.Claim(t.cfg.ChainID, key)) }
		switch {
		case signedBy(proposer.Key):
			p = t.Keep(signed, proposer.Key)
		case len(proposer.Deputies) > 0 && signedBy(proposer.Drawn):
			p = t.Keep(signed, proposer.Drawn)
		case proposer.Guessed || slices.ContainsFunc(proposer.Deputies, signedBy):
			return nil, nil
		default:
			return nil, fmt.Errorf("proposal at %s is not signed by its proposer", vote.Position)
		}
	}
	if p.Vote.Value != vote.Value {
		v.Evidence.Accuse(from, p.Proposer, p.Vote, vote)
		return nil, nil
	}
	return p, nil
}

// expectedProposer returns who may make a proposal, if it is near enough to keep.
func (t *Table) expectedProposer(v View, from chain.Key, signed *wire.Proposal) (Proposer, bool) {
	block := &signed.Header
	switch {
	case block.Fork != v.Fork:
	case block.Height == v.Head.Height+1 && v.Head.Fork == v.Fork && signed.Round <= v.Round+RoundsAhead:
		proposer, known := t.cfg.Proposer(v.Head, signed.Round)
		// An honest relay may pass on one that follows a block which has since lost, and whose proposer was another.
		return proposer, known && (block.Parent == v.Head.Hash() || from == proposer.Key)
	case block.Height == v.Head.Height+2 && signed.Round <= RoundsAhead:
		if parent, known := v.Evidence.Candidate(block.Parent); known {
			return t.cfg.Proposer(parent, signed.Round)
		}
	}
	return Proposer{}, false
}

// Keep takes a proposal whose signature is known to be its proposer's.
func (t *Table) Keep(signed *wire.Proposal, proposer chain.Key) *Proposal {
	p := &Proposal{Signed: signed, Vote: signed.Vote(), Proposer: proposer, Hash: signed.Header.Hash()}
	t.kept[p.Vote.Position] = p
	t.cfg.Log.Debug("proposal", "at", p.Vote.Position, "mine", proposer == t.cfg.Self, "bytes", signed.Shards.Size)
	v := t.cfg.View()
	parent, followsHead := v.Head, signed.Header.Height == v.Head.Height+1
	if !followsHead {
		parent, _ = v.Evidence.Candidate(signed.Header.Parent)
	}
	p.Fresh = t.cfg.Expect(p, parent.Tip)
	if followsHead && t.cfg.CheckNext(signed.Header) == nil {
		v.Evidence.AddCandidate(signed.Header)
	}
	return p
}

// DropOld keeps the head's own proposal, since its shards may still be arriving.
func (t *Table) DropOld() {
	v := t.cfg.View()
	next, head := v.Head.Height+1, v.Head.Hash()
	maps.DeleteFunc(t.kept, func(at chain.Position, p *Proposal) bool {
		current := at.Height == next && p.Signed.Header.Parent == head && at.Round+RoundsAhead >= v.Round
		return at.Fork != v.Fork || (!current && at.Height <= next && p.Hash != head)
	})
}

// Review decides whether the present round's proposal is well formed, and takes in its evidence.
func (t *Table) Review() {
	v := t.cfg.View()
	p := t.At(chain.Position{Fork: v.Fork, Height: v.Head.Height + 1, Round: v.Round, Step: chain.Propose})
	if p == nil || p.Review != consensus.Undecided || p.reviewing {
		return
	}
	block, cert := p.Signed.Header, p.Signed.Evidence
	err := t.cfg.CheckNext(block)
	if errors.Is(err, anchor.ErrUnseen) {
		return // the registrations are on their way, and are no reason to refuse
	}
	if err != nil {
		t.cfg.Complain(p.Proposer, err)
		p.Review = consensus.Refuse
		return
	}
	v.Evidence.AddCandidate(block)
	switch {
	case cert != nil && cert.Step == chain.Prevote && cert.Header == block:
		t.verifyEvidence(p, v.Evidence.Learn)
	case cert != nil && t.cfg.WantsOrphan(cert):
		t.verifyEvidence(p, t.cfg.Orphan)
	default:
		p.Review = consensus.Accept
	}
}

// verifyEvidence accepts the proposal either way. Without sound evidence it is judged as one that has none.
func (t *Table) verifyEvidence(p *Proposal, learn func(*chain.Certificate)) {
	p.reviewing = true
	book := t.cfg.View().Evidence
	t.cfg.Verify(p.Proposer, p.Signed.Evidence, func(sound bool) {
		p.Review = consensus.Accept
		if sound && t.cfg.View().Evidence == book {
			learn(p.Signed.Evidence)
		}
	})
}
