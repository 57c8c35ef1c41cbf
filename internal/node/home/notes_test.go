package home

import (
	"syscall"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

func TestOnlyOneStartJustAfterARunWithoutAloneMayHaveIt(t *testing.T) {
	member, now := &Anchor{Home: Home{Genesis: &chain.Genesis{}}}, time.Now()
	memory, cache := disk.NewMemory(), disk.NewMemory()
	if (Notes{memory, cache}).SpendRun(member, now) {
		t.Error("it counts on a new machine")
	}
	must.Pass(t, Notes{memory, cache}.NoteRun(member, now))
	snapshot, readOnly := cache.Clone(), cache.Clone()
	readOnly.SetHook(func(disk.Op, string) error { return syscall.EROFS })
	for _, c := range []struct {
		name  string
		notes Notes
		later time.Duration
		want  bool
	}{
		{"after a reboot", Notes{disk.NewMemory(), cache.Clone()}, time.Minute, true},
		{"at the next start", Notes{memory, cache}, time.Minute, true},
		{"at the one after", Notes{memory, cache}, time.Minute, false},
		{"on a volume that is restored", Notes{memory, snapshot}, time.Hour, false},
		{"where it could count again", Notes{readOnly}, time.Minute, false},
	} {
		if got := c.notes.SpendRun(member, now.Add(c.later)); got != c.want {
			t.Errorf("%s, it counts: %t", c.name, got)
		}
	}
}
