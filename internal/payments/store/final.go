package store

import (
	"errors"
	"fmt"
	"runtime"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// finalizeRun is how many batches are finalized before proofs and rollbacks get a turn.
const finalizeRun = 16

// accountsPerPayment is how many differing accounts can be copied in the time that one payment is read and executed.
const accountsPerPayment = 16

func (b *Store) finalAt() chain.BatchRef {
	_, _, at := b.final.Load().Account(b.rules.first.FeeAccount)
	return at
}

// Finalize moves the final state to an anchored block, whose batches are stored.
// It does nothing if the final state is already there or past it.
func (b *Store) Finalize(block chain.Header) error {
	_, err := b.FinalizeAtLeast(block, func() chain.Header { return block })
	return err
}

// FinalizeAtLeast is Finalize, but goes on to the block that newest returns if that spares it the execution of
// the batches, and returns where it went. It asks again as it goes, since a proof may land meanwhile.
func (b *Store) FinalizeAtLeast(block chain.Header, newest func() chain.Header) (chain.Header, error) {
	if block.Tip.Seq > 0 {
		if err := b.LoadOpening(); err != nil {
			return block, err
		}
	}
	b.finalLane.Lock()
	defer b.finalLane.Unlock()
	if block.Height <= b.finalBlock.Height {
		return block, nil
	}
	final := b.final.Load()
	path, ok := b.batches.path(final.At(), block.Tip)
	if !ok {
		return block, fmt.Errorf("no stored batches lead from final batch %d to batch %d of anchored block %d",
			final.At().Seq, block.Tip.Seq, block.Height)
	}
	payments, notePassed := b.paymentsToExecute(path), b.watchFloor(final)
	defer b.lastFinal.Store(nil)
	for b.finalBlock.Height < block.Height {
		if quickerToCopy(final, payments) && (b.leapToBlock(final, block) || b.leapPast(final, block, newest())) {
			notePassed()
			b.oldSpans.save()
			break
		}
		if final.At() == b.finalBlock.Tip && len(path) > finalizeRun && payments > final.Size() {
			// On the way the state is at no block, for far longer than a copy takes. So readers get a copy.
			b.finalMu.Lock()
			b.lastFinal.Store(final.Still())
			b.finalMu.Unlock()
		}
		run := b.leapToHead(final, path)
		if len(run) > 0 {
			notePassed()
		} else {
			run = path[:min(len(path), finalizeRun)]
			if err := b.advance(final, run, block, notePassed); err != nil {
				return block, err
			}
		}
		b.oldSpans.save()
		path, payments = path[len(run):], payments-b.paymentsToExecute(run)
	}
	b.changes.dropThrough(b.finalBlock.Tip.Seq)
	b.rules.dropThrough(b.finalBlock.Tip.Seq)
	return b.finalBlock, nil
}

func quickerToCopy(final *ledger.State, payments int) bool {
	return payments*accountsPerPayment > final.Differing()
}

// leapToBlock works if the head is only a little past the block. So it is when a deep reset's carry is anchored.
func (b *Store) leapToBlock(final *ledger.State, block chain.Header) bool {
	b.finalMu.Lock()
	defer b.finalMu.Unlock()
	if !b.leap(final, block.Tip) {
		return false
	}
	b.finalBlock = block
	return true
}

// leapPast is for a head that came from a later saved state, or has left the block far behind.
func (b *Store) leapPast(final *ledger.State, block, later chain.Header) bool {
	return later.Height > block.Height && b.batches.descends(block.Tip, later.Tip) && b.leapToBlock(final, later)
}

// leapToHead is for a head that is still on its way along a path, as it is after a start. It returns the batches that it has skipped.
func (b *Store) leapToHead(final *ledger.State, path []chain.BatchRef) (skipped []chain.BatchRef) {
	_, _, head := b.Head(b.rules.first.FeeAccount)
	if head.Seq <= final.At().Seq || head.Seq >= final.At().Seq+uint64(len(path)) {
		return nil
	}
	skipped = path[:head.Seq-final.At().Seq]
	if skipped[len(skipped)-1] != head || !quickerToCopy(final, b.paymentsToExecute(skipped)) {
		return nil
	}
	b.finalMu.Lock()
	defer b.finalMu.Unlock()
	if !b.leap(final, head) {
		return nil
	}
	return skipped
}

// leap takes the final state to a batch without executing those between, if the head's changes since are at hand. It needs finalMu.
func (b *Store) leap(final *ledger.State, to chain.BatchRef) bool {
	return final.LeapTo(to, b.head.Load(), func(head chain.BatchRef) (changes []*ledger.Change, ok bool) {
		path, ok := b.batches.path(to, head)
		for _, ref := range path {
			changes = append(changes, b.changes.get(ref))
		}
		return changes, ok && !slices.Contains(changes, nil)
	})
}

// paymentsToExecute counts the payments in the batches whose changes are no longer at hand.
func (b *Store) paymentsToExecute(path []chain.BatchRef) (count int) {
	for _, ref := range path {
		if header, _ := b.BatchHeader(ref.ID); b.changes.get(ref) == nil {
			count += int(header.Count)
		}
	}
	return count
}

// advance applies some batches on the way to block.
func (b *Store) advance(final *ledger.State, run []chain.BatchRef, block chain.Header, applied func()) error {
	b.finalMu.Lock()
	defer b.finalMu.Unlock()
	err := b.replay(final, run, applied)
	if final.At() == block.Tip {
		b.finalBlock = block
	}
	return err
}

// Snapshots returns the heights of the snapshots that can be served, rising.
func (b *Store) Snapshots() []chain.Height { return b.snapshots.heights() }

// PruneLimit returns the highest batch that may go, or 0. No kept snapshot needs
// it, and retainBytes of history from before the oldest snapshot would remain.
func (b *Store) PruneLimit(retainBytes int64) uint64 {
	kept := b.snapshots.list()
	if len(kept) == 0 {
		return 0
	}
	return b.batches.beyond(kept[0].Block.Tip, retainBytes)
}

// Prune deletes the files whose batches are all below throughSeq, and not spared. It never
// goes past the oldest snapshot, whatever it is asked.
func (b *Store) Prune(throughSeq uint64, spared map[chain.Hash]bool) error {
	b.finalLane.Lock()
	defer b.finalLane.Unlock()
	defer func() { b.oldSpans.dropBefore(b.spansFrom()) }()
	below := min(throughSeq, b.PruneLimit(0))
	if err := b.batches.dropBelow(below, spared); err != nil || len(spared) > 0 {
		return err
	}
	return b.forgetSettled(below)
}

// A FinalAccount shows an account as of an anchored block. Whoever checks it
// must find Block in the anchor's log.
type FinalAccount struct {
	Block   chain.Header       `json:"block"`
	Batch   chain.BatchHeader  `json:"batch"`
	Account chain.AccountProof `json:"account"`
}

// ProveAccount proves an account in the final state. It returns ErrNotFound if
// there is none, and ErrBusy in the middle of a long Finalize.
func (b *Store) ProveAccount(address chain.Key) (*FinalAccount, error) {
	proof, _, _, err := b.proveAccount(address)
	return proof, err
}

func (b *Store) proveAccount(address chain.Key) (*FinalAccount, *ledger.OrderTable, chain.Annex, error) {
	b.lockHashedFinal()
	defer b.finalMu.Unlock()
	final, batch, err := b.restingFinal()
	if err != nil {
		return nil, nil, chain.Annex{}, err
	}
	proof, exists := final.Prove(address)
	if !exists {
		return nil, nil, chain.Annex{}, fmt.Errorf("account %s: %w", address, ErrNotFound)
	}
	return &FinalAccount{Block: b.finalBlock, Batch: batch, Account: proof}, final.Orders(), final.Annex(), nil
}

// lockHashedFinal takes finalMu for a proof. The first after a long while may need the whole
// ledger hashed, so that is done in parts, and Finalize gets its turn between them.
func (b *Store) lockHashedFinal() {
	b.finalMu.Lock()
	for next := b.final.Load().HashSome(0); next > 0; next = b.final.Load().HashSome(next) {
		b.finalMu.Unlock()
		runtime.Gosched()
		b.finalMu.Lock()
	}
}

// restingFinal returns the final state and its batch, unless it is between two blocks. It needs finalMu.
func (b *Store) restingFinal() (*ledger.State, chain.BatchHeader, error) {
	final := b.final.Load()
	if final.At() != b.finalBlock.Tip || !b.finalIsLoaded() {
		return nil, chain.BatchHeader{}, ErrBusy
	}
	batch, _ := b.BatchHeader(final.At().ID)
	return final, batch, nil
}

// Verify returns address's account as of p.Block.
func (p *FinalAccount) Verify(address chain.Key) (chain.Account, error) {
	if p.Batch.Ref() != p.Block.Tip {
		return chain.Account{}, errors.New("account proof's batch is not its block's tip")
	}
	return p.Account.Verify(p.Batch.LedgerRoot, address)
}
