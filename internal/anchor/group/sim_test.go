package group

import (
	"flag"
	"fmt"
	"maps"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/slow"
)

var seeds = flag.Uint64("seeds", 24, "how many random runs to make")

// A fault strikes one machine, and lasts until that is healed.
type fault struct {
	name   string
	strike func(w *world, h *host)
}

var faults = []fault{
	{"kill", (*world).kill},
	{"reboot", (*world).cutPower},
	{"freeze", func(_ *world, h *host) { h.frozen = h.process != nil }},
	{"cut", func(_ *world, h *host) { h.deaf, h.mute = true, true }},
	{"deaf", func(_ *world, h *host) { h.deaf = true }},
	{"mute", func(_ *world, h *host) { h.mute = true }},
	{"slow link", func(w *world, h *host) { h.linkDelay = w.between(100*time.Millisecond, 2*time.Second) }},
	{"slow disk", func(w *world, h *host) { h.diskDelay = w.between(100*time.Millisecond, 2*time.Second) }},
	{"hung disk", func(_ *world, h *host) { h.hung = true }},
	{"wiped disk", (*world).wipe},
	{"old disk", func(w *world, h *host) { w.putBack(h, h.backups[w.rng.IntN(len(h.backups))]) }},
}

func (w *world) strikeAtRandom() {
	h := w.hosts[w.rng.IntN(len(w.hosts))]
	leader := w.leader()
	if leader != nil && w.rng.IntN(3) == 0 {
		h = leader
	}
	switch draw := w.rng.IntN(len(faults) + 6); {
	case draw < len(faults):
		w.note(h, faults[draw].name)
		faults[draw].strike(w, h)
		w.after(w.between(0, time.Duration(1+w.rng.IntN(12))*time.Second), func() { w.heal(h) })
	case draw == len(faults):
		w.note(h, "power cut")
		for _, h := range w.hosts {
			w.cutPower(h)
			w.after(w.between(0, time.Duration(1+w.rng.IntN(8))*time.Second), func() { w.heal(h) })
		}
	case leader == nil:
	case leader.process.member.Add(leader.name, w.urlOf(leader)) != nil:
	case draw <= len(faults)+3 && !leader.process.member.known.Has(h.name):
		if leader.process.member.Add(h.name, w.urlOf(h)) == nil {
			w.note(h, "add")
		}
	case draw > len(faults)+3 && leader.process.member.known.Has(h.name):
		if leader.process.member.Remove(h.name) == nil {
			w.note(h, "remove")
		}
	}
}

func (w *world) urlOf(h *host) string { return "http://host-" + h.name[len("anchor-"):] + ":1" }

func storm(t *testing.T, seed uint64) *world {
	w := newWorld(t, seed, []int{1, 3, 3, 5}[seed%4])
	w.oneWay, w.loss = w.between(0, 70*time.Millisecond), []float64{0, 0.01, 0.1}[w.rng.IntN(3)]
	pace := time.Duration(1+w.rng.IntN(5)) * time.Second
	for _, h := range w.hosts {
		w.start(h)
		w.backUp(h)
	}
	for end := w.now.Add(time.Minute); w.now.Before(end); w.run(w.between(0, pace)) {
		w.strikeAtRandom()
		w.backUp(w.hosts[w.rng.IntN(len(w.hosts))])
	}
	w.run(12 * time.Second)
	w.loss = 0
	w.demandProgress()
	return w
}

func TestRandomFaultsLoseNothing(t *testing.T) {
	slow.NeedsFaultsTag(t)
	var mu sync.Mutex
	seen := map[string]int{}
	ran := 0
	t.Run("seed", func(t *testing.T) {
		for seed := range *seeds {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				w := storm(t, seed)
				mu.Lock()
				defer mu.Unlock()
				ran++
				for what, count := range w.seen {
					seen[what] += count
				}
			})
		}
	})
	t.Log(seen)
	wanted := []string{"power cut", "add", "remove", "piece", "read", "founding on old disks", "founding that survives an old disk"}
	for _, f := range faults {
		wanted = append(wanted, f.name)
	}
	for _, what := range wanted {
		if seen[what] == 0 && uint64(ran) == *seeds {
			t.Errorf("no run had any %s", what)
		}
	}
}

func TestASeedRepeats(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	first, second := storm(t, 1), storm(t, 1)
	if !maps.Equal(first.seen, second.seen) || !maps.Equal(first.history, second.history) {
		t.Errorf("two runs differ: %v and %v", first.seen, second.seen)
	}
}
