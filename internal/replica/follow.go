package replica

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/follow"
)

func (r *Replica) openTree() {
	r.tree = follow.New(follow.Config{
		Settings: r.cfg.Tree, ChainID: r.chainID, MaxBatch: r.cfg.Store.LargestBatch, Key: r.cfg.Key, Verifier: r.cfg.Verifier,
		Clock: &r.clock, Jobs: r.jobs, Peers: r.table, Pool: r.cfg.Pool, Packer: r.cfg.Store, Node: branch{r}, Log: r.cfg.Log,
	})
}

// Tree returns the node's part of the tree of followers.
func (r *Replica) Tree() *follow.Tree { return r.tree }

// ReadsAnchor reports that the node must call the anchor itself. A follower need not while all is well,
// unless it has stake: the anchor lets the set grow only by keys that it knows to be ready.
func (r *Replica) ReadsAnchor() bool {
	return !r.cfg.Relay || r.anchor.HasStake(r.self) || !r.anchorIsFresh() || r.freshness.Fault() != nil || r.freshness.AwaitsHandover() || !r.tree.BringsLog()
}

// mayProve lets a follower stand in for validators that are gone, but only at the first level, which has few.
func (r *Replica) mayProve() bool {
	return !r.tree.Role().Follows() || (r.State().CutOff && r.tree.Level() == 1)
}

// inMesh reports that the node links to all validators, and so hears their votes.
func (r *Replica) inMesh() bool { return r.tree.Role() != follow.Follower }

func (r *Replica) lookAtTree() {
	state, published := r.State(), r.chain.Published()
	// A new fork's set decides its fork block.
	nextSet := published.Cursor
	forkBlock, _ := r.anchor.ForkBlock(r.fork)
	if published.Fork < r.fork {
		nextSet = forkBlock.SetCursor
	}
	r.tree.Look(follow.View{
		Member: r.net.Member() || r.stillNeeded(), Guards: r.net.Guards(), NextInLine: r.isNextInLine(), Serving: state.Ready && !state.CutOff,
		Fork: r.fork, Head: r.chain.Head(), Published: published, CarryEnd: r.carryEnd().Seq,
		Set: r.height.set, SameSet: nextSet == r.height.setCursor && published.Height+1 >= forkBlock.Height,
		Reach: r.precommitted(), Vouches: r.freeToSign(), WantsWords: r.start.WantsWords(),
		Replays: published.Height > 0 && !r.catchUp.Downloading(), Stored: r.chain.StoredSoFar(),
		Entries: r.anchor.Len(), Summary: r.anchorLog.Newest(), EpochEnds: r.anchor.Epoch().Ends,
	})
}

// precommitted bounds the blocks that this key has helped to commit, while the node is free to sign.
func (r *Replica) precommitted() chain.Height {
	if lock := r.signing.Record().Lock; lock.Fork == r.fork {
		return max(lock.Height, r.chain.Head().Height)
	}
	return r.chain.Head().Height
}

// pushAwaited reports that a follower's feed may be sending the head's batch.
func (r *Replica) pushAwaited(ref chain.BatchRef) bool {
	return ref == r.chain.Head().Tip && !r.carrying() && r.tree.Awaits(r.chain.Batch(ref.ID).Header, r.height.began)
}

// branch is what the tree sees of the replica.
type branch struct{ r *Replica }

func (b branch) Send(to chain.Key, m *wire.Message)      { b.r.net.Send(to, m) }
func (b branch) SendAll(to []chain.Key, m *wire.Message) { b.r.cfg.Env.SendAll(to, m) }
func (b branch) Status() *wire.Status                    { return b.r.wireStatus() }
func (b branch) KnownAccounts() int                      { return b.r.spread.KnownAccounts() }
func (b branch) Members() []chain.Validator              { return b.r.net.Members() }

func (b branch) Entries(from uint64, limit int) []anchor.Entry {
	if !b.r.cfg.Relay || from < b.r.anchor.First() {
		return nil
	}
	return b.r.anchor.Entries(from, limit)
}

func (b branch) TakeBatch(whole *chain.Batch) {
	r, ref := b.r, whole.Header.Ref()
	if !r.tree.Expects(ref) || r.upkeep.Disk().Full {
		return
	}
	r.chain.Note(whole.Header)
	r.carryChanged()
	r.checker.CheckHashed(whole)
}
