package load

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"harbor.example/kestrel/chain"
)

func TestOnlyTheNodeThatSaidFinalAnswersForAProofThatIsNotAnchored(t *testing.T) {
	behind := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "{}") }))
	defer behind.Close()
	stopped := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	defer stopped.Close()
	r := &run{client: NewClient(), roster: newRoster([]string{behind.URL}, false)}
	defer r.client.Close()
	if r.fetchProof(t.Context(), stopped.URL, chain.Hash{1}) != nil {
		t.Error("a node is blamed for another's proof")
	}
	if r.fetchProof(t.Context(), behind.URL, chain.Hash{1}) == nil {
		t.Error("a node's own proof is not held against it")
	}
}
