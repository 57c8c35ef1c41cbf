package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// callsAtOnce hides the round trips of a payroll's proofs and lookups.
const callsAtOnce = 64

// A posting is a payment that is to be sent until its outcome is proven that firm.
type posting struct {
	payment *chain.Payment
	want    Firmness
}

// A proof is the outcome of a payment that was posted.
type proof struct {
	payment *chain.Payment
	Outcome
}

// An attempt is what came of posting payments to one node.
type attempt struct {
	proofs []proof
	// next is the first payment that is worth waiting for, and stuck says that one of them is in no block.
	next  *posting
	stuck bool
	// busy is the first refusal that will pass. refusal is set if every payment was refused for good.
	busy    *Refusal
	refusal error
}

// A bulkBody is payments in their binary form, which is posted as it is.
type bulkBody []byte

// postAll returns one node's answer to each payment.
func (c *Client) postAll(ctx context.Context, node string, postings []posting) (all []api.Outcome, err error) {
	for most := len(postings); len(all) < len(postings); {
		part, began := postings[len(all):min(len(all)+min(most, c.posts.at(node)), len(postings))], time.Now()
		body := make(bulkBody, 0, len(part)*chain.PaymentSize)
		for _, p := range part {
			body = p.payment.Append(body)
		}
		var answer api.BulkAnswer
		c.deepest(node, func() (covers api.Coverage, pruned bool) {
			answer = api.BulkAnswer{}
			covers, err = c.ask(ctx, node+"/v1/payments", api.NewSenderHold(c.genesis), body, &answer)
			pruned = slices.ContainsFunc(answer.Refused, func(r api.BulkRefusal) bool { return r.Error != nil && r.Error.Code == api.CodeNonceUsed })
			return covers, pruned && c.depths.mixed(node) // the body is too large to probe with
		})
		if c.posts.tooLarge(node, len(part), err) {
			most = len(part) / 2
			continue
		}
		if c.posts.timed(len(part), time.Since(began), c.patience) && hasCode(err, api.CodeBadRequest) {
			err = plain(err) // the node gave up on the body, and a smaller one may arrive
		}
		if busy := overload(err); busy != nil { // so that its advice is read, and the parts before it are proven
			return append(all, slices.Repeat([]api.Outcome{{Error: busy}}, len(postings)-len(all))...), nil
		} else if err != nil {
			return nil, err
		}
		outcomes, err := answer.Outcomes(len(part))
		if err != nil {
			return nil, err
		}
		all = append(all, outcomes...)
	}
	return all, nil
}

// attempt posts payments in order of nonce, and proves the first of those that the node calls firm enough.
// It has proofs even with an error.
func (c *Client) attempt(ctx context.Context, node string, postings []posting, mostProofs int) (a attempt, err error) {
	answers, err := c.postAll(ctx, node, postings)
	if err != nil {
		return a, err
	}
	var mu sync.Mutex
	proving, ctx := errgroup.WithContext(ctx)
	proving.SetLimit(callsAtOnce)
	refusals := 0
	for i, p := range postings {
		switch refusal := answers[i].Error; {
		case refusal != nil && refusal.Temporary():
			a.busy, a.stuck = cmp.Or(a.busy, refusal), true
		// One that has expired has a proof as soon as a later batch is anchored.
		case refusal != nil && refusal.Code != api.CodeExpired && refused(refusal):
			refusals++
		case !p.want.metBy(answers[i].Status):
			a.next, a.stuck = cmp.Or(a.next, &postings[i]), a.stuck || !answers[i].Status.Decided()
		case mostProofs > 0:
			mostProofs--
			proving.Go(func() error {
				outcome, err := c.proveFirm(ctx, node, p.payment.ID(c.ChainID()), p.want)
				if err == nil {
					mu.Lock()
					defer mu.Unlock()
					a.proofs = append(a.proofs, proof{p.payment, outcome})
				}
				return err
			})
		}
	}
	if refusals == len(postings) {
		a.refusal = answers[0].Error
	}
	err = plain(proving.Wait())
	slices.SortFunc(a.proofs, func(a, b proof) int { return byNonce(a.payment, b.payment) })
	return a, err
}
