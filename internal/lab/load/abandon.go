package load

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// leastAbandoned is the fewest payments that one wallet leaves behind its gap.
const leastAbandoned = 8

// abandon gives each node payments that can never commit, from the wallets that the
// plan leaves idle: each skips its next nonce. It returns how many were accepted.
func (r *run) abandon(ctx context.Context, nodes []string) (accepted int, err error) {
	counts := make([]int, len(nodes))
	each := max(leastAbandoned, 1+r.Abandon*len(nodes)/(r.Plan.Wallets-r.Plan.senders()))
	var posting errgroup.Group
	for n, node := range nodes {
		posting.Go(func() error {
			for some := range slices.Chunk(r.behindGaps(n*r.Abandon, each), api.MaxPayments) {
				outcomes, err := r.client.postBulk(ctx, node, some)
				if err != nil && !isOverloaded(err) {
					return fmt.Errorf("post the payments to be abandoned: %w", err)
				}
				counts[n] += len(slices.DeleteFunc(outcomes, func(o api.Outcome) bool { return o.Error != nil }))
			}
			return nil
		})
	}
	err = posting.Wait()
	for _, count := range counts {
		accepted += count
	}
	return accepted, err
}

// behindGaps makes one node's share of the abandoned payments, of which each wallet has so many.
func (r *run) behindGaps(first, each int) []signed {
	expires := uint64(time.Now().Add(lifetime).Unix())
	tickets := make([]ticket, r.Abandon)
	for k := range tickets {
		tickets[k] = ticket{order: order{uint32(r.Plan.senders() + (first+k)/each), uint32(1 + (first+k)%each)}, number: uint32(first + k)}
	}
	return r.purse.signAll(tickets, func(payments []chain.Payment, tickets []ticket) {
		for i, t := range tickets {
			parties := r.purse.addresses.find([]uint32{t.sender, 0})
			payments[i] = chain.Payment{From: parties[0], To: parties[1], Amount: 1, Expires: expires, Nonce: r.purse.firstNonce(t.sender) + uint64(t.nonce)}
		}
	})
}
