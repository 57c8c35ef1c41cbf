package server

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
)

func (r *restart) pollPath(v *validator) string {
	return remote.Holding{Len: v.log.Len(), Saved: v.log.Len(), Hash: v.log.Hash()}.SignedBy(r.ID, r.Key(v.number)).Path()
}

func (r *restart) pageAt(path string) (page remote.Page) {
	must.Pass(r.T, json.Unmarshal(r.get(path).Body.Bytes(), &page))
	return page
}

func (r *restart) wantMoves(reader *validator, want ...remote.Move) {
	r.Helper()
	time.Sleep(2 * time.Second)
	if got := r.pageAt(r.pollPath(reader) + "&moves=" + chain.Hash{1}.String()).Moves; got == nil || !slices.Equal(got.List, want) {
		r.Fatalf("the moves are %+v, want %+v", got, want)
	}
}

func TestTheAnchorPassesOnWhereAValidatorsActiveNodeIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, all := rescuable(t, 4)
		must.Get(r.register([]chain.Registration{r.Registration(0, all[0].log.SetAt(0).At(0).Stake, 0)}))
		r.keepPolling(time.Second, all...)
		first, reader, outsider := all[0], all[1], all[4]
		key, old := r.Key(0).Public(), r.pollPath(first)
		registered := first.log.AddressOf(key)

		r.get(old + "&address=" + registered)
		r.get(r.pollPath(outsider) + "&address=outsider.example:1")
		r.get("/v1/log?reader=" + key.String() + "&address=unsigned.example:1")
		r.wantMoves(reader)

		r.offer(first.log, 0)
		r.keepPolling(3*time.Second, all...)
		began := time.Now()
		r.get(r.pollPath(first) + "&address=" + registered)
		r.get(r.pollPath(first) + "&address=standby.example:1") // too soon after the last to be listed at once
		page := r.pageAt(r.pollPath(reader) + "&wait=5s&moves=" + chain.Hash{}.String())
		if page.Moves == nil || time.Since(began) > 3*time.Second {
			t.Fatalf("a waiting poll got %+v after %s", page.Moves, time.Since(began))
		}
		for _, asks := range []string{"", "&moves=" + page.Moves.Tag.String()} {
			if r.pageAt(r.pollPath(reader)+asks).Moves != nil {
				t.Errorf("a poll with %q was sent the list", asks)
			}
		}
		r.get(old + "&address=" + registered)
		r.wantMoves(reader, remote.Move{Key: key, Address: "standby.example:1"})

		r.get(r.pollPath(first) + "&address=" + registered)
		r.wantMoves(reader)

		if reply := r.get(r.pollPath(first) + "&address=nowhere"); reply.Code != http.StatusBadRequest {
			t.Errorf("an address with no port got %d", reply.Code)
		}
	})
}

func TestAHiddenValidatorsStandbyIsNotGivenAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, all := rescuable(t, 4)
		if address := all[0].log.AddressOf(r.Key(0).Public()); address != "" {
			t.Fatalf("the founder has registered %s", address)
		}
		r.get(r.pollPath(all[0]) + "&address=standby.example:1")
		r.wantMoves(all[1])
	})
}
