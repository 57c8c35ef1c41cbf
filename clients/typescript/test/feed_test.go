package test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/tx"
)

// misfeeding stands before a node, and changes another bit of each stretch of the feed.
func misfeeding(t *testing.T, node string) string {
	var answers atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(node)))
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	proxy.ModifyResponse = func(r *http.Response) error {
		body, err := io.ReadAll(r.Body)
		if r.Request.URL.Path == "/v1/postings/proof" && r.StatusCode == http.StatusOK && len(body) > 0 {
			body[int(answers.Add(1))*53%len(body)] ^= 1
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		return err
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

func lineOf(p *api.Posting) string {
	hex := func(value *chain.Key) string {
		if value == nil || *value == (chain.Key{}) {
			return ""
		}
		return value.String()
	}
	reference := new(big.Int).SetBytes(cmp.Or(p.WholeReference, new(tx.ShortReference(p.Reference)))[:])
	return fmt.Sprintf("%s,%d,%s,%s,%s,%s,%s,%d,%d,%s,%d,%d,%d", p.Cursor, p.Time, p.Kind, hex((*chain.Key)(&p.ID)), hex((*chain.Key)(&p.Transaction)),
		hex(p.From), hex(p.To), p.Amount, p.Fee, hex(p.FeeAccount), p.Held, p.Freed, reference)
}

func TestTheFeedAndAWatchlistGiveWhatGoDoesPastALiar(t *testing.T) {
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Wallets: api.GenesisRunSize + 20})
	w, c, bob := newWorker(t, net, 0), net.Client(), devnettest.Wallet(9).Public()
	net.ChangeRules(chain.Settings{"escrow": "true", "max_outflow": "100", "fee": "2", "opening_fee": "5"})
	must.Get(c.Wait(net.Context, net.Deposit(api.Deposit{ID: "wire", To: bob, Amount: 500, Reference: 7}), client.Final))
	plain := net.Plain(devnettest.Wallet(1), client.Order{To: bob, Amount: 11, Reference: 8})
	must.Pass(t, c.Send(net.Context, plain))
	must.Get(c.Wait(net.Context, plain.ID(c.ChainID()), client.Final))
	w.want(`wallet.pay({key: "long", to: bob, amount: 3n, reference: 1n << 200n}, "final").then((o) => o.status)`, "final")
	w.want(`wallet.payPayroll({name: "may", rows: Array.from({length: 1001}, (_, i) => ({to: bob, amount: BigInt(i + 1)}))}).then(() => "paid")`, "paid")
	w.want(`wallet.withdraw({key: "out", amount: 70n}).then(() => client.claim(wallet.address)).then((c) => c.paid)`, "70")

	var all, bobs []string
	var last api.Cursor
	claimed, kinds := errors.New("claimed"), map[api.PostingKind]bool{}
	err := c.Postings(net.Context, "", func(page client.FeedPage) error {
		for _, p := range page.Postings {
			if all, last, kinds[p.Kind] = append(all, lineOf(&p)), p.Cursor, true; p.Kind == api.PostedClaim {
				return claimed
			} else if p.Kind != api.PostedGenesis && p.To != nil && *p.To == bob {
				bobs = append(bobs, lineOf(&p))
			}
		}
		return nil
	})
	if !errors.Is(err, claimed) || len(kinds) != 7 {
		t.Fatalf("Go reads the kinds %v: %v", kinds, err)
	}
	// Each page has a new client, which asks the liar first.
	read := func(call, cursor string, want []string) {
		t.Helper()
		got := w.get(fmt.Sprintf(`{
			const lines = [];
			for (let cursor = %q; BigInt(cursor.split("-")[0]) < %dn; ) {
				const reader = new kestrel.Client({genesis: client.genesis, anchor: %q, nodes: [%q, %q]});
				for await (const page of reader.%s) {
					lines.push(...page.postings.map((p) => [p.cursor, p.time, p.kind, p.id, p.transaction, p.from, p.to, p.amount, p.fee, p.feeAccount, p.held, p.freed, p.reference]));
					cursor = page.next;
					break;
				}
			}
			return lines.join("\n");
		}`, cursor, last.Seq, net.Manifest.Anchor.API, misfeeding(t, net.URLs[0]), net.URLs[1], call))
		if got != strings.Join(want, "\n") {
			t.Errorf("%s from %q gives %d lines of %d, and ends with\n%s", call, cursor, strings.Count(got, "\n")+1, len(want), got[max(0, len(got)-900):])
		}
	}
	read("feed(cursor)", "", all)
	for _, from := range []int{5, len(all) - 500} {
		read("feed(cursor)", strings.Split(all[from], ",")[0], all[from+1:])
	}
	read("deposits(new kestrel.Watchlist([bob.toUpperCase()]), cursor)", "", bobs)
	w.want(`client.feed("yesterday").next()`, "TypeError")
	w.want(`client.feed("1-0-0123456789abcdef").next()`, "Unknown")
}
