package nodes

import (
	"context"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// PostAll returns one node's answer to each payment.
func (s *Set) PostAll(ctx context.Context, node string, payments []*chain.Payment) (all []api.Outcome, err error) {
	for most := len(payments); len(all) < len(payments); {
		part, began := payments[len(all):min(len(all)+min(most, s.posts.at(node)), len(payments))], time.Now()
		body := make(bulkBody, 0, len(part)*chain.PaymentSize)
		for _, p := range part {
			body = p.Append(body)
		}
		var answer api.BulkAnswer
		err := s.Call(ctx, node+"/v1/payments", api.NewSenderHold(s.Genesis), body, &answer)
		if s.posts.tooLarge(node, len(part), err) {
			most = len(part) / 2
			continue
		}
		if s.posts.timed(len(part), time.Since(began), s.Patience) && HasCode(err, api.CodeBadRequest) {
			err = Plain(err) // the node gave up on the body, and a smaller one may arrive
		}
		if busy := Overload(err); busy != nil { // so that the parts before it are waited for
			return append(all, slices.Repeat([]api.Outcome{{Error: busy}}, len(payments)-len(all))...), nil //nolint:nilerr // it is in each outcome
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
