package server

import (
	"encoding/json"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/base/must"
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

// showAll has validators save the anchor's log as it is now.
func (r *restart) showAll(validators ...int) {
	r.held = r.latest.Load().Log()
	for _, i := range validators {
		r.show(i)
	}
}

func TestAGrantIsCopiedOnlyOnceAQuorumHasItAndTheLastStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := begun(t, anchortest.New(4, 8, time.Hour))
		wantCopied := func(want bool, when string) {
			grant := remote.Grant{Key: r.Key(4).Public(), MaxStake: 200}
			var granted remote.Granted
			must.Pass(t, json.Unmarshal(r.send(t.Context(), http.MethodPost, "/v1/tokens", remote.JSONType, must.Get(json.Marshal(grant))).Body.Bytes(), &granted))
			if granted.Token == "" || granted.Copied != want {
				t.Fatalf("%s: got %+v", when, granted)
			}
		}
		r.showAll(0, 1, 2, 3)
		wantCopied(false, "at first")
		r.showAll(0, 1)
		wantCopied(false, "with half of the stake")
		r.showAll(2)
		wantCopied(true, "with a quorum")

		// This start may be a restore that has lost a larger grant.
		r.stop()
		r.launch()
		for i := range 4 {
			r.show(i)
		}
		r.signsAfter(authority.RollCallTime, true)
		wantCopied(false, "after a start")
		r.showAll(0, 1, 2)
		wantCopied(true, "with a quorum again")
	})
}
