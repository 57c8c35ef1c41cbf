package fetch

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/peers"
)

// Wants reports that a batch is still worth checking.
func (f *Fetcher) Wants(ref chain.BatchRef) bool {
	return ref == f.Judge.Wanted() || ref == f.Chain.Head().Tip || f.CatchUp.Needs(ref) || f.Height.IsInPlay(ref) || f.Tree.Pushes.Expects(ref) || f.Orphans.Probed(ref)
}

// carryThrough returns the end of the carry, unless a vote waits for a batch that is off its way.
func (f *Fetcher) carryThrough() chain.BatchRef {
	path, wanted := f.Orphans.Carry.Progress().Path, f.Judge.Wanted()
	if len(path) == 0 || (!wanted.ID.IsZero() && !slices.Contains(path, wanted)) {
		return chain.BatchRef{}
	}
	return path[len(path)-1]
}

// awaited never holds for an orphan: a proposer that names one has no say in when it is pulled.
func (f *Fetcher) awaited(ref chain.BatchRef) bool {
	if !f.Tree.InMesh() {
		return f.pushAwaited(ref)
	}
	orphan := f.Carrying() && ref.Seq <= f.Orphans.Carry.Goal().Seq
	return !orphan && (f.Orphans.Makes(ref) || f.Spread.Receiver.Awaits(ref) || (f.Spread.Receiver.Arriving(ref) && !f.othersBack(ref)))
}

// pushAwaited reports that a follower's feed may be sending the head's batch.
func (f *Fetcher) pushAwaited(ref chain.BatchRef) bool {
	return ref == f.Chain.Head().Tip && !f.Carrying() && f.Tree.Pushes.Awaits(f.Chain.Batch(ref.ID).Header, f.Height.Began)
}

// othersBack reports that someone besides the proposer can serve the present round's batch. Were every voter to
// pull it from a proposer that is still sending it, a slow link would become far slower.
func (f *Fetcher) othersBack(ref chain.BatchRef) bool {
	backs, proposer := f.backersOf(ref), f.Height.ProposerOf(f.Height.Round())
	return backs == nil || slices.ContainsFunc(f.Peers.Connected(), func(p *peers.Peer) bool { return p.Key != proposer && backs(p) })
}

// backersOf returns nil unless a vote waits for the batch, and that batch comes next.
func (f *Fetcher) backersOf(ref chain.BatchRef) func(*peers.Peer) bool {
	if ref != f.Judge.Wanted() || ref.Seq != f.Chain.Head().Tip.Seq+1 {
		return nil
	}
	return f.Height.BackersOf(ref)
}

func (f *Fetcher) bridges(p *peers.Peer) bool { return f.Height.Bridges(p.Key) }
