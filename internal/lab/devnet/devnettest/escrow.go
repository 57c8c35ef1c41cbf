package devnettest

import (
	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
)

// Deposit makes one, and returns the ID of its receipt once that is final.
func (n *Net) Deposit(d api.Deposit) chain.Hash {
	outcome, err := n.Client().Deposit(n.Context, n.plan.Token, d, client.Final)
	must.Pass(n.t, err)
	return outcome.Receipt.ID
}
