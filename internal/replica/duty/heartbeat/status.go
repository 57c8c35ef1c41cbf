package heartbeat

import "harbor.example/kestrel/internal/peer/wire"

// Status returns this node's, as of now.
func (b *Heart) Status() *wire.Status {
	oldest := b.Chain.Oldest().Tip
	if loan, counts := b.Chain.Loan(); counts {
		oldest = loan
	}
	forkBlock := b.ForkBlock()
	s := &wire.Status{
		Fork: b.Fork(), ForkBlock: forkBlock.Height, Height: b.Chain.Head().Height, Wish: b.Height.Wish(), Valid: b.Height.Evidence.ValidRank(), Calls: b.calls(),
		Entries: b.Anchor.Len(), Registrations: b.Anchor.Registrations(), SavedReset: b.Permit.SavedReset(),
		Sources: b.Sources.Tags(), Lag: b.Sources.Lag(),
		Oldest: oldest.Seq + 1, Held: b.Progress.Held(), Snapshots: b.Store.Snapshots(), Archived: b.Archive.Serves(),
		Voting: b.Permit.FreeToSign(), SitsOut: b.Permit.AwaitsFork(), Replaying: b.Progress.Replaying(), Slow: b.Peers.SaysSlow(b.Self), Swamped: b.Peers.Swamped(b.Self), Vouches: b.Lender.Vouches(b.Progress.Lendable()), Custody: b.Prove.Custody(),
		Spreads: b.Spread.Owner.Spreads(), Cancelling: b.Spread.Owner.Cancelling(), VoidsMayWait: b.voidsMayWait(), VoidsSum: b.Spread.Owner.VoidsSum(),
		Speed: b.Peers.Speed(), Turns: b.Height.Ceding.Word(b.Fork()), Failing: b.Progress.Failing(), InTree: !b.Tree.InMesh(), Hidden: b.Hidden, Challenge: b.Tree.Challenge(),
	}
	b.Net.Gatherer.Mark(s)
	return s
}

// voidsMayWait has a follower speak only for its own pool, since nobody briefs it.
func (b *Heart) voidsMayWait() bool {
	if b.Tree.Role().Follows() {
		return b.Pool.Stats().Voids > 0
	}
	return b.Spread.Owner.VoidsMayWait()
}
