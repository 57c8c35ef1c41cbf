package node

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
)

func TestASilentRequestForAHeadIsGivenUp(t *testing.T) {
	var silent atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if silent.Load() {
			<-r.Context().Done()
		}
		w.WriteHeader(http.StatusBadGateway)
	}))
	defer server.Close()
	r := &reader{anchor: remote.NewClient(server.URL, chain.Key{})}

	patience := time.Minute
	if _, err := r.head(t.Context(), chain.Hash{}, &patience); err == nil || patience != time.Minute {
		t.Fatalf("a prompt failure gave %v, and a patience of %s", err, patience)
	}
	silent.Store(true)
	patience = 20 * time.Millisecond
	if _, err := r.head(t.Context(), chain.Hash{}, &patience); !errors.Is(err, context.DeadlineExceeded) || patience != 40*time.Millisecond {
		t.Fatalf("silence gave %v, and a patience of %s", err, patience)
	}
}
