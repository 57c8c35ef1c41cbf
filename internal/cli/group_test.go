package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/keys"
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

func TestTheGroupsCheckPassesOnlyAGapThatAllMembersHave(t *testing.T) {
	for gap, differs := range map[uint64]bool{9: false, 0: true} {
		if logsDiffer(&api.AnchorGroup{Members: []api.AnchorMember{{LostBefore: gap}, {LostBefore: 9}}}) != differs {
			t.Errorf("beside a gap before entry 9, one before entry %d differs: %t", gap, !differs)
		}
	}
}

// The member has just stopped, and the leader's last word of it counts a little longer.
func TestTheGroupsCheckTakesNoWordFromBeforeItBegan(t *testing.T) {
	var calls atomic.Int64
	anchor := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		status := remote.Status{HeardMS: 60_000, Group: &api.AnchorGroup{Leader: "a", Members: []api.AnchorMember{{Name: "a", Voting: true}, {Name: "b", Voting: true}}}}
		if calls.Add(1) > 2 {
			status.HeardMS, status.Group.Members[1].Voting = 0, false
		}
		_ = json.NewEncoder(w).Encode(status)
	}))
	defer anchor.Close()
	if err := (&groupStatus{Anchor: anchor.URL, Check: true}).Run(t.Context()); err == nil {
		t.Error("the group passed for whole")
	}
}

func TestAHomesCommandsGoByItsAnchorKey(t *testing.T) {
	client := reachAnchorOf(t.Context(), home.AnchorLink{URL: "http://anchor.invalid", Key: &chain.Key{2}})
	defer client.Close()
	if !client.Retired.Outdate(anchor.Keys{First: chain.Key{1}}) {
		t.Error("a key from before the published one is believed")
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

func TestAReformOutranksAListThatAFastClockDated(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "net")
	if Main([]string{"testnet", "--dir", dir, "--hosts", "a.example", "--per-host", "4", "--wallets", "2"}) != 0 {
		t.Fatal("could not make the homes")
	}
	h, ahead := must.Get(home.LoadAnchor(filepath.Join(dir, "anchor"))), group.Alone().Renewed(time.Now().Add(time.Hour))
	log := must.Get(authority.Open(h.Genesis, h.Key, keys.Verifier{}, must.Get(disk.OS(h.Path(home.DataDir))), chain.TimeOf(time.Now())))
	must.Pass(t, log.Apply(log.Draft(chain.Time(ahead.Version), anchor.Entry{Fact: &anchor.Fact{Kind: group.RosterKind, Body: must.Get(json.Marshal(ahead))}})))
	must.Pass(t, log.Close())
	must.Pass(t, (&groupReform{Home: h.Dir, Members: []seatArgument{{Name: group.DefaultName, URL: "http://b.example:1"}}}).Run())
	if _, roster := must.Get(home.LoadAnchor(h.Dir)).Config.Seat(); roster.Version <= ahead.Version {
		t.Error("the member would ignore the new list")
	}
}
