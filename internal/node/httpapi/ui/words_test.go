package ui_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// finds looks a text up afresh, and waits for a pattern in the answer.
func (p tab) finds(text, pattern string) {
	p.t.Helper()
	p.lookUp("no such thing")
	p.see("#found", "is not an ID")
	p.lookUp(text)
	p.see("#found", pattern)
}

func TestThePageCallsThingsWhatTheyAre(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}})
	ctx, c, key, browser := net.Context, net.Client(), devnettest.Wallet(0), openTab(t, chromium, net.URLs[0])
	settle := func(p chain.Payment) string {
		p.Sign(c.ChainID(), key)
		return must.Get(c.Settle(ctx, &p, client.Final)).Receipt.ID.String()
	}
	net.ChangeRules(chain.Settings{"escrow": "true", "max_outflow": "1000"})
	payer, now, fee := key.Public(), uint64(time.Now().Unix()), net.Genesis.Fee
	order := chain.Order{Payer: payer, ID: "invoice", Placed: now}
	cancel, dropped := settle(order.Void(now)), settle(order.Pay(devnettest.Wallet(1).Public(), 5, 0, now))
	order.ID = "out"
	withdrawal := settle(order.Pay(chain.ExitOf(payer), 70, 0, now))
	deposit := net.Deposit(api.Deposit{ID: "2", To: payer, Amount: 500}).String()
	net.Deposit(api.Deposit{ID: "99999999", To: payer, Amount: 600})
	net.Deposit(api.Deposit{ID: "Wire/2030&7", To: payer, Amount: 700})
	must.Get(c.Claim(ctx, payer))
	key = devnettest.Wallet(1)
	settle(chain.Order{Payer: key.Public(), ID: "all", Placed: now}.Pay(payer, net.Manifest.Balance-fee, 0, now))
	freeCancel := settle(chain.Order{Payer: key.Public(), ID: "more", Placed: now}.Void(now))

	t.Run("a text with several hashes gets a question", func(t *testing.T) {
		page := tab{browser.Page, t}
		for _, id := range []string{dropped[:12] + "…", dropped[:40] + " " + dropped[40:], dropped} {
			page.finds(fmt.Sprintf("dropped %s from %s", id, payer), "Which do you mean")
		}
		page.click("#found a", dropped)
		page.see("#found", "^DROPPED.*cancelled its order")
	})
	t.Run("nothing is promised of what the node never held", func(t *testing.T) {
		tab{browser.Page, t}.finds(strings.Repeat("ab", 32), "^(?!.*may still pay).*can't tell")
	})
	t.Run("each kind has its name and its fee", func(t *testing.T) {
		page := tab{browser.Page, t}
		page.finds(cancel, fmt.Sprintf("^(?!.*Paid)FINAL Cancel of an order. In effect.*Fee%d", fee))
		page.click("#found a", "of fork 0")
		page.see("#found tr", "Cancel of an order")
		page.finds(withdrawal, fmt.Sprintf("^FINAL Withdrawal.*Amount70Fee%d", fee))
		page.finds(deposit, "^FINAL Deposit.*Amount500Fee0")
		page.finds(payer.String(), fmt.Sprintf(`\+500deposit from.*−70, fee −%dwithdrawal to.*FINALfee −%[1]dCancel of an order`, fee))
		page.finds(chain.ExitOf(payer).String(), `−70Claim of withdrawals.*\+70withdrawal from`)
	})
	t.Run("a cancel that could not pay its fee has worked", func(t *testing.T) {
		page := tab{browser.Page, t}
		page.finds(freeCancel, "^(?!.*less than the amount)FINAL Cancel of an order. In effect.*FeeNone, since")
		page.shoot("free-cancel")
		page.finds(key.Public().String(), "^(?!.*DROPPED).*FINALno fee paidCancel of an order")
	})
	t.Run("a transaction, its transfers and its posting have their names", func(t *testing.T) {
		page, sender, shop := tab{browser.Page, t}, devnettest.Wallet(2), devnettest.Wallet(3).Public()
		draft := must.Get(tx.NewDraft(tx.Envelope{
			Chain: c.ChainID(), Payer: tx.Authority{Account: sender.Public()}, ID: tx.HashID("split"), Placed: now, Since: now, Expiry: now + 600, MaxFee: 10,
		}, tx.Step{Transfers: []tx.Transfer{{To: shop, Amount: 95}, {To: payer, Amount: 5}}}))
		must.Pass(t, draft.Sign(sender))
		signed := must.Get(draft.Step(0))
		answer, err := http.Post(net.URLs[0]+"/v1/transactions", "", strings.NewReader(fmt.Sprintf(`{"transaction": "%x"}`, signed.Bytes())))
		must.Pass(t, err)
		must.Pass(t, answer.Body.Close())
		page.finds(signed.ID().String(), "^FINAL 2 payments together. Paid.*From"+keys.FormatAddress(sender.Public())+`Does.*Fee\d`)
		page.click("#found a", "of fork 0")
		page.see("#found table", fmt.Sprintf("^(?!.*(undefined|deposit|0{12})).*Transaction.*Fee and holds.*from %.12s…to %.12s…95", sender.Public(), shop))
		page.shoot("transaction")
		page.finds(sender.Public().String(), fmt.Sprintf("−95to %.12s.*fees and holds", shop))
		page.finds(shop.String(), `^(?!.*fees and holds).*\+95from`)
		page.click("#found td:last-child a", ".")
		page.see("#found", "^(?!.*Fee)FINAL Paid.*Amount95.*Transaction"+signed.ID().String())
	})
	t.Run("a long number is no second ID", func(t *testing.T) {
		tab{browser.Page, t}.finds(fmt.Sprintf("ref 202701100000042, %s at 1799545919687", cancel), "^FINAL Cancel")
	})
	t.Run("only an account's key is a link", func(t *testing.T) {
		page := tab{browser.Page, t}
		page.see("#rules tr:has(a)", "^fee_account")
		page.see("#rules tr:not(:has(a))", "^anchor_key[0-9a-f]{12}")
	})
	t.Run("a change is still to come until it has taken hold", func(t *testing.T) {
		page := tab{browser.Page, t}
		net.ChangeRules(chain.Settings{"epoch": "3m"})
		page.see("#rule-changes", `^epoch = 3m\w* takes hold at \d.* UTC`)
		page.see("#rules tr", "^epoch1m")
		page.shoot("rules")
	})
	t.Run("a deposit is found by its own ID", func(t *testing.T) {
		page := tab{browser.Page, t}
		page.finds("99999999", "Deposit.*Amount600")
		page.finds("Wire/2030&7", "Deposit.*Amount700")
		for _, quoted := range []string{`"Wire/2030&7"`, "“Wire/2030&7”.", "(`Wire/2030&7`),"} {
			page.finds(quoted, "Deposit.*Amount700")
		}
		page.finds("2", "Block 2 of fork 0")
		page.click("#found a", "the ID of a deposit")
		page.see("#found", "Deposit.*Amount500")
	})
}

// The states here last only seconds on a real chain, so a proxy puts them into a node's answers.
func TestThePageWarnsAsSoonAsItsNodeKnows(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}})
	var fields sync.Map
	node := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(net.URLs[0])))
	node.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		changed, changes := fields.Load(r.URL.Path)
		if !changes {
			node.ServeHTTP(w, r)
			return
		}
		truth, answer := httptest.NewRecorder(), map[string]any{}
		if node.ServeHTTP(truth, r); json.Unmarshal(truth.Body.Bytes(), &answer) == nil {
			must.Do(json.Unmarshal([]byte(changed.(string)), &answer))
			_ = json.NewEncoder(w).Encode(answer) // the browser may have gone
		}
	}))
	t.Cleanup(front.Close)
	page := openTab(t, chromium, front.URL)
	page.see("#notices", "All is well")

	members := `"members": [{"name": "a", "role": %q, "counts": true, "voting": %t},
		{"name": "b", "role": "leader", "counts": true, "voting": true}, {"name": "c", "role": "follower", "counts": true, "voting": true}]`
	fields.Store("/v1/anchor", `{"leader": "b", `+fmt.Sprintf(members, "leader", true)+"}")
	page.see("#anchor-members", "aformer leaderbleader")

	fields.Store("/ui/rules", `{"changes": [{"number": 1, "date": 1000, "set": {"fee": "2"}}, {"number": 2, "date": 99999999999999, "set": {"fee": "3"}}]}`)
	page.see("#rule-changes", "Change 1 was due at .* is held up.*Change 2 begins at")

	fields.Store("/v1/overview", fmt.Sprintf(`{"stake": 0, "cut_off": true, "deadline": %d}`, time.Now().Add(10*time.Hour).UnixMilli()))
	page.see("#stake", "Not a validator")
	page.finds(devnettest.Wallet(0).Public().String(), "may be old.*cut off.*Final balance")
	page.see("#countdown", "9 h")
	page.see("#notices", "not anchored yet.*A reset comes in 9 h")
	net.Process(0).Kill()
	page.see("#countdown", "Unknown")
}

func TestThePageOfANodeThatWaitsOrIsDead(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}})
	net.Hold()
	net.Register()
	page := openTab(t, chromium, net.URLs[0])
	page.see("#countdown", `\d`)
	if notices := page.MustElement("#notices").MustText(); !strings.Contains(notices, "A reset") {
		t.Errorf("beside a deadline, the page says %q", notices)
	}
	page.shoot("registration")

	net.Process(devnet.Anchor).Kill()
	net.Process(0).Kill()
	page.lookUp("7")
	page.see("#found", "^The node does not answer")
	page.shoot("dead")
	must.Pass(t, net.Start(0))
	page.see("#notices", "waiting for")
	page.MustReload().MustWaitLoad()
	page.see("#rules tr", "block_interval500ms")
	page.see("#rule-changes", "not ready, so")
	page.shoot("waiting")
}
