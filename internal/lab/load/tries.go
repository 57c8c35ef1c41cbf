package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/tx"
)

const (
	// refusedPause is how long a worker waits after the ledger has refused its transaction for now.
	refusedPause = 400 * time.Millisecond
	// A worker asks for the proof of one in so many final receipts, and of each cancel's.
	provenEvery = 8
	// A proof has a header for each later batch of its carry. So workers fetch few at once, and none once the record has many such headers.
	provenAtOnce       = 4
	mostCarriedHeaders = 1 << 16
)

// press sends a transaction to one node after another until its fate is known, and reports whether to sign it again.
func (o *office) press(ctx context.Context, job *sheet, t *tx.Signed) (again bool) {
	try := Try{ID: t.ID(), Cancel: t.IsCancel(), Key: t.Key(), Lasting: t.Envelope().Lasting()}
	defer o.with(func() { o.record.Jobs[job.index].Tries = append(o.record.Jobs[job.index].Tries, try) })
	for node := noNode; pause(ctx, retryGap); {
		node = o.roster.pick(node)
		refusal := o.stay(ctx, node, t, &try)
		_, starved := o.starved.Load(t.Payer())
		unfunded := starved || (job.poor && !job.toppedUp)
		last := try.Last()
		// A replay can bring back an earlier signing, whose block its worker never heard of.
		if last.Status == chain.StatusFinal || (last.Status == chain.StatusDropped && last.Reason == chain.ReasonReplaced) ||
			(refusal != nil && refusal.Code == api.CodeOrderClosed && refusal.Refusal == tx.RefusedTaken) {
			job.taken.Store(true)
		}
		switch {
		case last.Status == chain.StatusFinal:
			if t.IsCancel() || rand.IntN(provenEvery) == 0 {
				try.Proof = o.prove(ctx, node, t.ID())
			}
			return false
		case last.Status == chain.StatusDropped:
			return last.Reason != chain.ReasonReplaced && !unfunded && o.mayRenew(job, t, last.Reason == chain.ReasonExpired)
		case refusal == nil:
		case (refusal.Code == api.CodeExpired || refusal.Code == api.CodeOrderClosed) && try.IsOwedAReceipt():
			pause(ctx, refusedPause) // a node with the whole history gives it once the chain is final past it
		case refusal.Code == api.CodeExpired, refusal.Refusal == tx.RefusedTooOld:
			return !unfunded && o.mayRenew(job, t, refusal.Code == api.CodeExpired)
		case refusal.Code == api.CodeOrderClosed, refusal.Refusal == tx.RefusedIDTaken && job.taken.Load(), refusal.Refusal == tx.RefusedFunds && unfunded,
			refusal.Refusal == tx.RefusedNoPayer && starved:
			return false
		default:
			pause(ctx, refusedPause)
		}
	}
	return false
}

// mayRenew reports that a transaction which has lapsed would differ in the way that matters if it were signed now.
func (o *office) mayRenew(job *sheet, t *tx.Signed, expired bool) bool {
	return (expired && t.Expiry() < job.begun+tx.MaxLife) || (t.Envelope().Lasting() && job.agreed())
}

// stay posts a transaction to a node, and follows its receipt there until that is settled, or in no block for too long.
func (o *office) stay(ctx context.Context, node int, t *tx.Signed, try *Try) *api.Error {
	url, trail := o.roster.urls[node], Trail{Node: WithoutKey(o.roster.urls[node])}
	path, post := (&signed{transaction: t}).alone()
	receipt, err := callJSON[chain.Receipt](ctx, o.client, quickCall, url+path, post)
	if refusal, refused := errors.AsType[*Refusal](err); refused {
		if try.Refusal = &refusal.Cause; try.Refusal.Code == api.CodeOrderClosed {
			o.noteForgetful(node, try)
		}
		return try.Refusal
	}
	for waits := 0; err == nil; {
		if n := len(trail.Steps); n == 0 || trail.Steps[n-1].Receipt != receipt {
			trail.Steps = append(trail.Steps, Step{o.now(), receipt})
		}
		awaited := chain.StatusFinal
		if receipt.Height == 0 {
			awaited, waits = chain.StatusCommitted, waits+1
		}
		if receipt.Status.Settled() || waits > 2 || !pause(ctx, retryGap) {
			break
		}
		receipt, err = callJSON[chain.Receipt](ctx, o.client, quickCall, url+path+"/"+t.ID().String()+"?timeout=2s&wait="+string(awaited), nil)
	}
	if len(trail.Steps) > 0 {
		try.Trails = append(try.Trails, trail)
	}
	return nil
}

// noteForgetful takes a node that has refused a transaction for good. One with the history would have given a receipt.
func (o *office) noteForgetful(node int, try *Try) {
	if try.forgetful == nil {
		try.forgetful = map[int]bool{}
	}
	try.forgetful[node], try.Forgotten = true, true
	for other := range o.roster.urls {
		try.Forgotten = try.Forgotten && (try.forgetful[other] || o.roster.shunned(other))
	}
}

// prove is fetchProof for a transaction and its bytes.
func (o *office) prove(ctx context.Context, saidFinal int, id chain.Hash) *receiptproof.Transaction {
	o.proving <- struct{}{}
	defer func() { <-o.proving }()
	for try, node := 0, saidFinal; try < proofTries && o.carriedHeaders.Load() < mostCarriedHeaders; try, node = try+1, o.roster.pickEvenly() {
		proof, err := callJSON[receiptproof.Transaction](ctx, o.client, quickCall, o.roster.urls[node]+"/v1/transactions/"+id.String()+"/proof", nil)
		if err == nil && (node == saidFinal || proof.Anchored != nil) {
			o.carriedHeaders.Add(int64(max(len(proof.Batches)-1, 0)))
			return &proof
		}
	}
	return nil
}
