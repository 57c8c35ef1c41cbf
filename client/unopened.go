package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// addressesAtOnce is about 270 KB.
const addressesAtOnce = 4096

// Unopened returns those of some addresses that have no account, as Config.Witnesses nodes that are up to date say of each.
func (c *Client) Unopened(ctx context.Context, addresses []chain.Key) (map[chain.Key]bool, error) {
	unopened := map[chain.Key]bool{}
	if len(addresses) == 0 {
		return unopened, nil
	}
	known := c.floorNow(ctx)
	for some := range slices.Chunk(addresses, addressesAtOnce) {
		err := retry(ctx, func() error {
			heard, denials := 0, make([]int, len(some))
			return c.sweep(ctx, func(node string) error {
				lacking, err := c.unopenedAt(ctx, node, some, known)
				if err != nil {
					return err
				}
				heard++
				for i, address := range some {
					if lacking[i] {
						denials[i]++
					}
					if denials[i] >= c.witnesses {
						unopened[address] = true
					} else if heard-denials[i] < c.witnesses {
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
func (c *Client) unopenedAt(ctx context.Context, node string, addresses []chain.Key, known floor) ([]bool, error) {
	var said api.Unopened
	covers, err := c.askOnce(ctx, node+"/v1/unopened", c.uploadTime(addresses), api.Addresses{Addresses: addresses}, &said)
	if overload(err) != nil {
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
	return lacking, known.check(covers)
}

func (c *Client) unopenedOneByOne(ctx context.Context, node string, addresses []chain.Key, known floor) ([]bool, error) {
	lacking := make([]bool, len(addresses))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(callsAtOnce)
	for i, address := range addresses {
		asking.Go(func() error {
			var said api.Account
			covers, err := c.ask(ctx, node+"/v1/accounts/"+address.String(), 0, nil, &said)
			if err != nil {
				return err
			}
			lacking[i] = !said.Committed.Exists
			return known.check(covers)
		})
	}
	return lacking, asking.Wait()
}

// uploadTime is how long a slow link may take to send some addresses.
func (c *Client) uploadTime(addresses []chain.Key) time.Duration {
	return c.patience * time.Duration(len(addresses)*2*len(chain.Key{})/uploadPerPatience)
}
