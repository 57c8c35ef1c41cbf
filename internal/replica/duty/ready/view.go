package ready

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/network"
	"harbor.example/kestrel/internal/replica/signer"
	"harbor.example/kestrel/internal/replica/startup"
)

// View describes the node to the machine. It holds until the next call.
func (w *Watch) View() *startup.View {
	forkBlock := w.ForkBlock()
	v := &w.view
	*v = startup.View{
		Now: w.Now(), Fork: w.Fork(), ForkBlock: forkBlock.Height, Fresh: w.Freshness.Fresh(), NewFork: w.Freshness.NewFork(),
		Head: w.Chain.Head(), HeadCert: w.Chain.HeadCert(), Valid: w.Height.Evidence.Valid(), Set: w.Height.Set, Registrations: w.Anchor.Registrations(),
		Published: w.Chain.Published().Height, Final: w.Chain.Final().Height, Checkpoint: w.Anchor.Checkpoint().Height, Tempo: w.Chain.Tempo(),
		LedgerLevel: !w.Ledger.Moving() && (w.Carrying() || w.Ledger.At().Seq >= w.Chain.Published().Tip.Seq), Carrying: w.Carrying(),
		Last: w.Signing.Record().Last, Lock: w.Signing.Record().Lock, Marks: w.Signing.Record().Marks,
	}
	if w.Tree.Role().Follows() {
		v.Follows, v.Current, v.CompletesQuorum = true, w.Tree.Current(), w.CompletesQuorum
	}
	v.Touched, v.Required = w.Tree.Renewed(), w.Anchor.Required()
	v.Stuck, v.Hung = w.Lanes.Stuck(), w.Lanes.Hung(w.Store.Laboured())
	v.Full, v.CheckpointFork = w.Upkeep.Disk().Full, w.Anchor.Checkpoint().Fork
	if w.Start.Inherits() {
		v.Saved = w.saved()
	}
	v.Alone = w.Peers.Alone()
	if w.Peers.AnyMissedPulse() {
		v.MissedPulse = w.Peers.MissedPulse
	}
	v.AnchorAnswered, v.MayRescue = w.AnchorAnswered, w.Anchor.Allows(release.Suspensions) && w.Anchor.Rules().SuspendAfter > 0
	keys, _ := w.Freshness.Keys()
	v.Handovers, v.Echoes = len(keys.Handovers), w.Anchor.Allows(release.Echoes)
	v.NoVoids = !w.Spread.Owner.VoidsMayWait() && w.Anchor.Allows(release.NoVoidsMark)
	if rounds := w.Height.Rounds; rounds != nil {
		v.RoundEnds = rounds.RoundEnds()
	}
	block, lacked := w.lackedBlock()
	v.LacksBatch, v.Unclaimed, v.Stored = lacked, lacked && w.unclaimed(block), w.Chain.StoredSoFar()
	v.FewHolders = lacked && block.Carrying && !w.someCustodianIsHonest(block)
	return v
}

func (w *Watch) saved() signer.Holdings {
	held := signer.Holdings{Entries: w.Copy.Saved(), Fork: w.Anchor.Fork(), Roll: w.Feed.SavedRoll()}
	if held.Entries == w.Anchor.Len() {
		held.Noted, held.Kept = w.Anchor.Checkpoint().Height, w.Kept()
	}
	if n := w.Feed.SavedNotice(); n != nil {
		held.Noted = max(held.Noted, n.Block.Height)
	}
	held.Kept = max(held.Kept, held.Noted)
	return held
}

// PublishedAt is the time of the newest batch that was announced to clients, or 0 before the chain is open.
func (w *Watch) PublishedAt() chain.Time {
	if !w.BlockLog.IsOpen() {
		return 0
	}
	return w.Chain.Batch(w.Chain.Published().Tip.ID).Header.Time
}

// lackedBlock returns the one whose batch must come before more can be anchored: a committed one, or one that a lock may hold voters to.
func (w *Watch) lackedBlock() (block chain.Header, lacked bool) {
	published, checkpoint := w.Chain.Published(), w.Anchor.Checkpoint()
	if published.Height < checkpoint.Height {
		return block, false
	}
	if next, known := w.Chain.Block(published.Height + 1); known {
		return next.Header, checkpoint.Fork == w.Fork() && !w.Chain.Keeps(next.Header.Tip)
	}
	if valid := w.Height.Evidence.Valid(); valid != nil {
		return valid.Header, !w.Chain.Holds(valid.Header.Tip)
	}
	return block, false
}

// unclaimed reports that all who could have voted for a block are there, and that no peer says it has the next batch.
func (w *Watch) unclaimed(block chain.Header) bool {
	claims := func(p *network.Peer) bool { return p.Status.Held > w.Chain.Published().Tip.Seq }
	gone := func(v chain.Validator) bool { return w.Progress.Presence(v.Key) == consensus.Gone }
	return !slices.ContainsFunc(w.Net.Connected(), claims) && !slices.ContainsFunc(w.Anchor.SetAt(block.SetCursor).Voters(), gone)
}

func (w *Watch) someCustodianIsHonest(carry chain.Header) bool {
	var stake chain.Stake
	set := w.Anchor.SetAt(carry.SetCursor)
	for _, p := range w.Net.Connected() {
		if s := &p.Status; s.Fork == carry.Fork && s.Custody != nil && s.Custody.Height >= carry.Height {
			if i, member := set.Index(p.Key); member {
				stake += set.At(i).Stake
			}
		}
	}
	return set.MeetsEveryQuorum(stake)
}
