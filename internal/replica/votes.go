package replica

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// earlyVotesKept is how many of a peer's votes for later heights wait for this node to get there.
const earlyVotesKept = 4

func (r *Replica) onVote(p *peer, vote chain.Vote) {
	p.NoteSigned(vote)
	h := r.height
	switch {
	case vote.Fork == r.fork && vote.Height == h.number:
		if !vote.Value.IsZero() {
			h.backed = max(h.backed, uint64(vote.Round)+1)
		}
		if i, ok := h.set.Index(p.Key); ok {
			if earlier := h.tally.Add(i, vote); earlier != nil {
				r.accuse(p, p.Key, *earlier, vote)
			}
		}
	case (vote.Fork > r.fork || (vote.Fork == r.fork && vote.Height > h.number)) && !slices.Contains(p.Early, vote):
		p.Early = append(p.Early[max(len(p.Early)+1-earlyVotesKept, 0):], vote)
	}
}

// accuse reports a validator that signed two values. Each peer's word against
// it is checked once a height, so a forgery can't hide another peer's evidence.
func (r *Replica) accuse(accuser *peer, key chain.Key, first, second chain.Vote) {
	h, charge := r.height, [2]chain.Key{accuser.Key, key}
	if h.accused[charge] || h.accused[[2]chain.Key{1: key}] {
		return
	}
	h.accused[charge] = true
	r.jobs.Beside(func() func() {
		forged := r.cfg.Verifier.Forged([]chain.Claim{first.Claim(r.chainID, key), second.Claim(r.chainID, key)})
		return func() {
			if proven := ([2]chain.Key{1: key}); len(forged) == 0 && !h.accused[proven] {
				h.accused[proven] = true
				r.counters.Equivocations++
				r.cfg.Log.Warn("a validator signed two values", "validator", key, "at", first.Position)
				r.cfg.Observer.Equivocated(chain.Equivocation{Validator: key, First: first, Second: second})
			}
		}
	})
}
