package load

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/receiptproof"
)

const (
	// In each cycle, a sender of orders makes a void and a stop in place of these payments.
	voidAt = 20
	stopAt = 21

	renewEvery = 500 * time.Millisecond
	// renewAtOnce bounds the proofs that are asked for in one pass.
	renewAtOnce = 500
)

// paysByOrder draws the plan's share of the senders. A key that an earlier load used goes on as it began.
func (p *purse) paysByOrder(sender uint32) bool {
	if next := p.firstNonce(sender); next > 0 {
		return (&chain.Payment{Nonce: next - 1}).Kind().NamesOrder()
	}
	return 100*place01(sender) < p.record.Plan.Orders || 1-place01(sender) <= p.record.Plan.Transactions
}

// order returns the order that a payment and its respend share, and the since from which they are now signed.
func (p *purse) order(part int, number uint32, payer chain.Key) (o chain.Order, since uint64) {
	number &^= Respent
	due, _ := p.record.Plan.Due(int(number))
	o = chain.Order{Payer: payer, ID: strconv.FormatUint(p.record.reference(part, number), 16), Placed: uint64(p.record.Start.Add(due).Unix())}
	if number%cycle == stopAt {
		o.Series = o.ID
	} else if number%2 == 1 {
		o.Series = "payroll"
	}
	since = o.Placed
	if renewed, ok := p.renewed.Load(number); ok && part == p.record.Plan.Part {
		since = renewed.(uint64)
	}
	return o, since
}

// asOrder makes a payment that of an order, and reports whether it still goes to its payee.
// Voids and stops keep the load's reference, by which it finds its payments.
func (p *purse) asOrder(payment *chain.Payment, t ticket) (toPayee bool) {
	o, since := p.order(t.part, t.number, payment.From)
	plan, i, reference := &p.record.Plan, int(t.number&^Respent), payment.Reference
	ordinary := !plan.Overdraft(i) && !plan.isGift(i) && plan.Opener(i) == NoOpener
	if p.transacts(t.sender) && (!ordinary || i%cycle != stopAt) {
		o.Series = "" // a transaction has the key of a single order
	}
	switch {
	case ordinary && i%cycle == stopAt:
		*payment = o.Stop(since)
	case ordinary && (i%cycle == voidAt || (t.number&Respent != 0 && i%4 < 2)):
		*payment = o.Void(since)
	default:
		*payment = o.Pay(payment.To, payment.Amount, reference, since)
	}
	payment.Reference = reference
	return payment.Kind() == chain.KindOrder
}

// A Renewal is a payment that could enter no more, and whose order was signed again from an anchored proof.
type Renewal struct {
	Number uint32     `json:"number"`
	Lapsed chain.Hash `json:"lapsed"`
	Since  uint64     `json:"since"`
}

// renewAll signs again the orders that have expired, or that the ledger's floor has passed, until ctx ends.
func (r *run) renewAll(ctx context.Context) {
	for pause(ctx, renewEvery) {
		r.with(r.retireFinal) // a little at a time, or the first search after a reset would hold up the clients
		status, err := r.client.Status(ctx, r.roster.urls[r.roster.pickEvenly()])
		if err != nil {
			continue
		}
		lapsed := max(status.OrderFloor, uint64(time.Now().Add(-chain.OrderLife).Unix()))
		r.passStops(ctx)
		if !r.mayHaveLapsed(lapsed) {
			continue
		}
		numbers := r.unsettledIf(renewAtOnce, func(number uint32, s *slot) bool {
			if !r.purse.paysByOrder(s.sender) || s.gaveUp || s.taken {
				return false
			}
			_, since := r.purse.order(r.Plan.Part, number, chain.Key{})
			return since <= lapsed
		})
		var renewed []signed
		for _, p := range r.signAgain(numbers) {
			if r.renew(ctx, &p) {
				again := r.signAgain([]uint32{p.number})
				r.expect(again) // at once, since a resend may post it before this pass ends
				renewed = append(renewed, again...)
			}
		}
		r.deliver(ctx, renewed)
	}
}

// mayHaveLapsed spares a search of all payments, if none was rolled back and those that wait are recent.
func (r *run) mayHaveLapsed(second uint64) (may bool) {
	r.with(func() {
		due, _ := r.Plan.Due(r.firstUnseen())
		may = r.fork > r.before.Fork || uint64(r.record.Start.Add(due).Unix()) <= second
	})
	return may
}

func (r *run) renew(ctx context.Context, p *signed) bool {
	from, key, since := p.payment.From, p.payment.OrderKey(), p.payment.Since()
	report, err := r.reportOn(ctx, &p.payment)
	if err == nil && report.Final {
		r.with(func() { r.slot(p.number).taken = true })
	}
	if err == nil && report.Lapsed && report.Table == nil {
		r.with(func() { r.record.Traffic.Refusals["lapsed_unproved"]++ })
	}
	if err != nil || !report.Lapsed || report.Table == nil {
		return false
	}
	view, err := report.Table.Orders.Verify(&report.Table.Batch, from)
	if err != nil {
		return false
	}
	if record, err := view.Find(key, since); err != nil || record.Outcome != chain.OrderOpen {
		return false
	}
	r.signFrom(p, view.Second)
	return true
}

func (r *run) reportOn(ctx context.Context, p *chain.Payment) (receiptproof.OrderReport, error) {
	key := p.OrderKey()
	url := fmt.Sprintf("%s/v1/accounts/%s/orders/%d-%d?since=%d", r.roster.urls[r.roster.pickEvenly()], p.From, key.Series, key.Number, p.Since())
	return callJSON[receiptproof.OrderReport](ctx, r.client, quickCall, url, nil)
}

func (r *run) signFrom(p *signed, since uint64) {
	r.purse.renewed.Store(p.number, since)
	r.with(func() {
		r.record.Renewals = append(r.record.Renewals, Renewal{p.number, p.id, since})
		r.unsee(p.number)
	})
}

// noteClosed needs the lock. A node that once held the payment answers with a receipt, and any other with a refusal.
func (r *run) noteClosed(p *signed, answer *api.Outcome) {
	closed := answer.Status == chain.StatusDropped || (answer.Error != nil && answer.Error.Code == api.CodeOrderClosed)
	if closed && p.payment.Kind().NamesOrder() && p.payment.OrderKey().InSeries() && p.number&Respent == 0 && !r.slot(p.number).seen {
		r.closedInSeries = append(r.closedInSeries, p.number)
	}
}

// passStops signs again what was refused for the stop of another series with the same short hash. A busy sender has many such pairs.
func (r *run) passStops(ctx context.Context) {
	var numbers []uint32
	r.with(func() {
		numbers, r.closedInSeries = slices.Compact(slices.Sorted(slices.Values(r.closedInSeries))), nil
	})
	for _, p := range r.signAgain(numbers) {
		report, err := r.reportOn(ctx, &p.payment)
		if err != nil || !report.Final || report.Outcome != chain.OrderStopped || report.Proof == nil {
			continue
		}
		if stop := report.Proof.Payment.Reference; stop != p.payment.Reference && stop != r.record.reference(r.Plan.Part, p.number|Respent) {
			r.signFrom(&p, report.Receipt.Time.Seconds()+1)
			again := r.signAgain([]uint32{p.number})
			r.expect(again)
			r.deliver(ctx, again)
		}
	}
}
