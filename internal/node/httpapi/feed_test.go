package httpapi

import (
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/tx"
)

// feedFrom pages to the end of what is final.
func (n *testNode) feedFrom(cursor string, limit int) (all []api.Posting, next string) {
	n.t.Helper()
	for {
		got := n.do(http.MethodGet, fmt.Sprintf("/v1/postings?timeout=0&limit=%d&cursor=%s", limit, cursor), nil)
		if got.status == http.StatusServiceUnavailable && cursor == "" {
			continue // it is still indexing its accounts file
		}
		page := decode[api.Feed](n.t, got)
		if len(page.Postings) > limit || (page.More && page.Next == cursor) {
			n.t.Fatalf("a limit of %d from %q gave %+v", limit, cursor, page)
		}
		if all, cursor = append(all, page.Postings...), page.Next; !page.More {
			return all, cursor
		}
	}
}

// postEveryKind leaves a payroll half paid, so that money stays reserved.
func (n *testNode) postEveryKind() {
	n.varyHistory()
	outside, now := chain.Key{7, 7}, n.Now.Seconds()
	var escrow anchor.Escrow
	n.Finalize(n.Head().Height)
	for i, m := range []chain.Movement{
		{Kind: chain.MovementOpening, Amount: must.Get(n.Store.SumFinal())},
		{Kind: chain.MovementDeposit, To: outside, Amount: 5000, ID: "wire-1"},
		{Kind: chain.MovementClaim, To: outside, Amount: 1200},
	} {
		escrow.Held = append(escrow.Held, anchor.HeldMovement{Movement: m, After: must.Get(escrow.Supply().After(new(m.Entry(uint64(i)))))})
		escrow.Confirmed++
	}
	withdrawal := n.Pay(3, 1, 1300, 0)
	withdrawal.To = chain.ExitOf(outside)
	n.Amend(func(r *chain.LedgerRules) { r.Fee, r.OpeningFee, r.FeeAccount = 5, 100, n.Wallets[5].Public() })
	n.Commit(n.Signed(withdrawal), n.PayOrder(n.Order(4, "", "rent"), 9), n.Signed(n.Order(4, "", "gym").Void(now)))
	n.Finalize(n.Head().Height)
	n.Move(escrow)
	rows := slices.Repeat([]tx.Transfer{{To: n.Wallets[7].Public(), Amount: 2}}, 1003)
	cancelled, open := n.Payer(6).Payroll("may", now, rows), n.Payer(6).Payroll("june", now, rows)
	n.Commit(cancelled[1].Handle(), open[1].Handle(), n.Payer(8).Pay("a", now, tx.Transfer{To: chain.Key{8}, Amount: 3, Reference: tx.Reference{1}}).Handle())
	n.Commit(n.Payer(6).Cancel("may", now).Handle())
	n.Finalize(n.Head().Height)
	n.Commit(n.Pay(9, 1, 77, 0))
}

func TestTheFeedGivesEveryFinalBalance(t *testing.T) {
	n := newTestNode(t)
	n.postEveryKind()
	all, _ := n.feedFrom("", api.MaxFeedPage)
	balances, kinds, held, freed, sum := api.Balances{}, map[api.PostingKind]bool{}, uint64(0), uint64(0), uint64(0)
	for i, p := range all {
		balances.Add(&p)
		kinds[p.Kind], held, freed = true, held+p.Held, freed+p.Freed
		if i > 0 && (p.Cursor.Compare(all[i-1].Cursor) <= 0 || p.Time < all[i-1].Time) {
			t.Errorf("%+v follows %+v", p, all[i-1])
		}
		if p.Kind != api.PostedGenesis {
			if r := get[chain.Receipt](n, "/v1/payments/"+p.ID.String()); r.Status != chain.StatusFinal || r.Time != p.Time || r.Index != p.Cursor.Index {
				t.Errorf("%+v has the receipt %+v", p, r)
			}
		}
	}
	for address, balance := range balances {
		if account, exists, _ := n.Store.Final(address); !exists || account.Balance != balance {
			t.Errorf("%s has %d, and its postings give %d", address, account.Balance, balance)
		}
		sum += balance
	}
	if want := must.Get(n.Store.SumFinal()); sum+held-freed != want || held != 4000 || freed != 2000 {
		t.Errorf("the postings leave %d, hold %d and free %d, of a supply of %d", sum, held, freed, want)
	}
	if len(kinds) != 7 {
		t.Errorf("the kinds are %v", slices.Sorted(maps.Keys(kinds)))
	}
	if !slices.ContainsFunc(all, func(p api.Posting) bool { return p.WholeReference != nil && *p.WholeReference == tx.Reference{1} }) {
		t.Error("the long reference is lost")
	}
}

func TestTheFeedIsTheSameFromAnyCursorAndFromAnArchive(t *testing.T) {
	n := newTestNode(t)
	n.postEveryKind()
	all, end := n.feedFrom("", api.MaxFeedPage)
	same := func(from, limit int) {
		t.Helper()
		cursor := ""
		if from > 0 {
			cursor = all[from-1].Cursor.String()
		}
		if got, next := n.feedFrom(cursor, limit); !reflect.DeepEqual(append([]api.Posting{}, got...), all[from:]) || next != end {
			t.Fatalf("pages of %d from %q give %d postings of %d, and end at %s", limit, cursor, len(got), len(all)-from, next)
		}
	}
	for from := range len(all) + 1 {
		same(from, 50)
	}
	same(0, 1)
	n.keepArchive()
	for base := range n.Final + 1 {
		n.Prune(base)
		same(0, 7)
	}
}

func TestANodeThatLacksPostingsSaysSo(t *testing.T) {
	n := newTestNode(t, func(cfg *Config) { cfg.Accounts = func() (io.ReadSeekCloser, error) { return nil, fs.ErrNotExist } })
	n.varyHistory()
	afterGenesis := api.EndOf(n.Genesis.Header().Tip).String()
	_, end := n.feedFrom(afterGenesis, 100)
	n.Prune(1)
	for _, path := range []string{"/v1/postings?timeout=0&cursor=", "/v1/postings/proof?timeout=0&cursor="} {
		wantRefusal(t, n.do(http.MethodGet, path+"start", nil), http.StatusGone, api.CodeGone, "accounts file")
		wantRefusal(t, n.do(http.MethodGet, path+afterGenesis, nil), http.StatusGone, api.CodeGone, "the cursor is older")
		wantRefusal(t, n.do(http.MethodGet, path+end[:len(end)-16]+"0123456789abcdef", nil), http.StatusGone, api.CodeGone, "discarded")
		wantRefusal(t, n.do(http.MethodGet, path+"0-5-0123456789abcdef", nil), http.StatusBadRequest, api.CodeBadRequest, "another chain")
		wantRefusal(t, n.do(http.MethodGet, path+"yesterday", nil), http.StatusBadRequest, api.CodeBadRequest, "not a cursor")
	}
	ahead := api.EndOf(n.Head().Tip).String()
	if got, next := n.feedFrom(ahead, 100); got != nil || next != ahead {
		t.Errorf("a node that is behind the cursor gives %+v, and goes on from %s", got, next)
	}
}

func TestAWaitForPostingsEndsOnlyWithAFinalOne(t *testing.T) {
	n := newTestNode(t)
	n.Commit(n.Pay(0, 1, 5, 0))
	answered := make(chan answer)
	go func() {
		answered <- n.do(http.MethodGet, "/v1/postings?timeout=5m&cursor="+api.EndOf(n.Genesis.Header().Tip).String(), nil)
	}()
	waitUntil(t, "the call waits", func() bool { return n.server.waiters.Used() == 1 })
	n.Reset()
	n.Commit()
	n.Finalize(n.Head().Height)
	n.Commit(n.Pay(0, 1, 6, 0))
	n.Finalize(n.Head().Height)
	if page := decode[api.Feed](t, <-answered); len(page.Postings) != 1 || page.Postings[0].Amount != 6 {
		t.Errorf("the wait ends with %+v", page)
	}
}
