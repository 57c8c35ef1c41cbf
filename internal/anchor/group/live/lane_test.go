package live_test

import (
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

// A relay stands for a member's name in the DNS, and for the network that leads there.
type relay struct {
	url string
	// way is what each new connection takes.
	way atomic.Pointer[way]
}

type way struct {
	to          *member
	taken, dead atomic.Bool
}

// A lossyWriter drops in silence what is sent along a dead way.
type lossyWriter struct {
	io.Writer
	*way
}

func (w lossyWriter) Write(data []byte) (int, error) {
	if w.dead.Load() {
		return len(data), nil
	}
	return w.Writer.Write(data)
}

func newRelay(t *testing.T) *relay {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	r := &relay{url: "http://" + listener.Addr().String()}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go r.way.Load().carry(t.Context(), conn)
		}
	}()
	return r
}

func (w *way) carry(ctx context.Context, from net.Conn) {
	defer from.Close()
	if w == nil {
		return
	}
	to, err := net.Dial("tcp", strings.TrimPrefix(w.to.url, "http://"))
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { to.Close() })
	w.taken.Store(true)
	go func() { _, _ = io.Copy(lossyWriter{to, w}, from) }()
	_, _ = io.Copy(from, to)
}

func startBehindRelays(t *testing.T) (members []*member, relays []*relay) {
	key, roster := keys.Generate(), group.Roster{Version: 1}
	for i := range 3 {
		relays = append(relays, newRelay(t))
		roster.Seats = append(roster.Seats, group.Seat{Name: group.NameOf(i), URL: relays[i].url, Votes: true})
	}
	for _, seat := range roster.Seats {
		members = append(members, start(t, seat.Name, roster, key))
	}
	return members, relays
}

// commitEverywhere needs both lanes, since the command is long.
func commitEverywhere(t *testing.T, members []*member, word string) {
	t.Helper()
	proposedIn := map[*member]group.Turn{}
	await(t, "commit of "+word, func() bool {
		for _, m := range members {
			if turn := m.turn(); turn != proposedIn[m] {
				proposedIn[m] = turn
				m.Propose(turn, []byte(strings.Repeat(word, 10_000)))
			}
		}
		return !slices.ContainsFunc(members, func(m *member) bool { return !m.holds(word) })
	})
}

func TestLinksThatFallSilentAreReplaced(t *testing.T) {
	t.Parallel()
	members, relays := startBehindRelays(t)
	for i, r := range relays {
		r.way.Store(&way{to: members[i]})
	}
	commitEverywhere(t, members, "before")
	for i, r := range relays {
		r.way.Swap(&way{to: members[i]}).dead.Store(true)
	}
	commitEverywhere(t, members, "after")
}

func TestALinkToTheWrongMemberIsNotKept(t *testing.T) {
	t.Parallel()
	members, relays := startBehindRelays(t)
	for i, to := range []int{0, 2, 1} {
		relays[i].way.Store(&way{to: members[to]})
	}
	await(t, "wrong link", func() bool { return relays[1].way.Load().taken.Load() && relays[2].way.Load().taken.Load() })
	if _, err := members[0].Dial(t.Context(), "anchor-2", relays[1].url); err == nil || !strings.Contains(err.Error(), "is anchor-3, not anchor-2") {
		t.Errorf("a call for anchor-2 got %v", err)
	}
	for i, r := range relays {
		r.way.Store(&way{to: members[i]})
	}
	commitEverywhere(t, members, "after")
}

// Only the small lane brings echoes, so its new link ends the doubt while the other is still on probation.
func TestAYoungBulkLinkIsReplacedWithTheSmallOne(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	members, relays := startBehindRelays(t)
	for i, r := range relays {
		r.way.Store(&way{to: members[i]})
	}
	leader := -1
	await(t, "leader", func() bool {
		leader = slices.IndexFunc(members, func(m *member) bool { return m.turn() != 0 })
		return leader >= 0
	})
	lagging := (leader + 1) % len(members)
	cut := func() { relays[lagging].way.Swap(&way{to: members[lagging]}).dead.Store(true) }
	time.Sleep(2 * time.Second) // the small links pass their probation
	cut()
	time.Sleep(time.Second)
	members[leader].Propose(members[leader].turn(), []byte(strings.Repeat("opens the bulk link", 10_000)))
	time.Sleep(200 * time.Millisecond)
	cut()
	commitEverywhere(t, members, "after")
}
