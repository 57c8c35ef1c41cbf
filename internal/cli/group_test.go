package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
)

func TestTheGroupsCheckFailsOnAWrongClock(t *testing.T) {
	for _, ahead := range []int{0, 15_000} {
		status := must.Get(json.Marshal(remote.Status{Group: &api.AnchorGroup{Leader: "a", Members: []api.AnchorMember{{Name: "a", Voting: true}}}}))
		anchor := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_, _ = w.Write(bytes.Replace(status, []byte(`"voting"`), fmt.Appendf(nil, `"clock_ahead_ms":%d,"voting"`, ahead), 1))
		}))
		if err := (&groupStatus{Anchor: anchor.URL, Check: true}).Run(t.Context()); (err != nil) != (ahead != 0) {
			t.Errorf("with a clock %d ms ahead: got %v", ahead, err)
		}
		anchor.Close()
	}
}

func TestTheGroupsCheckFailsOnARevokedToken(t *testing.T) {
	for _, revoked := range []bool{false, true} {
		status := remote.Status{TokenRevoked: revoked, Group: &api.AnchorGroup{Leader: "a", Members: []api.AnchorMember{{Name: "a", Voting: true}}}}
		anchor := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(status) }))
		if err := (&groupStatus{Anchor: anchor.URL, Check: true}).Run(t.Context()); (err != nil) != revoked {
			t.Errorf("revoked: %t; got %v", revoked, err)
		}
		anchor.Close()
	}
}
