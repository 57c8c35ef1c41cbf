package main

import (
	"context"
	"crypto/tls"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/keys"
)

// keepBookUntil runs the exchange until its saved book meets a condition.
func keepBookUntil(t *testing.T, c *client.Client, path string, o options, what string, done func(*book) bool) {
	t.Helper()
	running, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- keepBook(running, c, path, o) }()
	defer func() { stop(); must.Pass(t, <-ended) }()
	devnettest.Eventually(t, what, func() bool { return done(must.Get(openBook(path, c.ChainID(), o.account))) })
}

func TestAnAddedAddressIsCreditedWithWhatItWasPaidBefore(t *testing.T) {
	net := devnettest.Start(t, time.Minute)
	path, sheet := filepath.Join(t.TempDir(), "book.json"), addressOf(1).String()+",1\n"
	payer, want := net.Client().Wallet(devnettest.Wallet(0)), map[uint64]uint64{}
	pay := func(customer int, amount uint64) {
		must.Get(payer.Pay(net.Context, client.Order{Key: client.NewID(), To: addressOf(customer), Amount: amount}, client.Final))
	}
	runAt := func(urls ...string) {
		t.Helper()
		pay(1, 1)
		want[1]++
		paid := must.Get(net.Client().FinalCursor(net.Context))
		keepBookUntil(t, net.Client(urls...), path, options{customers: must.Get(customersIn(t, sheet, chain.Key{}))}, "the credits", func(b *book) bool {
			return maps.Equal(b.Balances, want) && !slices.ContainsFunc(urls, func(url string) bool { return before(b.Cursors[url], paid) })
		})
	}
	pay(2, 200)
	runAt(net.URLs[:2]...)
	backup := must.Get(os.ReadFile(path))
	sheet, want[2] = sheet+addressOf(2).String()+",2\n", 200
	runAt(net.URLs[:2]...)
	runAt(net.URLs[1:3]...)
	must.Pass(t, os.WriteFile(path, backup, 0o600)) // and not the files beside it
	runAt(net.URLs[:2]...)
}

func TestARefusedStartMakesNoAddressTheExchangesOwn(t *testing.T) {
	net := devnettest.Start(t, time.Minute)
	path, o := filepath.Join(t.TempDir(), "book.json"), options{customers: must.Get(customersIn(t, addressOf(1).String()+",1\n", chain.Key{}))}
	keepBookUntil(t, net.Client(), path, o, "a start", func(b *book) bool { return len(b.Cursors) > 0 })
	o.customers = must.Get(customersIn(t, addressOf(2).String()+",1\n", chain.Key{}))
	err := keepBook(net.Context, net.Client(), path, o)
	if own := must.Get(readAddresses(path + ".own")); err == nil || slices.Contains(own, addressOf(2)) {
		t.Errorf("after %v, it has %v", err, own)
	}
}

func TestARunWithNoWebhookKeepsItsCreditsForTheNext(t *testing.T) {
	net := devnettest.Start(t, time.Minute)
	path, o := filepath.Join(t.TempDir(), "book.json"), options{account: addressOf(1), hook: &webhook{url: net.URLs[0]}}
	keepBookUntil(t, net.Client(), path, o, "a start", func(b *book) bool { return len(b.Cursors) > 0 })
	must.Get(net.Client().Wallet(devnettest.Wallet(0)).Pay(net.Context, client.Order{Key: client.NewID(), To: o.account, Amount: 5}, client.Final))
	o.hook = nil
	keepBookUntil(t, net.Client(), path, o, "the credit", func(b *book) bool { return b.Balances[0] == 5 })
	if outbox := must.Get(openBook(path, net.Client().ChainID(), o.account)).Outbox; len(outbox) != 1 {
		t.Errorf("the outbox has %v", outbox)
	}
}

func TestThePastIsInDoubtUnlessTwoNodesSayThatTheAddressIsNew(t *testing.T) {
	net := devnettest.Start(t, time.Minute)
	paid, unpaid := addressOf(1), addressOf(2)
	must.Get(net.Client().Wallet(devnettest.Wallet(0)).Pay(net.Context, client.Order{Key: client.NewID(), To: paid, Amount: 5000}, client.Final))
	for name, c := range map[string]struct {
		account chain.Key
		urls    []string
		doubted bool
	}{
		"a paid address":          {paid, net.URLs, true},
		"a new one":               {unpaid, net.URLs, false},
		"by one node's word":      {unpaid, net.URLs[:1], true},
		"by its word at two URLs": {unpaid, twoURLs(net.URLs[0]), true},
	} {
		nodes := net.Client(c.urls...)
		book := must.Get(openBook(filepath.Join(t.TempDir(), "book.json"), nodes.ChainID(), c.account))
		final := must.Get(nodes.FinalCursor(net.Context))
		must.Pass(t, begin(net.Context, nodes, book, nil, time.Second), book.credit("liar", pageTo(1, 999)), book.doubtUpTo(final))
		if (len(book.Doubts) > 0) != c.doubted {
			t.Errorf("%s: the doubts are %+v", name, book.Doubts)
		}
		devnettest.Eventually(t, "the batches read", func() bool { checkDoubts(net.Context, nodes, book); return len(book.Doubts) == 0 })
		if (book.Balances[0] == 5000) != (c.account == paid) {
			t.Errorf("%s: the credits are %v", name, book.Balances)
		}
	}
}

func twoURLs(url string) []string {
	return []string{url, strings.Replace(url, "127.0.0.1", "localhost", 1)}
}

func TestANodeUnderTwoURLsIsNotItsOwnSecondWitness(t *testing.T) {
	net := devnettest.Start(t, time.Minute)
	must.Get(net.Client().Wallet(devnettest.Wallet(0)).Pay(net.Context, client.Order{Key: client.NewID(), To: addressOf(1), Amount: 1}, client.Final))
	all := net.Client(append(twoURLs(net.URLs[0]), net.URLs[1])...)
	book, final := must.Get(openBook(filepath.Join(t.TempDir(), "book.json"), all.ChainID(), addressOf(1))), must.Get(all.FinalCursor(net.Context))
	must.Pass(t, book.beginAt(chainStart), book.doubtUpTo(final))
	for _, url := range append(twoURLs(net.URLs[0]), net.URLs[1]) {
		devnettest.Eventually(t, "a node read", func() bool {
			must.Pass(t, catchUp(net.Context, url, each(all)[url], all, book))
			return !before(book.cursor(url), final)
		})
		if (len(book.Doubts) == 0) != (url == net.URLs[1]) {
			t.Errorf("after %s, the doubts are %+v", url, book.Doubts)
		}
	}
}

func TestTheBookRemembersThatTheAnchorsKeyWasReplaced(t *testing.T) {
	net := devnettest.Start(t, time.Minute)
	path, shop := filepath.Join(t.TempDir(), "book.json"), addressOf(1)
	key := net.ReplaceAnchorKey()
	keepBookUntil(t, net.Client(), path, options{account: shop}, "the new key", func(b *book) bool { return b.AnchorKey == key })
	id := must.Get(net.Client(net.URLs[0]).Wallet(devnettest.Wallet(0)).Pay(net.Context, client.Order{Key: client.NewID(), To: shop, Amount: 1}, client.Final)).Receipt.ID
	net.Process(devnet.Anchor).Kill()

	config := client.Config{Genesis: net.Genesis, Anchor: net.Manifest.Anchor.API, Nodes: []string{net.Thief()}}
	c := must.Get(connect(config, path, shop))
	book := must.Get(openBook(path, c.ChainID(), shop))
	book.followKey(c)
	brief, cancel := context.WithTimeout(net.Context, 2*time.Second)
	defer cancel()
	if outcome, err := c.Receipt(brief, id); err == nil {
		t.Errorf("it believed the thief: %+v", outcome.Receipt)
	}
	if must.Pass(t, book.save()); book.AnchorKey != key {
		t.Error("the book has forgotten the key")
	}
}

func TestAWebhookThatTimedOutTakesANewConnection(t *testing.T) {
	from := make(chan string, 2)
	first, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	shop := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		from <- r.RemoteAddr
		if first.Err() == nil {
			giveUp()
			<-t.Context().Done()
		}
	}))
	shop.EnableHTTP2 = true
	shop.StartTLS()
	t.Cleanup(shop.Close)
	transport := poster.Transport.(*http.Transport).Clone()
	transport.TLSClientConfig, transport.ForceAttemptHTTP2 = &tls.Config{RootCAs: shop.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}, true
	defer func(usual http.RoundTripper) { poster.Transport = usual }(poster.Transport)
	poster.Transport = transport
	hook := &webhook{url: shop.URL}
	if hook.post(first, credit{}) == nil || hook.post(t.Context(), credit{}) != nil {
		t.Fatal("only the first post should fail")
	}
	if dead, next := <-from, <-from; dead == next {
		t.Error("it used the same one")
	}
}

func TestASweepFromAnAddressThatIsGivenUpStaysNoDeposit(t *testing.T) {
	net := devnettest.Start(t, time.Minute)
	path, kept := filepath.Join(t.TempDir(), "book.json"), addressOf(8).String()+",8\n"
	pay := func(from *keys.Private, customer int, amount uint64) {
		must.Get(net.Client().Wallet(from).Pay(net.Context, client.Order{Key: client.NewID(), To: addressOf(customer), Amount: amount}, client.Final))
	}
	pay(devnettest.Wallet(0), 7, 1000)
	pay(keys.TestWallet("customer", 7), 8, 300)
	for run, sheet := range []string{kept + addressOf(7).String() + ",7\n", kept} {
		pay(devnettest.Wallet(0), 8, 1)
		var credited uint64
		keepBookUntil(t, net.Client(), path, options{customers: must.Get(customersIn(t, sheet, chain.Key{}))}, "the newest deposit", func(b *book) bool {
			credited = b.Balances[8]
			return credited%100 == uint64(run+1)
		})
		if must.Pass(t, os.Remove(path+".addresses")); credited > 100 {
			t.Fatalf("the customer has %d", credited)
		}
	}
}

// The release before passed over an added address's earlier payments, left them to its operator, and kept no note of them.
func TestWhatAnEarlierReleasePassedOverWaitsForTheOperator(t *testing.T) {
	net := devnettest.Start(t, time.Minute)
	c, path := net.Client(net.URLs[1]), filepath.Join(t.TempDir(), "book.json")
	pay := func(amount uint64) {
		must.Get(c.Wallet(devnettest.Wallet(0)).Pay(net.Context, client.Order{Key: client.NewID(), To: addressOf(8), Amount: amount}, client.Final))
	}
	pay(5000)
	old, listed := must.Get(openBook(path, c.ChainID(), chain.Key{})), must.Get(customersIn(t, addressOf(8).String()+",8", chain.Key{}))
	old.Judged = must.Get(c.FinalCursor(net.Context))
	old.Cursors[net.URLs[0]] = old.Judged
	must.Pass(t, old.save(), listed.remember(path+".addresses"))
	edit := func(path, old, with string) {
		must.Pass(t, os.WriteFile(path, []byte(strings.Replace(string(must.Get(os.ReadFile(path))), old, with, 1)), 0o600))
	}
	edit(path, `"named": {},`, "")
	for run, want := range []uint64{20, 40, 5060, 5080} {
		if run == 2 {
			for _, field := range []string{"named", "earlier", "held"} { // as a run of the release before drops them
				edit(path, `"`+field+`"`, `"dropped"`)
			}
			edit(path+".held", `"owed": false`, `"owed": true`)
		}
		pay(20)
		var got uint64
		keepBookUntil(t, net.Client(net.URLs[(run+1)%4]), path, options{customers: listed}, "the new deposit", func(b *book) bool {
			got = b.Balances[8]
			return got%100 == want%100
		})
		if got != want {
			t.Fatalf("after run %d the customer has %d, want %d", run, got, want)
		}
	}
}

func TestWhatAnEarlierReleaseHadYetToReadIsCredited(t *testing.T) {
	at := func(seq uint64) string { return api.Cursor{Seq: seq}.String() }
	b := book{Judged: at(90), Cursors: map[string]string{"a": at(50)}, Doubts: []gap{{From: at(10), To: at(20)}}, Gaps: []gap{{From: at(30), To: at(40)}}}
	must.Pass(t, b.noteUpgrade([]byte("{}")))
	for seq, held := range map[uint64]bool{5: true, 15: false, 25: true, 35: false, 50: true, 60: false} {
		if b.Earlier.includes(at(seq)) != held {
			t.Errorf("a payment in batch %d is held: %t", seq, !held)
		}
	}
}

func TestTwoURLsThatSwapNodesStayWitnesses(t *testing.T) {
	b := must.Get(openBook(filepath.Join(t.TempDir(), "book.json"), chain.Hash{}, addressOf(1)))
	reads := func(url, node string, seq uint64) {
		must.Pass(t, b.credit(url, client.Page{Node: node, FromHeight: 1, Next: api.Cursor{Seq: seq}.String()}))
	}
	must.Pass(t, b.beginAt(chainStart))
	reads("a", "one", 50)
	reads("b", "two", 10)
	reads("a", "two", 60)
	reads("b", "one", 60)
	must.Pass(t, b.doubtUpTo(api.Cursor{Seq: 100}.String()))
	for _, seq := range []uint64{70, 100} {
		reads("a", "two", seq)
		reads("b", "one", seq)
	}
	if len(b.Doubts) != 1 || b.Doubts[0].From != (api.Cursor{Seq: 10}).String() || before(api.Cursor{Seq: 70}.String(), b.Doubts[0].To) {
		t.Errorf("the doubts are %+v", b.Doubts)
	}
}

func TestAnUpgradeFindsWhatAnEarlierReleasePassedOver(t *testing.T) {
	net := devnettest.Start(t, time.Minute)
	c, path := net.Client(net.URLs[0]), filepath.Join(t.TempDir(), "book.json")
	pay := func(amount uint64) {
		must.Get(c.Wallet(devnettest.Wallet(0)).Pay(net.Context, client.Order{Key: client.NewID(), To: addressOf(8), Amount: amount}, client.Final))
	}
	pay(5000)
	old, listed := must.Get(openBook(path, c.ChainID(), chain.Key{})), must.Get(customersIn(t, addressOf(8).String()+",8", chain.Key{}))
	old.Judged = must.Get(c.FinalCursor(net.Context))
	old.Cursors[net.URLs[0]] = old.Judged
	must.Pass(t, old.save(), listed.remember(path+".addresses"))
	must.Pass(t, os.WriteFile(path, []byte(strings.Replace(string(must.Get(os.ReadFile(path))), `"named": {},`, "", 1)), 0o600))
	pay(20)
	keepBookUntil(t, c, path, options{customers: listed}, "the new deposit", func(b *book) bool { return b.Balances[8] == 20 })
	if held, _ := os.ReadFile(path + ".held"); !strings.Contains(string(held), `"amount": "5000"`) {
		t.Errorf("the operator is shown %q", held)
	}
}
