package live_test

import (
	"slices"
	"testing"

	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

// Its links stay open, so Raft finds nothing wrong.
func TestALeaderThatTakesNoNewConnectionStepsAside(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	key := keys.Generate()
	members := []*member{start(t, group.DefaultName, group.Alone(), key), start(t, "b", group.Roster{}, key), start(t, "c", group.Roster{}, key)}
	seat(t, members...)
	leads := func(m *member) bool { return m.turn() != 0 }
	await(t, "leader", func() bool { return slices.ContainsFunc(members, leads) })
	shut := members[slices.IndexFunc(members, leads)]
	must.Pass(t, shut.door.Close())
	await(t, "other leader", func() bool { return !leads(shut) && slices.ContainsFunc(members, leads) })
}
