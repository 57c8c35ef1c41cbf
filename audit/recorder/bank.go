package recorder

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

const claimants = 12

func claimant(random *rand.Rand) spec.Hash {
	return spec.Wallet("audit-claimant", random.IntN(claimants)).Key()
}

// OpenEscrow has the validators switch it on, and waits until it takes deposits.
func (r *Recorder) OpenEscrow(ctx context.Context, maxOutflow uint64) error {
	type object = map[string]any
	var rules struct{ Proposal struct{ ID spec.Hash } }
	set := object{"escrow": "true", "max_outflow": fmt.Sprint(maxOutflow)}
	if err := r.CallAnchor(ctx, http.MethodPost, "/v1/rules/proposals", object{"set": set, "notice_ms": 0}, &rules); err != nil {
		return fmt.Errorf("the anchor took no proposal of an escrow: %w", err)
	}
	id := rules.Proposal.ID
	for _, node := range r.Net.Nodes { // The anchor refuses those with no stake.
		signature := node.Secret.Sign(spec.H("kestrel/rule-approval/v1", []spec.Hash{id}))
		if _, err := r.Offer(ctx, "/v1/rules/approvals", "", object{"id": id, "key": node.Key, "signature": signature}); err != nil {
			return err
		}
	}
	if !Await(ctx, time.Minute+2*r.Net.Genesis.Epoch, func() bool { return r.readBooks(ctx).Settled > 0 }) {
		return fmt.Errorf("the escrow has not opened since change %v was approved", id)
	}
	r.Say("the escrow is open")
	return nil
}

func (r *Recorder) readBooks(ctx context.Context) (books record.Books) {
	if r.CallAnchor(ctx, http.MethodGet, "/v1/escrow", nil, &books) == nil {
		add(r, &r.record.Books, books)
	}
	return books
}

// Bank deposits, and claims what the load withdraws, until ctx ends. It repeats old calls of both kinds.
func (r *Recorder) Bank(ctx context.Context) {
	r.every(ctx, 700*time.Millisecond, r.depositor(ctx, r.Random(2000)))
	for rival := range uint64(2) {
		r.every(ctx, 500*time.Millisecond, r.claimer(ctx, r.Random(2001+rival)))
	}
	r.every(ctx, 2*time.Second, func() { r.readBooks(ctx) })
}

func (r *Recorder) depositor(ctx context.Context, random *rand.Rand) func() {
	var made []spec.Movement
	return func() {
		to := r.wallets[random.IntN(len(r.wallets)-1-ballastWallets-patientWallets-clerkWallets)]
		deposit := spec.Movement{ID: fmt.Sprint("audit-", len(made)), To: to.Key(), Amount: 1 + random.Uint64N(10_000), Reference: random.Uint64()}
		made = append(made, deposit)
		switch old := random.IntN(len(made)); random.IntN(8) {
		case 0:
			deposit = made[old]
		case 1:
			deposit.ID = made[old].ID
		case 2:
			deposit.To = spec.Wallet("audit-payee", random.IntN(400)).Key()
		}
		if err := r.CallAnchor(ctx, http.MethodPost, "/v1/deposits", deposit, nil); answered(err) {
			add(r, &r.record.Deposits, record.Deposit{Movement: deposit, Answered: record.Now(), Code: codeOf(err)})
		}
	}
}

func (r *Recorder) claimer(ctx context.Context, random *rand.Rand) func() {
	var proofs []json.RawMessage
	return func() {
		var proof json.RawMessage
		if _, err := r.ask(ctx, r.anyNode(random), "/v1/accounts/"+claimant(random).String()+"/exit", nil, &proof); err != nil {
			return
		}
		proofs = append(proofs, proof)
		for _, shown := range []json.RawMessage{proof, proofs[len(proofs)-1-random.IntN(min(len(proofs), 20))]} {
			var claim record.Claim
			if r.CallAnchor(ctx, http.MethodPost, "/v1/claims", shown, &claim) == nil {
				claim.Answered = record.Now()
				add(r, &r.record.Claims, claim)
			}
		}
	}
}
