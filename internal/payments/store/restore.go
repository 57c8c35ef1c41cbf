package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/payments/ledger"
)

// newLoader returns one for another state of the ledger. A small one is quicker to load by itself, and one that is many times the size has little to share.
func (b *Store) newLoader(total uint64) *ledger.Loader {
	like, loader := b.final.Load(), (*ledger.State).LoaderLike
	if l := b.loan.Load(); l != nil && !b.finalIsLoaded() {
		like, loader = l.trunk, (*ledger.State).Heir
	}
	if like.Size() < b.options.ShareFrom || total > 8*uint64(like.Size()) {
		return &ledger.Loader{}
	}
	return loader(like)
}

// build returns the state after a batch. If that rests on the final state, it has no tree, and its root is the caller's to check.
func (b *Store) build(loader *ledger.Loader, batch chain.BatchHeader) (*ledger.State, error) {
	final := b.final.Load()
	if final != b.opening.blank {
		if _, err := b.ownHead(); err != nil { // so that it is a state of this lane that holds the array
			return nil, err
		}
	}
	b.effort.begin()
	defer b.effort.end()
	state, err := loader.LoadAfter(final, batch.Ref())
	if !errors.Is(err, ledger.ErrUnrelated) {
		return state, err
	}
	if state, err = loader.Load(b.rules.first, batch.Ref()); err != nil {
		return nil, err
	}
	return state, sameRoot(state.Root(), batch)
}

// writeAndBuild writes the snapshot's file while it makes the state.
func (b *Store) writeAndBuild(d *Download, loader *ledger.Loader, w io.Writer, m manifest) (state *ledger.State, err error) {
	var writeErr error
	cores.Beside(m.Total >= leastBeside, func() {
		writeErr = writeSnapshot(w, m, func(buf []byte, r ledger.Runs, i uint64) ([]byte, chain.Hash) {
			b.effort.begin()
			defer b.effort.end()
			return loader.Run(buf, r, i), d.hashes[i]
		})
	}, func() {
		if state = d.state; state == nil {
			state, err = b.build(loader, d.batch)
		}
	})
	return state, errors.Join(err, writeErr)
}

// Restore makes a finished download both states and the only snapshot, and uses
// it up. It returns ErrSettled if the final state has got as far by itself. After ErrNoRoom or ErrFlawed the states are as they were.
func (b *Store) Restore(d *Download, short Shortfall) error {
	b.saving.Lock()
	defer b.saving.Unlock()
	b.finalLane.Lock()
	defer b.finalLane.Unlock()
	if d.block.Height <= b.finalBlock.Height {
		return fmt.Errorf("snapshot at height %d: %w", d.block.Height, ErrSettled)
	}
	if !b.MayReplaceFiles(d.block.Tip) {
		return fmt.Errorf("%w: the one at height %d is older than this node's own", ErrFlawed, d.block.Height)
	}
	loader, err := d.useUp()
	if err != nil {
		return err
	}
	var state *ledger.State
	var unsaved error
	save := func() error {
		return b.snapshots.write(d.block, d.batch, d.runs, func(w io.Writer, m manifest) (err error) {
			state, err = b.writeAndBuild(d, loader, w, m)
			return err
		})
	}
	switch {
	case d.finishFile(b.chainID):
		state, err = b.build(loader, d.batch)
		err = cmp.Or(err, flawIfDamage(b.snapshots.adopt(snapshotName{d.block.Height, d.block.Tip.Seq})))
	case short.Bytes <= 0:
		err = flawIfDamage(noRoomIfFull(save()))
	default:
		d.state, err = b.build(loader, d.batch)
		if err != nil {
			return err
		}
		err = b.saveOverSettled(d, short, func() error {
			err := save()
			if !isDamage(err) {
				return err
			}
			state, unsaved = d.state, err
			return unlessDamage(b.snapshots.clear()) // the old state has lost its batches, so the new one is mended from memory
		})
	}
	if err != nil {
		return err
	}
	b.install(d.block, d.batch, state)
	b.unmended.Store(nil)
	b.noteUnmended(unsaved)
	b.dropPassedHead()
	if err := b.checkRoot(b.own); err != nil {
		return err
	}
	// Nobody could sync on from an older snapshot: the batches between are missing.
	if err := unlessDamage(errors.Join(b.copies.clear(), b.snapshots.keepServed(1))); err != nil {
		return err
	}
	return unlessDamage(b.makeRoomToGoOn(d.batch, short))
}

// install makes both states the one after an anchored block. A borrowed head that is further on stays.
func (b *Store) install(block chain.Header, tip chain.BatchHeader, state *ledger.State) {
	b.batches.put(storedBatch{header: tip})
	b.children = nil
	b.changes.dropThrough(tip.Seq)
	b.finalMu.Lock()
	defer b.finalMu.Unlock()
	final := b.final.Load()
	inPlace := final != nil && state.RestsOn(final)
	if inPlace {
		final.Become(state)
	} else {
		final = state
		b.final.Store(final)
	}
	b.finalBlock = block
	b.unsaved.dropThrough(block.Height)
	b.rules.dropThrough(tip.Seq)
	l := b.loan.Load()
	loanStays := l != nil && l.ref.Seq > tip.Seq
	if loanStays {
		b.head.Store(l.head)
	} else {
		// The trunk stands in for the head meanwhile, so the old states can be freed before the copy.
		b.head.Store(final)
		b.loan.Store(nil)
	}
	if inPlace {
		b.own.ResetTo(final)
	} else {
		b.own = nil
		b.branchOff(final)
	}
	if !loanStays {
		b.own.TakeArray()
		b.head.Store(b.own)
	}
}
