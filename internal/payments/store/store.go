// Package store owns a node's copy of the ledger: the stored batches, the head
// state, the final state, and snapshots of the final state.
//
// Four callers run at once. The Ledger lane calls Add, Build, Amend, MoveTo, Restore, Borrow, Backfill and
// Freeze, and works on drafts. The Final lane calls Finalize, StillFinal, Prune and PruneSettled.
// The Saving lane calls SaveSnapshot, SaveHead and Shed. Anyone may read.
package store

import (
	"errors"
	"sync"
	"sync/atomic"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

var (
	// ErrInvalid means that a batch or a snapshot piece breaks the rules. Nothing was saved.
	ErrInvalid = errors.New("invalid")
	// ErrSettled means that the final state has passed a batch or taken another way.
	ErrSettled = errors.New("the final state has already settled this")
	// ErrNotFound means that the store doesn't hold what was asked for.
	ErrNotFound = errors.New("not found")
	// ErrNoRoom means that a fetched snapshot does not fit. Nothing has changed.
	ErrNoRoom = errors.New("the disk is short of room")
	// ErrBusy means that the final state is between two blocks. Ask again shortly.
	ErrBusy = errors.New("the final state is catching up")
)

// Options change how a store starts, and sizes that only tests and the simulator set. Zero is the default.
type Options struct {
	// DeferOpening has an empty store read the accounts file only when it first needs those balances. A joiner
	// that is sent a later state saves over a second by it (journal/cold-joiners.md). A node turns it on. It is
	// off for other callers, because they would have to ask Loaded before each read.
	DeferOpening bool
	// OpeningProgress, if set, is told now and then how many opening balances have been read. An error ends the reading.
	OpeningProgress func(accounts int) error
	// SegmentBytes is the size at which the batch log starts a new file.
	SegmentBytes int64
	// PinBytes is how much history a peer may hold back by reading a small snapshot.
	PinBytes int64
	// PieceAccounts is a power of two from 16 up. All nodes must agree on it.
	PieceAccounts int
	// ShareFrom is the number of accounts from which a fetched state shares memory with the one that the node has, and the final state has a thin tree.
	ShareFrom int
	// CopyAtOnceFrom is the size from which a whole snapshot gets its copy before any changes rest on it.
	CopyAtOnceFrom int64
	// OldSpans says where the spans of orders go that the floor has passed. A node sets it. Zero keeps none.
	OldSpans OldSpans
}

// A Store is safe for the callers that the package names.
type Store struct {
	chainID chain.Hash
	rules   rules
	options Options
	base    chain.Header
	opening opening
	repairs []error
	// unread is the last batch of the snapshots that the start could not load, or 0. A disk can give wrong bytes once, so they may be sound.
	unread uint64
	damage chan chain.Hash

	batches   *batchStore
	snapshots *snapshotStore
	partial   partial
	changes   changeCache
	settled   settledBatches
	unsaved   unsavedMarks
	copies    *snapshotStore
	oldSpans  oldSpans
	effort    effort
	// conversions are those that may not be final.
	conversions conversions
	// unmended is the damage that was found in the snapshots, until one is sound again.
	unmended atomic.Pointer[error]
	// changesAllowed says that files of changes may be written.
	changesAllowed atomic.Bool
	// Only Restore replaces the final state. The head is own, or else the loan's.
	head, final atomic.Pointer[ledger.State]
	loan        atomic.Pointer[loan]
	savedHead   atomic.Pointer[chain.BatchRef]
	headsStep   atomic.Pointer[replayStep]
	// lastFinal answers readers of the final state during a long Finalize.
	lastFinal atomic.Pointer[ledger.State]

	// These are the Ledger lane's. own is nil until it is needed, if the opening was put off.
	// Only the newest draft writes ahead, since the log has room for one.
	own         *ledger.State
	children    []child
	newestDraft uint64
	running     runningDraft
	spares      spares

	loanAllowance uint64

	// saving is held to write or delete snapshots and saved heads. It comes before finalLane.
	saving sync.Mutex
	// finalLane is held for a whole call on the Final lane, so Restore can exclude it.
	finalLane sync.Mutex
	// finalMu is held briefly, to change the final state or to keep it still.
	finalMu    sync.Mutex
	finalBlock chain.Header
}

// Base returns the anchored block at which the final state was when the store opened.
func (b *Store) Base() chain.Header { return b.base }

// Repairs lists the damage that Open got round, for the operator's log.
func (b *Store) Repairs() []error { return b.repairs }

// Stored returns every known batch header, by rising Seq. The tip of a snapshot
// and the genesis batch may be known by their header alone.
func (b *Store) Stored() []chain.BatchHeader { return b.batches.headers() }

// BatchHeader returns one of the Stored headers.
func (b *Store) BatchHeader(id chain.Hash) (chain.BatchHeader, bool) {
	stored, ok := b.batches.get(id)
	return stored.header, ok
}

// Forgotten counts the batches that BatchHeader has stopped knowing since the start.
func (b *Store) Forgotten() uint64 { return b.batches.forgotten.Load() }

// HasBody reports whether a batch is stored whole, and not by its header alone.
func (b *Store) HasBody(id chain.Hash) bool {
	_, err := b.batches.locate(id)
	return err == nil
}

// Batch reads a batch, or returns ErrNotFound.
func (b *Store) Batch(id chain.Hash) (*chain.Batch, error) {
	batch, err := b.batches.read(id)
	return batch, b.noteDamage(id, err)
}

// Entry reads one payment of a batch and its result, or returns ErrNotFound.
func (b *Store) Entry(id chain.Hash, index int) (payment chain.Payment, result chain.Result, err error) {
	payment, result, err = b.batches.entry(id, index)
	return payment, result, b.noteDamage(id, err)
}

// Entries reads a part of a batch's body, or returns ErrNotFound.
func (b *Store) Entries(id chain.Hash, first, count int) ([]byte, error) {
	body, err := b.batches.entries(id, first, count)
	return body, b.noteDamage(id, err)
}

// ExpectEntries has the disk fetch what Entries will read, and does not wait.
func (b *Store) ExpectEntries(id chain.Hash, first, count int) { b.batches.expect(id, first, count) }

// Head returns an account in the head state, which is the one after batch at.
func (b *Store) Head(address chain.Key) (account chain.Account, exists bool, at chain.BatchRef) {
	return b.head.Load().Account(address)
}

// Final returns an account in the final state, which is the one after batch at.
func (b *Store) Final(address chain.Key) (account chain.Account, exists bool, at chain.BatchRef) {
	return b.readableFinal().Account(address)
}

func (b *Store) readableFinal() *ledger.State {
	if last := b.lastFinal.Load(); last != nil {
		return last
	}
	return b.final.Load()
}

// HeadNonce returns the nonce that an account must use next.
func (b *Store) HeadNonce(address chain.Key) (next uint64, exists bool) {
	account, exists, _ := b.Head(address)
	return account.Nonce, exists
}

// HeadAccounts is Head for many addresses, with the nonce ledger.NoAccount for each that does not exist.
func (b *Store) HeadAccounts(n int, address func(i int) *chain.Key) []chain.Account {
	return b.head.Load().Accounts(n, address)
}

// HeadSenders is HeadAccounts for the senders of payments whose places came from Pack or Unpack.
func (b *Store) HeadSenders(n int, sender func(i int) (*chain.Key, ledger.Places)) []chain.Account {
	return b.head.Load().Senders(n, sender)
}

// HeadSize counts the accounts in the head state.
func (b *Store) HeadSize() int { return b.head.Load().Size() }

// Close releases the files. Every call that returned has already been synced.
func (b *Store) Close() error {
	b.opening.close()
	b.partial.mu.Lock()
	defer b.partial.mu.Unlock()
	return errors.Join(b.partial.become(b.partial.name), b.batches.log.Close(), b.snapshots.close(), b.copies.close(), b.oldSpans.close())
}
