package client

import (
	"context"

	"harbor.example/kestrel/chain"
)

// A tariff is the most that each order of a payroll can be charged.
type tariff struct {
	fee, withOpening uint64
	// unopened are the payees that have no account.
	unopened map[chain.Key]bool
}

// meter returns a function that gives one order's fees after another's. It counts each payee's opening once.
func (t tariff) meter() func(payee chain.Key) uint64 {
	opened := map[chain.Key]bool{}
	return func(payee chain.Key) uint64 {
		if !t.unopened[payee] || opened[payee] {
			return t.fee
		}
		opened[payee] = true
		return t.withOpening
	}
}

// tariffFor asks about the payees only on a chain that charges for opening an account.
func (c *Client) tariffFor(ctx context.Context, orders []Order) (tariff, error) {
	rules, err := c.Rules(ctx)
	expiry := chain.TimeOf(c.nodes.Now()).Add(chain.OrderLife)
	t := tariff{fee: rules.MostFee(expiry, false), withOpening: rules.MostFee(expiry, true)}
	if err != nil || t.withOpening == t.fee {
		return t, err
	}
	t.unopened, err = c.Unopened(ctx, payeesOf(orders))
	return t, err
}
