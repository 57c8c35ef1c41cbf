package remote

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/dial"
	"harbor.example/kestrel/internal/base/wait"
)

// The anchor holds some answers on purpose, so a late one shows nothing. A member counts as silent
// only when another overtakes it at a probe, which a slow link of the caller's own does not bring about.
const (
	// quietFor is how long a member with an open call may say nothing before it is probed.
	quietFor = 500 * time.Millisecond
	// probeLead is its head start on the others.
	probeLead    = 400 * time.Millisecond
	probeTimeout = 5 * time.Second
	// seekEvery bounds the probes of a client that can't reach the leader.
	seekEvery = 2 * time.Second
)

// RoleHeader gives a member's role in the group, on its answer to a probe and on each that it has forwarded.
const RoleHeader = "Kestrel-Role"

// A member is one URL of the anchor.
type member struct {
	url   string
	heard atomic.Pointer[time.Time]
	shown atomic.Pointer[showing]
	// overtaken is given when it loses a race of probes, or another member is elected.
	overtaken signal
	// elected is given when its line says that it has come to lead.
	elected signal
	// lined says that its line is open, and spoke is given with each frame of that, and at its end.
	lined atomic.Bool
	spoke signal
}

// A signal is given by closing its channel, which is then replaced.
type signal struct{ atomic.Pointer[chan struct{}] }

func (s *signal) next() <-chan struct{} { return *s.Load() }

func (s *signal) give() {
	if given := s.Swap(new(make(chan struct{}))); given != nil {
		close(*given)
	}
}

func (m *member) hear() { m.heard.Store(new(time.Now())) }

func (m *member) noteLine(open bool) {
	m.lined.Store(open)
	m.spoke.give()
}

// members are the URLs that a client was given. Calls start at the leader, or else at the one that last answered.
type members struct {
	all     []*member
	current atomic.Pointer[member]
	http    *http.Client
	// shareURLs says that the group has more members than the client has URLs.
	shareURLs atomic.Bool
	probing   singleflight.Group
	seeking   rate.Sometimes

	// The client's lines say which member leads, or that those in reach know none, and whether one sends it new entries.
	leader                 atomic.Pointer[member]
	electing, sendsEntries atomic.Bool
}

func newMembers(list string) *members {
	g := &members{http: dial.HTTP(), seeking: rate.Sometimes{Interval: seekEvery}}
	for _, url := range api.SplitURLs(list) {
		m := &member{url: strings.TrimRight(url, "/")}
		m.hear()
		m.overtaken.give()
		m.elected.give()
		m.spoke.give()
		g.all = append(g.all, m)
	}
	g.current.Store(g.all[0])
	return g
}

func (g *members) after(m *member) *member { return g.all[(slices.Index(g.all, m)+1)%len(g.all)] }

func (g *members) passOver(m *member) { g.current.CompareAndSwap(m, g.after(m)) }

// follow takes open calls, and later ones, to a member that has just been elected.
func (g *members) follow(leader *member) {
	g.current.Store(leader)
	leader.elected.give()
	for _, m := range g.all {
		if m != leader {
			m.overtaken.give()
		}
	}
}

// awaitSilence reports that another member answers while m does not, unless ctx ends first. Calls that wait together
// share their probes, and all learn of one that m has lost.
func (g *members) awaitSilence(ctx context.Context, m *member) bool {
	overtaken := m.overtaken.next()
	var probed <-chan singleflight.Result
	for due := time.After(quietFor); ; {
		select {
		case <-ctx.Done():
			return false
		case <-overtaken:
			return true
		case pause := <-probed:
			due = time.After(pause.Val.(time.Duration))
		case <-due:
			probed = g.probing.DoChan(m.url, func() (any, error) { return g.probeIfQuiet(m), nil })
		}
	}
}

// probeIfQuiet returns when to call it again.
func (g *members) probeIfQuiet(m *member) time.Duration {
	if left := quietFor - time.Since(*m.heard.Load()); left > 0 {
		return left
	}
	if first := g.firstToAnswer(m); first != nil && first != m {
		g.current.CompareAndSwap(m, first)
		m.overtaken.give()
	}
	return quietFor
}

// firstToAnswer returns nil if no member answers.
func (g *members) firstToAnswer(favoured *member) *member {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	answered, began := make(chan *member, len(g.all)), time.Now()
	for _, m := range g.all {
		go func() {
			if (m == favoured || wait.For(ctx, probeLead) == nil) && g.answers(ctx, m, began) {
				answered <- m
			}
		}()
	}
	select {
	case m := <-answered:
		return m
	case <-ctx.Done():
		return nil
	}
}

// answers goes by a member's line while that is open. Otherwise all validators would probe one that is overloaded, and keep it so.
func (g *members) answers(ctx context.Context, m *member, since time.Time) bool {
	for spoke := m.spoke.next(); m.lined.Load(); spoke = m.spoke.next() {
		if !m.heard.Load().Before(since) {
			return true
		}
		select {
		case <-spoke:
		case <-ctx.Done():
			return false
		}
	}
	return g.probe(ctx, m) != nil
}

// seekLeader moves later calls from a member that forwards them to the leader, if that answers at one of the client's URLs.
func (g *members) seekLeader(follower *member) {
	g.seeking.Do(func() {
		for m := g.after(follower); m != follower; m = g.after(m) {
			go func() {
				ctx, cancel := context.WithTimeout(context.Background(), seekEvery)
				defer cancel()
				if g.probe(ctx, m).Get(RoleHeader) == "leader" {
					g.current.CompareAndSwap(follower, m)
				}
			}()
		}
	})
}

// probe returns the header of any answer but a gateway's word that it can't reach the member, and otherwise nil.
func (g *members) probe(ctx context.Context, m *member) http.Header {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, m.url+"/healthz", nil)
	if err != nil {
		return nil
	}
	answer, err := exchange(g.http.Do, request, func() {})
	if err != nil || answer.status >= http.StatusInternalServerError {
		return nil
	}
	m.hear()
	return answer.header
}
