package proposals

import (
	"errors"
	"log/slog"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/keys"
)

var proposer, relay = keys.TestWallet("proposals", 0), keys.TestWallet("proposals", 1)

// A rig is a table at height 6, where one validator proposes every block. It is its own evidence.
type rig struct {
	*Table
	view       View
	candidates map[chain.Hash]chain.Header
	malformed  error
	sound      bool

	accused, learned, orphans int
}

func (r *rig) AddCandidate(block chain.Header)        { r.candidates[block.Hash()] = block }
func (r *rig) Accuse(_, _ chain.Key, _, _ chain.Vote) { r.accused++ }
func (r *rig) Learn(*chain.Certificate)               { r.learned++ }

func (r *rig) Candidate(hash chain.Hash) (chain.Header, bool) {
	block, known := r.candidates[hash]
	return block, known
}

func newRig() *rig {
	r := &rig{candidates: map[chain.Hash]chain.Header{}}
	r.view = View{Head: chain.Header{Height: 5}, Evidence: r}
	r.Table = New(Config{
		Verifier: keys.Verifier{}, Log: slog.New(slog.DiscardHandler),
		View:        func() View { return r.view },
		Proposer:    func(chain.Header, chain.Round) (Proposer, bool) { return Proposer{Key: proposer.Public()}, true },
		CheckNext:   func(chain.Header) error { return r.malformed },
		Expect:      func(*Proposal, chain.BatchRef) bool { return false },
		Verify:      func(_ chain.Key, _ *chain.Certificate, done func(bool)) { done(r.sound) },
		Complain:    func(chain.Key, error) {},
		WantsOrphan: func(*chain.Certificate) bool { return true },
		Orphan:      func(*chain.Certificate) { r.orphans++ },
	})
	return r
}

func child(parent chain.Header) chain.Header {
	return chain.Header{Height: parent.Height + 1, Parent: parent.Hash()}
}

func signed(by chain.Signer, block chain.Header, round chain.Round) *wire.Proposal {
	p := &wire.Proposal{Header: block, Round: round}
	p.Signature = by.Sign(p.Vote().Digest(chain.Hash{}))
	return p
}

func TestWhichProposalsAreKept(t *testing.T) {
	r := newRig()
	next, stray := child(r.view.Head), child(chain.Header{Height: 5, Cursor: 1})
	for _, c := range []struct {
		name         string
		from         chain.Signer
		proposal     *wire.Proposal
		kept, forged bool
	}{
		{"one after an unknown block", relay, signed(proposer, child(next), 0), false, false},
		{"a forgery", relay, signed(relay, next, 0), false, true},
		{"the true one", relay, signed(proposer, next, 0), true, false},
		{"one after that", relay, signed(proposer, child(next), 0), true, false},
		{"a second for its round", proposer, signed(proposer, stray, 0), false, false},
		{"a relayed one after a lost block", relay, signed(relay, stray, 1), false, false},
		{"the proposer's own such", proposer, signed(proposer, stray, 1), true, false},
		{"one for a near round", relay, signed(proposer, next, RoundsAhead), true, false},
		{"one for a far round", relay, signed(proposer, next, RoundsAhead+1), false, false},
	} {
		if kept, err := r.Hear(c.from.Public(), c.proposal); (kept != nil) != c.kept || (err != nil) != c.forged {
			t.Errorf("%s: kept=%t, with error %v", c.name, kept != nil, err)
		}
	}
	if r.accused != 1 {
		t.Errorf("the proposer was accused %d times", r.accused)
	}
	r.view.Head = next
	r.DropOld()
	if len(r.kept) != 3 {
		t.Errorf("%d are kept, where two are the head's and one is its child's", len(r.kept))
	}
}

func TestReview(t *testing.T) {
	block := child(newRig().view.Head)
	lock, orphan := &chain.Certificate{Header: block, Step: chain.Prevote}, &chain.Certificate{Step: chain.Precommit}
	for name, c := range map[string]struct {
		malformed        error
		evidence         *chain.Certificate
		sound            bool
		want             consensus.Verdict
		learned, orphans int
	}{
		"a plain block":        {want: consensus.Accept},
		"a malformed one":      {malformed: errors.New("no"), evidence: lock, sound: true, want: consensus.Refuse},
		"unread registrations": {malformed: anchor.ErrUnseen, want: consensus.Undecided},
		"a lock":               {evidence: lock, sound: true, want: consensus.Accept, learned: 1},
		"a forged lock":        {evidence: lock, want: consensus.Accept},
		"a carry's target":     {evidence: orphan, sound: true, want: consensus.Accept, orphans: 1},
	} {
		r := newRig()
		r.malformed, r.sound = c.malformed, c.sound
		p := r.Keep(&wire.Proposal{Header: block, Evidence: c.evidence}, proposer.Public())
		r.Review()
		r.Review()
		if p.Review != c.want || r.learned != c.learned || r.orphans != c.orphans {
			t.Errorf("%s: verdict %v, with %d locks and %d orphans learned", name, p.Review, r.learned, r.orphans)
		}
	}
}

func TestACededTurnIsTheDeputysOrStillItsOwners(t *testing.T) {
	drawn, other := keys.TestWallet("proposals", 2), keys.TestWallet("proposals", 3)
	for name, c := range map[string]struct {
		by           chain.Signer
		kept, forged bool
	}{
		"the deputy": {proposer, true, false}, "the one that was drawn": {drawn, true, false},
		"another deputy": {other, false, false}, "anyone else": {relay, false, true},
	} {
		r := newRig()
		r.cfg.Proposer = func(chain.Header, chain.Round) (Proposer, bool) {
			return Proposer{Key: proposer.Public(), Drawn: drawn.Public(), Deputies: []chain.Key{other.Public(), proposer.Public()}}, true
		}
		kept, err := r.Hear(relay.Public(), signed(c.by, child(r.view.Head), 0))
		if (kept != nil) != c.kept || (err != nil) != c.forged || (kept != nil && kept.Proposer != c.by.Public()) {
			t.Errorf("%s: kept %v, with the error %v", name, kept, err)
		}
	}
}
