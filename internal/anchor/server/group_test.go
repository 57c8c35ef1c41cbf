package server_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/server"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

// A member is one of three on loopback ports. They sign alone, since no validator runs.
type member struct {
	*site
	cfg server.Config
	dir *disk.Memory
}

func startGroup(t *testing.T) []*member {
	return startGroupOn(t, anchortest.New(4, 8, time.Hour), disk.NewMemory(), disk.NewMemory(), disk.NewMemory())
}

func startGroupOn(t *testing.T, c *anchortest.Chain, dirs ...*disk.Memory) []*member {
	members := launchGroup(t, c, func(*server.Config) {}, dirs...)
	for _, m := range members {
		m.awaitReady()
	}
	return members
}

func launchGroup(t *testing.T, c *anchortest.Chain, shape func(*server.Config), dirs ...*disk.Memory) (members []*member) {
	roster := group.Roster{Version: 1}
	var listeners []net.Listener
	for i := range dirs {
		listeners = append(listeners, must.Get(net.Listen("tcp", "127.0.0.1:0")))
		roster.Seats = append(roster.Seats, group.Seat{Name: fmt.Sprintf("anchor-%d", i+1), URL: "http://" + listeners[i].Addr().String(), Votes: true})
	}
	for i, seat := range roster.Seats {
		m := &member{site: &site{TB: t, Chain: c, log: anchor.NewLog(c.Genesis), url: seat.URL}}
		m.cfg = server.Config{
			Genesis: c.Genesis, Key: c.Anchor, Token: token, Alone: true, Log: slog.New(slog.DiscardHandler),
			Group: group.Config{Name: seat.Name, Roster: roster, Keep: 4},
		}
		shape(&m.cfg)
		m.client = m.reader(chain.Key{})
		m.startOn(listeners[i], dirs[i])
		members = append(members, m)
	}
	return members
}

func (m *member) startOn(listener net.Listener, dir *disk.Memory) {
	m.dir = dir
	cfg := m.cfg
	cfg.Dir, cfg.Group.Dir = m.dir, disk.NewMemory()
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- server.Serve(ctx, listener, cfg) }()
	stop := sync.OnceValue(func() error { cancel(); return <-result })
	m.stop = stop
	m.Cleanup(func() { m.must(stop()) })
}

func (m *member) eventually(what string, holds func() bool) {
	m.Helper()
	for began := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			_, ready := m.raw(http.MethodGet, "/readyz", "", "")
			m.Fatalf("%s: never %s; it says %s", m.cfg.Group.Name, what, ready)
		}
	}
}

func (m *member) awaitReady() {
	m.Helper()
	m.eventually("ready", func() bool {
		code, answer := m.raw(http.MethodGet, "/readyz", "", "")
		return code == http.StatusOK && !strings.Contains(answer, "waiting")
	})
}

func (m *member) hasMetric(line string) bool {
	_, metrics := m.raw(http.MethodGet, "/metrics", "", "")
	return strings.Contains(metrics, line)
}

// leaderOf finds the member that has answered a call itself.
func leaderOf(members []*member, route string) (leader *member, others []*member) {
	i := slices.IndexFunc(members, func(m *member) bool { return m.hasMetric(`code="ok",route="` + route + `"`) })
	return members[i], slices.Delete(slices.Clone(members), i, i+1)
}

func TestAnyMemberTakesAnyCallThroughTheLossOfTheLeader(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for real elections")
	}
	t.Parallel()
	members := startGroup(t)
	for i, m := range members {
		if posted := m.register(4 + i); posted.Seq != uint64(i) {
			t.Fatalf("got %+v", posted)
		}
		m.must(m.client.Prove(t.Context(), m.next(2)))
		m.sync()
		head := must.Get(m.client.Head(t.Context(), chain.Hash{1}))
		if m.must(m.log.Agrees(head)); m.log.Checkpoint().Height != chain.Height(2*i+2) {
			t.Fatalf("the checkpoint is at %d", m.log.Checkpoint().Height)
		}
	}
	members[0].setFaults(remote.Faults{HoldProofs: true})
	leader, others := leaderOf(members, "PUT /v1/faults")
	leader.must(leader.stop())

	first := others[0]
	wantCode(t, first.client.Prove(t.Context(), first.next(1)), api.CodeProofsHeld)
	if first.register(7); len(first.log.Lineage()) != 1 {
		t.Error("the change of leader brought a roll call")
	}

	leader.cfg.Alone = false
	leader.startOn(must.Get(net.Listen("tcp", strings.TrimPrefix(leader.url, "http://"))), disk.NewMemory())
	leader.awaitReady()
	first.must(first.stop())
	leader.register(8)
	if leader.sync(); leader.log.Registrations() != 5 {
		t.Errorf("the log has %d registrations", leader.log.Registrations())
	}
	leader.eventually("held the whole log", func() bool { return leader.hasMetric(fmt.Sprintf("kestrel_anchor_entries %d\n", leader.log.Len())) })
}

func TestALeaderWhoseDiskHangsSaysSoAndIsReplaced(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for real elections")
	}
	t.Parallel()
	members := startGroup(t)
	members[0].register(4)
	leader, others := leaderOf(members, "POST /v1/registrations")
	release := make(chan struct{})
	resume := sync.OnceFunc(func() { close(release) })
	defer resume()
	leader.dir.SetHook(func(disk.Op, string) error { <-release; return nil })

	others[0].register(5)
	leader.eventually("unready for its disk", func() bool {
		code, why := leader.raw(http.MethodGet, "/readyz", "", "")
		return code == http.StatusServiceUnavailable && strings.Contains(why, "disk")
	})
	if code, _ := leader.raw(http.MethodGet, "/healthz", "", ""); code != http.StatusOK || !leader.hasMetric("kestrel_anchor_ready 0") {
		t.Errorf("/healthz gives %d, or the metrics say that it is ready", code)
	}
	resume()
	leader.awaitReady()
	if posted := leader.register(6); posted.Seq != 2 {
		t.Errorf("got %+v", posted)
	}
}

func TestAClientMovesFromAMemberThatForwardsToTheLeader(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for real elections")
	}
	t.Parallel()
	members := startGroup(t)
	members[0].register(4)
	leader, others := leaderOf(members, "POST /v1/registrations")
	var forwarded atomic.Bool
	var urls []string
	for _, m := range append(others, leader) {
		proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(m.url)))
		proxy.ModifyResponse = func(answer *http.Response) error {
			if answer.Request.URL.Path == "/v1/head" {
				forwarded.Store(answer.Header.Get(remote.RoleHeader) != "")
			}
			return nil
		}
		front := httptest.NewServer(proxy)
		defer front.Close()
		urls = append(urls, front.URL)
	}
	ask := func(c *remote.Client) bool {
		_, err := c.Head(t.Context(), chain.Hash{1})
		return err == nil
	}
	stays, moves := remote.NewClient(urls[0], chain.Key{}), remote.NewClient(strings.Join(urls, ","), chain.Key{})
	defer stays.Close()
	defer moves.Close()
	leader.eventually("called directly", func() bool { return ask(moves) && !forwarded.Load() })
	leader.eventually("reached through the only URL", func() bool {
		return ask(stays) && (forwarded.Load() || others[0].hasMetric("kestrel_anchor_leader 1"))
	})
}

func TestTheStatusSaysHowOldItsWordOfAStoppedMemberIs(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for real elections")
	}
	t.Parallel()
	members := startGroup(t)
	members[0].register(4)
	leader, others := leaderOf(members, "POST /v1/registrations")
	others[0].must(others[0].stop())
	leader.eventually("showed an old word of the stopped member, or none", func() bool {
		status := leader.status()
		if status.Group.Voting() == 3 && status.HeardMS == 0 {
			t.Fatal("its word of three members has no age")
		}
		return status.Group.Voting() < 3 || status.HeardMS > 500
	})
}
