package store

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync/atomic"
	"weak"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// ErrNoOpening is what a node with no accounts file gives Open. If it has put off the opening, the store is then Bare.
var ErrNoOpening = errors.New("there is no accounts file")

// A holding says how far a store is from having a final state.
type holding int

const (
	// fetching can get one only from a peer's snapshot. The replica starts no job that needs one meanwhile.
	fetching holding = iota
	// unopened has an accounts file, which the first job that needs the ledger reads.
	unopened
	readingOpening
	held
)

func (b *Store) holding() holding {
	switch {
	case b.opening.reading.Load():
		return readingOpening
	case b.finalIsLoaded():
		return held
	case b.opening.file == nil:
		return fetching
	}
	return unopened
}

// Bare reports that the store has no state of its own, and can get one only from a snapshot.
func (b *Store) Bare() bool { return b.holding() == fetching }

// opening is the way to the state at genesis.
type opening struct {
	genesis  *chain.Genesis
	open     func() (io.ReadCloser, error)
	progress func(accounts int) error
	// file stays open while the reading is put off.
	file io.ReadCloser
	// reading says that a ledger is being made from the file.
	reading atomic.Bool
	// rival is the newest download, which may be making a ledger too. The replica drops one without saying so.
	rival atomic.Pointer[weak.Pointer[Download]]
	// blank, which has no accounts, stands in for both states while the reading is put off.
	blank *ledger.State
}

func (b *Store) readOpening(loader *ledger.Loader) (*ledger.State, error) {
	o := &b.opening
	defer o.close()
	b.effort.begin()
	defer b.effort.end()
	state, err := loader.Open(ledger.WithProgress(ledger.ReadOpening(pausingReader{o.file, &b.effort}), o.progress), b.rules.first, o.genesis.Header().Tip)
	if err != nil {
		return nil, fmt.Errorf("opening balances: %w", err)
	}
	if root := state.Root(); root != o.genesis.LedgerRoot {
		return nil, fmt.Errorf("the accounts file has ledger root %s, but genesis says %s", root, o.genesis.LedgerRoot)
	}
	return state, nil
}

func (o *opening) close() {
	if o.file != nil {
		_ = o.file.Close() // it was only read
	}
}

// deferOpening starts at genesis with no accounts.
func (b *Store) deferOpening() {
	b.finalBlock = b.opening.genesis.Header()
	b.opening.blank = ledger.Blank(b.rules.first, b.finalBlock.Tip)
	b.batches.put(storedBatch{header: b.opening.genesis.Batch()})
	b.final.Store(b.opening.blank)
	b.head.Store(b.opening.blank)
}

// Loaded reports that both states have their accounts, and that neither is borrowed. Otherwise nothing read from them may reach a client.
func (b *Store) Loaded() bool {
	head, l := b.head.Load(), b.loan.Load()
	return b.finalIsLoaded() && head != b.opening.blank && (l == nil || head != l.head)
}

func (b *Store) finalIsLoaded() bool { return b.final.Load() != b.opening.blank }

// LoadOpening reads the opening balances into the final state, if that was put off and no snapshot has come. Any lane may call it.
func (b *Store) LoadOpening() error {
	if b.finalIsLoaded() {
		return nil
	}
	b.finalLane.Lock()
	defer b.finalLane.Unlock()
	switch b.holding() {
	case held:
		return nil
	case fetching:
		return ErrNoOpening
	default:
	}
	b.opening.reading.Store(true)
	defer b.opening.reading.Store(false)
	// With a loan, both share its memory.
	if rival := b.opening.rival.Load(); rival != nil && b.loan.Load() == nil {
		if dropped := rival.Value().startOver(uint64(b.options.ShareFrom)); dropped >= defaultShareFrom {
			runtime.GC()
		}
	}
	state, err := b.readOpening(b.newLoader(0))
	if err != nil {
		return err
	}
	b.finalMu.Lock()
	defer b.finalMu.Unlock()
	b.final.Store(state)
	return nil
}

// ownHead returns the branch of the final state, and first makes both if they were put off.
func (b *Store) ownHead() (*ledger.State, error) {
	if b.own != nil {
		return b.own, nil
	}
	if err := b.LoadOpening(); err != nil {
		return nil, err
	}
	b.finalMu.Lock()
	defer b.finalMu.Unlock()
	b.branchOff(b.final.Load())
	return b.own, nil
}

// branchOff makes the store's own head. It needs finalMu.
func (b *Store) branchOff(final *ledger.State) {
	b.own = final.Branch()
	b.thinIfLarge(final)
}

// thinIfLarge is for a final state that has its branch. It needs finalMu.
func (b *Store) thinIfLarge(final *ledger.State) {
	if final.Len() >= b.options.ShareFrom {
		final.Thin()
	}
}
