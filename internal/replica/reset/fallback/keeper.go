package fallback

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/reset/orphan"
	"harbor.example/kestrel/internal/replica/reset/view"
)

// A Keeper says which orphans the disk must keep. It follows the blocks that settle their payments.
type Keeper struct {
	*plan
	shelf *shelf
	// open is how many were unsettled at the last step, and wasReading that more were being read. What those hold is known only at the next.
	open       int
	wasReading bool
	// settledBy is the last block that may have settled any.
	settledBy chain.Height
}

func (k *Keeper) step() {
	if k.wasReading || k.in.unsettled() < k.open {
		k.settledBy = max(k.settledBy, k.view.Head.Height-k.in.OutOfReach)
	}
	k.open, k.wasReading = k.in.unsettled(), k.reading != idle
}

// ReadsFromDisk reports that this node is a holder of orphans that the fork has parted from.
func (k *Keeper) ReadsFromDisk() bool { return k.onDisk != span{} }

// KeepsOrphans reports that batches which are off the chain may still be needed from the disk.
func (k *Keeper) KeepsOrphans() bool {
	if !slices.ContainsFunc(k.book.Certs(), func(o *orphan.Cert) bool { return o.Stage != orphan.Done }) {
		return false
	}
	return !k.outcomesAnchored() || k.replan || k.in.Owed > 0 || k.wasReading || k.owesFromDisk()
}

// owesFromDisk reports that this node holds orphans which it has yet to read, or whose payments may yet become ready.
// Others keep those only in memory, so it must be there for any that restart.
func (k *Keeper) owesFromDisk() bool {
	return k.ReadsFromDisk() && len(k.book.Certs()) > 0 && (k.anyBlocked() || k.queuesStored())
}

func (k *Keeper) anyBlocked() bool { return k.in.Blocked+len(k.shelf.batches) > 0 }

// outcomesAnchored reports that no reset can undo the carry, nor a block that has settled an owed payment.
func (k *Keeper) outcomesAnchored() bool {
	final := k.in.Final
	return final.Fork == k.view.Fork && !final.Carrying && final.Height >= k.settledBy
}

// rest frees what was kept for peers, and lets the orphans go if nothing is left of them.
func (k *Keeper) rest() {
	if !k.anyBlocked() {
		k.forget()
	}
	if len(k.queue) == 0 && !k.replan && !k.anyBlocked() && k.outcomesAnchored() {
		k.sure, k.untold = false, 0
		for _, o := range k.book.Certs() {
			if o.Stage == orphan.Planned {
				o.Stage = orphan.Done
			}
		}
	}
}

// OnlyBlocked reports that the orphans are kept only for payments that wait behind a missing nonce.
// Until then a peer that restarts must be able to read them all, in order and with no wait.
func (k *Keeper) OnlyBlocked() bool {
	return k.anyBlocked() && k.in.Owed == 0 && !k.wasReading && !k.replan && !k.queuesStored() && k.outcomesAnchored()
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

// SettledAfter returns the fallback's batches, if a block above a height may have settled any of their payments.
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
