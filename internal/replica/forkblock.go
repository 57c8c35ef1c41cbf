package replica

import "harbor.example/kestrel/chain"

// signForkBlock asks nothing of the signing record, since a fork block has only one valid value.
func (r *Replica) signForkBlock() {
	h := r.height
	if !h.resent && h.set.Has(r.self) && !r.unstarted() && r.quorumHasSavedReset() {
		h.resent = true
		r.signing.SignForkBlock(h.forkBlock, r.casting(h))
	}
}

// savedReset is as in wire.Status. A log that is not fresh may have taken a lost reset from a peer,
// after this node told a restored anchor that it held none.
func (r *Replica) savedReset() chain.Hash {
	if r.anchor.Checkpoint().Fork == r.fork || !r.anchorIsFresh() || r.anchorLog.Saved() <= r.anchor.Opening(r.fork).Index {
		return chain.Hash{}
	}
	return r.anchor.OpeningHash(r.fork)
}

// quorumHasSavedReset reports that no restore of the anchor can lose this fork: any roll call of its set meets an honest holder.
func (r *Replica) quorumHasSavedReset() bool {
	own, set := r.savedReset(), r.height.set
	return !own.IsZero() && set.IsQuorum(set.StakeOf(func(key chain.Key) bool {
		p := r.net.Find(key)
		return key == r.self || (p != nil && p.Status.SavedReset == own)
	}))
}
