package live_test

import (
	"io"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

func TestARetiredKeyLosesItsLinksAndALaggardKeepsItsPlace(t *testing.T) {
	t.Parallel()
	old, next := keys.Generate(), keys.Generate()
	a, laggard, thief := start(t, group.DefaultName, group.Alone(), old), start(t, "b", group.Roster{}, old), start(t, "c", group.Roster{}, old)
	seat(t, a, laggard)
	link := must.Get(thief.Dial(t.Context(), a.Status().Name, a.url))
	defer link.Close()

	a.ring.Add(next)
	laggard.ring.Add(next)
	a.ring.Retire(old.Public())
	_, _ = io.Copy(io.Discard, link) // it returns only once the link has ended
	if _, err := thief.Dial(t.Context(), a.Status().Name, a.url); err == nil || !strings.Contains(err.Error(), "another key") {
		t.Errorf("a link by the old key: %v", err)
	}
	commit(t, "both", a, laggard)
}
