package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// ErrUnfinished means that a stopped payroll has rows that this call would make pay, by using the nonces that they
// wait for or by waiting for theirs, or that a new payroll repeats it. Run that payroll again, or cancel its rows.
var ErrUnfinished = errors.New("another payroll is unfinished")

// shield comes before every post. A payment that the payer has stopped may still wait at a node, for no more than a
// lower nonce. So a stopped payroll's rows above the postings halt the errand, and cancelled orders there get their voids first.
// It reports whether it took its time.
func (e *errand) shield(ctx context.Context, postings []posting) (waited bool, err error) {
	lowest := postings[0].payment.Nonce
	voids, err := e.voidsFrom(ctx, lowest+1)
	if err != nil || (voids == nil && e.stoppedPayroll(ctx, lowest+1, math.MaxUint64) == nil && e.revoked(ctx, lowest+1) == nil) {
		return false, err
	}
	v, err := e.survey(ctx, false)
	unused := slices.IndexFunc(postings, func(p posting) bool { return p.payment.Nonce >= v.Committed.Nonce })
	if err != nil || unused < 0 {
		return false, plain(err)
	}
	lowest = postings[unused].payment.Nonce
	e.halt = e.stoppedPayroll(ctx, lowest+1, math.MaxUint64)
	if voids, err = e.voidsFrom(ctx, lowest+1); err != nil || e.halt != nil {
		return false, err
	} else if voids == nil {
		return false, e.tellWaiting(e.revoked(ctx, lowest+1))
	}
	if err := e.spread(ctx, voids); err != nil {
		return false, err
	}
	pause(ctx, e.client.patience) // for the nodes to tell the others that have the payments
	for _, void := range voids {
		e.spreadVoids[*void.payment] = true
	}
	return true, e.tellWaiting(e.revoked(ctx, lowest+1))
}

// revoked returns an error if a cancelled order from a nonce on has been in a block. Above an unused nonce, a reset has undone that.
// Nodes then owe the payment, and take it before its void, so only the gap stops it.
func (e *errand) revoked(ctx context.Context, from uint64) error {
	var cancelled []*Entry
	err := e.shelf.use(ctx, func(b *book) {
		for nonce := range b.live {
			for _, entry := range b.holders(nonce) {
				if entry.State == Cancelling && nonce >= max(from, b.Floor) {
					cancelled = append(cancelled, entry)
				}
			}
		}
	})
	if err != nil || cancelled == nil {
		return err
	}
	slices.SortFunc(cancelled, func(a, b *Entry) int { return byNonce(a.Payment, b.Payment) })
	// Blocks take nonces in order, so if the book has seen none commit, the nodes are asked about the lowest.
	entry := cancelled[max(0, slices.IndexFunc(cancelled, func(entry *Entry) bool { return entry.Certified != nil }))]
	if entry.Certified == nil && !e.client.isReverted(ctx, entry.Payment) {
		return nil
	}
	return fmt.Errorf("a reset has undone the cancelled order %q, and using a lower nonce would make it pay after all; it expires at %s",
		entry.Key, dated(chain.Time(1000*entry.Payment.Expiry())))
}

// isReverted needs the witnesses' word, or one liar could hold a cancel up.
func (c *Client) isReverted(ctx context.Context, p *chain.Payment) bool {
	answers, reverted := 0, 0
	for status := range askAll(c, c.grace(), func() bool { return answers >= c.witnesses }, func(node string) chain.Status {
		var said saidReceipt
		_ = c.call(ctx, node+"/v1/payments/"+p.ID(c.ChainID()).String(), 0, nil, &said) // a failure leaves no status
		return said.Status
	}) {
		if answers++; status == chain.StatusReverted {
			reverted++
		}
	}
	return reverted >= c.witnesses
}

// tellWaiting passes on the first reason for a wait, and returns each.
func (e *errand) tellWaiting(why error) error {
	if why != nil && e.Waiting != nil && !e.toldWaiting {
		e.toldWaiting = true
		e.Waiting(why)
	}
	return why
}

// voidsFrom returns the voids that this errand has yet to spread, of the cancelled orders from a nonce on.
func (e *errand) voidsFrom(ctx context.Context, from uint64) (voids []posting, err error) {
	now := e.client.now()
	err = e.shelf.use(ctx, func(b *book) {
		for nonce := range b.live {
			if nonce >= max(from, b.Floor) && slices.ContainsFunc(b.holders(nonce), func(entry *Entry) bool { return entry.State == Cancelling }) {
				if void := e.void(b, nonce, now); !e.spreadVoids[*void] {
					voids = append(voids, posting{void, Final})
				}
			}
		}
	})
	slices.SortFunc(voids, func(a, b posting) int { return byNonce(a.payment, b.payment) })
	return voids, err
}

// spread posts voids to every node. The witnesses must take them all.
func (e *errand) spread(ctx context.Context, voids []posting) error {
	c, taken, resting := e.client, 0, maps.Clone(e.resting)
	type answer struct {
		node string
		err  error
	}
	var failed failures
	for a := range askAll(c, c.grace(), func() bool { return taken >= c.witnesses }, func(node string) answer {
		if err := resting.check(node); err != nil {
			return answer{node, plain(err)}
		}
		outcomes, err := c.postAll(ctx, node, voids)
		for _, o := range outcomes {
			if o.Error != nil && o.Error.Code != api.CodeNonceUsed && o.Error.Code != api.CodeUnknownSender { // those rule out the payment too
				return answer{node, o.Error}
			}
		}
		return answer{node, err}
	}) {
		if e.resting.note(a.node, overload(a.err)); a.err != nil {
			failed.add(a.node, a.err)
		} else {
			taken++
		}
	}
	if taken < c.witnesses {
		return fmt.Errorf("cancelled orders could pay, until nodes take their voids:\n%w", failed)
	}
	return nil
}

// stoppedPayroll returns an error if rows from one nonce to before another may have been sent, are in no block, and are not asked for.
func (e *errand) stoppedPayroll(ctx context.Context, from, below uint64) error {
	own := map[string]bool{}
	for _, t := range slices.Concat(e.active, e.queue) {
		own[t.entry.Key] = true
	}
	stopped := map[string]int{}
	err := e.shelf.use(ctx, func(b *book) {
		for nonce := range b.live {
			for _, row := range b.holders(nonce) {
				if row.adrift() && row.Payroll != "" && (!e.resumes || !b.asked[row.Payroll]) && !own[row.Key] && nonce >= max(from, b.Floor) && nonce < below {
					stopped[row.Payroll]++
				}
			}
		}
	})
	for _, name := range slices.Sorted(maps.Keys(stopped)) {
		if !e.running(name) {
			return fmt.Errorf("%w: %d rows of %q are in no block, and this could make them pay", ErrUnfinished, stopped[name], name)
		}
	}
	return err
}
