package startup

import (
	"cmp"
	"testing"
	"time"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/signer"
)

func TestAForkIsAskedForAtOnceOnlyIfThoseWhoSitOutAreNeeded(t *testing.T) {
	sound, out, behind := wire.Status{Height: 10, Voting: true}, wire.Status{Height: 10, SitsOut: true}, wire.Status{Height: 9, SitsOut: true}
	for name, test := range map[string]struct {
		peers  []wire.Status
		failed []int
		stuck  bool
		want   anchor.Need
	}{
		"the rest are a quorum":         {peers: []wire.Status{out, sound, sound}},
		"the rest are too few":          {peers: []wire.Status{out, sound}, want: anchor.NeedFork},
		"all together are too few":      {peers: []wire.Status{out}},
		"it has yet to catch up":        {peers: []wire.Status{behind, sound}},
		"one of the rest does not vote": {peers: []wire.Status{out, sound, sound}, stuck: true, want: anchor.NeedFork},
		"a halt with nobody out":        {peers: []wire.Status{sound, sound, sound}, stuck: true, failed: []int{1, 2}},
		"a liar wastes its turns":       {peers: []wire.Status{out, sound, sound}, failed: []int{1, 2, 2}},
		"an honest turn has failed too": {peers: []wire.Status{out, sound, sound}, failed: []int{2, 3}, want: anchor.NeedFork},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, signer.Marks{})
			r.stuck = test.stuck
			var asked anchor.Need
			for end := r.Now.Add(2 * time.Second); r.Now < end; r.Now += 50 {
				for i := range test.peers {
					r.Hear(r.Now, r.key(i+1), &wire.Message{Status: &test.peers[i]})
				}
				for _, i := range test.failed {
					r.Renewals.TurnEnded(r.key(i), false)
				}
				asked = max(asked, cmp.Or(r.step().Needs...))
			}
			if asked != test.want {
				t.Errorf("it asks the anchor for %q, want %q", asked, test.want)
			}
		})
	}
}

func TestFailedTurnsDoNotAddUpAcrossAnHonestOneThatWorked(t *testing.T) {
	r := newRig(t, signer.Marks{})
	turn := func(proposer int, committed bool) {
		r.Renewals.TurnEnded(r.key(proposer), committed)
		for end := r.Now.Add(3 * time.Second); r.Now < end; r.Now += 50 {
			for i := 1; i < 4; i++ {
				r.Hear(r.Now, r.key(i), &wire.Message{Status: &wire.Status{Height: 10, Voting: i > 1, SitsOut: i == 1}})
			}
			if needs := r.step().Needs; len(needs) > 0 {
				t.Fatalf("it asks the anchor for %q", needs)
			}
		}
	}
	turn(2, false)
	turn(0, true)
	turn(3, true)
	turn(3, false)
}
