package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// A Forced withdrawal goes through the anchor, so validators must make it or have the chain closed.
type Forced struct {
	// ID names a lasting order, so the withdrawal and a Withdraw of that order pay once between them.
	ID      string
	Account chain.Key
	// To may be left out while the key of the account's address controls it.
	To                chain.Key
	Amount, Reference uint64
	// MaxFee is as in a Wallet.
	MaxFee uint64
	// UnusedID vouches that no earlier release's wallet has signed under the ID. An account that has yet to migrate needs that.
	UnusedID bool
	// Posted, if set, is told the number of each movement that the anchor has confirmed for it.
	Posted func(movement uint64)
}

// Force posts a withdrawal with the signatures of the account's controller, and waits until it is final. If it fails in the ledger,
// as it does after a reset, Force posts it again. After an error it may still pay, so repeat it under the same ID.
func (c *Client) Force(ctx context.Context, f Forced, signers ...chain.Signer) (outcome Outcome, err error) {
	toOwnKey := f.To == chain.Key{}
	if f.ID, f.To = PlainID(f.ID), cmp.Or(f.To, f.Account); isMade(f.ID) || isMistyped(f.ID) {
		return Outcome{}, errors.New("a forced withdrawal needs an ID of your own, and not one that the wallet has made")
	} else if err := errors.Join(checkID(f.ID), keys.CheckPayee(f.To)); err != nil {
		return Outcome{}, err
	}
	a := forcing{Client: c, Forced: f, signers: signers, toOwnKey: toOwnKey, key: chain.SingleOrderKey(f.Account, tx.HashID(f.ID), 0)}
	err = nodes.Retry(ctx, func() (err error) {
		outcome, err = a.try(ctx)
		return err
	})
	return outcome, err
}

type forcing struct {
	*Client
	Forced
	signers  []chain.Signer
	key      chain.OrderKey
	toOwnKey bool
	// awaited counts the movements that the final ledger must make before the last post's outcome shows.
	awaited uint64
	// yielded counts the posts that have failed in the ledger.
	yielded int
}

// provenOrder is one node's answer, and what it shows.
type provenOrder struct {
	*receiptproof.Records
	*sight
}

func (f *forcing) try(ctx context.Context) (Outcome, error) {
	seen, err := f.lookAtOrder(ctx)
	if err != nil {
		return Outcome{}, anchorsRuling(explainRefusal(err, false))
	}
	terms := tx.TermsOf(tx.Transfer{To: chain.ExitOf(f.To), Amount: f.Amount, Reference: tx.ShortReference(f.Reference)})
	switch record := seen.record; {
	case record.Terms == terms && (record.State == tx.Done || record.State == tx.Old):
		return Outcome{Key: f.ID, State: Paid, Earlier: f.awaited == 0, Block: &seen.block, Receipt: chain.Receipt{Status: chain.StatusFinal}}, nil
	case record.State == tx.Cancelled:
		return Outcome{}, fmt.Errorf("%w: %w: %q", nodes.ErrRefused, ErrCancelled, f.ID)
	case record.State != tx.Unknown || seen.stamped:
		return Outcome{}, fmt.Errorf("%w: %w: %q", nodes.ErrRefused, ErrKeyReused, f.ID)
	case seen.cutover == tx.Never && !f.UnusedID:
		return Outcome{}, fmt.Errorf("%w: %w", nodes.ErrRefused, ErrMigrate)
	case f.toOwnKey && seen.signers(tx.Authority{Account: f.To}).Address() != f.To:
		return Outcome{}, fmt.Errorf("%w: %w", nodes.ErrRefused, ErrNeedsTo)
	case seen.Proof.Supply.Movements < f.awaited:
		return Outcome{}, f.whyWaiting(ctx)
	case f.awaited > 0: // a replay can take minutes, and each post costs the anchor an entry
		f.yielded++
		nodes.Pause(ctx, min(time.Second<<min(f.yielded-1, 6), time.Minute))
		f.awaited = 0
		return Outcome{}, errors.New("it has failed in the ledger, as it does while a reset's payments are owed")
	}
	return Outcome{}, f.post(ctx, seen)
}

func (f *forcing) lookAtOrder(ctx context.Context) (provenOrder, error) {
	now := f.present(ctx, f.Forced.Account)
	return nodes.Persist(ctx, f.nodes, func(ctx context.Context, turn *nodes.Turn) (provenOrder, error) {
		answer, s, err := f.proveRecords(ctx, turn, f.Forced.Account, "records?stamp="+keyList(f.key)+"&orders="+keyList(f.key), now)
		if err != nil {
			return provenOrder{}, err
		}
		order := &subject{envelope: tx.Envelope{Payer: tx.Authority{Account: f.Forced.Account}, ID: tx.HashID(f.ID)}}
		if err := s.readID(answer, order); err != nil {
			return provenOrder{}, unsound(err)
		}
		return provenOrder{answer, s}, now.check(&s.block)
	})
}

func (f *forcing) whyWaiting(ctx context.Context) error {
	if books, err := f.escrow.Escrow(ctx); err == nil && books.Closed != nil {
		return anchorsRuling(anchor.ErrClosed)
	}
	return fmt.Errorf("the anchor has it as movement %d, which the validators have yet to make final", f.awaited-1)
}

// post never returns nil, since only a later proof ends the call.
func (f *forcing) post(ctx context.Context, seen provenOrder) error {
	book, err := f.provenBook(ctx, seen.block.Height)
	if err != nil {
		return err
	}
	force := &tx.Force{
		Account: f.Forced.Account, To: f.To, Amount: f.Amount, Reference: f.Reference, Order: f.key, MaxFee: cmp.Or(f.MaxFee, book.Rules().Charge(chain.PaidOpening)),
		Expiry: uint64(time.Now().Unix()) + tx.MaxLife, Batch: seen.Batch, Records: *seen.Proof, // censors date the batches, so it goes by no proof
	}
	if force.Warrant, err = warrantOf(seen.View, force.Hash(f.ChainID()), f.signers); err != nil {
		return fmt.Errorf("%w: %w", nodes.ErrRefused, err)
	}
	posted, err := f.escrow.Force(ctx, force)
	if nodes.HasCode(err, api.CodeBadProof) {
		return nodes.Plain(err)
	} else if err != nil {
		return anchorsRuling(err)
	}
	if f.awaited = posted.Movement + 1; f.Posted != nil {
		f.Posted(posted.Movement)
	}
	return f.whyWaiting(ctx)
}
