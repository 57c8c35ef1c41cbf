package spread

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
)

// A briefing sends notices only to the validators that may have none of them. Their usual repeats can take minutes.
type briefing struct {
	*hands
	relinked map[chain.Key]bool
	// former are the owners before a change of the set, or nil.
	former *owners
}

// briefed is whom this node's notices have reached.
type briefed struct {
	links  map[chain.Key]briefedLink
	owners *owners
	at     chain.Time
}

type briefedLink struct {
	link uint64
	at   chain.Time
	// spread says that the peer had caught up by then. Until it has, it drops the notices of senders that it does not know.
	spread bool
}

// nextBriefing returns nil if nobody needs one. A link or a set that keeps changing gets one in each Patience.
func (o *Owner) nextBriefing(h *hands) *briefing {
	b, done, now := &briefing{hands: h, relinked: map[chain.Key]bool{}}, &o.briefed, o.Clock.Now()
	links := make(map[chain.Key]briefedLink, len(h.owners.members))
	for _, v := range h.owners.members {
		p, last := o.Peers.Get(v.Key), done.links[v.Key]
		missed := o.Peers.Serves(p) && (p.Link != last.link || (p.Status.Spreads && !last.spread))
		if missed && now.Sub(last.at) >= pool.Patience {
			last, b.relinked[v.Key] = briefedLink{p.Link, now, p.Status.Spreads}, true
		}
		links[v.Key] = last
	}
	done.links = links
	if done.owners != h.owners && now.Sub(done.at) >= pool.Patience {
		b.former, done.owners, done.at = done.owners, h.owners, now
	}
	if len(b.relinked) == 0 && b.former == nil {
		return nil
	}
	return b
}

// Tell leaves out a sender's later owners after a change of the set, since nearly all of those are new each time.
func (b *briefing) Tell(payment *chain.Payment, peers []chain.Key, also pool.Audience) (sent int) {
	return b.tellWhere(payment, peers, also, func(peer chain.Key) bool {
		sender := &payment.From
		return b.relinked[peer] || (b.former != nil && b.owners.members[b.owners.of(sender)[0]].Key == peer && !b.former.includes(sender, peer))
	})
}
