package server_test

import (
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
)

// The leader's published log is slow to write, so its followers have each entry first.
func TestAReadOfTheLeaderLacksNothingThatAFollowerHasPublished(t *testing.T) {
	slow.Test(t)
	members := startGroupOn(t, anchortest.New(4, 8, time.Hour), disk.NewMemory(), disk.NewMemory(), disk.NewMemory())
	members[0].register(4)
	leader, others := leaderOf(members, "POST /v1/registrations")
	leader.dir.SetHook(func(disk.Op, string) error { time.Sleep(40 * time.Millisecond); return nil })
	for i, read := range []func() uint64{
		func() uint64 { return leader.status().Entries },
		func() uint64 { return uint64(len(must.Get(leader.client.AllEntries(t.Context())))) },
	} {
		had, posted := read(), make(chan error)
		go func() {
			_, err := leader.client.Register(t.Context(), leader.Registration(5+i, 100, 0), token)
			posted <- err
		}()
		others[0].eventually("published", func() bool { return others[0].entries() > had })
		if has := read(); has <= had {
			t.Errorf("read %d found %d entries, and a follower has more", i, has)
		}
		leader.must(<-posted)
	}
}

func (m *member) entries() uint64 {
	_, metrics := m.raw(http.MethodGet, "/metrics", "", "")
	return must.Get(strconv.ParseUint(regexp.MustCompile(`(?m)^kestrel_anchor_entries (\d+)$`).FindStringSubmatch(metrics)[1], 10, 64))
}
