package main

import (
	"context"
	"crypto/rand"
	"log"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
)

// watchlists times the calls that take many addresses.
func (r *run) watchlists(s sighting) {
	addresses := make([]chain.Key, 1_000_000)
	for i := range addresses {
		must.Get(rand.Read(addresses[i][:]))
	}
	addresses[0] = s.payments[0].Payment.To
	url, c := r.manifest.Nodes[0].API, r.client(r.manifest.Nodes[0].API)
	some := api.Addresses{Addresses: addresses[:api.MaxWatchedAtOnce]}
	for _, call := range []string{"/v1/unopened", "/v1/watchlists"} {
		r.time("`POST "+call+"`, 10,000", 5, func(int) { request(url+call, some) })
	}

	// A node has room for four such lists.
	lists, cursor := make([]client.Watchlist, 6), must.Get(c.FinalCursor(r.ctx))
	for i := range lists {
		must.Do(lists[i].Add(addresses...))
	}
	ctx, stop := context.WithCancel(r.ctx)
	served := make(chan *client.Watchlist, len(lists))
	var last *client.Watchlist
	r.time("Go: 6 watchlists of a million at once, until 4 have a page", 1, func(int) {
		for i := range lists {
			go func() {
				if _, err := c.Deposits(ctx, &lists[i], cursor, 1); err != nil && ctx.Err() == nil {
					log.Panic(err)
				}
				served <- &lists[i]
			}()
		}
		for range 4 {
			last = <-served
		}
	})
	stop()
	r.time("Go: `Deposits`, a proven page for a million addresses", 5, func(int) { must.Get(c.Deposits(r.ctx, last, "", 100)) })
}
