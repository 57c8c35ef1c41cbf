package remote

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/wait"
)

type fault int

const (
	sound fault = iota
	killed
	frozen
	leaderless
	garbled
	// stuck answers its probe and nothing else.
	stuck
	// locked has another list of API keys.
	locked
)

// A toyGroup is members named by one letter each, behind a link with a round trip.
type toyGroup struct {
	roundTrip, hold time.Duration
	refusal         *api.Error

	mu            sync.Mutex
	faults        map[string]fault
	calls, probes map[string]int
}

func newToyGroup(faults ...fault) (*toyGroup, *Client) {
	g, urls := &toyGroup{faults: map[string]fault{}, calls: map[string]int{}, probes: map[string]int{}}, []string{}
	for i, f := range faults {
		name := string(rune('a' + i))
		g.faults[name], urls = f, append(urls, "http://"+name)
	}
	c := NewClient(strings.Join(urls, ","), chain.Key{})
	c.members.http.Transport = g
	return g, c
}

func (g *toyGroup) setAfter(d time.Duration, f fault, names ...string) {
	time.AfterFunc(d, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		for _, name := range names {
			g.faults[name] = f
		}
	})
}

func (g *toyGroup) count(in map[string]int, name string, add int) (int, fault) {
	g.mu.Lock()
	defer g.mu.Unlock()
	in[name] += add
	return in[name], g.faults[name]
}

func (g *toyGroup) callsTo(names string) (all int) {
	for _, name := range names {
		calls, _ := g.count(g.calls, string(name), 0)
		all += calls
	}
	return all
}

func (g *toyGroup) RoundTrip(r *http.Request) (*http.Response, error) {
	isProbe, takes, counts := r.URL.Path == "/healthz", g.roundTrip, g.probes
	if !isProbe {
		takes, counts = takes+g.hold, g.calls
	}
	if _, f := g.count(counts, r.Host, 1); f == killed {
		return nil, syscall.ECONNREFUSED
	} else if f == leaderless {
		takes = g.roundTrip
	}
	_ = wait.For(r.Context(), takes)
	w := httptest.NewRecorder()
	switch _, f := g.count(counts, r.Host, 0); {
	case r.Context().Err() != nil || f == frozen || (f == stuck && !isProbe):
		<-r.Context().Done()
		return nil, context.Cause(r.Context())
	case isProbe:
	case f == leaderless:
		(&api.Error{Code: api.CodeNotReady, Message: "no leader", RetryAfterMS: 100}).Send(w, http.StatusServiceUnavailable)
	case f == locked:
		w.Header().Set("WWW-Authenticate", `Basic realm="Kestrel"`)
		api.Refuse(api.CodeUnauthorized, "unknown key").Send(w, http.StatusUnauthorized)
	case f == garbled:
		w.Header().Set("Date", time.Now().Add(time.Hour).Format(http.TimeFormat))
		_, _ = w.WriteString("{}")
	case g.refusal != nil:
		g.refusal.Send(w, http.StatusConflict)
	default:
		_ = json.NewEncoder(w).Encode(Page{Entries: []anchor.Entry{}})
	}
	return w.Result(), nil
}

// inBubble lets probes run out before the bubble ends.
func inBubble(t *testing.T, test func(t *testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(2 * probeTimeout)
		test(t)
	})
}

func timePoll(t *testing.T, c *Client) time.Duration {
	t.Helper()
	began := time.Now()
	if _, err := c.Entries(t.Context(), 0); err != nil {
		t.Fatal(err)
	}
	return time.Since(began)
}

func TestACallPassesAnyMinorityOfFaultyMembersAndTheNextGoesStraightOn(t *testing.T) {
	faults := []fault{sound, killed, frozen, leaderless, garbled}
	for _, first := range faults {
		for _, second := range faults {
			inBubble(t, func(t *testing.T) {
				_, c := newToyGroup(first, second, sound, sound, sound)
				if took, again := timePoll(t, c), timePoll(t, c); took > time.Second || again > 0 {
					t.Errorf("faults %d and %d cost %s, and then %s", first, second, took, again)
				}
			})
		}
	}
}

func TestAMemberThatFreezesUnderAnOpenPollIsLeftWithinASecond(t *testing.T) {
	for at := time.Millisecond; at < 4*time.Second; at += 130 * time.Millisecond {
		inBubble(t, func(t *testing.T) {
			g, c := newToyGroup(sound, sound, sound)
			g.hold = PollWait
			g.setAfter(at, frozen, "a")
			if late := timePoll(t, c) - g.hold - at; late > time.Second {
				t.Errorf("a freeze at %s was noticed after %s", at, late)
			}
		})
	}
}

func TestAnswersThatAreHeldOrSlowGoToOneMember(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 300 * time.Millisecond, 3 * time.Second} {
		inBubble(t, func(t *testing.T) {
			g, c := newToyGroup(sound, sound, sound)
			g.hold, g.roundTrip = 4*time.Second, roundTrip
			var callers sync.WaitGroup
			for range 20 {
				callers.Go(func() { _, _ = c.Entries(t.Context(), 0) })
			}
			callers.Wait()
			if probes, _ := g.count(g.probes, "a", 0); g.callsTo("a") != 20 || g.callsTo("bc") > 0 || probes > 8 {
				t.Errorf("a round trip of %s brought %d calls to the first member, %d to the others, and %d probes", roundTrip, g.callsTo("a"), g.callsTo("bc"), probes)
			}
		})
	}
}

func TestACallOutlastsAnElection(t *testing.T) {
	const election = 1500 * time.Millisecond
	for _, faults := range [][]fault{{frozen, leaderless, leaderless}, {leaderless, leaderless, killed}, {leaderless}} {
		inBubble(t, func(t *testing.T) {
			g, c := newToyGroup(faults...)
			g.setAfter(election, sound, map[bool]string{true: "b", false: "a"}[len(faults) > 1])
			if took := timePoll(t, c); took > election+askAgainAfter || g.callsTo("abc") > 30 {
				t.Errorf("%v took %s and %d calls", faults, took, g.callsTo("abc"))
			}
		})
	}
}

func TestACallThatEveryMemberFailsNamesEachCause(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		_, c := newToyGroup(killed, garbled, leaderless, frozen)
		c.Dated = func(date time.Time) { t.Errorf("a gateway's date was believed: %s", date) }
		_, err := c.Entries(t.Context(), 0)
		for _, want := range []string{"http://a: connection refused", "http://b: its answer is not", "http://c: not_ready", "http://d: context deadline"} {
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%v lacks %q", err, want)
			}
		}
	})
}

func TestOnlyTheAnchorsOwnRefusalEndsACallAtOneMember(t *testing.T) {
	for code, want := range map[api.Code]int{api.CodeAheadOfLog: 1, api.CodeNotFound: 3, api.CodeInternal: 3, "Forbidden": 3} {
		inBubble(t, func(t *testing.T) {
			g, c := newToyGroup(sound, sound, sound)
			g.refusal = api.Refuse(code, "no")
			_, err := c.Entries(t.Context(), 0)
			if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != code || g.callsTo("abc") != want {
				t.Errorf("%s took %d calls and gave %v", code, g.callsTo("abc"), err)
			}
		})
	}
}

func TestShortCallsGetPastAMemberThatAnswersOnlyProbes(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		_, c := newToyGroup(stuck, sound)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if _, err := c.Entries(ctx, 0); !errors.Is(err, context.DeadlineExceeded) || timePoll(t, c) > 0 {
			t.Errorf("got %v, or the next call began at the same member", err)
		}
	})
}

func TestAPartOfAHandBackGoesToOneMember(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		g, c := newToyGroup(frozen, sound)
		if _, err := c.HandBack(t.Context(), Holding{}, HandBack{}, 1<<10); err == nil || g.callsTo("b") > 0 || timePoll(t, c) > 0 {
			t.Errorf("got %v, with %d calls to the second member", err, g.callsTo("b"))
		}
	})
}

func TestAllOpenCallsLeaveASilentMemberTogether(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		_, c := newToyGroup(frozen, sound, sound)
		go func() { _, _ = c.Entries(t.Context(), 0) }()
		time.Sleep(quietFor)
		if took := timePoll(t, c); took > probeLead {
			t.Errorf("the second call took %s", took)
		}
	})
}

// The next leader is one of the others, and the way to it through a follower takes four more round trips.
func TestACallGoesFromASilentMemberToAllTheOthers(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		g, c := newToyGroup(frozen, sound, sound)
		g.roundTrip = 100 * time.Millisecond
		if timePoll(t, c); g.callsTo("b") != 1 || g.callsTo("c") != 1 {
			t.Errorf("the others got %d and %d calls", g.callsTo("b"), g.callsTo("c"))
		}
	})
}

func TestMembersThatFailedACallGetItAgainOnceTheLastFallsSilent(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		g, c := newToyGroup(killed, garbled, frozen)
		g.setAfter(quietFor/2, sound, "a", "b")
		if took := timePoll(t, c); took > time.Second {
			t.Errorf("it took %s", took)
		}
	})
}

// The next leader holds the poll until it gets a proof, which must not go by way of the slow one that stepped down.
func TestAMemberThatFailsOneCallIsSparedTheNext(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		g, c := newToyGroup(leaderless, sound, sound)
		g.hold = PollWait
		go func() { _, _ = c.Entries(t.Context(), 0) }()
		if synctest.Wait(); c.members.current.Load() != c.members.all[1] {
			t.Error("calls still begin at the first member")
		}
	})
}

func TestAnAPIKeyIsRefusedOnlyIfEveryMemberRefusesIt(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		_, c := newToyGroup(locked, sound, sound)
		timePoll(t, c)
		for others, want := range map[fault]bool{locked: true, leaderless: false, killed: false} {
			_, c := newToyGroup(locked, others, others)
			_, err := c.Entries(t.Context(), 0)
			if refusal, _ := errors.AsType[*api.Error](err); (refusal != nil && refusal.Code == api.CodeUnauthorized) != want {
				t.Errorf("beside members with fault %d: %v", others, err)
			}
		}
	})
}
