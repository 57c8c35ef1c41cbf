package httpapi

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

func TestManyGrantsAreListedInPages(t *testing.T) {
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
	path := n.accountPath(0, "grants")
	wantRefusal(t, n.do(http.MethodGet, path, nil), http.StatusRequestEntityTooLarge, api.CodeTooLarge, "?page=first")
	wantRefusal(t, n.do(http.MethodGet, path+"?page=2", nil), http.StatusBadRequest, api.CodeBadRequest, "an earlier page")

	var listed []api.Grant
	for next := tx.FirstPage; next != ""; {
		page := decode[api.Records](t, n.do(http.MethodGet, path+"?page="+next, nil))
		listed, next = append(listed, page.Grants...), page.Next
	}
	if distinct := slices.CompactFunc(slices.Clone(listed), func(a, b api.Grant) bool { return a.Key == b.Key }); len(listed) != len(grants) || len(distinct) != len(grants) {
		t.Errorf("it lists %d of %d grants, of which %d differ", len(listed), len(grants), len(distinct))
	}
}
