package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// postAll returns one node's answer to each payment.
func (c *Client) postAll(ctx context.Context, node string, payments []*chain.Payment) ([]api.Outcome, error) {
	body := make(bulkBody, 0, len(payments)*chain.PaymentSize)
	for _, p := range payments {
		body = p.Append(body)
	}
	var answer api.BulkAnswer
	if err := c.call(ctx, node+"/v1/payments", api.NewSenderHold(c.genesis), body, &answer); err != nil {
		return nil, err
	}
	return answer.Outcomes(len(payments))
}

// A bulkBody is payments in their binary form, which is posted as it is.
type bulkBody []byte

// settleAll is Settle for one array of a sender's payments, in order of nonce. It calls proven once for each, from any goroutine.
func (c *Client) settleAll(ctx context.Context, payments []*chain.Payment, want Firmness, proven func(int, Outcome)) error {
	s := settling{Client: c, want: want, proven: proven, open: slices.Clone(payments), places: map[*chain.Payment]int{}}
	for i, p := range payments {
		s.places[p] = i
	}
	return retry(ctx, func() error {
		return c.sweep(ctx, func(node string) error {
			for waited := false; len(s.open) > 0; waited = true {
				before := len(s.open)
				if err := s.step(ctx, node, waited); err != nil && (waited || refused(err)) && len(s.open) == before {
					return err
				}
			}
			return nil
		})
	})
}

// settling holds the payments of an array that have no proof yet.
type settling struct {
	*Client
	want   Firmness
	proven func(int, Outcome)
	open   []*chain.Payment
	places map[*chain.Payment]int
}

// step sends the open payments, and proves those that the node then calls firm enough. It returns nil only if none is left.
func (s *settling) step(ctx context.Context, node string, wait bool) error {
	var stalled error
	if wait { // nonces are used in order, so the last one's outcome comes last
		_, stalled = s.awaitAt(ctx, node, s.open[len(s.open)-1].ID(s.ChainID()), s.want, s.patience)
	}
	answers, err := s.postAll(ctx, node, s.open)
	if err != nil {
		return err
	}
	var proofs errgroup.Group
	proofs.SetLimit(proofsAtOnce)
	proving, stop := context.WithCancel(ctx)
	defer stop()
	var refusals []error
	for i, p := range s.open {
		if refusal := answers[i].Error; refusal != nil && refused(refusal) && refusal.Code != api.CodeExpired {
			refusals = append(refusals, refusal)
		} else if s.want.metBy(answers[i].Status) {
			proofs.Go(func() error {
				outcome, err := s.proveFirm(proving, node, p.ID(s.ChainID()), s.want)
				if err != nil {
					stop()
					return err
				}
				s.proven(s.places[p], outcome)
				s.open[i] = nil
				return nil
			})
		}
	}
	err = proofs.Wait()
	switch s.open = slices.DeleteFunc(s.open, func(p *chain.Payment) bool { return p == nil }); {
	case len(s.open) == 0:
		return nil
	case len(refusals) == len(s.open):
		return refusals[0]
	}
	// Not wrapped: what a node says of one payment must not pass for its refusal of all.
	return errors.New(fmt.Sprint(cmp.Or(err, stalled, errors.New("some payments are still open"))))
}
