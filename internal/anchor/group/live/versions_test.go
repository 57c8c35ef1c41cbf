package live_test

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/keys"
)

// seat grows the first, which is alone, into a group with the others.
func seat(t *testing.T, members ...*member) {
	for _, m := range members {
		await(t, "seat", func() bool {
			return slices.ContainsFunc(members, func(leader *member) bool { return leader.Add(t.Context(), m.Status().Name, m.url) == nil })
		})
		await(t, "vote", func() bool { return m.Status().Waiting == "" })
	}
	await(t, "settled group", func() bool { return !slices.ContainsFunc(members, func(m *member) bool { return m.Status().Changing }) })
}

func commit(t *testing.T, text string, members ...*member) {
	await(t, "commit of "+text, func() bool {
		for _, m := range members {
			m.Propose(m.turn(), []byte(text))
		}
		return !slices.ContainsFunc(members, func(m *member) bool { return !m.holds(text) })
	})
}

func TestTwoBuildsShareAGroupUntilTheLaterVersionIsOn(t *testing.T) {
	t.Parallel()
	old := release.Newest()
	key := keys.Generate()
	var switches atomic.Uint64
	speaking := func(latest release.Protocol) func(*group.Config) {
		return func(cfg *group.Config) {
			cfg.Build.Protocol = latest
			cfg.Protocol = func() release.Protocol { return min(latest, old+release.Protocol(switches.Load())) }
		}
	}
	a, b := start(t, group.DefaultName, group.Alone(), key, speaking(old+1)), start(t, "b", group.Roster{}, key, speaking(old+1))
	behind := start(t, "c", group.Roster{}, key, speaking(old))
	seat(t, a, b, behind)
	commit(t, "mixed", a, b, behind)
	if _, err := start(t, "d", group.Roster{}, key, speaking(old+2)).Dial(t.Context(), behind.Status().Name, behind.url); err == nil || !strings.Contains(err.Error(), "no application protocol") {
		t.Errorf("a link across two releases: %v", err)
	}

	switches.Add(1)
	await(t, "stop", func() bool { return len(behind.ended) > 0 })
	if err := <-behind.ended; !errors.Is(err, anchor.ErrTooOld) {
		t.Errorf("the member that was left behind ended with %v", err)
	}
	commit(t, "switched", a, b)
}
