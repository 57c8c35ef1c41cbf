package server_test

import (
	"crypto/sha256"
	"encoding/json"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
)

// listOfOnly is what the home of a removed member can sign, until the anchor's key is replaced.
func listOfOnly(c *anchortest.Chain, name string) string {
	roster := group.Roster{Version: uint64(time.Now().Add(24 * time.Hour).UnixMilli()), Seats: []group.Seat{{Name: name, Votes: true}}}
	return string(must.Get(json.Marshal(struct {
		group.Roster
		Key       chain.Key       `json:"key"`
		Signature chain.Signature `json:"signature"`
	}{roster, c.Anchor.Public(), c.Anchor.Sign(chain.Digest("kestrel/members/v1", []chain.Hash{c.ID, sha256.Sum256(must.Get(json.Marshal(roster)))}))})))
}

func TestAMemberThatHasRunWithItsGroupTakesNoListFromOutside(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	members := startGroupOn(t, anchortest.New(4, 8, time.Hour), disk.NewMemory(), disk.NewMemory())
	m, list := members[0], listOfOnly(members[0].Chain, "stolen")
	takes := func() bool {
		m.raw(http.MethodPost, remote.RosterPath, "", list)
		_, status := m.raw(http.MethodGet, "/v1/status", "", "")
		return strings.Contains(status, "stolen")
	}
	m.must(members[1].stop())
	for began := time.Now(); time.Since(began) < 9*time.Second; time.Sleep(50 * time.Millisecond) {
		if takes() {
			t.Fatal("it took the list while the other member was down")
		}
	}

	// A process that never hears its group may be a backup's, but it waits first.
	m.must(m.stop())
	began := time.Now()
	m.startOn(must.Get(net.Listen("tcp", strings.TrimPrefix(m.url, "http://"))), m.dir)
	if m.eventually("took the list", takes); time.Since(began) < 5*time.Second {
		t.Errorf("it took the list %s after its start, before it could hear its group", time.Since(began))
	}
}
