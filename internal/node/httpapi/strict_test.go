package httpapi

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
	"unicode"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
)

// mistyped spells an address with one letter in the wrong case.
func mistyped(address chain.Key) string {
	text := []byte(keys.FormatAddress(address))
	text[bytes.IndexFunc(text, unicode.IsLetter)] ^= 'a' - 'A'
	return string(text)
}

func TestAPostIsRefusedUnlessAllOfItIsUnderstood(t *testing.T) {
	n := newTestNode(t)
	for path, p := range map[string]chain.Payment{"/v1/payments": n.Pay(0, 1, 5, 0), "/v1/orders": n.PayOrder(n.Order(2, "", "rent"), 5)} {
		edited := func(old, fresh string) string { return strings.Replace(string(p.AppendJSON(nil)), old, fresh, 1) }
		for body, cause := range map[string]string{
			edited(p.To.String(), mistyped(p.To)):             `"to": the address fails the checksum`,
			edited(p.From.String(), mistyped(p.From)):         `"from": the address fails the checksum`,
			edited(`{`, `{"asset":"EUR",`):                    `unknown field "asset"`,
			edited(`"reference"`, `"ref"`):                    `unknown field "ref"`,
			edited(`{`, `{"`+strings.Repeat("x", 9e3)+`":1,`): `unknown field "xxx`,
		} {
			got := n.do(http.MethodPost, path, []byte(body))
			wantRefusal(t, got, http.StatusBadRequest, api.CodeMalformedPayment, cause)
			if len(got.body) > 400 {
				t.Errorf("the refusal has %d bytes", len(got.body))
			}
			each := decode[[]api.Outcome](t, n.do(http.MethodPost, "/v1/payments", []byte("["+body+"]")))
			if each[0].Error == nil || !strings.Contains(each[0].Error.Message, cause) {
				t.Errorf("in an array, %.200s gets %+v", body, each[0])
			}
		}
		wantRefusal(t, n.do(http.MethodGet, n.path(p), nil), http.StatusNotFound, api.CodeNotFound, "")
		for _, spelling := range []string{keys.FormatAddress(p.To), strings.ToUpper(p.To.String()), "0x" + p.To.String()} {
			decode[any](t, n.do(http.MethodPost, path, []byte(edited(p.To.String(), spelling))))
		}
	}
}

// A mistyped address would pass for an empty account.
func TestEveryCallRefusesAnAddressWhoseChecksumIsWrong(t *testing.T) {
	n := newTestNode(t)
	n.Commit(n.Pay(0, 1, 5, 0))
	address := n.Wallets[0].Public()
	wantRefused := func(got answer) {
		t.Helper()
		wantRefusal(t, got, http.StatusBadRequest, api.CodeBadRequest, "fails the checksum")
	}
	for _, route := range n.server.routes() {
		if !strings.Contains(route.path, "{address}") {
			continue
		}
		ask := func(spelling string) answer {
			return n.do(route.method, strings.NewReplacer("{address}", spelling, "{key}", "1-1", "{nonce}", "0").Replace(route.path), nil)
		}
		wantRefused(ask(mistyped(address)))
		if got, want := ask(keys.FormatAddress(address)), ask(address.String()); got.status != want.status || got.status == http.StatusBadRequest {
			t.Errorf("%s answers %d %s with the right checksum", route.path, got.status, got.body)
		}
	}
	for _, path := range []string{"/v1/unopened", "/v1/watchlists"} {
		wantRefused(n.do(http.MethodPost, path, []byte(`{"addresses":["`+mistyped(address)+`"]}`)))
		wantRefusal(t, n.do(http.MethodPost, path, []byte(`{"addresses":[],"asset":"EUR"}`)), http.StatusBadRequest, api.CodeBadRequest, `"asset"`)
	}
	n.stop() // or else a stream that is not refused would never end
	wantRefused(n.do(http.MethodGet, "/v1/events?account="+mistyped(address), nil))
}
