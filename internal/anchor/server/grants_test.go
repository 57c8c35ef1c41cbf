package server

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/service"
)

func TestNoGrantRefusesDuringARollCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := begun(t, anchortest.New(4, 8, time.Hour))
		if code := r.callAs("t", http.MethodPost, "/v1/tokens", remote.Grant{Key: r.Key(4).Public(), MaxStake: 1}); code != http.StatusOK {
			t.Fatalf("the grant got %d", code)
		}
		r.stop()
		r.launch()
		if _, err := r.registerGranted(t.Context(), []chain.Registration{r.Registration(4, 2, 0)}); !service.HasCode(err, api.CodeNotReady) {
			t.Errorf("got %v", err)
		}
	})
}
