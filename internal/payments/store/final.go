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
	if block.Tip.Seq > 0 {
		if err := b.LoadOpening(); err != nil {
			return err
		}
	}
	b.finalLane.Lock()
	defer b.finalLane.Unlock()
	if block.Height <= b.finalBlock.Height {
		return nil
	}
	final := b.final.Load()
	path, ok := b.batches.path(final.At(), block.Tip)
	if !ok {
		return fmt.Errorf("no stored batches lead from final batch %d to batch %d of anchored block %d",
			final.At().Seq, block.Tip.Seq, block.Height)
	}
	payments, notePassed := b.paymentsToExecute(path), b.watchFloor(final)
	leapt := payments*accountsPerPayment > final.Differing() && b.leap(final, block)
	notePassed()
	b.oldSpans.save()
	if !leapt && len(path) > finalizeRun && payments > final.Size() {
		// On the way the state is at no block, for far longer than a copy takes. So readers get a copy.
		b.finalMu.Lock()
		b.lastFinal.Store(final.Still())
		b.finalMu.Unlock()
		defer b.lastFinal.Store(nil)
	}
	for b.finalBlock != block {
		run := path[:min(len(path), finalizeRun)]
		if err := b.advance(final, run, block, notePassed); err != nil {
			return err
		}
		b.oldSpans.save()
		path = path[len(run):]
	}
	b.changes.dropThrough(block.Tip.Seq)
	b.rules.dropThrough(block.Tip.Seq)
	if !b.saving.TryLock() {
		return nil // the saved head goes later
	}
	defer b.saving.Unlock()
	b.dropSavedHead()
	return nil
}

// leap takes the final state to a block without executing the batches between,
// if the head is only a little past it. So it is when a deep reset's carry is anchored.
func (b *Store) leap(final *ledger.State, block chain.Header) bool {
	b.finalMu.Lock()
	defer b.finalMu.Unlock()
	leapt := final.LeapTo(block.Tip, b.head.Load(), func(head chain.BatchRef) (changes []*ledger.Change, ok bool) {
		path, ok := b.batches.path(block.Tip, head)
		for _, ref := range path {
			changes = append(changes, b.changes.get(ref))
		}
		return changes, ok && !slices.Contains(changes, nil)
	})
	if leapt {
		b.finalBlock = block
	}
	return leapt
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
