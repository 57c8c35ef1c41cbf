package server

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/remote"
)

func TestARegistrationIsCopiedOnceAQuorumHasItOnDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := begun(t, anchortest.New(4, 8, time.Hour))
		if code := r.callAs("t", http.MethodPost, "/v1/registrations", []chain.Registration{r.Registration(4, 1, 0), r.Registration(5, 1, 0)}); code != http.StatusOK {
			t.Fatal(code)
		}
		log := r.latest.Load().Log()
		poll := func(i int, saved, claimed uint64) {
			h := remote.Holding{Len: log.Len(), Saved: saved, Hash: log.Hash()}.SignedBy(r.ID, r.Key(i))
			h.Saved = claimed
			r.get(h.Path())
		}
		want := func(first, second bool) {
			t.Helper()
			for seq, want := range map[string]bool{"0": first, "1": second} {
				if got := r.get("/v1/registrations/" + seq).Body.String(); strings.Contains(got, `"copied":true`) != want {
					t.Fatalf("got %s", got)
				}
			}
		}
		all := log.Len()
		for _, i := range []int{0, 1, 4, outsider} {
			poll(i, all, all)
		}
		poll(2, all-2, all-2)
		poll(3, 0, all)
		want(false, false)
		poll(2, all-1, all-1)
		want(true, false)
		poll(3, all, all)
		want(true, true)
		poll(3, 0, 0) // it has lost its disk
		want(true, false)
	})
}
