package replica

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/consensus"
)

// earlyVotesKept is how many of a peer's votes for later heights wait for this node to get there.
const earlyVotesKept = 4

func (r *Replica) onVote(p *peer, vote chain.Vote) {
	p.NoteSigned(vote)
	h := r.height
	switch {
	case vote.Fork == r.fork && vote.Height == h.number:
		h.evidence.OnVote(p.Key, vote)
	case (vote.Fork > r.fork || (vote.Fork == r.fork && vote.Height > h.number)) && !slices.Contains(p.Early, vote):
		p.Early = append(p.Early[max(len(p.Early)+1-earlyVotesKept, 0):], vote)
	}
}

// A clerk acts on one height's evidence.
type clerk struct{ r *Replica }

func (c clerk) CheckNext(block chain.Header) error { return c.r.checkNext(block) }
func (c clerk) Committed(cert *chain.Certificate)  { c.r.commit(*cert) }
func (c clerk) Complain(peer chain.Key, err error) { c.r.net.Complain(c.r.net.Peer(peer), err) }
func (c clerk) Send(to chain.Key, m *wire.Message) { c.r.net.Send(to, m) }
func (c clerk) Gone(key chain.Key) bool            { return c.r.presence(key) == consensus.Gone }
func (c clerk) Newest(peer chain.Key) *chain.Vote  { return c.r.net.Find(peer).Newest }

func (c clerk) Verify(from chain.Key, cert *chain.Certificate, done func(sound bool)) {
	c.r.verifyCertificates(c.r.net.Peer(from), []chain.Certificate{*cert}, func(good []chain.Certificate) { done(len(good) > 0) })
}

// Prevoted saves the best quorum ahead of the precommit that it leads to: after a crash
// it is needed to propose the locked block again, and after a reset to carry it.
func (c clerk) Prevoted(cert *chain.Certificate, best bool) {
	r := c.r
	if best {
		r.blockLog.SaveAside(cert)
		if r.height.set.Has(r.self) {
			r.signing.KeepQuorum(cert)
		}
	}
	r.noteOwnSignature(cert)
}

func (c clerk) Equivocated(proof chain.Equivocation) {
	c.r.counters.Equivocations++
	c.r.cfg.Observer.Equivocated(proof)
}
