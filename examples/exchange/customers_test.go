package main

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/keys"
)

func addressOf(customer int) chain.Key { return keys.TestWallet("customer", customer).Public() }

func customersIn(t *testing.T, text string, shared chain.Key) (*customers, error) {
	path := filepath.Join(t.TempDir(), "addresses.csv")
	must.Pass(t, os.WriteFile(path, []byte(text), 0o600))
	return readCustomers(path, shared)
}

// A receiver checks each webhook's signature, and adds up the credits of those that it accepts.
type receiver struct {
	mu       sync.Mutex
	secret   []byte
	down     bool
	accepted map[string]credit
}

func (r *receiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	body, _ := io.ReadAll(request.Body)
	id, seal := request.Header.Get("webhook-id"), hmac.New(sha256.New, r.secret)
	seal.Write([]byte(id + "." + request.Header.Get("webhook-timestamp") + "." + string(body)))
	var c credit
	if r.down || request.Header.Get("webhook-signature") != "v1,"+base64.StdEncoding.EncodeToString(seal.Sum(nil)) || json.Unmarshal(body, &c) != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	r.accepted[id] = c
}

func (r *receiver) setDown(down bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.down = down
}

func (r *receiver) balances() map[uint64]uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	sums := map[uint64]uint64{}
	for _, c := range r.accepted {
		sums[c.Customer] += c.Amount
	}
	return sums
}

func TestManyAddressesAreCreditedAndToldThroughRestarts(t *testing.T) {
	net := devnettest.Start(t, time.Minute)
	c, shared, path := net.Client(), devnettest.Wallet(9).Public(), filepath.Join(t.TempDir(), "book.json")
	addresses, sheet := make([]chain.Key, 25_000), new(strings.Builder)
	keys.TestAddresses("customer", 0, addresses)
	sheet.WriteString("\ufeffAddress,Customer\r\n")
	for number, address := range addresses {
		fmt.Fprintf(sheet, "%s, %d\r\n", address, number)
	}
	told := &receiver{secret: make([]byte, 32), accepted: map[string]credit{}}
	shop := httptest.NewServer(told)
	defer shop.Close()
	start := func(node int) (stop func()) {
		b := must.Get(openBook(path, c.ChainID(), shared))
		b.customers = must.Get(customersIn(t, sheet.String(), shared))
		b.hook = must.Get(newWebhook(shop.URL, "whsec_"+base64.StdEncoding.EncodeToString(told.secret)))
		running, cancel := context.WithCancel(net.Context)
		nodes, done := net.Client(net.URLs[node]), make(chan error)
		go func() { done <- collect(running, nodes, b, 200*time.Millisecond) }()
		return func() { cancel(); must.Pass(t, <-done) }
	}
	pay := func(from *keys.Private, to chain.Key, amount, reference uint64) {
		must.Get(c.Wallet(from).Pay(net.Context, client.Order{Key: client.NewID(), To: to, Amount: amount, Reference: reference}, client.Final))
	}
	expect := func(what string, got func() map[uint64]uint64, want map[uint64]uint64) {
		t.Helper()
		devnettest.Eventually(t, what, func() bool { return maps.Equal(got(), want) })
	}
	booked := func() map[uint64]uint64 { return must.Get(openBook(path, c.ChainID(), shared)).Balances }

	stop := start(0)
	defer func() { stop() }()
	pay(devnettest.Wallet(0), addressOf(24_999), 100, 0)
	pay(devnettest.Wallet(0), shared, 5, 7)
	expect("the first credits told", told.balances, map[uint64]uint64{24_999: 100, 7: 5})

	told.setDown(true)
	must.Pass(t, net.Process(0).Stop())
	must.Pass(t, net.Start(0))
	pay(keys.TestWallet("customer", 24_999), shared, 90, 8) // the exchange sweeps it
	pay(devnettest.Wallet(1), addressOf(25_000), 1, 0)      // a stranger's
	overdraft := net.Plain(devnettest.Wallet(1), client.Order{To: addressOf(3), Amount: 1 << 60})
	must.Get(c.Settle(net.Context, overdraft, client.Final))
	pay(devnettest.Wallet(1), addressOf(0), 20, 0)
	want := map[uint64]uint64{24_999: 100, 7: 5, 0: 20}
	expect("a credit from a node that had forgotten the list", booked, want)

	stop()
	told.setDown(false)
	stop = start(1)
	pay(devnettest.Wallet(2), addressOf(0), 1, 0)
	want[0]++
	expect("the credit that the webhook had refused", told.balances, want)
	expect("nothing credited twice", booked, want)
}

func TestMistakesInTheAddressesAreNamed(t *testing.T) {
	first := addressOf(1).String()
	for text, want := range map[string]string{
		first + ",1\n" + first + ",2": ":2: " + first + " is listed twice", first + ",one": `"one"`, first: "number of fields", "abc,1": ":1: ",
	} {
		if _, err := customersIn(t, text, chain.Key{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

func TestABookRefusesToWatchFewerAddresses(t *testing.T) {
	path, one, two := filepath.Join(t.TempDir(), "watched"), addressOf(1).String()+",1\n", addressOf(2).String()+",2\n"
	list := func(text string) *customers { return must.Get(customersIn(t, text, chain.Key{})) }
	for _, grown := range []*customers{nil, list(one), list(two + one)} {
		must.Get(grown.addedSince(path))
		must.Pass(t, grown.remember(path))
	}
	for _, shrunken := range []*customers{nil, list(""), list(two)} {
		if _, err := shrunken.addedSince(path); err == nil || !strings.Contains(err.Error(), "-addresses lacks") {
			t.Errorf("got %v", err)
		}
	}
}
