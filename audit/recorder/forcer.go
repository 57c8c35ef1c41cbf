package recorder

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// A forcer withdraws a treasurer's money through the anchor. Half of the time a worker sends the same order to the nodes.
type forcer struct {
	*treasurer
	posted []func(context.Context) record.Force
}

func (r *Recorder) startForcer(ctx, after context.Context) {
	f := &forcer{treasurer: &treasurer{Recorder: r, random: r.Random(460), secret: r.treasurers()[0], workers: make(chan struct{}, mostWorkers)}}
	r.every(ctx, time.Second, func() {
		f.made++
		job := task{Envelope: f.job(-f.made)}
		m := spec.Movement{Kind: spec.Forced, To: claimant(f.random), Amount: 1 + f.random.Uint64N(1000), Reference: f.random.Uint64()}
		m.Forcing = spec.Forcing{From: job.Payer, Controller: job.Payer, Order: job.Undated(), MaxFee: math.MaxUint32}
		if job.steps = [][]spec.Transfer{{m.Transfer()}}; f.random.IntN(2) == 0 {
			f.hire(after, 3000, job)
		}
		for awaited := uint64(0); Sleep(ctx, 500*time.Millisecond) && f.try(ctx, m, &awaited); {
		}
	})
}

// try says whether the order is still open. It posts once the final ledger has made the awaited movements.
func (f *forcer) try(ctx context.Context, m spec.Movement, awaited *uint64) (open bool) {
	var view struct {
		Orders       []struct{ State string }
		Batch, Proof json.RawMessage
	}
	var proof spec.RecordsProof
	order := m.Forcing.Order
	_, err := f.ask(ctx, f.anyNode(f.random), fmt.Sprintf("/v1/accounts/%v/records?orders=%d-%d", order.Payer, order.Series, order.Number), nil, &view)
	if err != nil || len(view.Orders) != 1 || json.Unmarshal(view.Proof, &proof) != nil || proof.Supply.Movements < *awaited {
		return true
	} else if view.Orders[0].State != "unknown" {
		return false
	}
	expiry := uint64(time.Now().Unix()) + fullWindow
	signedBy := func(signer spec.Secret) func(context.Context) record.Force {
		post := record.Force{Movement: m, Signed: m.ForceHash(f.Chain, expiry, proof.Supply.Movements), Stolen: signer.Key() != order.Payer}
		body := object{
			"account": order.Payer, "to": m.To, "amount": fmt.Sprint(m.Amount), "reference": fmt.Sprint(m.Reference),
			"order": object{"series": order.Series, "number": order.Number}, "max_fee": fmt.Sprint(m.Forcing.MaxFee), "expiry": expiry,
			"batch": view.Batch, "records": view.Proof, "warrant": spec.OwnKey(signer.Key()).Warrant(post.Signed, signer),
		}
		return func(ctx context.Context) record.Force { return f.post(ctx, post, body) }
	}
	signedBy(f.wallets[0])(ctx)
	own := signedBy(f.secret)
	if answer := own(ctx); answer.Answered != 0 && answer.Code == "" {
		*awaited = answer.Number + 1
	}
	f.posted = append(f.posted, own)
	f.posted[f.random.IntN(len(f.posted))](ctx) // as one who has overheard it
	return true
}

func (f *forcer) post(ctx context.Context, post record.Force, body object) record.Force {
	var answer struct{ Movement uint64 }
	if err := f.CallAnchor(ctx, http.MethodPost, "/v1/withdrawals", body, &answer); answered(err) {
		post.Answered, post.Code, post.Number = record.Now(), codeOf(err), answer.Movement
	}
	add(f.Recorder, &f.record.Forces, post)
	return post
}
