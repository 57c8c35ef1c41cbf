package recorder

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

const claimants = 12

func claimant(random *rand.Rand) spec.Hash { return claimantAt(random.IntN(claimants)) }

func claimantAt(i int) spec.Hash { return spec.Wallet("audit-claimant", i).Key() }

// OpenEscrow has the validators switch it on, and waits until it takes deposits.
func (r *Recorder) OpenEscrow(ctx context.Context, maxOutflow uint64) error {
	if err := r.ChangeRules(ctx, map[string]string{"escrow": "true", "max_outflow": fmt.Sprint(maxOutflow)}, 0); err != nil {
		return err
	}
	if !Await(ctx, time.Minute+2*r.Net.Genesis.Epoch, func() bool { return r.readBooks(ctx).Settled > 0 }) {
		return errors.New("the escrow has not opened, though its change of rules has begun")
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
	r.every(ctx, time.Second, r.movementReader(ctx, r.Random(2003)))
	r.every(ctx, 100*time.Millisecond, r.depositAsker(ctx, r.Random(2004)))
}

// movementReader plays one who pays claims out, and now and then reads old movements again, from any member.
func (r *Recorder) movementReader(ctx context.Context, random *rand.Rand) func() {
	var shown uint64
	return func() {
		page := record.MovementPage{Asked: record.Now(), From: max(shown, 1) - 1, Limit: 1 + random.Uint64N(20)}
		if random.IntN(3) == 0 {
			page.From = random.Uint64N(page.From + 1)
		}
		err := r.callMember(ctx, random.IntN(len(r.Net.Anchors)), http.MethodGet, fmt.Sprintf("/v1/movements?from=%d&limit=%d", page.From, page.Limit), "", nil, &page)
		if page.Answered, page.Code = record.Now(), codeOf(err); answered(err) {
			shown = max(shown, page.From+uint64(len(page.Movements)))
			add(r, &r.record.MovementPages, page)
		}
	}
}

// depositAsker asks for the receipts of deposits, new and old, as their blocks become final and are pruned.
func (r *Recorder) depositAsker(ctx context.Context, random *rand.Rand) func() {
	return func() {
		r.mu.Lock()
		made := r.record.Deposits
		r.mu.Unlock()
		if len(made) == 0 {
			return
		}
		window := []int{5, len(made)}[random.IntN(2)]
		if d := made[len(made)-1-random.IntN(min(window, len(made)))]; d.Code == "" {
			d.Kind = spec.Deposit
			_, _ = r.askReceipt(ctx, r.anyNode(random), d.Entry(0).Digest(r.Chain), "") // a sample may go unanswered
		}
	}
}

func (r *Recorder) depositor(ctx context.Context, random *rand.Rand) func() {
	var made []spec.Movement
	return func() {
		to := r.wallets[random.IntN(r.plainWallets())]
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
		if err := r.CallAnchor(ctx, http.MethodPost, "/v1/deposits?as_read=true", deposit, nil); answered(err) {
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
