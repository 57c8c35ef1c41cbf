package server_test

import (
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/server"
	"harbor.example/kestrel/internal/base/disk"
)

func TestASingleAnchorIsNotMovedToAProcessThatLacksItsLog(t *testing.T) {
	s := newSite(t, time.Hour)
	fresh := serveUnread(t, s.Chain, disk.NewMemory(), func(cfg *server.Config) { cfg.Group.Name = group.DefaultName })
	wantCode(t, s.client.AddMember(t.Context(), token, remote.Seat{Name: group.DefaultName, URL: fresh.url}), api.CodeBadRequest)
	s.must(s.client.AddMember(t.Context(), token, remote.Seat{Name: group.DefaultName, URL: s.url}))
}

func TestAnOldHomeThatWaitsAloneDoesNotSpeakForTheAnchor(t *testing.T) {
	s := newSite(t, time.Hour)
	old := serveUnread(t, s.Chain, disk.NewMemory(), func(cfg *server.Config) {
		cfg.Token, cfg.Alone, cfg.Group.Name = "an earlier token", false, "old"
		cfg.Group.Roster.Seats = []group.Seat{{Name: "old", Votes: true}}
	})
	both := remote.NewClient(old.url+","+s.url, chain.Key{})
	defer both.Close()
	for range 2 {
		if g, err := both.Group(t.Context()); err != nil || g.SeenBy == "old" {
			t.Errorf("got %+v, %v", g, err)
		}
		s.must(both.SetFaults(t.Context(), token, remote.Faults{}))
		both.PassOver()
	}
}
