package replay

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/reset/orphan"
	"harbor.example/kestrel/internal/replica/reset/view"
)

// A tally is what the node has of the orphans, as of a stock of the plan.
type tally struct {
	asOf int
	// held spans those that it can send.
	held span
	// owes says that it has some which are unsettled or still listed, unread that some of those on disk
	// are yet to be read, and lacks that it has yet to get others.
	owes, unread, lacks bool
}

func (p *plan) count() *tally {
	if t := &p.tally; t.asOf != p.stock {
		*t = tally{asOf: p.stock}
		for _, b := range p.known {
			if b.stored || b.body != nil {
				t.held = t.held.with(b.header.Seq)
			}
			t.owes = t.owes || (b.isInHand() && (!b.settled || (b.owed && b.header.Count > 0)))
			t.unread, t.lacks = t.unread || (b.stored && !b.isRead()), t.lacks || !b.isInHand()
		}
	}
	return &p.tally
}

func (p *plan) owes() bool { return p.count().owes }

// A Keeper says which orphans the disk must keep. It follows the blocks that settle their payments.
type Keeper struct {
	*plan
	// settledBy is the last block that may have settled any.
	settledBy chain.Height
}

func (k *Keeper) step() {
	if k.changed && len(k.known) > 0 {
		k.settledBy = max(k.settledBy, k.view.Head.Height-k.in.OutOfReach)
	}
	k.changed = false
}

// KeepsOrphans reports that batches which are off the chain may still be needed from the disk.
// Others keep those only in memory, so a holder must be there for any that restart.
func (k *Keeper) KeepsOrphans() bool {
	if !slices.ContainsFunc(k.book.Certs(), func(o *orphan.Cert) bool { return o.Stage != orphan.Done }) {
		return false
	}
	return !k.outcomesAnchored() || k.replan || k.owes()
}

// outcomesAnchored reports that no reset can undo the carry, nor a block that has settled an owed payment.
func (k *Keeper) outcomesAnchored() bool {
	final := k.in.Final
	return final.Fork == k.view.Fork && !final.Carrying && final.Height >= k.settledBy && !k.changed
}

// rest lets the certificates go if nothing is left of their orphans.
func (k *Keeper) rest() {
	if k.count().lacks || k.replan || !k.outcomesAnchored() {
		return
	}
	k.untold = 0
	for _, o := range k.book.Certs() {
		if o.Stage == orphan.Planned {
			o.Stage = orphan.Done
		}
	}
}

// Listed returns the orphans that must stay even if all their payments are settled, since a peer that restarts must
// read them. It reports false if none may be deleted yet.
func (k *Keeper) Listed() (listed map[chain.Hash]bool, othersMayGo bool) {
	if !k.owes() || k.count().unread || k.replan || k.ledger.Owed.Pauses() || !k.outcomesAnchored() {
		return nil, false
	}
	listed = map[chain.Hash]bool{}
	for _, l := range k.lines {
		for _, b := range l.batches {
			if b.owed || (!k.in.Plain && k.ledger.Owed.Of(l.fork) == nil) {
				listed[b.id] = true
			}
		}
	}
	return listed, true
}

// Spared returns the batches that pruning must leave: the orphans, and the batch at which each run of them meets the chain.
func (k *Keeper) Spared() map[chain.Hash]bool {
	if !k.KeepsOrphans() {
		return nil
	}
	spared := map[chain.Hash]bool{}
	k.walk(k.Unsettled(), func(ref chain.BatchRef, _ view.Batch) { spared[ref.ID] = true })
	for id := range k.known {
		spared[id] = true
	}
	return spared
}

// SettledAfter returns the parted batches, if a block above a height may have settled any of their payments.
func (k *Keeper) SettledAfter(height chain.Height) map[chain.Hash]bool {
	if k.settledBy <= height {
		return nil
	}
	batches := map[chain.Hash]bool{}
	for id := range k.known {
		batches[id] = true
	}
	return batches
}

// Unsettled returns the certificates that a restart would need, to find the spared batches again.
func (k *Keeper) Unsettled() (certs []*chain.Certificate) {
	if !k.KeepsOrphans() {
		return nil
	}
	for _, o := range k.book.Certs() {
		if o.Stage != orphan.Done {
			certs = append(certs, o.Certificate)
		}
	}
	return certs
}
