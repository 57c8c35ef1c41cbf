package group

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
)

func TestNoDiskBringsAVoteWithIt(t *testing.T) {
	t.Parallel()
	w := steadyWorld(t, 1, 3)
	h := w.leader()
	w.backUp(h)
	old, newest := h.backups[0], h.backups[1]
	damaged := disks{newest.dir.Clone(), newest.lines}
	must.Get(must.Get(damaged.dir.Open(must.Get(damaged.dir.List())[0])).WriteAt([]byte("damage"), 4))
	var ends []uint64
	for _, found := range []disks{damaged, old, newest} {
		w.putBack(h, found)
		w.start(h)
		m := h.process.member
		if ends = append(ends, m.log.last()); m.Status().Role != Stray {
			t.Errorf("a log that ends at %d starts as a %s", m.log.last(), m.Status().Role)
		}
	}
	if ends[0] != 0 || ends[1] == 0 || ends[2] <= ends[1] {
		t.Errorf("the damaged, old and newest logs end at %v", ends)
	}
}

// The homes that were left behind have not been touched, so only validators can show that they are old.
func TestHomesThatWereLeftBehindHoldARollCall(t *testing.T) {
	for _, moved := range []int{2, 3} {
		t.Run(fmt.Sprint(moved, " of 3"), func(t *testing.T) {
			t.Parallel()
			w := steadyWorld(t, 1, 3)
			w.hosts[2].deaf, w.hosts[2].mute = true, true
			var former []host
			for _, h := range w.hosts[:moved] {
				w.kill(h)
				former = append(former, *h)
				*h = host{name: h.name, roster: h.roster, disks: disks{h.dir.Clone(), slices.Clone(h.lines)}}
				w.start(h)
			}
			length := w.length
			w.await("progress on the new machines", time.Minute, func() bool { return w.length > length+10 })
			for i, h := range w.hosts[:moved] {
				w.kill(h)
				*h = former[i]
				h.old = true
			}
			w.run(time.Second)
			foundings := w.seen["founding"]
			for _, h := range w.hosts[:3] {
				w.heal(h)
			}
			if w.demandProgress(); w.seen["founding"] == foundings {
				t.Error("the old group has gone on")
			}
		})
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
