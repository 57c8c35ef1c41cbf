package orphans

import (
	"maps"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/reset/replay"
)

// intents let a voter make an instalment while its proposer does. Only one of a round's is made, so a liar costs no more than a second proposal would.
type intents struct {
	// heard has each validator's newest, which may have come before its round.
	heard map[chain.Key]*wire.Intent
	// taken is the one for the round at takenAt.
	taken   *making
	takenAt chain.Position
}

// Intend tells the voters of this node's first try in a pause, if that reads new orphans and so is sure to be proposed.
func (o *Orphans) Intend(at chain.Time, try *replay.Try) {
	if a := o.rested.Owed.Of(try.Fork); o.Anchor.Allows(release.Intents) && a != nil && a.Pauses && !try.SetsTip() && try.Last >= a.Next {
		at = max(at, o.Chain.Batch(o.Chain.Head().Tip.ID).Header.Time)
		o.Net.Broadcast(wire.About(&wire.Intent{At: o.Height.Present(), Time: at, Instalment: try.Instalment}))
	}
}

// OnIntent takes a peer's.
func (o *Orphans) OnIntent(from chain.Key, intent *wire.Intent) {
	if !o.Height.Set.Has(from) || !o.Replay.MayOwe() {
		return
	}
	if o.intents.heard == nil {
		o.intents.heard = map[chain.Key]*wire.Intent{}
	}
	o.intents.heard[from] = intent
}

// makeIntended is for a round that has no proposal yet.
func (o *Orphans) makeIntended() {
	its := &o.intents
	if len(its.heard) == 0 {
		return
	}
	at := o.Height.Present()
	if intent := its.heard[o.Height.ProposerOf(at.Round)]; intent != nil && intent.At == at && its.takenAt != at {
		its.takenAt, its.taken = at, &making{recipe: recipe{intent.Instalment, o.Chain.Head().Tip, intent.Time}, stage: consensus.Arriving}
	}
	if its.takenAt == at && o.Replay.Pauses() {
		o.remake(its.taken)
	}
	maps.DeleteFunc(its.heard, func(_ chain.Key, intent *wire.Intent) bool {
		return intent.At.Height != at.Height && intent.At.Height != at.Height+1
	})
}

// makingOf returns the one that an intent has begun, or else a new one.
func (o *Orphans) makingOf(r recipe) *making {
	if m := o.intents.taken; m != nil && o.intents.takenAt == o.Height.Present() && m.recipe == r && m.stage != consensus.Refuse {
		return m
	}
	return &making{recipe: r, stage: consensus.Arriving}
}
