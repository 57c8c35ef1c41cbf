package permit

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/peers"
)

// SavedReset is as in wire.Status. A log that is not fresh may have taken a lost reset from a peer,
// after this node told a restored anchor that it held none.
func (p *Permit) SavedReset() chain.Hash {
	if p.Anchor.Checkpoint().Fork == p.Fork() || !p.Freshness.Fresh() || !p.Signing.Confirmed() || p.Copy.Saved() <= p.Anchor.Opening(p.Fork()).Index {
		return chain.Hash{}
	}
	return p.Anchor.OpeningHash(p.Fork())
}

// QuorumHasSavedReset reports that no restore of the anchor can lose this fork: any roll call of its set meets an honest holder.
func (p *Permit) QuorumHasSavedReset() bool {
	own, set := p.SavedReset(), p.Height.Set
	hasSaved := func(peer *peers.Peer) bool { return peer.Key != p.Self && peer.Status.SavedReset == own }
	return !own.IsZero() && set.IsQuorum(set.StakeOfKey(p.Self)+p.savers.Stake(p.Peers, set, own, hasSaved))
}
