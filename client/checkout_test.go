package client

import (
	"context"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

func (w *world) request(amount uint64) *Request {
	return &Request{
		Chain: w.truth.ChainID, To: payee, Amount: amount, ID: "basket 41", Reference: "INV-2027-001", Made: w.clock(),
		Shares: []Share{{sponsor.Public(), 1}},
	}
}

func TestARequest(t *testing.T) {
	tell(t, "that is scanned twice pays once", func(w *world) {
		r := w.request(7)
		r.Expires = w.clock().Add(time.Minute)
		awaited := make(chan Outcome)
		go func() { awaited <- must.Get(w.client().AwaitRequest(w.soon(), r)) }()
		time.Sleep(time.Second)
		paid := w.done(w.device().PayRequest(w.soon(), must.Get(ParseRequest(must.Get(r.Link()))), Final))
		if seen := <-awaited; seen.State != Paid || seen.Receipt.ID != paid.Receipt.ID || paid.Transaction.Expiry() != uint64(r.Expires.Unix()) {
			w.Errorf("the shop has seen %+v", seen)
		}
		w.passes(time.Hour)
		w.done(w.device().PayRequest(w.soon(), r, Final))
		w.refuses(ErrKeyReused)(w.device().PayRequest(w.soon(), w.request(8), Final))
		w.refuses(ErrExpired)(w.client().Wallet(sponsor).PayRequest(w.soon(), r, Final))
		r.Chain[0]++
		w.refuses(nil, "is for the chain")(w.device().PayRequest(w.soon(), r, Final))
		w.hasPaid(7)
	})
	tell(t, "is not paid by what only looks like it", func(w *world) {
		r := w.request(7)
		order := must.Get(r.Order())
		w.pays(w.device(), order.as("another basket"))
		w.pays(w.client().WalletFor(merchant), order)
		w.pays(w.device(), Order{Key: order.Key, Transfers: order.Transfers[:1]})
		w.done(w.client().Wallet(keys.TestWallet(keys.DevnetFamily, 3)).PayRequest(w.soon(), w.request(6), Final))
		if o, err := w.client().AwaitRequest(w.within(3*time.Second), r); !errors.Is(err, context.DeadlineExceeded) {
			w.Errorf("it is %s: %v", o.State, err)
		}
		w.pays(w.client().Wallet(sponsor), order)
		w.done(w.client().AwaitRequest(w.soon(), r))
	})
}

func TestALinkIsReadStrictly(t *testing.T) {
	r := &Request{Chain: tx.HashID("a chain"), To: payee, Amount: 19, ID: "a&b é", Reference: "No. 5", Made: time.Unix(1e9, 0), Expires: time.Unix(2e9, 0), Shares: []Share{{payer.Public(), 1}}}
	link := must.Get(r.Link())
	if read, err := ParseRequest(link); err != nil || !reflect.DeepEqual(read, r) {
		t.Fatalf("%s is read as %+v: %v", link, read, err)
	}
	unchecked := strings.Replace(link, r.checkedChain(), r.Chain.String(), 1)
	if _, err := ParseRequest(unchecked); !errors.Is(err, ErrUncheckedLink) || !reflect.DeepEqual(must.Get(ParseRequestAsRead(unchecked)), r) {
		t.Errorf("an earlier release's link gives %v", err)
	}
	for was, bad := range map[string]string{
		"kestrel:": "other:", keys.FormatAddress(payee): payee.String(), "amount=19": "amount=19.99", "?amount=19": "?amount=0", "&made": "&amount=1&made",
		"&id": "&asset=1&id", "id=": "id=+", "No.": strings.Repeat("x", 33), "=No": "=%0ANo", "made=1000000000": "made=0", "expires=2": "expires=", "&share": ";share",
	} {
		if _, err := ParseRequestAsRead(strings.Replace(unchecked, was, bad, 1)); err == nil {
			t.Errorf("it is read with %q for %q", bad, was)
		}
	}
	for at := range len(link) {
		for _, damaged := range []string{link[:at], link[:at] + link[at+1:], link[:at+1] + "1" + link[at+1:], link[:at+1] + "." + link[at+1:]} {
			if read, err := ParseRequest(damaged); err == nil && !reflect.DeepEqual(read, r) {
				t.Errorf("%s is read", damaged)
			}
		}
	}
}
