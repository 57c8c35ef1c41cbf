// Package links decides whom a node keeps links to: the sets that it may need or that may need it, and its place in the tree of followers.
package links

import (
	"slices"

	"harbor.example/kestrel/internal/replica/anchorcopy"
	"harbor.example/kestrel/internal/replica/basis"
	"harbor.example/kestrel/internal/replica/catchup"
	"harbor.example/kestrel/internal/replica/duty/orphans"
	"harbor.example/kestrel/internal/replica/duty/permit"
	"harbor.example/kestrel/internal/replica/duty/ready"
	"harbor.example/kestrel/internal/replica/follow"
	"harbor.example/kestrel/internal/replica/height"
	"harbor.example/kestrel/internal/replica/network"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/startup"
)

// Config is all that the package may touch.
type Config struct {
	*basis.Basis
	Copy    *anchorcopy.Copy
	Start   *startup.Machine
	Peers   *peers.Table
	Net     *network.Network
	Tree    *follow.Tree
	CatchUp *catchup.Machine

	Height  *height.Current
	Permit  *permit.Permit
	Orphans *orphans.Orphans
	Ready   *ready.Watch

	// Archived is as in replica.Config.
	Archived func() (after, through uint64)
}

// A Keeper steps the tree and the network.
type Keeper struct {
	Config
	candidates candidates
	search     gapSearch
}

// Step brings the links into line with the anchor's log and the chain.
func (k *Keeper) Step() {
	k.Net.Want(k.linkedSets(), k.Orphans.Book.Holders())
	k.lookAtTree()
	k.Tree.Step()
	k.Net.Link(k.Tree.InMesh(), append(k.Tree.Links(), k.visit()...))
}

// linkedSets are the set that pending registrations would bring, the present one, and those that hold the ledger or what a reset would need.
func (k *Keeper) linkedSets() network.Cursors {
	checkpoint, ledger := k.Anchor.Checkpoint(), k.Anchor.LedgerHolders()
	holders := checkpoint.SetCursor
	if k.Carrying() {
		holders = k.Orphans.View.Origin().Cursor
	}
	return network.Cursors{k.Anchor.Registrations(), k.Height.SetCursor, checkpoint.Cursor, holders, ledger[1], ledger[0]}
}

// StillNeeded reports that this node has left the set, and that those who stay are not yet known to have all that it holds.
func (k *Keeper) StillNeeded() bool {
	seated := func(cursor uint64) bool { return k.Anchor.SetAt(cursor).Has(k.Self) }
	linked := k.linkedSets()
	if seated(k.Height.SetCursor) {
		return false
	}
	// It may also have joined and left between two of those sets.
	wasIn := func(cursor uint64) bool { return seated(cursor) || k.Anchor.LeftSince(k.Self, cursor) }
	return slices.ContainsFunc(linked[1:], wasIn) || (k.Orphans.Replay.Keeper.KeepsOrphans() && slices.ContainsFunc(k.Orphans.Book.Holders(), wasIn))
}

// TellFollowers comes after a step has concluded whether the node is cut off, since the next may be a while.
func (k *Keeper) TellFollowers() { k.Tree.SetServing(k.serving()) }

func (k *Keeper) serving() bool {
	state := k.Ready.State()
	return state.Ready && !state.CutOff
}

func (k *Keeper) lookAtTree() {
	published := k.Chain.Published()
	// A new fork's set decides its fork block.
	nextSet := published.Cursor
	forkBlock := k.ForkBlock()
	if published.Fork < k.Fork() {
		nextSet = forkBlock.SetCursor
	}
	// A member is no sentry, and so is spared a look at all its peers in every step.
	member := k.Net.Member() || k.StillNeeded()
	k.Tree.Look(follow.View{
		Member: member, Guards: !member && k.Net.Guards(), NextInLine: k.isNextInLine(), Serving: k.serving(),
		Fork: k.Fork(), Head: k.Chain.Head(), Published: published, CarryEnd: k.Orphans.CarryEnd().Seq, Tempo: k.Chain.Tempo(),
		Supplies: k.Orphans.Replay.Offer.Serves().To > 0,
		Set:      k.Height.Set, SameSet: nextSet == k.Height.SetCursor && published.Height+1 >= forkBlock.Height,
		Reach: k.Permit.Precommitted(), Vouches: k.Permit.FreeToSign(), WantsWords: k.Start.Renewals.WantsWords(),
		Replays: published.Height > 0 && !k.CatchUp.Downloading(), Stored: k.Chain.StoredSoFar(),
		Entries: k.Anchor.Len(), Summary: k.Copy.Newest(), EpochEnds: k.Anchor.Epoch().Ends,
	})
}
