package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/keys"
)

// keepArchive has the node take its final blocks over its own API.
func (n *testNode) keepArchive() {
	past := must.Get(archive.Open(n.t.Context(), archive.Config{Genesis: n.Genesis, Verifier: keys.Verifier{}, Dir: disk.NewMemory(), RulesOf: n.Store.RulesOf}))
	for past.Top() < n.Final {
		must.Pass(n.t, past.Writer.Take(n.t.Context(), archive.NewRemote(n.url, n.ChainID), past.Top()))
	}
	cfg := n.server.Config
	cfg.History, cfg.Keeper = n.History, &archive.Keeper{Archive: past}
	n.server = newServer(n.t.Context(), cfg)
	n.mux = n.server.handler()
}

// varyHistory commits idle and empty blocks, an overdraft, a reset with a carry, and at last two blocks that are not anchored.
func (n *testNode) varyHistory() (paid []chain.Payment) {
	commit := func(amount uint64) {
		nonce := uint64(len(paid) / 2)
		n.Now += 10
		paid = append(paid, n.Pay(0, 1, amount, nonce), n.Pay(1, int(nonce%3), 1, nonce))
		n.Commit(paid[len(paid)-2:]...)
	}
	commit(1)
	n.Idle()
	commit(1 << 60)
	n.Finalize(n.Head().Height)
	commit(2)
	n.Commit()
	commit(3)
	n.Reset()
	n.Carry(3)
	commit(4)
	n.Finalize(n.Head().Height)
	commit(5)
	n.Finalize(n.Head().Height)
	commit(6)
	commit(7)
	return paid
}

func (n *testNode) listAll(query string) (rows []api.AccountPayment) {
	for cursor := ""; ; {
		page := get[api.AccountHistory](n, fmt.Sprintf("/v1/accounts/%s/payments?%s&cursor=%s", n.Wallets[0].Public(), query, cursor))
		if page.FromHeight != 1 || (page.More && len(page.Payments) == 0) {
			n.t.Fatalf("%s gave %+v", query, page)
		}
		if rows, cursor = append(rows, page.Payments...), page.Next; !page.More {
			return rows
		}
	}
}

func TestAnArchiveAnswersAsIfNothingWerePruned(t *testing.T) {
	n := newTestNode(t)
	began := n.Now
	paths := []string{"/v1/outlines/0", "/v1/outlines/2"}
	for _, p := range n.varyHistory() {
		paths = append(paths, n.path(p), n.path(p)+"/details", n.path(p)+"/proof", n.path(p)+"/proof?rows=1", fmt.Sprintf("/v1/accounts/%s/nonces/%d", p.From, p.Nonce))
	}
	for _, block := range n.Blocks[1:] {
		paths = append(paths, fmt.Sprint("/v1/blocks/", block.Header.Height), fmt.Sprint("/v1/blocks/", block.Header.Hash()), fmt.Sprintf("/v1/batches/%s/body", block.Header.Tip.ID))
	}
	answers, all := map[string]string{}, n.listAll("limit=100")
	for _, path := range paths {
		got := n.do(http.MethodGet, path, nil)
		if answers[path] = string(got.body); got.status != http.StatusOK {
			t.Fatalf("%s gave %s", path, got.body)
		}
	}
	n.keepArchive()
	for base := range n.Final + 1 {
		n.Prune(base)
		for path, want := range answers {
			if got := n.do(http.MethodGet, path, nil); string(got.body) != want || must.Get(api.ParseCoverage(got.header.Get(api.CoverageHeader))).FirstHeight != 1 {
				t.Fatalf("pruned through %d, %s gave %s, want %s", base, path, got.body, want)
			}
		}
		for i, period := range [][2]chain.Time{{}, {began, 0}, {0, began}, {began + 20, began + 50}, {began + 21, began + 71}, {0, began + 31}, {began + 999, 0}, {began + 60, began + 999}} {
			for _, status := range []string{"committed", "final"} {
				query := fmt.Sprintf("status=%s&limit=%d", status, 1+(i+int(base))%4)
				for end, name := range []string{"since", "until"} {
					if period[end] != 0 {
						query += fmt.Sprintf("&%s=%d", name, period[end])
					}
				}
				want := slices.DeleteFunc(slices.Clone(all), func(row api.AccountPayment) bool {
					r := row.Receipt
					return r.Time < period[0] || (period[1] != 0 && r.Time >= period[1]) || (status == "final" && !r.Status.Settled())
				})
				oldest, newest := n.listAll(query), n.listAll(query+"&order=newest")
				if slices.Reverse(newest); !slices.Equal(oldest, want) || !slices.Equal(newest, want) {
					t.Fatalf("pruned through %d, %s listed %d and %d payments, want %d", base, query, len(oldest), len(newest), len(want))
				}
			}
		}
	}
}

func TestAnArchiveSaysWhatItLacks(t *testing.T) {
	n := newTestNode(t)
	first := n.varyHistory()[0]
	payments := fmt.Sprintf("/v1/accounts/%s/payments?", first.From)
	cursor := get[api.AccountHistory](n, payments+"limit=1").Next
	n.Prune(2)
	n.keepArchive()
	n.Prune(n.Final)
	wantRefusal(t, n.do(http.MethodGet, payments+"cursor="+cursor, nil), http.StatusGone, api.CodeGone, "from height 3")
	wantRefusal(t, n.do(http.MethodGet, payments+"cursor=3-0-0000000000000000", nil), http.StatusGone, api.CodeGone, "a reset discarded")
	wantRefusal(t, n.do(http.MethodGet, payments+"since=1800000000", nil), http.StatusBadRequest, api.CodeBadRequest, "milliseconds")
	wantRefusal(t, n.do(http.MethodGet, fmt.Sprint("/v1/outlines/", n.Final), nil), http.StatusNotFound, api.CodeNotFound, "after that height")
	if page, o := get[api.AccountHistory](n, payments), get[Overview](n, "/v1/overview"); page.FromHeight != 3 || o.Archive.Missing != 2 {
		t.Errorf("a page is from height %d, and the overview says %+v", page.FromHeight, o.Archive)
	}
}

// Posting a stored payment again is how a wallet learns its fate after a crash, however long it was down.
func TestAnArchiveSettlesAPaymentThatIsPostedAgain(t *testing.T) {
	n := newTestNode(t)
	paid := n.varyHistory()
	replaced, expired := n.Pay(0, 2, 99, 0), n.Pay(0, 2, 99, 1)
	expired.Expires = 1
	expired.Sign(n.ChainID, n.Wallets[0])
	n.keepArchive()
	n.Prune(n.Final)
	for p, reason := range map[chain.Payment]chain.Reason{paid[0]: "", paid[2]: chain.ReasonInsufficientFunds, replaced: chain.ReasonReplaced, expired: chain.ReasonExpired} {
		answer := n.post(p)
		if answer.status != http.StatusOK {
			t.Fatalf("the payment that should be %q got %s", reason, answer.body)
		}
		posted := decode[chain.Receipt](t, answer)
		if !posted.Status.Settled() || posted.Reason != reason || posted != get[chain.Receipt](n, n.path(p)) {
			t.Errorf("got %+v, want the reason %q", posted, reason)
		}
		n.wantProof(p, posted.Status, reason)
	}

	// Such payments cost their sender nothing, so one call gets only so many searches.
	var rivals []chain.Payment
	for amount := range uint64(20) {
		rivals = append(rivals, n.Pay(0, 2, 100+amount, 0))
	}
	got := decode[[]api.Outcome](t, n.post(rivals))
	if first, last := got[0], got[len(got)-1]; first.Status != chain.StatusDropped || last.Error == nil || last.Error.Code != api.CodeOverloaded || last.Error.RetryAfterMS == 0 {
		t.Errorf("got %+v", got)
	}
}

func TestPruningChangesNoAnswerToAPostOnAnArchive(t *testing.T) {
	n := newTestNode(t)
	paid := n.varyHistory()
	late := n.Pay(0, 2, 9, 0)
	late.Expires = 1
	late.Sign(n.ChainID, n.Wallets[0])
	posted := []chain.Payment{paid[0], paid[2], n.Pay(0, 2, 9, 0), late} // one that paid, an overdraft, and two rivals
	answers := func() []string {
		all := []string{n.postAs(api.BulkType, inBinary(posted...)).Body.String(), string(n.post(posted).body)}
		for _, p := range posted {
			all = append(all, string(n.do(http.MethodGet, n.path(p), nil).body), string(n.do(http.MethodGet, n.path(p)+"/proof", nil).body))
		}
		return all
	}
	want := answers()
	if text := want[1]; strings.Contains(text, "error") || !strings.Contains(text, "replaced") || !strings.Contains(text, "expired") {
		t.Fatalf("before pruning it answered %s", text)
	}
	n.Restart() // so that it remembers none of them
	n.keepArchive()
	n.Prune(n.Final)
	if got := answers(); !slices.Equal(got, want) {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
}

// summarized is a replica whose copy of the anchor's log starts at a summary.
type summarized struct {
	testReplica
	log *anchor.Log
}

func (r summarized) AnchorLog() *anchor.Log { return r.log }

func TestAnOutlinePassesOverBlocksFromBeforeTheSummary(t *testing.T) {
	n := newTestNode(t)
	for range archive.MaxOutline + 100 {
		n.Idle()
	}
	n.Commit()
	n.Commit()
	n.Finalize(n.Head().Height)
	n.Commit()
	n.Commit()
	n.Finalize(n.Head().Height)
	whole := n.Anchor.Log()
	log := anchor.NewLog(n.Genesis)
	must.Pass(t, log.StartFrom(whole.Summarize(keys.TestWallet("anchor", 0), anchor.Period{Batches: 2})))
	log.Append(whole.Entries(log.Len(), 100))
	n.server.OnLoop = func(_ context.Context, f func(Replica)) error { f(summarized{testReplica{n.Chain}, log}); return nil }
	n.History.Writer.SetState(history.State{})
	outline, err := recent{n.server.reader}.Outline(t.Context(), 0)
	if err != nil || log.First() == 0 || outline.Blocks[len(outline.Blocks)-1].Height != n.Final {
		t.Errorf("with a log from entry %d: %v", log.First(), err)
	}
}

func TestFinalHeadersArePagedFromHistoryAndThenFromTheArchive(t *testing.T) {
	n := newTestNode(t)
	n.varyHistory()
	top := n.Blocks[n.Final].Header
	if got, err := archive.NewRemote(n.url, n.ChainID).Blocks(t.Context(), top); err != nil || len(got) != int(n.Final)+1 || got[n.Final] != top {
		t.Errorf("got %d blocks, and %v", len(got), err)
	}
	wantRefusal(t, n.do(http.MethodGet, fmt.Sprintf("/v1/blocks/%d/headers", n.Final+1), nil), http.StatusNotFound, api.CodeNotFound, "final block")
	n.keepArchive()
	n.Prune(3)
	if got := get[archive.BlockPage](n, "/v1/blocks/3/headers").Blocks; len(got) != 4 || got[3] != n.Blocks[3].Header {
		t.Errorf("the archive gave %d blocks", len(got))
	}
}
