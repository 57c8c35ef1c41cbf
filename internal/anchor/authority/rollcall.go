package authority

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// RollCallTime covers several of a node's retries, so every node that can reach the anchor has.
const RollCallTime = 3 * time.Second

// A RollCall decides when an anchor that has just started may sign. Its own disk
// can't show that it is not an old copy, but the validators hold what it signed.
type RollCall struct {
	authority *Authority
	log       *anchor.Log
	// agree holds the readers whose logs are part of this one, and differ those that showed another.
	agree  map[chain.Key]bool
	differ map[chain.Key]Dissent
	// partners holds the validators whose answers count once another node of theirs has answered too.
	partners map[chain.Key]chain.Key
	// newest is the highest proof that anyone has shown.
	newest *anchor.Entry
	// lost is the highest of a history that no other restore began, and signers is its block's set.
	lost        *anchor.Entry
	signers     *chain.Set
	lostLineage anchor.Lineage
	// owed is the highest that was shown as going on from this log, by a reader with that lineage.
	owed        *anchor.Entry
	owedLineage anchor.Lineage
	// reset is the highest that the log lacked when it was shown.
	reset *anchor.Reset
	// remembered is one that a member's machine has kept, and seated is its set.
	remembered *anchor.KeptReset
	seated     *chain.Set
	// named holds the sets that readers have shown to be their own, by the anchor's signature.
	named Sets
	began chain.Time
}

// Sets are several, of which any one may be the chain's.
type Sets []*chain.Set

// Quorum reports that some keys have over two-thirds of a set.
func (s Sets) Quorum(has func(chain.Key) bool) bool {
	return slices.ContainsFunc(s, func(set *chain.Set) bool { return set.IsQuorum(set.StakeOf(has)) })
}

func (s Sets) overAThird(has func(chain.Key) bool) bool {
	return slices.ContainsFunc(s, func(set *chain.Set) bool { return set.MeetsEveryQuorum(set.StakeOf(has)) })
}

// NewRollCall begins one for a log that was just loaded. A new chain needs one
// too, since its empty log may be a copy from before the first start.
func NewRollCall(a *Authority, now chain.Time) *RollCall {
	return &RollCall{authority: a, log: a.log, began: now, agree: map[chain.Key]bool{}, differ: map[chain.Key]Dissent{}, partners: map[chain.Key]chain.Key{}}
}

// Recall has the roll call also wait for the set of the newest reset that the log has lost, until it has that back.
func (c *RollCall) Recall(r *anchor.KeptReset) {
	if !c.log.HasLost(r) || (c.MissesRecalled() && c.remembered.Opening.Index >= r.Opening.Index) {
		return
	}
	if set, err := r.Set(); err == nil {
		c.remembered, c.seated = r, set
	}
}

// MissesRecalled reports that the log still lacks that reset.
func (c *RollCall) MissesRecalled() bool { return c.log.HasLost(c.remembered) }

// Show notes a checked proof. It is the anchor's own word, so it counts whoever shows it.
func (c *RollCall) Show(proof *anchor.Entry, signers *chain.Set, lineage anchor.Lineage) {
	if c.isPast(proof, lineage) && (!c.isPast(c.owed, c.owedLineage) || proof.Index > c.owed.Index) {
		c.owed, c.owedLineage = proof, lineage
	}
	if c.newest == nil || proof.Proof.Height > c.newest.Proof.Height {
		c.newest = proof
	}
	if c.isLost(proof, lineage) && (!c.isLost(c.lost, c.lostLineage) || proof.Proof.Height > c.lost.Proof.Height) {
		c.lost, c.lostLineage, c.signers = proof, lineage, signers
	}
}

// isLost reports that this log lacks a block of its own history: one that goes on from its end, or one that it has parted
// from by a start of its own. Where the other log has such a start, that may be the second history, with a set of any stake.
func (c *RollCall) isLost(proof *anchor.Entry, lineage anchor.Lineage) bool {
	if proof == nil || proof.Proof.Height <= c.log.Checkpoint().Height {
		return false
	}
	own := c.log.Lineage()
	_, hasOtherStart := lineage.Parting(own)
	return !hasOtherStart || !lineage.Parts(own, c.log.Len())
}

// isPast reports that a proof is of this log's history, and of a final block that neither the log nor a notice holds.
func (c *RollCall) isPast(proof *anchor.Entry, lineage anchor.Lineage) bool {
	return proof != nil && proof.Index >= c.log.Len() && (proof.Proof.Height > c.Noted() || proof.Proof.Fork > c.log.Fork()) &&
		!lineage.Parts(c.log.Lineage(), c.log.Len())
}

// Noted returns the height of the pending block, or else of the checkpoint.
func (c *RollCall) Noted() chain.Height {
	if pending := c.authority.Proofs.Pending(); pending != nil {
		return pending.Block.Height
	}
	return c.log.Checkpoint().Height
}

// LacksWord reports that a reader whose log is a part of this one must hand back a notice or a commit before its answer counts.
func (c *RollCall) LacksWord(s Saved) bool {
	return c.authority.Proofs.isOnFork(s) && (s.Noted > c.Noted() || c.LacksCommit(s.Kept))
}

// ShowReset notes a checked reset.
func (c *RollCall) ShowReset(r *anchor.Reset) {
	if c.log.Lacks(r) && (!c.LacksReset() || r.Block.Fork > c.reset.Block.Fork) {
		c.reset = r
	}
}

// LacksReset reports that the log has not got, or passed, a reset that was shown.
func (c *RollCall) LacksReset() bool { return c.reset != nil && c.log.Lacks(c.reset) }

// Name notes a checked set that a reader has shown, if the reader is in it.
func (c *RollCall) Name(reader chain.Key, set *chain.Set) {
	if set.Has(reader) && !slices.ContainsFunc(c.named, func(s *chain.Set) bool { return s.Hash() == set.Hash() }) {
		c.named = append(c.named, set)
	}
}

// Named returns the sets that Name has noted.
func (c *RollCall) Named() Sets { return c.named }

// Lacks reports that the anchor has anchored a block past this log's checkpoint.
func (c *RollCall) Lacks() bool {
	return c.newest != nil && c.newest.Proof.Height > c.log.Checkpoint().Height
}

// Agrees notes a validator that holds nothing that the anchor lacks.
func (c *RollCall) Agrees(validator chain.Key) { c.agree[validator] = true }

// AgreesWith is Agrees for a validator that has taken over from another node. One that names itself never counts.
func (c *RollCall) AgreesWith(validator, partner chain.Key) { c.partners[validator] = partner }

// Covers notes a reader whose holdings the anchor has, which completes the answer of a validator that has named it.
func (c *RollCall) Covers(reader chain.Key) {
	for validator, partner := range c.partners {
		if partner == reader {
			c.Agrees(validator)
		}
	}
}

// AwaitsPartner reports that AgreesWith has noted a key.
func (c *RollCall) AwaitsPartner(key chain.Key) bool {
	_, awaits := c.partners[key]
	return awaits
}

// HoldsMore takes back any answer of a validator, since its log is now the longer.
func (c *RollCall) HoldsMore(validator chain.Key) {
	delete(c.agree, validator)
	delete(c.partners, validator)
}

// HasAgreed reports whether Agrees has noted a key.
func (c *RollCall) HasAgreed(key chain.Key) bool { return c.agree[key] }

// A Dissent says how far a validator's other history tells against this log.
type Dissent uint8

const (
	// Late has only missed a restore.
	Late Dissent = iota + 1
	// PassedOver can't drop its entries, but a quorum answered the roll call at which the two logs part.
	PassedOver
	// Rival may hold the true history.
	Rival
)

// Differs notes a validator that holds another history, and reports whether so much stake does that this log must be a
// second history. Against a quorum's answer, only a set that has signed counts: a registration changes no history.
func (c *RollCall) Differs(validator chain.Key, dissent Dissent) bool {
	c.differ[validator] = dissent
	signed := Sets{c.log.SetAt(c.log.Checkpoint().Cursor)}
	if c.isLost(c.lost, c.lostLineage) {
		signed = append(signed, c.signers)
	}
	return c.OverAThird(func(key chain.Key) bool { return c.differ[key] == Rival }) ||
		signed.overAThird(func(key chain.Key) bool { return c.differ[key] > Late })
}

// Matches notes that a reader's log is a part of this one, whatever it showed before it was mended.
func (c *RollCall) Matches(reader chain.Key) { delete(c.differ, reader) }

// HasDiffered reports whether Differs has noted a key.
func (c *RollCall) HasDiffered(key chain.Key) bool { return c.differ[key] != 0 }

// Complete reports whether the anchor may sign, given how long it has listened since it started or last
// got an entry back. A quorum of the required set saved the first notice that the log could lack, and one of the pending block's
// set the next, unless a reset came first. So no less will do, and no quorum outweighs a final block that was shown.
func (c *RollCall) Complete(listened time.Duration) bool {
	return !c.isPast(c.owed, c.owedLineage) && !slices.ContainsFunc(c.needed(), func(set *chain.Set) bool {
		agreed := set.StakeOf(c.HasAgreed)
		return !set.IsQuorum(agreed) || (listened < RollCallTime && (agreed < set.Voting() || c.Lacks()))
	})
}

// RulesOutRescue reports that those who have yet to answer can't have rescued the chain, even with every liar among those who have.
func (c *RollCall) RulesOutRescue() bool {
	return !slices.ContainsFunc(c.needed(), func(set *chain.Set) bool { return anchor.MayHideRescue(set, c.HasAgreed) })
}

// IsSuspended reports that a key has a seat and no vote. A rescue may have given it one.
func (c *RollCall) IsSuspended(key chain.Key) bool {
	return c.log.SuspendedAt(c.log.Required()).Has(key) || c.log.SuspendedAt(c.log.Registrations()).Has(key)
}

func (c *RollCall) needed() Sets {
	sets := Sets{c.log.SetAt(c.log.Required())}
	if pending := c.authority.Proofs.Pending(); pending != nil {
		sets = append(sets, c.log.SetAt(pending.Block.Cursor))
	}
	if c.MissesRecalled() {
		sets = append(sets, c.seated)
	}
	// A deadline that has passed may have brought a reset, of which only the new set need know.
	for _, cursor := range []uint64{c.log.RequiredNext(), c.log.Registrations()} {
		if cursor > c.log.Required() && c.log.Deadline(cursor-1) <= c.began {
			sets = append(sets, c.log.SetAt(cursor))
		}
	}
	return sets
}

// IsValidator reports that a key's answer counts.
func (c *RollCall) IsValidator(key chain.Key) bool {
	return slices.ContainsFunc(append(c.sets(), c.named...), func(set *chain.Set) bool { return set.Has(key) })
}

// OverAThird reports that some keys have over a third of a set.
func (c *RollCall) OverAThird(has func(chain.Key) bool) bool { return c.sets().overAThird(has) }

// Known returns each set of the log that can be signing now, or after a reset.
func (c *RollCall) Known() Sets {
	return append(c.needed(), c.log.SetAt(c.log.Checkpoint().Cursor), c.log.SetAt(c.log.Registrations()))
}

// sets adds the newest lost proof's, since an old copy of the log may know none of the present validators.
func (c *RollCall) sets() Sets {
	sets := c.Known()
	if c.isLost(c.lost, c.lostLineage) {
		sets = append(sets, c.signers)
	}
	return sets
}
