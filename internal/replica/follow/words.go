package follow

import (
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
)

const (
	// AskEvery is how often a member of a small set puts its challenge to the others. AskGap, for each of
	// them, slows that in a large set until the challenge only rides along with votes.
	AskEvery = 500 * time.Millisecond
	AskGap   = 10 * time.Millisecond
	// answerGap is the least time between two answers to one member, and signGap between two signatures.
	answerGap = 400 * time.Millisecond
	signGap   = 50 * time.Millisecond
)

// answers are the words that a member owes the others. Their cost goes by the set's size, and never by the tree's.
type answers struct {
	askers     []chain.Key
	challenges []chain.Hash
	askedAt    map[chain.Key]chain.Time
	signedAt   chain.Time
}

// gathers reports that the node asks the validators for their words itself.
func (t *Tree) gathers() bool {
	return t.role == Member && (len(t.downstreams) > 0 || t.view.WantsWords)
}

// Challenge returns what a member asks the others to sign for its followers, or zero.
func (t *Tree) Challenge() chain.Hash {
	if !t.gathers() {
		return chain.Hash{}
	}
	return t.lease.newest()
}

// OnChallenge takes the one in a peer's status.
func (t *Tree) OnChallenge(p *peers.Peer, challenge chain.Hash) {
	a := &t.answers
	if challenge.IsZero() || p.Guest() || t.now().Sub(a.askedAt[p.Key]) < answerGap {
		return
	}
	if a.askedAt == nil {
		a.askedAt = map[chain.Key]chain.Time{}
	}
	a.askedAt[p.Key] = t.now()
	if i := slices.Index(a.askers, p.Key); i >= 0 {
		a.challenges[i] = challenge
	} else {
		a.askers, a.challenges = append(a.askers, p.Key), append(a.challenges, challenge)
	}
}

func (t *Tree) signWords() {
	a := &t.answers
	if len(a.askers) == 0 || !t.view.Vouches || !t.cfg.Clock.Reached(a.signedAt.Add(signGap)) {
		return
	}
	all, askers, challenges := newBundle(a.challenges), a.askers, a.challenges
	t.sign(all.root(), func(word wire.Word) {
		for i, asker := range askers {
			word.Path = all.path(i)
			t.cfg.Node.Send(asker, wire.About(&wire.Assurance{Challenge: challenges[i], Words: []wire.Word{word}}))
		}
	})
	a.askers, a.challenges, a.signedAt = nil, nil, t.now()
	maps.DeleteFunc(a.askedAt, func(_ chain.Key, at chain.Time) bool { return t.now().Sub(at) >= answerGap })
}

func (t *Tree) sign(root chain.Hash, done func(wire.Word)) {
	word := wire.Word{Key: t.self, Fork: t.view.Fork, Reach: t.view.Reach, Entries: t.view.Entries}
	t.cfg.Key.Later(word.Statement(t.cfg.ChainID, root), func(signature chain.Signature) {
		word.Signature = signature
		done(word)
	})
}
