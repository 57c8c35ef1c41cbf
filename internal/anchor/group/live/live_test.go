package live_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/group/live"
	"harbor.example/kestrel/internal/anchor/keyring"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

// A tape is a Machine whose log is its commands, end to end, and whose state is their length.
type tape struct {
	mu    sync.Mutex
	port  group.Port
	bytes []byte
	at    int
	turn  group.Turn
}

func (t *tape) with(do func()) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	do()
	return nil
}

func number(text []byte) int { return must.Get(strconv.Atoi(string(text))) }

func (t *tape) State() []byte                        { return []byte(strconv.Itoa(t.at)) }
func (t *tape) Restore(state []byte) error           { return t.with(func() { t.at = number(state) }) }
func (t *tape) Begin(group.ID, [][]byte) error       { return nil }
func (t *tape) Seat(r group.Roster) error            { t.port.Copied(r.Version); return nil }
func (t *tape) Lead(turn group.Turn) error           { return t.with(func() { t.turn = turn }) }
func (t *tape) Follow() error                        { return t.Lead(0) }
func (t *tape) Confirm(uint64) error                 { return nil }
func (t *tape) Length() uint64                       { return uint64(len(t.bytes)) }
func (t *tape) WantGap() []byte                      { return nil }
func (t *tape) FillGap([]byte) error                 { return nil }
func (t *tape) Supply(request []byte, _ bool) []byte { return slices.Clone(t.bytes[number(request):]) }
func (t *tape) Take(_, piece []byte) error {
	return t.with(func() { t.bytes = append(t.bytes, piece...) })
}

func (t *tape) Apply(command []byte) error {
	return t.with(func() { t.bytes, t.at = append(t.bytes[:t.at], command...), t.at+len(command) })
}

func (t *tape) Want(state []byte) []byte {
	if number(state) <= len(t.bytes) {
		return nil
	}
	return []byte(strconv.Itoa(len(t.bytes)))
}

type member struct {
	*live.Runner
	tape *tape
	dir  *disk.Memory
	url  string
	ring *keyring.Ring
	// door takes its new connections.
	door net.Listener
	// ended gives what Run returned, once.
	ended chan error
}

func start(t *testing.T, name string, roster group.Roster, key chain.Signer, change ...func(*group.Config)) *member {
	m := &member{tape: &tape{}, dir: disk.NewMemory(), ring: keyring.New(key)}
	cfg := group.Config{Name: name, Roster: roster, Dir: m.dir}
	for _, f := range change {
		f(&cfg)
	}
	m.Runner = must.Get(live.Open(cfg, m.ring, m.tape))
	m.tape.port = m.Runner
	server := httptest.NewServer(m.Runner)
	m.url, m.door = server.URL, server.Listener
	m.ended = make(chan error, 1)
	go func() { m.ended <- m.Run(t.Context()); close(m.ended) }()
	t.Cleanup(func() {
		must.Pass(t, <-m.ended)
		server.Close()
	})
	return m
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for end := time.Now().Add(30 * time.Second); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("no %s", what)
		}
	}
}

func (m *member) turn() (turn group.Turn) {
	_ = m.tape.with(func() { turn = m.tape.turn })
	return turn
}

func (m *member) holds(text string) (holds bool) {
	_ = m.tape.with(func() { holds = strings.Contains(string(m.tape.bytes), text) })
	return holds
}

func TestOneGrowsToThreeWhichOutliveAHungDisk(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	key := keys.Generate()
	first := start(t, group.DefaultName, group.Alone(), key)
	await(t, "leader", func() bool { return first.turn() != 0 })
	long := strings.Repeat("before ", 20_000)
	first.Propose(first.turn(), []byte(long))
	members := []*member{first, start(t, "anchor-2", group.Roster{}, key), start(t, "anchor-3", group.Roster{}, key)}
	for _, m := range members {
		await(t, "seat", func() bool {
			return slices.ContainsFunc(members, func(leader *member) bool { return leader.Add(t.Context(), m.Status().Name, m.url) == nil })
		})
		await(t, "vote", func() bool { return m.Status().Waiting == "" && m.holds(long) })
	}

	await(t, "leader", func() bool { return slices.ContainsFunc(members, func(m *member) bool { return m.turn() != 0 }) })
	i := slices.IndexFunc(members, func(m *member) bool { return m.turn() != 0 })
	sick, well := members[i], slices.Concat(members[:i], members[i+1:])
	changed := sick.Changed()
	sick.dir.SetHook(func(disk.Op, string) error {
		<-t.Context().Done()
		return nil
	})
	sick.Propose(sick.turn(), []byte("hang "))
	await(t, "commit by the others", func() bool {
		for _, m := range well {
			m.Propose(m.turn(), []byte("after "))
		}
		return well[0].holds("after ") && well[1].holds("after ")
	})
	<-changed
}

func TestOnlyHoldersOfTheKeyLink(t *testing.T) {
	t.Parallel()
	key := keys.Generate()
	m, other, outsider := start(t, "a", group.Roster{}, key), start(t, "b", group.Roster{}, key), start(t, "b", group.Roster{}, keys.Generate())
	calls := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "forwarded") })}
	go calls.Serve(m.Forwarded()) //nolint:errcheck // it ends with the member
	defer calls.Close()

	client := &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return other.Dial(ctx, m.Status().Name, m.url)
	}}}
	response, err := client.Get(m.url)
	must.Pass(t, err)
	defer response.Body.Close()
	if body := must.Get(io.ReadAll(response.Body)); string(body) != "forwarded" {
		t.Errorf("a member's call got %q", body)
	}
	if _, err := outsider.Dial(t.Context(), m.Status().Name, m.url); err == nil || !strings.Contains(err.Error(), "another key") {
		t.Errorf("another key's link: %v", err)
	}

	// The header can be read on the wire, so it must not be enough.
	header := make(chan http.Header, 1)
	tap := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { header <- r.Header }))
	defer tap.Close()
	if _, err := other.Dial(t.Context(), "a", tap.URL); err == nil {
		t.Error("a plain server passed for a member")
	}
	request := must.Get(http.NewRequest(http.MethodGet, m.url+live.Path, nil))
	request.Header = <-header
	conn := must.Get(net.Dial("tcp", request.URL.Host))
	defer conn.Close()
	must.Pass(t, request.Write(conn))
	must.Get(conn.Read(make([]byte, 1024)))
	if _, err := tls.Client(conn, &tls.Config{InsecureSkipVerify: true}).Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "certificate required") {
		t.Errorf("a link with no certificate: %v", err)
	}
}
