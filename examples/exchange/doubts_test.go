package main

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

func at(seq uint64) string { return api.Cursor{Seq: seq}.String() }

func pageTo(first chain.Height, seq uint64) client.Page {
	return client.Page{FromHeight: first, Next: at(seq)}
}

func TestAGapStaysInDoubtUntilTwoNodesGiveIt(t *testing.T) {
	for _, pruner := range []string{"honest", "its replacement"} {
		book := must.Get(openBook(filepath.Join(t.TempDir(), "book.json"), chain.Hash{}, chain.Key{}))
		must.Pass(t, book.beginAt(at(2)), book.credit("honest", pageTo(1, 5)), book.credit("liar", pageTo(1, 999)))
		if pruner == "honest" {
			must.Pass(t, book.skip(pruner))
		}
		must.Pass(t, book.credit(pruner, pageTo(20, 30)), book.credit("liar", pageTo(1, 1000)), book.credit(pruner, pageTo(20, 40)), book.doubtUpTo(at(40)))
		book = must.Get(openBook(book.path, chain.Hash{}, chain.Key{}))
		if doubts := book.doubts(); len(doubts) != 1 || doubts[0] != (gap{From: at(5), To: at(30)}) {
			t.Fatalf("after one node's empty page, the doubts are %+v", doubts)
		}
		if must.Pass(t, book.credit("archive", pageTo(1, 30))); len(book.Doubts) > 0 {
			t.Errorf("after a second node's, they are %+v", book.Doubts)
		}
	}
}

func TestTheBatchesShowADepositThatAGapsOnlyGiverHides(t *testing.T) {
	net := devnettest.Start(t, time.Minute)
	ctx, exchange := net.Context, devnettest.Wallet(9).Public()
	var forges atomic.Bool
	forward := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(net.URLs[0])))
	forward.ModifyResponse = func(r *http.Response) error {
		body, err := io.ReadAll(r.Body)
		var list api.AccountHistory
		if strings.HasSuffix(r.Request.URL.Path, "/payments") && json.Unmarshal(body, &list) == nil {
			list.Payments = nil
			body = must.Get(json.Marshal(list))
		} else if strings.HasSuffix(r.Request.URL.Path, "/body") && forges.Load() {
			clear(body)
		}
		r.Header.Del("Content-Length")
		r.Body = io.NopCloser(bytes.NewReader(body))
		return err
	}
	liar := httptest.NewServer(forward)
	defer liar.Close()
	honest, all := net.Client(net.URLs[0]), net.Client(liar.URL)
	now := func() string { return must.Get((&book{Account: exchange}).read(ctx, honest, "", fullPage)).Next }

	book := must.Get(openBook(filepath.Join(t.TempDir(), "book.json"), net.Genesis.ChainID(), exchange))
	must.Pass(t, begin(ctx, all, book, nil, time.Second), book.credit("pruner", client.Page{FromHeight: 1, Next: now()}), book.skip("pruner"))
	must.Get(honest.Wallet(devnettest.Wallet(0)).Pay(ctx, client.Order{Key: client.NewID(), To: exchange, Amount: 10, Reference: 7}, client.Final))
	must.Pass(t, book.credit("pruner", client.Page{FromHeight: 2, Next: now()}), catchUp(ctx, liar.URL, all, all, book))
	must.Pass(t, book.doubtUpTo(must.Get(all.FinalCursor(ctx))))
	forges.Store(true)
	if checkDoubts(ctx, all, book); len(book.Gaps) != 0 || len(book.Doubts) != 1 || len(book.Balances) != 0 {
		t.Fatalf("with a forged batch, the gaps are %+v, the doubts %+v and the credits %v", book.Gaps, book.Doubts, book.Balances)
	}
	forges.Store(false)
	if checkDoubts(ctx, all, book); len(book.Doubts) != 0 || book.Balances[7] != 10 {
		t.Errorf("with the true one, the doubts are %+v and the credits %v", book.Doubts, book.Balances)
	}
}

func TestAllThatOneNodeAloneGaveSinceTheFirstStartIsInDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		honest []client.Page
		want   []gap
	}{
		"is first read once it has pruned": {[]client.Page{pageTo(20, 30), pageTo(20, 40)}, []gap{{From: at(5), To: at(30)}}},
		"is never read":                    {nil, []gap{{From: at(5), To: at(40)}}},
		"goes away for good":               {[]client.Page{pageTo(1, 12)}, []gap{{From: at(12), To: at(40)}}},
		"is read all along":                {[]client.Page{pageTo(1, 12), pageTo(1, 40)}, nil},
	} {
		book := must.Get(openBook(filepath.Join(t.TempDir(), "book.json"), chain.Hash{}, chain.Key{}))
		must.Pass(t, book.beginAt(at(5)), book.credit("liar", pageTo(1, 999)), book.doubtUpTo(at(9)))
		for _, page := range c.honest {
			must.Pass(t, book.credit("honest", page))
		}
		if must.Pass(t, book.doubtUpTo(at(40))); !slices.Equal(book.doubts(), c.want) {
			t.Errorf("if the honest node %s, the doubts are %+v", name, book.doubts())
		}
	}
}

func TestAnEarlierReleasesBookKeepsItsDoubts(t *testing.T) {
	book := must.Get(openBook(filepath.Join(t.TempDir(), "book.json"), chain.Hash{}, chain.Key{}))
	book.Cursors = map[string]string{"liar": at(999), "honest": at(30), "pruner": ""}
	book.Doubts = []gap{{"honest", at(2), at(4)}, {Node: "pruner", From: at(20)}}
	must.Pass(t, book.beginAt(at(40)), book.doubtUpTo(at(40)))
	if want := []gap{{From: at(20), To: at(40)}, {"honest", at(2), at(4)}}; !slices.Equal(book.doubts(), want) {
		t.Errorf("the doubts are %+v", book.doubts())
	}
}

func TestANodeWhoseURLHasChangedIsNotItsOwnSecondWitness(t *testing.T) {
	book := must.Get(openBook(filepath.Join(t.TempDir(), "book.json"), chain.Hash{}, chain.Key{}))
	must.Pass(t, book.beginAt(at(5)), book.credit("http://liar", pageTo(1, 999)), book.doubtUpTo(at(9)))
	book.inherit("https://liar", map[string]*client.Client{"https://liar": {}, "https://absent": {}})
	must.Pass(t, book.credit("https://liar", pageTo(1, 999)), book.doubtUpTo(at(40)))
	if want := []gap{{From: at(5), To: at(40)}}; !slices.Equal(book.doubts(), want) {
		t.Errorf("the doubts are %+v", book.doubts())
	}
}
