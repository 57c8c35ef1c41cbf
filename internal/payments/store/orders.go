package store

import (
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// HeadStandings says of n payments whether they may follow the head state.
func (b *Store) HeadStandings(n int, payment func(i int) *chain.Payment) []ledger.Standing {
	return b.rules.keepOutEarly(b.head.Load().Standings(n, payment), payment)
}

// HeadStandingsAt is HeadStandings for up to ledger.StandingsAtOnce payments, all in the state after one batch.
func (b *Store) HeadStandingsAt(payments []chain.Payment) ([]ledger.Standing, chain.BatchRef) {
	return b.head.Load().StandingsAt(payments)
}

// FinalStandings is HeadStandings for the final state, where a closed standing is for good.
func (b *Store) FinalStandings(n int, payment func(i int) *chain.Payment) []ledger.Standing {
	return b.readableFinal().Standings(n, payment)
}

// HeadFloor returns the floor of the head state's table of orders. A reset can take it back as far as FinalFloor.
func (b *Store) HeadFloor() uint64 { return b.head.Load().Orders().Floor() }

// FloorAfter returns a floor that holds after a batch: its own if the head state is there, and otherwise the final one.
func (b *Store) FloorAfter(tip chain.BatchRef) uint64 {
	if table, at := b.head.Load().OrdersAt(); at == tip {
		return table.Floor()
	}
	return b.FinalFloor()
}

// FinalFloor returns the floor of the final state's table of orders, which never falls.
func (b *Store) FinalFloor() uint64 { return b.readableFinal().Orders().Floor() }

// FinalOrders shows some of a payer's orders as of an anchored block.
type FinalOrders struct {
	Block  chain.Header
	Batch  chain.BatchHeader
	Orders chain.OrderProof
}

// ProveOrders proves a payer's records in the final state, from a second on. Its errors are
// those of ProveAccount, ledger.ErrForgotten and ledger.ErrProofTooLarge.
func (b *Store) ProveOrders(payer chain.Key, since uint64, ranges ...chain.OrderRange) (*FinalOrders, error) {
	account, table, annex, err := b.proveAccount(payer)
	if err != nil {
		return nil, err
	}
	proof, err := table.Prove(account.Account, annex, payer, since, ranges...)
	if err != nil {
		return nil, err
	}
	return &FinalOrders{Block: account.Block, Batch: account.Batch, Orders: proof}, nil
}

// ProveOldOrders is ProveOrders that also reads the old spans. It returns ErrBusy while another long proof is being made.
func (b *Store) ProveOldOrders(payer chain.Key, since uint64, ranges ...chain.OrderRange) (*FinalOrders, error) {
	account, table, annex, err := b.proveAccount(payer)
	if err != nil {
		return nil, err
	}
	reading := spanReading{of: &b.oldSpans, since: since}
	proof, err := table.ProveFurther(reading.next, account.Account, annex, payer, since, ranges...)
	if err = reading.end(err); err != nil {
		return nil, err
	}
	return &FinalOrders{Block: account.Block, Batch: account.Batch, Orders: proof}, nil
}

// FinalOrdersOf is ProveOrders for a caller that needs no proof.
func (b *Store) FinalOrdersOf(payer chain.Key) (*chain.OrderView, error) {
	view, at := b.readableFinal().OrdersOf(payer)
	if view == nil {
		return nil, fmt.Errorf("account %s: %w", payer, ErrNotFound)
	}
	batch, kept := b.BatchHeader(at.ID)
	if !kept && at.Seq > 0 {
		return nil, ErrBusy
	}
	view.Second = batch.Time.Seconds()
	return view, nil
}
