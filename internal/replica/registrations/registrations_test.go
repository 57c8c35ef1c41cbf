package registrations

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

const epoch = 160 * time.Second

// A rig has four founders of 10 stake each. Key 5 and on are the newcomers, in the order posted.
type rig struct {
	*Gate
	View
	stakes []chain.Stake
	absent map[byte]bool
	// unstarted is a key whose first start is not logged.
	unstarted byte
	// anchorDown keeps the log in the epoch that all were posted in.
	anchorDown bool
	blocks     map[chain.Height]chain.Header
}

func newRig(stakes ...chain.Stake) *rig {
	r := &rig{stakes: append([]chain.Stake{10, 10, 10, 10}, stakes...), absent: map[byte]bool{}, blocks: map[chain.Height]chain.Header{}}
	r.Gate = New(r, func() time.Duration { return epoch }, func() time.Duration { return time.Second })
	r.View = View{
		Head: chain.Header{Height: 100}, Read: r.Registrations,
		Live:    func(key chain.Key) bool { return !r.absent[key[0]] },
		HasRead: func(chain.Key, uint64) bool { return true },
		Running: func(chain.Key) bool { return true },
		MaySign: func(key chain.Key) bool { return key[0] != r.unstarted },
		Block:   func(height chain.Height) (chain.Header, bool) { b, ok := r.blocks[height]; return b, ok },
	}
	return r
}

func (r *rig) Registrations() uint64 { return uint64(len(r.stakes) - 4) }

// Deadline is an epoch later for each registration.
func (r *rig) Deadline(seq uint64) chain.Time { return chain.Time(0).Add(time.Duration(seq+1) * epoch) }

func (r *rig) DueEpoch(uint64) uint64 { return 1 }

func (r *rig) Epochs() uint64 {
	if r.anchorDown {
		return 1
	}
	return 2
}

func (r *rig) SetAt(cursor uint64) *chain.Set {
	var members []chain.Validator
	for i, stake := range r.stakes[:4+cursor] {
		members = append(members, chain.Validator{Key: chain.Key{byte(i + 1)}, Stake: stake})
	}
	return chain.NewSet(members, len(members))
}

// expect checks what the node proposes, and that it votes for exactly the given cursors.
func (r *rig) expect(t *testing.T, carrying bool, proposes uint64, allowed ...uint64) {
	t.Helper()
	if got := r.Cursor(r.View, carrying); got != proposes {
		t.Errorf("it proposes %d, want %d", got, proposes)
	}
	for cursor := r.Head.Cursor; cursor <= r.Registrations(); cursor++ {
		want := len(allowed) > 0 && allowed[0] == cursor
		if want {
			allowed = allowed[1:]
		}
		if r.Allows(r.View, chain.Header{Cursor: cursor, Carrying: carrying}, 0) != want {
			t.Errorf("cursor %d is allowed: %t", cursor, !want)
		}
	}
}

func TestAbsentJoinerWaitsButNotIntoTheLastHalfEpoch(t *testing.T) {
	r := newRig(1, 100, 1)
	r.absent[6] = true
	r.expect(t, false, 1, 0, 1)
	r.Now = r.Deadline(1).Add(-epoch / 2)
	r.expect(t, false, 1, 0, 1)
	r.Now++
	r.expect(t, false, 2, 0, 2) // those that are due go in together
	r.absent[6] = false
	r.expect(t, false, 3, 0, 2, 3)
}

func TestLaterRegistrationsCanRestoreTheQuorum(t *testing.T) {
	r := newRig(100, 1000)
	r.absent[5] = true
	r.expect(t, false, 2, 0, 2)
}

func TestOmissionIsRefusedOnlyOfWhatHasLongBeenRipe(t *testing.T) {
	r := newRig(1, 100)
	r.absent[6] = true
	r.Observe(r.View)
	r.Now = r.Now.Add(longSeen + time.Second)
	r.expect(t, false, 1, 1)
	if !r.Allows(r.View, r.Head, insistRounds) {
		t.Error("a late round still insists")
	}
	r.Head.Cursor, r.absent[6] = 1, false
	r.Observe(r.View)
	r.expect(t, false, 2, 1, 2)
	r.Now = r.Now.Add(longSeen + time.Second)
	r.expect(t, false, 2, 2)
	r.absent[6] = true
	r.expect(t, false, 1, 1)
}

func TestProposerIncludesOnlyWhatAQuorumHasRead(t *testing.T) {
	r := newRig(1, 1)
	r.Read = func() uint64 { return 1 }
	r.expect(t, false, 1, 0, 1, 2)
}

func TestCarryKeepsTheSetUnlessADeadlineIsNear(t *testing.T) {
	r := newRig(1)
	r.expect(t, true, 0, 0)
	r.Now = r.Deadline(0).Add(-time.Second)
	r.expect(t, true, 1, 0, 1)
}

func TestCursorRestsAfterItMoves(t *testing.T) {
	r := newRig(1, 1)
	r.Head.Cursor = 1
	r.blocks[100] = r.Head
	r.Observe(r.View)
	r.Now = r.Now.Add(longSeen + time.Second)
	r.Head.Height += restBlocks - 2
	r.expect(t, false, 1, 1)
	r.Head.Height++
	r.expect(t, false, 2, 2)
}

func TestNodeWithAPoorViewAsksOnlyThatItGetNoWorse(t *testing.T) {
	r := newRig(1, 20)
	r.absent[3], r.absent[4], r.absent[6] = true, true, true
	r.expect(t, false, 1, 0, 1)
}

func TestAnAbsentJoinerWaitsOutAnOutageOfTheAnchor(t *testing.T) {
	r := newRig(100)
	r.absent[5], r.anchorDown, r.Now = true, true, r.Deadline(0).Add(epoch)
	r.expect(t, false, 0, 0)
	r.anchorDown = false
	r.expect(t, false, 1, 0, 1)
}

func TestAnUnstartedJoinerWaitsUnlessItStaysAway(t *testing.T) {
	r, running := newRig(10), false
	r.unstarted, r.absent[5] = 5, true
	r.Running = func(chain.Key) bool { return running }
	r.Observe(r.View)
	r.expect(t, false, 0, 0, 1) // it has had no time to link
	r.Now = r.Now.Add(longSeen)
	r.Observe(r.View)
	r.expect(t, false, 1, 0, 1)
	running = true
	r.expect(t, false, 0, 0, 1)
	r.Now = r.Deadline(0)
	r.expect(t, false, 1, 1)
}
