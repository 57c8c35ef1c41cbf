package httpapi

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

func inBinary(payments ...chain.Payment) (body []byte) {
	for _, p := range payments {
		body = p.Append(body)
	}
	return body
}

func (n *testNode) postAs(contentType string, body []byte) *httptest.ResponseRecorder {
	request, recorder := httptest.NewRequest(http.MethodPost, "/v1/payments", bytes.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Content-Type", contentType)
	n.mux.ServeHTTP(recorder, request)
	return recorder
}

func TestABinaryBodyGetsTheOutcomesThatJSONDoes(t *testing.T) {
	n := newTestNode(t)
	committed, forged := n.Pay(1, 0, 1, 0), n.Pay(0, 1, 5, 1)
	forged.Amount++
	n.Commit(committed)
	payments := []chain.Payment{forged, n.Pay(0, 1, 5, 0), committed, n.Pay(2, 1, 5, 1<<40), forged, committed}
	body := n.postAs("Application/vnd.kestrel.payments; v=1", inBinary(payments...)).Body.Bytes()
	var answer api.BulkAnswer
	var generic any
	if json.Unmarshal(body, &answer) != nil || json.Unmarshal(body, &generic) != nil || len(answer.Refused) != 2 || len(answer.Known) != 2 || n.pooled() != 1 {
		t.Fatalf("got %s, with %d in the pool", body, n.pooled())
	}
	if err := spec().Components.Schemas["BulkAnswer"].Value.VisitJSON(generic); err != nil {
		t.Error(err)
	}
	got := must.Get(answer.Outcomes(len(payments)))
	got[1].ID = payments[1].ID(n.ChainID)
	if got, want := must.Get(json.Marshal(got)), must.Get(json.Marshal(decode[[]api.Outcome](t, n.post(payments)))); !bytes.Equal(got, want) {
		t.Errorf("got  %s\nwant %s", got, want)
	}
	for size, status := range map[int]int{0: 200, 159: 400, 161: 400, (api.MaxBulkPayments + 1) * chain.PaymentSize: 413} {
		if got := n.postAs(api.BulkType, make([]byte, size)); got.Code != status {
			t.Errorf("%d bytes gave %d %s", size, got.Code, got.Body)
		}
	}
	for _, bad := range []api.BulkAnswer{{Payments: 2}, {Payments: 1, Refused: []api.BulkRefusal{{Places: []int{0}}}},
		{Payments: 1, Known: []api.BulkReceipt{{Place: 1, Receipt: answer.Known[0].Receipt}}}} {
		if _, err := bad.Outcomes(1); err == nil {
			t.Errorf("%+v passed for the answer to one payment", bad)
		}
	}
}

func TestAListingHasTheResultsInARangeOfReferences(t *testing.T) {
	n := newTestNode(t)
	var payments []chain.Payment
	for i, reference := range []uint64{7, 1<<64 - 1, 5, 0, 6} {
		p := n.Pay(0, 1, 1, uint64(i))
		if p.Reference = reference; reference == 5 {
			p.Amount = 1 << 63
		}
		p.Sign(n.ChainID, n.Wallets[0])
		payments = append(payments, p)
	}
	batch := n.Commit(payments...)
	path := "/v1/batches/" + batch.Header.ID().String() + "/listing"
	for _, recent := range []bool{true, false} {
		if held := n.History.RecentListing(batch.Header.ID()) != nil; held != recent {
			t.Fatalf("the listing is held: %t", held)
		}
		for query, places := range map[string][]int{"": {0, 1, 2, 3, 4}, "?from_reference=5&to_reference=6": {2, 4}, "?from_reference=7": {0, 1}, "?from_reference=1&to_reference=4": nil} {
			want := slices.Clone(batch.Header.Parent[:])
			for _, i := range places {
				id, paid := payments[i].ID(n.ChainID), map[bool]byte{true: 1}[i != 2]
				want = append(slices.Concat(want, inBinary(payments[i])[88:96], id[:15]), paid)
			}
			if got := n.do(http.MethodGet, path+query, nil); !bytes.Equal(got.body, want) {
				t.Errorf("%q gave %x, want %x", query, got.body, want)
			}
		}
		for range 4 {
			next, _ := n.Store.HeadNonce(n.Wallets[1].Public())
			n.Commit(n.Pay(1, 0, 1, next))
		}
	}
	wantRefusal(t, n.do(http.MethodGet, path+"?to_reference=-1", nil), 400, api.CodeBadRequest, "to_reference must be")
	wantRefusal(t, n.do(http.MethodGet, path+"?from_reference=2&to_reference=1", nil), 400, api.CodeBadRequest, "above")
}
