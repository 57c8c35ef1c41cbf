package group

import (
	"log/slog"
	"testing"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/reclog"
)

func TestTheWitnessVouchesOnlyForTheNewestDisk(t *testing.T) {
	dir, memory := disk.NewMemory(), disk.NewMemory()
	open := func(dir, memory *disk.Memory) (*Store, stored) {
		s, found, err := openStore(Config{Name: DefaultName, Dir: dir, Memory: memory, Log: slog.New(slog.DiscardHandler)})
		must.Pass(t, err)
		return s, found
	}
	s, _ := open(dir, memory)
	hard := hardState{Term: 1, Commit: 1}
	must.Pass(t, s.Save([]Write{{Mark: 1, Whole: &raftLog{Ticket: 7, Hard: hard, Base: base{Index: 1, Term: 1}}}}))
	oldDir, oldMemory := dir.Clone(), memory.Clone()
	must.Pass(t, s.Save([]Write{{Mark: 2, Update: &update{Hard: hard, From: 2, Entries: []entry{{Term: 1}}}}}))
	damaged := dir.Clone()
	must.Get(must.Get(damaged.Open(reclog.FileName(logName, 1))).WriteAt([]byte("damage"), 4))

	for _, c := range []struct {
		name        string
		dir, memory *disk.Memory
		vouched     bool
		last        uint64
	}{
		{"a restart", dir, memory, true, 2},
		{"a reboot", dir, disk.NewMemory(), false, 2},
		{"a copy that lacks one entry", oldDir, memory, false, 1},
		{"a damaged log", damaged, memory, false, 0},
		{"a death before the witness was told", dir, oldMemory, true, 2},
		{"the copy from before that write", oldDir, oldMemory, false, 1},
	} {
		if _, found := open(c.dir.Clone(), c.memory); found.vouched != c.vouched || found.log.last() != c.last {
			t.Errorf("after %s: vouched is %t, and the log ends at %d", c.name, found.vouched, found.log.last())
		}
	}
}

func TestOldSegmentsGo(t *testing.T) {
	t.Parallel()
	w := steadyWorld(t, 1, 3)
	h := w.leader()
	if names := must.Get(h.dir.List()); len(names) > 2 || h.process.member.log.Base.Index < 20 {
		t.Errorf("the log begins at %d, in %v", h.process.member.log.Base.Index, names)
	}
}
