package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/client/internal/trust"
	"harbor.example/kestrel/internal/base/ask"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/tx"
)

const (
	// mostStepsAtOnce is about 2 MB on its way.
	mostStepsAtOnce = 32
	// mostStepsWaiting is what a validator surely takes from a follower. It refuses more in silence, and those come again only after 2 s.
	mostStepsWaiting = 64
)

// Submit sends a transaction that was signed elsewhere, such as from Wallet.Sign, and waits until it is proven that firm.
// If it fails, another signing may still have paid the order, so ask Show.
func (c *Client) Submit(ctx context.Context, t *tx.Signed, want Firmness) (Outcome, error) {
	if err := want.check(); err != nil {
		return Outcome{}, err
	}
	outcome, err := nodes.Persist(ctx, c.nodes, func(ctx context.Context, turn *nodes.Turn) (Outcome, error) {
		return c.postOne(ctx, turn, t, want)
	})
	return outcome, explainRefusal(err, true)
}

// A provenReceipt is a node's word, and the proof if it says that the transaction has entered.
type provenReceipt struct {
	Status chain.Status        `json:"status"`
	Reason chain.Reason        `json:"reason"`
	Proof  *receiptproof.Proof `json:"proof"`
}

// check fails unless the node says that the transaction has entered that firmly.
func (r *provenReceipt) check(want Firmness) error {
	if r.Status == chain.StatusDropped {
		return api.Refuse(api.CodeOrderClosed, "the transaction is dropped as %.20q, which says nothing of its order", r.Reason)
	} else if r.Reason == chain.ReasonRevokedGap {
		return errRevokedGap
	} else if !want.metBy(r.Status) {
		return fmt.Errorf("it says that the transaction is %.20s %.20s", r.Status, r.Reason)
	}
	return nil
}

// postOne sends a transaction to one node, and gets its proof in the answer.
func (c *Client) postOne(ctx context.Context, turn *nodes.Turn, t *tx.Signed, want Firmness) (Outcome, error) {
	var said provenReceipt
	answered := turn.Await(want.delay())
	url := fmt.Sprintf("%s/v1/transactions?wait=%s&timeout=%dms&proof=true&headers=%d", turn.Node, want, turn.Hold.Milliseconds(), trust.HeadersInProof)
	covers, err := c.nodes.Ask(ctx, url, turn.Hold, api.Transaction{Bytes: t.Bytes()}, &said)
	if err = cmp.Or(c.weigh(covers, err), said.check(want)); err != nil {
		return Outcome{}, err
	} else if said.Proof == nil {
		return Outcome{}, fmt.Errorf("it says %s, and proves nothing", said.Status)
	}
	outcome, err := c.verifyEntered(ctx, turn.Node, said.Proof, t)
	if err != nil {
		return Outcome{}, nodes.Plain(err)
	} else if !want.metBy(outcome.Receipt.Status) {
		return Outcome{}, fmt.Errorf("it says %s, but proves only %s", want, outcome.Receipt.Status)
	}
	answered()
	return outcome, nil
}

// weigh counts a gateway's 413 as a refusal, and not that of a node which may lack money that this client has seen arrive.
func (c *Client) weigh(covers api.Coverage, err error) error {
	if nodes.HasCode(err, api.CodeRefused) {
		return cmp.Or(c.trust.ProvenFloor().Check(covers), err)
	} else if errors.Is(err, ask.Status(http.StatusRequestEntityTooLarge)) {
		return api.Refuse(api.CodeTooLarge, "a gateway takes no post of its size; 1,000 transfers need a limit of 150 KB")
	}
	return err
}

// postSteps sends a node the first steps that have not entered, as far as it takes them, and waits until it calls the last one final.
// It sends more at once for as long as the link carries them quickly.
func (c *Client) postSteps(ctx context.Context, turn *nodes.Turn, draft *tx.Draft, entered *tx.Steps) (refusal error) {
	var missing []int
	for step := range draft.Envelope().Steps {
		if !entered.Has(step) && len(missing) < mostStepsWaiting {
			missing = append(missing, step)
		}
	}
	last := -1
	for atOnce := 1; len(missing) > 0 && refusal == nil; {
		some, began := missing[:min(atOnce, len(missing))], time.Now()
		turn.Await(nodes.Upload)
		answers := make([]error, len(some))
		var posting sync.WaitGroup
		for i, step := range some {
			posting.Go(func() { answers[i] = c.postStep(ctx, turn.Node, draft, step) })
		}
		posting.Wait()
		for i, step := range some {
			if answers[i] == nil {
				last = step
			}
		}
		if missing, refusal = missing[len(some):], cmp.Or(answers...); time.Since(began) < c.nodes.Patience/4 {
			atOnce = min(4*atOnce, mostStepsAtOnce)
		}
	}
	if last < 0 {
		return refusal
	}
	var said provenReceipt
	turn.Await(nodes.Upload)
	url := fmt.Sprintf("%s/v1/transactions/%s?wait=final&timeout=%dms", turn.Node, draft.ID(last), turn.Hold.Milliseconds())
	return cmp.Or(nodes.Plain(c.nodes.Call(ctx, url, turn.Hold, nil, &said)), said.check(Final))
}

func (c *Client) postStep(ctx context.Context, node string, draft *tx.Draft, step int) error {
	t, err := draft.Step(step)
	if err != nil {
		return nodes.Halt(err)
	}
	answers, covers, err := c.nodes.PostBulk(ctx, node+"/v1/transactions", nodes.Bulk{Type: api.TransactionsType, Body: api.AppendTransaction(nil, t.Bytes())}, 1)
	if err == nil && answers[0].Error != nil {
		err = answers[0].Error
	}
	return c.weigh(covers, err)
}
