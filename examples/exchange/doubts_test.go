package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/openbug"
)

func pageTo(first chain.Height, seq uint64) client.Page {
	return client.Page{FromHeight: first, Next: api.Cursor{Seq: seq}.String()}
}

func TestAGapStaysInDoubtUntilTwoNodesGiveIt(t *testing.T) {
	for _, pruner := range []string{"honest", "its replacement"} {
		book := must.Get(openBook(filepath.Join(t.TempDir(), "book.json"), chain.Hash{}, chain.Key{}))
		must.Pass(t, book.credit("honest", pageTo(1, 5)), book.credit("liar", pageTo(1, 999)))
		if pruner == "honest" {
			must.Pass(t, book.skip(pruner))
		}
		must.Pass(t, book.credit(pruner, pageTo(20, 30)), book.credit("liar", pageTo(1, 1000)))
		book = must.Get(openBook(book.path, chain.Hash{}, chain.Key{}))
		if doubts := book.doubts(); len(doubts) != 1 || doubts[0] != (gap{pruner, pageTo(1, 5).Next, pageTo(1, 30).Next}) {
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
	now := func() string { return must.Get(read(ctx, honest, exchange, "")).Next }

	book := must.Get(openBook(filepath.Join(t.TempDir(), "book.json"), net.Genesis.ChainID(), exchange))
	must.Pass(t, book.credit("pruner", client.Page{FromHeight: 1, Next: now()}), book.skip("pruner"))
	must.Get(honest.Wallet(devnettest.Wallet(0)).Pay(ctx, client.Order{To: exchange, Amount: 10, Reference: 7}, client.Final))
	must.Pass(t, book.credit("pruner", client.Page{FromHeight: 2, Next: now()}), catchUp(ctx, liar.URL, all, all, book))
	forges.Store(true)
	if checkDoubts(ctx, all, book); len(book.Gaps) != 0 || len(book.Doubts) != 1 || len(book.Balances) != 0 {
		t.Fatalf("with a forged batch, the gaps are %+v, the doubts %+v and the credits %v", book.Gaps, book.Doubts, book.Balances)
	}
	forges.Store(false)
	if checkDoubts(ctx, all, book); len(book.Doubts) != 0 || book.Balances[7] != 10 {
		t.Errorf("with the true one, the doubts are %+v and the credits %v", book.Doubts, book.Balances)
	}
}

func TestOpenALiarHidesDepositsUntilASecondNodeIsFirstRead(t *testing.T) {
	book := must.Get(openBook(filepath.Join(t.TempDir(), "book.json"), chain.Hash{}, chain.Key{}))
	must.Pass(t, book.credit("liar", pageTo(1, 5)), book.credit("liar", pageTo(1, 30)), book.credit("honest", pageTo(20, 30)))
	var wrong error
	if len(book.Doubts) == 0 {
		wrong = errors.New("only the liar gave batches 5 to 19, and they are not in doubt")
	}
	openbug.Expect(t, wrong)
}
