package client

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptrace"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
)

// Send hands a signed payment to a node, and promises nothing more. Sending it again is always safe.
// If enough nodes refuse it, the error wraps a *Refusal.
func (c *Client) Send(ctx context.Context, p *chain.Payment) error {
	resting := nodes.Rests{}
	return nodes.Retry(ctx, func() error {
		return c.nodes.Sweep(ctx, func(node string) error {
			_, err := c.post(ctx, node, p, resting)
			return err
		})
	})
}

// post also reports whether the node may hold the payment: it was reached, and did not say no.
func (c *Client) post(ctx context.Context, node string, p *chain.Payment, resting nodes.Rests) (mayHold bool, err error) {
	if err := resting.Check(node); err != nil {
		return false, err
	}
	reached := false
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { reached = true }})
	err = c.nodes.Call(ctx, node+"/v1/payments", api.NewSenderHold(c.nodes.Genesis), p, new(chain.Receipt))
	resting.Note(node, nodes.Overload(err))
	_, saidNo := errors.AsType[*Refusal](err)
	return reached && !saidNo, err
}

// Settle sends a signed payment, and sends it again elsewhere, until its outcome is proven
// that firm. Check the outcome's status: it may be that the payment did not pay.
// No node need remember the payment: one that expired or was replaced is proven dropped all the same.
//
// A *Refusal means that no node took the payment in this call. After any other error it may yet pay:
// call Settle again with the same payment, never with a new nonce.
func (c *Client) Settle(ctx context.Context, p *chain.Payment, want Firmness) (Outcome, error) {
	return c.await(ctx, p.ID(c.ChainID()), want, p)
}

// Wait returns once a payment that anyone sent has an outcome that is proven that firm.
// A transaction that is dropped has no proof, and gives a *Refusal with the code dropped.
func (c *Client) Wait(ctx context.Context, id chain.Hash, want Firmness) (Outcome, error) {
	return c.await(ctx, id, want, nil)
}

// await sends p to each node that it asks, unless p is nil.
func (c *Client) await(ctx context.Context, id chain.Hash, want Firmness, p *chain.Payment) (outcome Outcome, err error) {
	if err := want.check(); err != nil {
		return Outcome{}, err
	}
	w := wait{client: c, Pace: c.nodes.NewPace(), id: id, want: want, payment: p, taken: p == nil}
	if err := nodes.Retry(ctx, func() error { return w.round(ctx) }); err != nil {
		return Outcome{}, err
	}
	return w.outcome, nil
}

// A wait follows one payment from node to node.
type wait struct {
	nodes.Pace
	client  *Client
	id      chain.Hash
	want    Firmness
	payment *chain.Payment
	// taken says that some node may hold the payment.
	taken   bool
	outcome Outcome
}

func (w *wait) round(ctx context.Context) error {
	err := w.client.nodes.Sweep(ctx, func(node string) error { return w.visit(ctx, node) })
	// A payment that one node may hold can pay whatever the others say, so only a proof ends the wait.
	// One that has expired may have been sent before, and has a proof as soon as a later batch is anchored.
	// A dropped transaction has none, so enough nodes' word of that ends it too.
	if errors.Is(err, nodes.ErrRefused) && nodes.HasCode(err, api.CodeDropped) {
		return err
	} else if errors.Is(err, nodes.ErrRefused) && (w.taken || nodes.HasCode(err, api.CodeExpired)) {
		return nodes.Plain(err)
	}
	return err
}

func (w *wait) visit(ctx context.Context, node string) (err error) {
	if w.payment != nil {
		mayHold, err := w.client.post(ctx, node, w.payment, w.Resting)
		w.taken = w.taken || mayHold
		if err != nil {
			return err
		}
	}
	defer w.Waited(time.Now())
	if err := w.client.hearFirm(ctx, node, w.id, w.want, w.Hold); err != nil {
		return err
	}
	w.outcome, err = w.client.proveFirm(ctx, node, w.id, w.want)
	return err
}

// hearFirm waits a while for a node's word that an outcome is that firm.
func (c *Client) hearFirm(ctx context.Context, node string, id chain.Hash, want Firmness, hold time.Duration) error {
	var said saidReceipt
	url := fmt.Sprintf("%s/v1/payments/%s?wait=%s&timeout=%dms", node, id, want, hold.Milliseconds())
	if err := c.nodes.Call(ctx, url, hold, nil, &said); err != nil {
		return err
	}
	if !want.metBy(said.Status) {
		if said.Nonce != nil {
			return fmt.Errorf("it says %.20q, and waiting for a payment with nonce %d", said.Status, *said.Nonce)
		}
		return fmt.Errorf("it says %.20q", said.Status)
	}
	return nil
}

// proveFirm holds a node to its word that an outcome is that firm.
func (c *Client) proveFirm(ctx context.Context, node string, id chain.Hash, want Firmness) (Outcome, error) {
	outcome, err := c.prove(ctx, node, id)
	if err == nil && !want.metBy(outcome.Receipt.Status) {
		return Outcome{}, fmt.Errorf("it says %s, but proves only %s", want, outcome.Receipt.Status)
	}
	return outcome, err
}
