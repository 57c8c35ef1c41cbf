package anchor_test

import (
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

func (w *world) tryRemove(validator int) error {
	_, err := w.authority.Direct().Remove(w.now, w.Key(validator).Public())
	return err
}

func TestARenewalNeedsOverAThirdAndComesOnce(t *testing.T) {
	w := newWorld(t, 6, 6)
	before, seed := w.log.SetAt(0).Hash(), w.log.Seed(0, 0)
	w.endEpochs(1)
	w.ask(anchor.NeedFork, 0, 1, 1, 0, 6, 7, 8)
	w.endEpochs(3)
	w.ask(anchor.NeedFork, 2, 3) // the first two have stopped asking
	w.wantFork(0)

	w.ask(anchor.NeedFork, 2, 3, 4, 5, 0)
	w.wantFork(1)
	w.restart(w.disk)
	w.now = w.now.Add(time.Second - time.Millisecond)
	w.ask(anchor.NeedFork, 0, 1, 2, 3)
	w.wantFork(1)
	w.endEpochs(3)
	w.wantFork(1)
	w.accepts(w.Commit(w.log, w.forkBlock()))
	if block := w.forkBlock(); block.SetHash != before || w.log.Seed(0, 0) != seed {
		t.Error("the renewal changed the set, or the old fork's draw")
	}
}

func TestRequestsForAForkLapseWhenTheLogMoves(t *testing.T) {
	for name, move := range map[string]func(*world){
		"a proof": func(w *world) { w.accepts(w.next(1)...) },
		"a fork":  func(w *world) { w.register(0, 100); w.endEpochs(3) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 6, 6)
			var saved []anchor.Request
			for i := range 6 {
				saved = append(saved, anchortest.Request(w.log, anchor.NeedFork, w.Key(i), chain.Hash{}, 0))
			}
			w.ask(anchor.NeedFork, 0, 1)
			move(w)
			fork := w.log.Fork()
			for _, old := range saved {
				w.must(w.authority.Direct().Consider(w.now, must.Get(authority.CheckRequest(w.ID, verifier, old))))
				old.Progress = anchor.Progress{Fork: fork, Height: w.log.Checkpoint().Height}
				_, err := authority.CheckRequest(w.ID, verifier, old)
				wantError(t, err, "not signed")
			}
			w.ask(anchor.NeedFork, 2, 3)
			w.wantFork(fork)
			w.ask(anchor.NeedFork, 4)
			w.wantFork(fork + 1)
		})
	}
}

func TestRequestsForAForkOutlastOnlyTheBlocksThatTheirAskersHadSeen(t *testing.T) {
	for anchored, fork := range map[int]chain.Fork{2: 1, 3: 0} {
		w := newWorld(t, 6, 6)
		var late []authority.Request
		for i := range 3 {
			late = append(late, must.Get(authority.CheckRequest(w.ID, verifier, anchortest.Request(w.log, anchor.NeedFork, w.Key(i), chain.Hash{}, 2))))
		}
		w.must(w.authority.Direct().Consider(w.now, late[0]))
		w.accepts(w.next(anchored)...)
		for _, request := range late[1:] {
			w.must(w.authority.Direct().Consider(w.now, request))
		}
		w.wantFork(fork)
	}
}

func TestARenewalHurriesNoRegistrationAndUndoesNone(t *testing.T) {
	w := newWorld(t, 6, 7)
	w.register(0, 0)
	w.must(w.tryRemove(1))
	w.accepts(w.next(1)...)
	w.register(6, 1)
	deadline := w.log.NextDeadline()
	w.ask(anchor.NeedFork, 0, 1, 2)
	w.wantFork(0)
	w.ask(anchor.NeedFork, 3)
	w.wantFork(1)
	if w.forkBlock().Cursor != 2 || w.log.NextDeadline() != deadline {
		t.Errorf("the fork block has %d registrations, and the deadline went from %d to %d", w.forkBlock().Cursor, deadline, w.log.NextDeadline())
	}
	w.endEpochs(2)
	w.wantFork(2)
}

func TestAComingSetGetsNoRenewalAloneAndALeavingOneFew(t *testing.T) {
	w := newWorld(t, 2, 4)
	for i, stake := range []chain.Stake{100, 100, 0, 0} {
		w.register((i+2)%4, stake)
	}
	w.ask(anchor.NeedFork, 2, 3)
	w.wantFork(0)
	w.ask(anchor.NeedFork, 0, 1)
	w.wantFork(1)
	w.now = w.now.Add(15*time.Second - time.Millisecond)
	w.ask(anchor.NeedFork, 0, 1)
	w.wantFork(1)
	w.ask(anchor.NeedFork, 2, 3)
	w.wantFork(2)
}

func TestAForkDatesFromItsOpeningAndNotFromTheDeadline(t *testing.T) {
	w := newWorld(t, 2, 2)
	w.register(0, 5)
	w.endEpochs(1)
	w.now = w.now.Add(3 * time.Hour)
	must.Get(w.authority.Direct().Tick(w.now))
	if got := w.log.Opening(1); got != (anchor.Opening{Index: w.log.Len() - 1, Time: w.now}) {
		t.Errorf("after an outage, it opened at %+v", got)
	}
}

func TestARemovalHasADeadlineLikeAnyRegistration(t *testing.T) {
	w := newWorld(t, 3, 4)
	w.register(3, 100_000)
	w.accepts(w.next(1)...)
	w.must(w.tryRemove(3))
	w.endEpochs(1)
	w.wantFork(0)
	w.endEpochs(1)
	w.wantFork(1)
	if w.forkBlock().SetHash != w.log.SetAt(0).Hash() {
		t.Fatal("the fork block does not bring back the founders' set")
	}
	w.accepts(w.Commit(w.log, w.forkBlock()))
}

func TestARemovedKeyNeverComesBack(t *testing.T) {
	w := newWorld(t, 3, 4)
	w.authority.SetPeriod(tiny)
	backup := w.disk.Clone()
	w.register(1, 0)
	barred := func() {
		t.Helper()
		for _, i := range []int{0, 1, 7} {
			if err := w.tryRegister(i, 5); !errors.Is(err, authority.ErrRemoved) {
				t.Fatalf("validator %d got %v", i, err)
			}
		}
	}
	w.must(errors.Join(w.tryRemove(0), w.tryRemove(1), w.tryRemove(7)))
	barred()
	wantError(t, w.tryRemove(0), "was removed")
	wantError(t, w.tryRemove(2), "last validator")
	_, err := w.authority.Direct().Remove(w.now, chain.Key{})
	wantError(t, err, "missing")

	for range 3 {
		w.accepts(w.next(6)...)
	}
	summary := w.authority.Summary()
	if w.log.FirstCursor() != w.log.Registrations() {
		t.Fatal("the summary does not stand for the removals")
	}
	w.restart(w.disk)
	barred()
	for _, old := range []*disk.Memory{backup, disk.NewMemory()} {
		w.restart(old)
		w.must(w.authority.Direct().SkipTo(summary))
		barred()
	}
}

func TestOnlyTheAnchorCanImposeARegistration(t *testing.T) {
	w := newWorld(t, 3, 4)
	for _, key := range []chain.Key{w.Key(0).Public(), {}} {
		_, err := w.authority.Direct().Register(w.now, chain.Registration{Key: key})
		if err == nil {
			t.Errorf("an unsigned registration of %s was taken", key)
		}
	}
}
