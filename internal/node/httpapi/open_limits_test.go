//go:build faults

package httpapi

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/tx"
)

// wallet balance and wallet grant list both need this call. A ledger that refused so many grants would do right too.
func TestOpenAnAccountWithManyGrantsHasNoListOfThem(t *testing.T) {
	n := newTestNode(t)
	payer, grants := n.Payer(0), make([]chain.Payment, 25_000)
	card := tx.Grant{Keyholders: tx.OneKey(n.Wallets[1].Public()), End: tx.Never, Amount: 100, Period: 3600}
	for i := range grants {
		grants[i] = payer.One(payer.Envelope(fmt.Sprint("card-", i), n.Now.Seconds()), tx.Step{Grant: &card}).Handle()
	}
	for some := range slices.Chunk(grants, 5000) {
		n.Commit(some...)
	}
	n.Finalize(n.Head().Height)
	var wrong error
	if got := n.do(http.MethodGet, n.accountPath(0, "grants"), nil); got.status != http.StatusOK {
		wantRefusal(t, got, http.StatusRequestEntityTooLarge, api.CodeTooLarge, "too many records")
		wrong = fmt.Errorf("the node says %s", got.body)
	}
	openbug.Expect(t, wrong)
}
