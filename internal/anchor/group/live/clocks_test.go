package live_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/keys"
)

// The other two tell no date, like members of the release before.
func TestTheOnlyMemberThatTellsADateIsCheckedAgainstTheOthersClocks(t *testing.T) {
	t.Parallel()
	var ahead atomic.Int64
	key := keys.Generate()
	upgraded := start(t, group.DefaultName, group.Alone(), key, func(cfg *group.Config) {
		cfg.Condition = func() group.Condition {
			return group.Condition{Date: chain.TimeOf(time.Now().Add(time.Duration(ahead.Load())))}
		}
	})
	others := []*member{start(t, "b", group.Roster{}, key), start(t, "c", group.Roster{}, key)}
	seat(t, upgraded, others[0], others[1])
	await(t, "majority for a right clock", func() bool {
		s := upgraded.Status()
		return group.MostClocksShow(s.Members, s.Date)
	})

	ahead.Store(int64(2 * time.Hour))
	await(t, "majority against a wrong clock", func() bool {
		s := upgraded.Status()
		return !group.MostClocksShow(s.Members, s.Date) && group.MostClocksShow(s.Members, chain.TimeOf(time.Now()))
	})
	await(t, "leader with a right clock", func() bool { return slices.ContainsFunc(others, func(m *member) bool { return m.turn() != 0 }) })
}
