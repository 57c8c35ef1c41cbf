package examples

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

func findPython(t *testing.T) string {
	for _, python := range []string{"/usr/bin/python3", "python3"} {
		if exec.CommandContext(t.Context(), python, "-c", "import cryptography, tomllib").Run() == nil {
			return python
		}
	}
	t.Skip("there is no Python 3.11 with the package cryptography")
	return ""
}

// A pythonPayer runs pay.py with one key.
type pythonPayer struct {
	*testing.T
	python string
	net    *devnettest.Net
	key    *keys.Private
}

const paid = ", and final"

// expect runs the script, which must succeed only if says is paid. A --node among args overrides the first node.
func (p pythonPayer) expect(says, id string, args ...string) {
	p.Helper()
	keyFile := filepath.Join(p.TempDir(), "wallet.toml")
	if err := home.WriteKey(keyFile, p.key); err != nil {
		p.Error(err)
	}
	common := []string{"pay.py", "--genesis", filepath.Join(p.net.Home(0), home.GenesisFile), "--key", keyFile, "--node", p.net.URLs[0], "--id", id}
	out, err := exec.CommandContext(p.net.Context, p.python, append(common, args...)...).CombinedOutput()
	if (err == nil) != (says == paid) || !strings.Contains(string(out), says) || strings.Contains(string(out), "Traceback") {
		p.Errorf("%q with %.200q: want %q, got %v\n%s", id, args, says, err, out)
	}
}

func transfer(to chain.Key, amount string) string { return keys.FormatAddress(to) + "=" + amount }

type object = map[string]any

func at(o object, path ...string) object {
	for _, name := range path {
		o = o[name].(object)
	}
	return o
}

// lyingNode calls every transaction final without sending it on, and every order paid. It then lets doctor change the proof.
func (p pythonPayer) lyingNode(doctor func(answer object)) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			fmt.Fprint(w, `{"status": "final"}`)
			return
		}
		answer := p.ask(http.MethodGet, r.URL.String(), nil)
		answer["orders"].([]any)[0].(object)["state"] = "paid"
		doctor(answer)
		_ = json.NewEncoder(w).Encode(answer)
	}))
	p.Cleanup(server.Close)
	return server.URL
}

func (p pythonPayer) ask(method, path string, body io.Reader) (answer object) {
	response, err := http.DefaultClient.Do(must.Get(http.NewRequestWithContext(p.net.Context, method, p.net.URLs[0]+path, body)))
	if err != nil {
		p.Error(err)
		runtime.Goexit()
	}
	defer response.Body.Close()
	decoder := json.NewDecoder(response.Body)
	decoder.UseNumber()
	if err := decoder.Decode(&answer); err != nil || response.StatusCode != http.StatusOK {
		p.Errorf("%s: %s, %v: %v", path, response.Status, answer, err)
	}
	return answer
}

// renameTheRecord passes the ledger's only record off as that of the order that was asked for, and returns its bytes.
func renameTheRecord(answer object) []byte {
	parts := at(answer, "proof")["parts"].([]any)
	part := parts[len(parts)-1].(object)
	key := part["prefix"].(string)
	record := key + part["records"].(string)[len(key):]
	part["records"] = record
	return must.Get(hex.DecodeString(record))
}

// believesNoLie needs a ledger whose only lasting record is of a paid order with these transfers.
func (p pythonPayer) believesNoLie(transfers ...string) {
	other := strings.Repeat("12", 32)
	for says, doctor := range map[string]func(object){
		"it may still pay":                 func(object) {},
		"its records are not the ledger's": func(a object) { renameTheRecord(a) },
		"does not lead to the ledger's root": func(a object) {
			sum := sha256.Sum256(append([]byte("kestrel/trie-leaf/v1"), renameTheRecord(a)...))
			at(a, "proof", "trie")["hash"] = hex.EncodeToString(sum[:])
		},
		"the anchor's key did not sign": func(a object) { at(a, "batch")["ledger_root"] = other },
		"no block is final":             func(a object) { renameTheRecord(a); delete(a, "anchored") },
		// The path ignores the index's high bits, so this would move the payer to another account's records.
		"outside the ledger": func(a object) { at(a, "proof", "account")["leaf"] = 1 << 20 },
		"hides the records": func(a object) {
			delete(at(a, "proof"), "trie")
			at(a, "proof")["supply"] = object{"hash": hex.EncodeToString([]byte("/records")) + other[16:], "movements": 0, "total": "0"}
		},
		"answer is false": func(a object) { a["proof"] = 7 },
	} {
		p.expect(says, "never-sent", append([]string{"--node", p.lyingNode(doctor), "--timeout", "0.3"}, transfers...)...)
	}
}

// fromGo makes a lasting order of one step with package tx, and waits until it is final.
func (p pythonPayer) fromGo(id string, step tx.Step) {
	records := p.ask(http.MethodGet, "/v1/accounts/"+p.key.Public().String()+"/records", nil)
	since := uint64(must.Get(records["since"].(json.Number).Int64()))
	draft := must.Get(tx.NewDraft(tx.Envelope{
		Chain: p.net.Genesis.ChainID(), Payer: tx.Authority{Account: p.key.Public()}, ID: tx.HashID(id),
		Since: since, Expiry: since + tx.MaxLife, MaxFee: 10,
	}, step))
	if err := draft.Sign(p.key); err != nil {
		p.Error(err)
	}
	body := fmt.Appendf(nil, `{"transaction": "%x"}`, must.Get(draft.Step(0)).Bytes())
	if receipt := p.ask(http.MethodPost, "/v1/transactions?wait=final&timeout=60s", bytes.NewReader(body)); receipt["status"] != "final" {
		p.Errorf("%s: %v", id, receipt)
	}
}

// agreesWithGo pays 40. So many records give the trie forks.
func (p pythonPayer) agreesWithGo(payee chain.Key) {
	var orders sync.WaitGroup
	for i := range 40 {
		orders.Go(func() { p.fromGo(fmt.Sprint("go-", i), tx.Step{Transfers: []tx.Transfer{{To: payee, Amount: 1}}}) })
	}
	orders.Go(func() { p.fromGo("called-off", tx.Step{Cancel: true}) })
	orders.Wait()
	for i := range 6 {
		p.expect(paid, fmt.Sprint("go-", i), transfer(payee, "1"))
	}
	p.expect("was cancelled", "called-off", transfer(payee, "1"))
}

func TestPayFromPython(t *testing.T) {
	slow.NeedsFaultsTag(t)
	python := findPython(t)
	net := devnettest.Start(t, 10*time.Second)
	as := func(key *keys.Private) pythonPayer { return pythonPayer{t, python, net, key} }
	p, shop := as(devnettest.Wallet(3)), keys.Generate().Public()

	// With so many payees the ledger has several leaves, and the last payee is not in the first.
	payees := make([]*keys.Private, 40)
	var transfers []string
	for i := range payees {
		payees[i] = keys.Generate()
	}
	slices.SortFunc(payees, func(a, b *keys.Private) int { return strings.Compare(a.Public().String(), b.Public().String()) })
	for i, payee := range payees {
		transfers = append(transfers, transfer(payee.Public(), fmt.Sprint("1000/", i)))
	}
	p.expect(paid, "café-7", transfers...)
	slices.Reverse(transfers)
	p.expect(paid, " cafe\u0301-7 ", transfers...)
	p.expect("other terms", "café-7", transfers[1:]...)
	p.believesNoLie(transfers...)

	// The balance covers this only once, and the racers that lose must not blame the funds.
	last := as(payees[len(payees)-1])
	var racers sync.WaitGroup
	for _, node := range net.URLs {
		racers.Go(func() { last.expect(paid, "raced", "--node", node, transfer(shop, "900")) })
	}
	racers.Wait()
	last.expect("balance does not cover", "dear", transfer(shop, "900"))
	last.expect(paid, "dear", "--node", restarting(t, net.URLs[0]), transfer(shop, "50"))
	p.agreesWithGo(shop)

	const address = "8C8d0F7f171563af9c780b2533D0c16091D0019B54124fd28B4752c9DFD0324f"
	p.expect("mistyped", "typo", strings.Replace(address, "1715", "1751", 1)+"=1")
	p.expect("checksum", "typo", strings.ToLower(address)+"=1")
	p.expect("not 64 hex digits", "typo", address[1:]+"=1")
	p.expect("whole numbers", "typo", address+"=2.5")
	p.expect("UTF-8", "M\xfcller", address+"=1")
	as(keys.Generate()).expect("no account", "poor", transfer(shop, "1"))

	plain := devnettest.Wallet(4)
	if _, err := net.Client().Settle(net.Context, net.Plain(plain, client.Order{To: shop, Amount: 5}), client.Final); err != nil {
		t.Fatal(err)
	}
	as(plain).expect("has made plain payments", "new", transfer(shop, "1"))

	for payee, want := range map[chain.Key]int{shop: 900 + 50 + 40 + 5, payees[0].Public(): 1000} {
		if account, err := net.Client().Account(net.Context, payee); err != nil || int(account.Final.Balance) != want {
			t.Errorf("want %d, and the payee has %+v: %v", want, account, err)
		}
	}

	net.ChangeRules(chain.Settings{"fee": "5", "opening_fee": "2"})
	devnettest.Eventually(t, "the change to be anchored", func() bool { return must.Get(net.Client().Rules(net.Context)).InForce.Fee == 5 })
	p.expect(paid, "dearer", transfer(keys.Generate().Public(), "1"))

	successor := net.ReplaceAnchorKey().String()
	// This order is final only under the new key, so the node shows that key's signature from here on.
	p.fromGo("later", tx.Step{Transfers: []tx.Transfer{{To: shop, Amount: 1}}})
	p.expect("give --anchor-key", "later", transfer(shop, "1"))
	p.expect(paid, "later", "--anchor-key", successor, transfer(shop, "1"))
}
