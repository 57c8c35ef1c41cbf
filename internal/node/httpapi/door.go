package httpapi

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/pool"
)

// A door checks the payments and transactions that clients post, and lets them into the pool.
type door struct {
	*backend
	// prover answers the posts that wait for their receipts.
	prover  *prover
	company company
	// sweeps spaces out the walks of what is pending, in case the pool really holds it all.
	sweeps rate.Sometimes
}

func newDoor(b *backend, prover *prover) *door {
	d := &door{backend: b, prover: prover, sweeps: rate.Sometimes{Interval: time.Second}}
	d.company.submit, d.company.lane = d.submit, b.payments
	return d
}

func (d *door) submit(payments []chain.Payment, outcomes []api.Outcome) {
	d.submitLot(d.sight(payments), outcomes)
}

func (d *door) sight(payments []chain.Payment) history.Sighted {
	return d.History.Sight(ledger.NewLot(d.chainID, payments, nil))
}

// submitSome is submitLot for those of a post's payments that are at some places.
func (d *door) submitSome(lot history.Sighted, places []int, outcomes []api.Outcome) {
	some := make([]api.Outcome, len(places))
	for n, i := range places {
		some[n].Error = outcomes[i].Error
	}
	d.submitLot(lot, some)
	for n, i := range places {
		outcomes[i] = some[n]
	}
}

// submitLot works out the outcome of each payment that is not refused already. Each step
// takes all of them, so that they share its locks and their cache misses overlap.
func (d *door) submitLot(lot history.Sighted, outcomes []api.Outcome) {
	now, payments, refusals := d.Now(), lot.Payments, make([]error, lot.Len())
	for i := range payments {
		if refusals[i] = checkForm(&payments[i]); outcomes[i].Error != nil {
			refusals[i] = outcomes[i].Error
		}
	}
	checked := d.Pool.Screen(now, lot.Lot, refusals)
	d.checkSignatures(lot.Lot, checked, refusals)
	answers := d.admit(now, unrefused(lot, refusals))
	for i, err := range refusals {
		if err == nil {
			outcomes[i].Receipt, err, answers = answers[0].Receipt, answers[0].Err, answers[1:]
		}
		if err != nil {
			outcomes[i].Error = d.explainRefusal(&payments[i], lot.IDs[i], err)
		}
	}
	d.settleFromArchive(payments, lot.IDs, outcomes)
}

func (d *door) checkSignatures(lot ledger.Lot, checked []bool, refusals []error) {
	unchecked := make([]int, 0, lot.Len())
	for i := range refusals {
		if refusals[i] == nil && !checked[i] {
			unchecked = append(unchecked, i)
		}
	}
	var signatures ledger.Signatures
	signatures.AddSome(lot, unchecked)
	for _, forged := range signatures.Forged(d.Verifier) {
		i := unchecked[forged.Index]
		if lot.Payments[i].Attached != nil {
			refusals[i] = api.Refuse(api.CodeBadSignature, "a signature of transaction %s is not its keyholder's over the envelope's hash", lot.IDs[i])
			continue
		}
		refusals[i] = api.Refuse(api.CodeBadSignature,
			"the signature is not the sender's over the payment's ID, which is %s on chain %s", lot.IDs[i], d.chainID)
	}
}

func unrefused(lot history.Sighted, refusals []error) history.Sighted {
	places := make([]int, 0, len(refusals))
	for i := range refusals {
		if refusals[i] == nil {
			places = append(places, i)
		}
	}
	return lot.At(places)
}

// admit takes payments whose signatures are good.
func (d *door) admit(now chain.Time, lot history.Sighted) []history.Answer {
	admission := d.History.StartAdmission(now, lot)
	if slices.Contains(admission.Refusals, nil) {
		d.checkPayments(lot, d.Pool.BatchTime(now), admission.Refusals)
	}
	if slices.Contains(admission.Refusals, nil) {
		d.Pool.SubmitLot(now, lot.Lot, admission.Refusals)
		d.Wake()
	}
	answers := admission.End(d.pendingRoomFor(lot.Room()))
	for i, refusal := range admission.Refusals {
		// One that the pool or the replay has let go keeps its receipt, so the client must hear if it is refused when it comes again.
		status := answers[i].Receipt.Status
		leftOut := refusal != nil && status == chain.StatusReverted && d.Pool.IsLeftOut(now, &lot.Payments[i])
		if answers[i].Err == nil && (leftOut || (status == chain.StatusPending && errors.Is(refusal, pool.ErrFull))) {
			answers[i] = history.Answer{Err: refusal}
		}
	}
	return answers
}

// pendingRoomFor returns how many payments may be pending. Those that the pool has let go don't keep new ones out.
func (d *door) pendingRoomFor(added int) int {
	room := max(history.PendingRoom, 2*d.Pool.Stats().Room)
	if d.History.Pending()+added > room {
		d.sweeps.Do(func() { d.History.ForgetPending(d.Pool.Holds) })
	}
	return room
}

func (d *door) explainRefusal(p *chain.Payment, id chain.Hash, err error) *api.Error {
	if full, ok := errors.AsType[*pool.Refusal](err); ok {
		return overloaded(full, p.Kind())
	}
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal
	}
	return d.explain(about("payment", id, err), "/v1/payments")
}

// overloaded formats nothing, since a node may refuse most of what it is sent.
func overloaded(full *pool.Refusal, kind chain.PaymentKind) *api.Error {
	refusal := &api.Error{Code: api.CodeOverloaded, Message: pool.ErrFull.Error(), RetryAfterMS: full.RetryAfter.Milliseconds()}
	if kind == chain.KindNonce {
		refusal.SendFirst = &full.SendFirst
	}
	return refusal
}
