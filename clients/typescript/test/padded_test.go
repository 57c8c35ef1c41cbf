package test

import (
	"fmt"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

func TestAStoreKnowsThePayrollThatTheLastReleasePaidWithPadding(t *testing.T) {
	t.Parallel()
	employ(t, func(e employer) {
		bob, chainID := devnettest.Wallet(9).Public(), e.net.Genesis.ChainID()
		row := chain.Order{Payer: e.key.Public(), Series: "a ", ID: bob.String() + "/10/0/0/0", Placed: uint64(e.placed.Unix())}
		p := row.Pay(bob, 10, 0, row.Placed)
		p.Sign(chainID, e.key)
		must.Get(e.net.Client().Settle(e.net.Context, &p, client.Final))
		note := fmt.Sprintf("%s/%s-payroll.%s", chainID, row.Payer, chain.Digest(row.Series, nil, row.Placed))
		e.want(fmt.Sprintf(`(async (store) => {
			await store.update(%q, () => '{"keys":"","since":0}');
			const wallet = new kestrel.Wallet(client, kestrel.signerOf(%q), store);
			return %s })(kestrel.memoryStore())`, note, seedOf(e.number), e.call("", toBob("10"))), "paid*")
	})
}
