package client

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
)

// addressesAtOnce is about 270 KB.
const addressesAtOnce = 4096

// Unopened returns those of some addresses that have no account, as Config.Witnesses nodes that are up to date say of each.
func (c *Client) Unopened(ctx context.Context, addresses []chain.Key) (map[chain.Key]bool, error) {
	unopened := map[chain.Key]bool{}
	if len(addresses) == 0 {
		return unopened, nil
	}
	known := c.trust.FloorNow(ctx)
	for some := range slices.Chunk(addresses, addressesAtOnce) {
		err := nodes.Retry(ctx, func() error {
			deniers, affirmers := make([][]string, len(some)), make([][]string, len(some))
			return c.nodes.Sweep(ctx, func(node string) error {
				lacking, err := c.unopenedAt(ctx, node, some, known)
				if err != nil {
					return err
				}
				for i, address := range some {
					if lacking[i] {
						deniers[i] = append(deniers[i], node)
					} else {
						affirmers[i] = append(affirmers[i], node)
					}
					if c.nodes.Enough(deniers[i]) {
						unopened[address] = true
					} else if !c.nodes.Enough(affirmers[i]) {
						err = errLoneWord
					}
				}
				return err
			})
		})
		if err != nil {
			return nil, err
		}
	}
	return unopened, nil
}

var errLoneWord = errors.New("too few others bear out its word on whether a payee has an account")

// unopenedAt returns one node's word on each address.
func (c *Client) unopenedAt(ctx context.Context, node string, addresses []chain.Key, known nodes.Floor) ([]bool, error) {
	var said api.Unopened
	covers, err := c.nodes.AskOnce(ctx, node+"/v1/unopened", c.nodes.UploadTime(addresses), api.Addresses{Addresses: addresses}, &said)
	if nodes.Overload(err) != nil {
		return nil, err
	} else if err != nil { // a node of an earlier release lacks the call, and a gateway may refuse its path or its size
		return c.unopenedOneByOne(ctx, node, addresses, known)
	}
	if said.Addresses != len(addresses) || slices.ContainsFunc(said.Places, func(i int) bool { return i < 0 || i >= len(addresses) }) {
		return nil, errors.New("its answer is about other addresses than were asked for")
	}
	lacking := make([]bool, len(addresses))
	for _, i := range said.Places {
		lacking[i] = true
	}
	return lacking, known.Check(covers)
}

func (c *Client) unopenedOneByOne(ctx context.Context, node string, addresses []chain.Key, known nodes.Floor) ([]bool, error) {
	lacking := make([]bool, len(addresses))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(nodes.CallsAtOnce)
	for i, address := range addresses {
		asking.Go(func() error {
			var said api.Account
			covers, err := c.nodes.Ask(ctx, node+"/v1/accounts/"+address.String(), 0, nil, &said)
			if err != nil {
				return err
			}
			lacking[i] = !said.Committed.Exists
			return known.Check(covers)
		})
	}
	return lacking, asking.Wait()
}
