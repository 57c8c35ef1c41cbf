package follow

import (
	"errors"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
)

// Lease is how long a follower is current after it made a challenge that a quorum has answered.
// It allows for a beat and a round trip at each level, for a large set's slow pace, and for one lost answer.
const Lease = 5 * time.Second

// The longest paths that honest nodes make: through every level, and within the largest set.
const longestPath, longestWordPath = 13 * deepest, 16

var errForgedWord = errors.New("a validator's word is forged")

// lease is what the node knows of how stale it can be.
type lease struct {
	// rounds are the challenges that could still extend it, oldest first.
	rounds []*round
	// It runs from the challenge made at began. A loss of touch ends it early, and only new words start another.
	began, until chain.Time
	renewed      chain.Time
	// stake is that of the words which last renewed it.
	stake chain.Stake
	// recount says that some assurance may have come to count.
	recount bool
}

// A round is one challenge. Its first leaf is this node's nonce, and the others are those of askers.
type round struct {
	bundle
	beat       int
	at         chain.Time
	askers     []chain.Key
	assurances []*assurance
}

// An assurance waits until the node has published all that a quorum of its words reach.
type assurance struct {
	// from is an upstream, or this node if it gathers the words itself.
	from  chain.Key
	path  []chain.Hash
	words []wire.Word
	stage stage
}

type stage uint8

const (
	waiting stage = iota
	verifying
	spent
)

func (l *lease) newest() chain.Hash {
	if len(l.rounds) == 0 {
		return chain.Hash{}
	}
	return l.rounds[len(l.rounds)-1].root()
}

func (l *lease) roundOf(challenge chain.Hash) *round {
	return find(l.rounds, func(r *round) bool { return r.root() == challenge })
}

func find[T any](list []*T, match func(*T) bool) *T {
	if i := slices.IndexFunc(list, match); i >= 0 {
		return list[i]
	}
	return nil
}

// Current reports that the node has every block that was committed a Lease ago, and an upstream to take its posts.
func (t *Tree) Current() bool { return !t.cfg.Clock.Reached(t.lease.until) && t.inTouch() }

// HoldsFor shortens a span to what is left of a current follower's lease.
func (t *Tree) HoldsFor(span time.Duration) time.Duration {
	if left := t.lease.until.Sub(t.now()); t.role.Follows() && left > 0 {
		return min(span, left)
	}
	return span
}

// Renewed returns when a quorum's words last came.
func (t *Tree) Renewed() chain.Time { return t.lease.renewed }

// Vouching returns the stake whose words keep the node current, or 0 if it is not.
func (t *Tree) Vouching() chain.Stake {
	if !t.Current() {
		return 0
	}
	return t.lease.stake
}

// Paused takes the news that the node has slept. Its clock may have missed some of that time.
func (t *Tree) Paused() { t.lease, t.beatAt = lease{}, 0 }

func (t *Tree) challenge() {
	r := &round{beat: t.beat, at: t.now()}
	leaves := []chain.Hash{chain.Digest("kestrel/tree-nonce/v1", []chain.Hash{t.cfg.Secret}, uint64(t.beat))}
	for _, d := range t.downstreams {
		r.askers, leaves = append(r.askers, d.key), append(leaves, d.plea.Challenge)
	}
	r.bundle = newBundle(leaves)
	t.lease.rounds = append(slices.DeleteFunc(t.lease.rounds, func(old *round) bool { return t.now().Sub(old.at) >= Lease }), r)
	if t.role == Member && t.view.Vouches {
		t.sign(r.root(), func(word wire.Word) { t.gather(r, word) })
	}
}

func (t *Tree) onAssurance(p *peers.Peer, a *wire.Assurance) error {
	tooLong := func(w wire.Word) bool { return len(w.Path) > longestWordPath }
	if len(a.Words) == 0 || len(a.Words) > chain.MaxSetSize || len(a.Path) > longestPath || slices.ContainsFunc(a.Words, tooLong) {
		return errors.New("an assurance is empty, or too long")
	}
	r, u := t.lease.roundOf(a.Challenge), t.upstreams.find(p.Key)
	switch {
	case r == nil:
	case t.role == Member && !p.Guest() && a.Words[0].Key == p.Key:
		t.gather(r, a.Words[0])
	case u != nil && r.from(p.Key) == nil:
		r.assurances = append(r.assurances, &assurance{from: p.Key, path: a.Path, words: a.Words})
		t.lease.recount = true
		if !t.Current() {
			u.assured = max(u.assured, r.beat) // a node that is behind can't tell whether the words are sound
		}
	}
	return nil
}

func (r *round) from(key chain.Key) *assurance {
	return find(r.assurances, func(a *assurance) bool { return a.from == key })
}

func (t *Tree) gather(r *round, word wire.Word) {
	own := r.from(t.self)
	if own == nil {
		own = &assurance{from: t.self}
		r.assurances = append(r.assurances, own)
	}
	if own.stage != spent && !slices.ContainsFunc(own.words, func(w wire.Word) bool { return w.Key == word.Key }) {
		own.words, t.lease.recount = append(own.words, word), true
	}
}

func (t *Tree) weighAssurances() {
	if !t.lease.recount || !t.view.SameSet {
		return
	}
	t.lease.recount = false
	for _, r := range t.lease.rounds {
		for _, a := range r.assurances {
			if a.stage != waiting {
				continue
			}
			if words := t.quorumAmong(a.words); words != nil {
				t.verify(r, a, words)
			}
		}
	}
}

// quorumAmong returns the words that reach no further than this node has published, if they are a quorum's.
// Any commit has an honest signer among those, so none above the published block came before they were signed.
func (t *Tree) quorumAmong(words []wire.Word) (level []wire.Word) {
	v, counted := &t.view, make([]bool, t.view.Set.Len())
	var stake chain.Stake
	for _, w := range words {
		if i, member := v.Set.Index(w.Key); member && !counted[i] && w.Fork == v.Fork && w.Reach <= v.Published.Height {
			counted[i], stake, level = true, stake+v.Set.At(i).Stake, append(level, w)
		}
	}
	if !v.Set.IsQuorum(stake) {
		return nil
	}
	return level
}

func (t *Tree) verify(r *round, a *assurance, words []wire.Word) {
	a.stage = verifying
	set := t.view.Set
	t.cfg.Jobs.Beside(func() func() {
		asked, claims := climb(r.root(), a.path), make([]chain.Claim, len(words))
		for i := range words {
			claims[i] = words[i].Claim(t.cfg.ChainID, climb(asked, words[i].Path))
		}
		forged := t.cfg.Verifier.Forged(claims)
		return func() {
			switch {
			case !slices.Contains(t.lease.rounds, r):
			case len(forged) == 0:
				a.stage, a.words = spent, nil
				t.log.hear(set, words)
				t.extend(r, a, words)
			case a.from == t.self:
				a.words = slices.DeleteFunc(a.words, func(w wire.Word) bool {
					return slices.ContainsFunc(forged, func(i int) bool { return words[i].Key == w.Key })
				})
				a.stage, t.lease.recount = waiting, true
			default:
				t.Lied(a.from, errForgedWord)
			}
		}
	})
}

// extend passes the words on only if they are news, or each level would send twice as many as the one above.
func (t *Tree) extend(r *round, a *assurance, words []wire.Word) {
	if u := t.upstreams.find(a.from); u != nil {
		u.assured = max(u.assured, r.beat)
	}
	if r.at <= t.lease.began {
		return
	}
	t.lease.began, t.lease.until, t.lease.renewed = r.at, r.at.Add(Lease), t.now()
	t.lease.stake = 0
	for _, w := range words {
		if i, member := t.view.Set.Index(w.Key); member {
			t.lease.stake += t.view.Set.At(i).Stake
		}
	}
	for i, asker := range r.askers {
		if t.IsDownstream(asker) {
			theirs := &wire.Assurance{Challenge: r.bundle[0][i+1], Path: append(r.path(i+1), a.path...), Words: words}
			t.cfg.Node.Send(asker, wire.About(theirs))
		}
	}
}
