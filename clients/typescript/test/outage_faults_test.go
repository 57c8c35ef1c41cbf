//go:build faults

package test

import (
	"net/http"
	"testing"
	"time"
)

// The outage is longer than every time limit of a request.
func TestAWalletOutlastsALongSilenceOfItsNodeAndTheAnchor(t *testing.T) {
	t.Parallel()
	p, gates := payingOverHTTPS(t)
	p.want(`wallet.pay({key: "a", to: bob, amount: 1n}, "final").then(async () => (window.before = (await client.balance(bob)).balance) > 0n)`, "true")
	for _, g := range gates {
		g.set(func(_ http.ResponseWriter, r *http.Request) bool { <-r.Context().Done(); return true })
		time.AfterFunc(35*time.Second, func() { g.set(noFault) })
	}
	p.want(`wallet.pay({key: "b", to: bob, amount: 5n}, "final").then((paid) => paid.status)`, "final")
	p.want(`client.balance(bob).then(({balance}) => balance - before)`, "5")
}
