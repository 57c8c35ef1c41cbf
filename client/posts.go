package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/ask"
)

// smallestPost is about 10 KB.
const smallestPost = 64

// postSizes says how many payments one post may carry.
type postSizes struct {
	// uplink is what this machine's link carries in time.
	uplink atomic.Int64
	// gateways has, by node, the limit on bodies that a 413 has shown.
	gateways sync.Map
}

func (s *postSizes) at(node string) int {
	if limit, known := s.gateways.Load(node); known {
		return min(limit.(int), int(s.uplink.Load()))
	}
	return int(s.uplink.Load())
}

// timed fits the next posts to the uplink, since a node waits only so long for a body. It reports whether they shrink.
func (s *postSizes) timed(payments int, took, patience time.Duration) bool {
	if took >= patience && payments > smallestPost {
		s.uplink.Store(int64(max(payments/4, smallestPost)))
		return true
	}
	if took < patience/3 {
		s.uplink.CompareAndSwap(int64(payments), int64(min(2*payments, api.MaxBulkPayments)))
	}
	return false
}

// tooLarge reports whether a post that failed is worth sending again in halves. Some gateways hang up on a
// large body before their 413 can be read. So does a node that dies, so only a 413 is remembered.
func (s *postSizes) tooLarge(node string, payments int, err error) bool {
	if payments > 1 && (errors.Is(err, ask.Status(http.StatusRequestEntityTooLarge)) || hasCode(err, api.CodeTooLarge)) {
		s.gateways.Store(node, payments/2)
		return true
	}
	return payments > smallestPost && (errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE))
}

// A bulkBody is payments in their binary form, which is posted as it is.
type bulkBody []byte

// postAll returns one node's answer to each payment.
func (c *Client) postAll(ctx context.Context, node string, payments []*chain.Payment) (all []api.Outcome, err error) {
	for most := len(payments); len(all) < len(payments); {
		part, began := payments[len(all):min(len(all)+min(most, c.posts.at(node)), len(payments))], time.Now()
		body := make(bulkBody, 0, len(part)*chain.PaymentSize)
		for _, p := range part {
			body = p.Append(body)
		}
		var answer api.BulkAnswer
		err := c.call(ctx, node+"/v1/payments", api.NewSenderHold(c.genesis), body, &answer)
		if c.posts.tooLarge(node, len(part), err) {
			most = len(part) / 2
			continue
		}
		if c.posts.timed(len(part), time.Since(began), c.patience) && hasCode(err, api.CodeBadRequest) {
			err = plain(err) // the node gave up on the body, and a smaller one may arrive
		}
		if busy := overload(err); busy != nil { // so that the parts before it are waited for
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
