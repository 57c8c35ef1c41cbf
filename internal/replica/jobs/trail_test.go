package jobs

import (
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/alarm"
)

func TestWhenATrailMakesANodeSlow(t *testing.T) {
	// Each sign is a second with one block. Its batch is held at once (.), or after 0.9 s that went on the cores (c) or the link (l).
	for name, c := range map[string]struct{ blocks, slow string }{
		"one late batch":                    {"..c....", "......."},
		"two":                               {"..cc...", "......."},
		"some, with gaps":                   {"c.c.c.c", "......."},
		"a spell, and a rest as long":       {"cccc.....", "..SSSSS.."},
		"batches that are kept from it":     {"llllll", "......"},
		"a spell that ends with a download": {"cccll......", "..SSSSSSS.."},
	} {
		var a Trail
		var clock alarm.Alarm
		var got strings.Builder
		for i, sign := range c.blocks {
			head, slow := uint64(i+1), false
			for ms := 0; ms < 1000; ms += 100 {
				clock.Set(chain.Time(1000*(i+1) + ms))
				held := head
				if sign != '.' && ms < 900 {
					held--
				}
				slow = a.Slow(&clock, head, held, sign == 'c')
			}
			got.WriteString(map[bool]string{false: ".", true: "S"}[slow])
		}
		if got.String() != c.slow {
			t.Errorf("%s: slow at %s, want %s", name, got.String(), c.slow)
		}
	}
}

func TestANodeThatBlocksOutrunIsSlowAfterASecondOfItsOwnWork(t *testing.T) {
	for name, c := range map[string]struct {
		// It lacks so many batches, and waits for its link once in so many milliseconds.
		lacks, linkEvery uint64
		slow             bool
	}{
		"it is outrun":             {3, 5000, true},
		"one large batch is late":  {2, 5000, false},
		"batches are kept from it": {3, 500, false},
	} {
		var a Trail
		var clock alarm.Alarm
		for ms := uint64(100); ms <= 1500; ms += 100 {
			clock.Set(chain.Time(ms))
			if slow := a.Slow(&clock, ms+c.lacks, ms, ms%c.linkEvery != 0); slow != (c.slow && ms > 1000) {
				t.Errorf("%s: at %d ms, slow is %t", name, ms, slow)
			}
		}
	}
}
