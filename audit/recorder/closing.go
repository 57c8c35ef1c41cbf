package recorder

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// A warrantor signs for an account, with the right or without.
type warrantor struct {
	account spec.Hash
	spec.Keyholders
	signers []spec.Signer
}

func ownWarrantor(secret spec.Secret) warrantor {
	return warrantor{secret.Key(), spec.OwnKey(secret.Key()), []spec.Signer{secret}}
}

// AwaitClosing makes a deposit that no ledger can take, and waits until the chain has closed. The recorder must have stopped.
func (r *Recorder) AwaitClosing(ctx context.Context) error {
	r.record.Ending = &record.Ending{}
	r.tellAnchor(ctx, "/v1/deposits?as_read=true", spec.Movement{ID: "too-late", To: r.wallets[0].Key(), Amount: 77})
	books := &r.record.Ending.Books
	if !Await(ctx, 2*time.Minute, func() bool {
		return r.CallAnchor(ctx, http.MethodGet, "/v1/escrow", nil, books) == nil && books.Closed.ID != spec.Hash{}
	}) {
		return errors.New("the chain has not closed, two minutes after its last node died")
	}
	return nil
}

// ClaimAll claims the exits, and some accounts with every key that ever signed for them, and with a stranger's. They are to be paid to one address.
func (r *Recorder) ClaimAll(ctx context.Context, to spec.Hash) error {
	all, thief := slices.Clone(r.controllers), ownWarrantor(spec.Wallet("audit-thief", 0))
	for i, wallet := range append(slices.Clone(r.wallets), spec.Wallet("audit-collector", 0)) {
		if thief.account = wallet.Key(); i%10 == 0 {
			all = append(all, thief)
		}
		all = append(all, ownWarrantor(wallet))
	}
	for _, w := range all {
		warrant := w.Warrant(spec.ClaimHash(r.Chain, r.record.Ending.Books.Closed.ID, w.account, to), w.signers...)
		if err := r.claimLast(ctx, record.LastClaim{Account: w.account, To: to, By: w.Keyholders}, warrant); err != nil {
			return err
		}
	}
	for i := range claimants {
		if err := r.claimLast(ctx, record.LastClaim{Account: spec.ExitOf(claimantAt(i)), To: claimantAt(i)}, nil); err != nil {
			return err
		}
	}
	return r.readEnding(ctx)
}

// claimLast goes round the nodes until one has the last final ledger.
func (r *Recorder) claimLast(ctx context.Context, claim record.LastClaim, warrant spec.Hex) (err error) {
	ending, node := r.record.Ending, len(r.record.Ending.Claims)
	if !Await(ctx, time.Minute, func() bool {
		var worth struct{ Batch, Records json.RawMessage }
		node++
		_, err = r.ask(ctx, node%len(r.Net.Nodes), fmt.Sprintf("/v1/accounts/%v/worth", claim.Account), nil, &worth)
		if codeOf(err) == "no_proof" { // it has no account
			return true
		} else if err != nil || json.Unmarshal(worth.Batch, &ending.Batch) != nil || ending.Batch.ID() != ending.Books.Closed.Block.Tip.ID {
			err = errors.Join(err, errors.New("no node proves its worth after the last final batch"))
			return false
		}
		body := object{"account": claim.Account, "batch": worth.Batch, "records": worth.Records, "to": claim.To, "warrant": warrant}
		err = r.CallAnchor(ctx, http.MethodPost, "/v1/payouts/claims", body, &claim.Paid)
		return answered(err)
	}) {
		return fmt.Errorf("the claim of %v on the closed chain: %w", claim.Account, err)
	}
	claim.Code = codeOf(err)
	ending.Claims = append(ending.Claims, claim)
	return nil
}

func (r *Recorder) readEnding(ctx context.Context) error {
	ending := r.record.Ending
	var log struct{ Entries []spec.Entry }
	var list struct{ Payouts []spec.Payout }
	err := errors.Join(
		r.CallAnchor(ctx, http.MethodGet, fmt.Sprintf("/v1/log?from=%d&limit=%d", len(r.record.Log), logPage), nil, &log),
		r.CallAnchor(ctx, http.MethodGet, "/v1/payouts?limit=1000", nil, &list), r.CallAnchor(ctx, http.MethodGet, "/v1/escrow", nil, &ending.Books))
	ending.Log, ending.Listed = log.Entries, list.Payouts
	return err
}
