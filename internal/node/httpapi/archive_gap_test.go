package httpapi

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/keys"
)

func TestAnArchiveListsWhatItHoldsFromBeforeAGap(t *testing.T) {
	n := newTestNode(t)
	commit := func(count int) {
		for range count {
			n.Now += 10
			n.Commit(n.Pay(0, 1, 1, uint64(n.Head().Height)))
			n.Finalize(n.Head().Height)
		}
	}
	commit(4)
	n.keepArchive()
	commit(4)
	path, all := fmt.Sprintf("/v1/accounts/%s/payments?status=final&", n.Wallets[0].Public()), n.listAll("status=final")
	cursor := get[api.AccountHistory](n, path+"limit=1").Next
	n.Prune(6)

	timeOf := func(i int) chain.Time { return all[i].Receipt.Time }
	for query, want := range map[string][]api.AccountPayment{
		fmt.Sprintf("limit=1&until=%d", timeOf(3)):                       all[:3],
		fmt.Sprintf("limit=1&since=%d&until=%d", timeOf(1), timeOf(2)+1): all[1:3],
	} {
		oldest, newest := n.listAll(query), n.listAll(query+"&order=newest")
		if slices.Reverse(newest); !slices.Equal(oldest, want) || !slices.Equal(newest, want) {
			t.Errorf("%s listed %d and %d payments, want %d", query, len(oldest), len(newest), len(want))
		}
	}
	page := get[api.AccountHistory](n, path+"cursor="+cursor)
	if !slices.Equal(page.Payments, all[1:4]) || !page.More {
		t.Errorf("up to the gap it listed %+v", page)
	}
	wantRefusal(t, n.do(http.MethodGet, path+"cursor="+page.Next, nil), http.StatusGone, api.CodeGone, "from height 7")
	for _, query := range []string{"", fmt.Sprint("until=", timeOf(5))} {
		if page := get[api.AccountHistory](n, path+query); page.FromHeight != 7 {
			t.Errorf("%q reaches past the gap, yet is from height %d", query, page.FromHeight)
		}
	}
}

func TestAWaitFindsWhatAnArchiveFillsInMeanwhile(t *testing.T) {
	n := newTestNode(t)
	paid := n.varyHistory()
	n.keepArchive()
	n.Prune(n.Final)
	filling := must.Get(archive.Open(t.Context(), archive.Config{Genesis: n.Genesis, Verifier: keys.Verifier{}, Dir: disk.NewMemory()}))
	watch := archive.Joined{Recent: n.History, Past: filling}.Watch(paid[0].ID(n.ChainID)).Record
	if _, err := watch(); !errors.Is(err, history.ErrUnknown) {
		t.Fatalf("before the fill: %v", err)
	}
	must.Pass(t, filling.Writer.Take(t.Context(), n.server.Keeper.Archive, 0))
	if record, err := watch(); err != nil || record.Receipt.Status != chain.StatusFinal {
		t.Errorf("after the fill it is %q: %v", record.Receipt.Status, err)
	}
}
