package store

import (
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/payments/ledger"
)

// mostMovements make a batch that fits in the pause between two of payments.
const mostMovements = 1024

// FollowEscrow takes what the anchor's log says of the escrow. The store takes no batch or loan with a movement that is not confirmed there.
func (b *Store) FollowEscrow(e anchor.Escrow) {
	b.rules.mu.Lock()
	defer b.rules.mu.Unlock()
	b.rules.escrow = e
}

// admitSupply refuses a supply that the confirmed movements don't lead to. Its hash covers them all.
func (r *rules) admitSupply(supply chain.Supply) error {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if supply.Movements > r.escrow.Confirmed {
		return fmt.Errorf("%w: %w", ErrInvalid, ErrNotEnacted)
	}
	// The log forgets only movements that are final, so no later block can have a ledger that lacks them.
	if logged, held := r.escrow.SupplyAt(supply.Movements); held && logged != supply {
		return fmt.Errorf("%w: its movements are not those of the anchor's log", ErrInvalid)
	}
	return nil
}

// MayMove says why a movement's entry could not follow the head state, or returns nil.
func (b *Store) MayMove(entry *chain.Payment) error {
	account, exists, _ := b.Head(ledger.Moved(entry))
	return ledger.MayMove(entry, account, exists, b.HeadSize())
}

// BuildMovements makes and saves the child of parent that holds the next confirmed movements, for a fork and dated no earlier than at.
// It takes as many as can be made, and returns nil if that is none. It leaves the head at the parent.
func (b *Store) BuildMovements(parent chain.BatchRef, fork chain.Fork, at chain.Time) (*chain.Batch, error) {
	if err := b.MoveTo(parent); err != nil {
		return nil, err
	}
	header, known := b.headerOf(parent.ID)
	if !known {
		return nil, settled(parent)
	}
	head := b.head.Load()
	logged := b.rules.confirmedBody(head.Book().Supply.Movements, uint64(min(mostMovements, head.Book().Rules().MaxBatch)))
	dated := chain.BatchHeader{Time: max(header.Time, at)}
	body := head.MovementsBody(&chain.Batch{Header: dated, Body: logged}, fork)
	if len(body) == 0 {
		return nil, nil
	}
	change, err := head.Move(&chain.Batch{Header: dated, Body: body})
	if err != nil {
		return nil, err
	}
	batch := chain.NewBatch(b.chainID, parent, dated.Time, body, head.Preview(change).Root)
	return batch, b.Add(batch)
}

func (r *rules) confirmedBody(from, most uint64) []byte {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.escrow.Body(from, min(r.escrow.Confirmed, from+most))
}

// AwaitsMovement reports that the anchor's log has a movement which the final state has yet to make.
func (b *Store) AwaitsMovement(entry *chain.Payment) bool {
	made := b.FinalBook().Supply.Movements
	b.rules.mu.RLock()
	defer b.rules.mu.RUnlock()
	escrow := &b.rules.escrow
	made = max(made, escrow.Base.Movements) // the log forgets only those that are final
	for i, m := range escrow.Between(made, escrow.Supply().Movements) {
		if m.Amount == entry.Amount && m.Entry(made+uint64(i)) == entry.AsLogged() {
			return true
		}
	}
	return false
}

// SumFinal adds up the balances of the final state. It is for the Final lane.
func (b *Store) SumFinal() (uint64, error) {
	if err := b.LoadOpening(); err != nil {
		return 0, err
	}
	b.finalLane.Lock()
	defer b.finalLane.Unlock()
	return b.final.Load().Sum(), nil
}

// ProveExit is ProveAccount for an address's exit.
func (b *Store) ProveExit(to chain.Key) (*chain.ExitProof, error) {
	b.lockHashedFinal()
	defer b.finalMu.Unlock()
	final, batch, err := b.restingFinal()
	if err != nil {
		return nil, err
	}
	proof, exists := final.ProveExit(to)
	if !exists {
		return nil, fmt.Errorf("the exit of %s: %w", to, ErrNotFound)
	}
	proof.Batch = batch
	return proof, nil
}
