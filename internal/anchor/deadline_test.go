package anchor_test

import (
	"errors"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

func TestARegistrationHasTheWholeNextEpoch(t *testing.T) {
	w := newWorld(t, 4, 8)
	w.now = w.log.Epoch().Ends - 1
	w.register(4, 100)
	w.now++
	w.register(5, 100)
	for seq, want := range []chain.Time{start.Add(2 * epoch), start.Add(3 * epoch)} {
		if due, deadline := w.log.DueEpoch(uint64(seq)), w.log.Deadline(uint64(seq)); due != uint64(seq+1) || deadline != want {
			t.Errorf("registration %d is due in epoch %d at %d, want %d at %d", seq, due, deadline, seq+1, want)
		}
	}
	w.wantFork(0)
	w.endEpochs(1)
	w.wantFork(1)
	if block := w.forkBlock(); block.Cursor != 1 {
		t.Errorf("cutoff is %d, want only the first registration", block.Cursor)
	}
}

func TestNoResetWithoutAnOverdueRegistration(t *testing.T) {
	w := newWorld(t, 4, 8)
	w.endEpochs(5)
	w.register(4, 100)
	w.accepts(w.next(1)...)
	w.endEpochs(5)
	w.wantFork(0)
}

func TestProofInTheLastInstant(t *testing.T) {
	w := newWorld(t, 4, 8)
	w.register(4, 100)
	w.endEpochs(1)
	w.now = w.log.Deadline(0) - 1
	w.accepts(w.next(3)...)
	w.endEpochs(3)
	w.wantFork(0)
}

func TestLateNormalProofIsRefusedThoughItHoldsTheRegistration(t *testing.T) {
	w := newWorld(t, 4, 8)
	w.register(4, 100)
	w.endEpochs(1)
	run := w.next(3)
	w.now = w.log.Deadline(0) // with no Tick: the proof itself must meet the boundary
	w.refuses("requires fork 1", run...)

	w.accepts(w.Commit(w.log, w.forkBlock()))
	w.refuses("requires fork 1", run...)
	w.accepts(w.next(5)...)
	w.refuses("anchored on fork 1", run...)
}

func TestDeadlinePassesWhileAProofIsChecked(t *testing.T) {
	w := newWorld(t, 4, 8)
	w.register(4, 100)
	w.endEpochs(1)
	proof, err := w.authority.Proofs.Checker().Check(w.next(1))
	w.must(err)
	if err := w.authority.Direct().Accept(w.log.Deadline(0), proof); !errors.Is(err, anchor.ErrWrongFork) {
		t.Fatalf("got %v, want ErrWrongFork", err)
	}
	wantError(t, w.authority.Direct().Accept(w.now, anchor.Proof{}), "not checked")
}

func TestProofsThatLeaveARegistrationOutDoNotStopTheReset(t *testing.T) {
	w := newWorld(t, 4, 8)
	w.register(4, 100)
	w.register(5, 100)
	w.endEpochs(1)
	w.accepts(w.Run(w.log, w.log.Checkpoint(), 1, 4)...)
	checkpoint := w.log.Checkpoint()
	w.endEpochs(1)
	want := chain.Header{
		Fork: 1, Height: 5, Parent: checkpoint.Hash(), Tip: checkpoint.Tip, Carrying: true,
		Cursor: 2, CursorHash: w.log.CursorHash(2), SetCursor: 2, SetHash: w.log.SetAt(2).Hash(),
	}
	if got := w.forkBlock(); got != want || w.log.Base(1) != checkpoint || w.log.Base(0) != w.Genesis.Header() {
		t.Fatalf("fork block is %+v, want %+v", got, want)
	}
}

// missedDeadline has three validators join and the three founders leave, and anchors none of it.
func missedDeadline(t *testing.T) *world {
	w := newWorld(t, 3, 8)
	w.accepts(w.next(2)...)
	w.accepts(w.next(2)...)
	for i := range 3 {
		w.register(3+i, 100)
		w.register(i, 0)
	}
	w.endEpochs(2)
	w.register(6, 100)
	return w
}

func TestBadForkBlocksAreRefused(t *testing.T) {
	w := missedDeadline(t)
	older, checkpoint := w.log.Anchored()[1], w.log.Checkpoint()
	unanchored := w.Run(w.log, checkpoint, 0, 1)[0].Header
	at := func(b *chain.Header, cursor uint64) {
		b.Cursor, b.CursorHash, b.SetCursor, b.SetHash = cursor, w.log.CursorHash(cursor), cursor, w.log.SetAt(cursor).Hash()
	}
	on := func(b *chain.Header, base chain.Header) {
		b.Parent, b.Height, b.Tip = base.Hash(), base.Height+1, base.Tip
	}
	for name, c := range map[string]struct {
		change func(*chain.Header)
		reason string
	}{
		"older base":           {func(b *chain.Header) { on(b, older) }, "anchored on fork 0"},
		"unanchored base":      {func(b *chain.Header) { on(b, unanchored) }, "checkpoint is at 4"},
		"other parent":         {func(b *chain.Header) { b.Parent = older.Hash() }, "does not build on the checkpoint"},
		"old fork ID":          {func(b *chain.Header) { b.Fork = 0 }, "requires fork 1"},
		"future fork ID":       {func(b *chain.Header) { b.Fork = 2 }, "requires fork 1"},
		"missing registration": {func(b *chain.Header) { at(b, 5) }, "includes 5 registrations, not the 6"},
		"one not yet due":      {func(b *chain.Header) { at(b, 7) }, "includes 7 registrations, not the 6"},
		"wrong rolling hash":   {func(b *chain.Header) { b.CursorHash = w.log.CursorHash(5) }, "must start with the fork block"},
		"names the old set":    {func(b *chain.Header) { b.SetCursor, b.SetHash = 0, checkpoint.SetHash }, "new validator set"},
		"holds payments":       {func(b *chain.Header) { b.Tip = unanchored.Tip }, "must start with the fork block"},
		"skips the carry":      {func(b *chain.Header) { b.Carrying = false }, "must start with the fork block"},
	} {
		t.Run(name, func(t *testing.T) {
			w := *w
			w.TB = t
			block := w.forkBlock()
			c.change(&block)
			w.refuses(c.reason, w.Commit(w.log, block))
		})
	}
	w.accepts(w.Commit(w.log, w.forkBlock()))
}

func TestForkBlockNeedsMoreThanTwoThirdsOfTheNewSet(t *testing.T) {
	w := missedDeadline(t)
	block := w.forkBlock()
	oldSet, newSet := w.log.SetAt(0), w.log.SetAt(block.Cursor)
	w.refuses("is bad", w.Certify(block, oldSet, 3))
	w.refuses("200 of 300 stake", w.Certify(block, newSet, 2))
	w.accepts(w.Certify(block, newSet, 3))
}

func TestForkBlockAndItsSuccessorsInOneProof(t *testing.T) {
	w := missedDeadline(t)
	block := w.forkBlock()
	after := w.Run(w.log, block, 7, 3)
	w.refuses("checkpoint is at 4", after...)
	w.accepts(append([]chain.Certificate{w.Commit(w.log, block)}, after...)...)
	w.endEpochs(3)
	w.wantFork(1)
}

func TestProofThatMixesForks(t *testing.T) {
	w := missedDeadline(t)
	old := w.Run(w.log, w.log.Checkpoint(), 0, 1)[0]
	late := w.forkBlock()
	late.Parent, late.Height = old.Header.Hash(), old.Header.Height+1
	w.refuses("mixes forks", old, w.Commit(w.log, late))

	back := w.log.Child(w.forkBlock(), 6)
	back.Fork = 0
	w.refuses("mixes forks", w.Commit(w.log, w.forkBlock()), w.Commit(w.log, back))
}

func TestSecondDeadlineDuringAReset(t *testing.T) {
	w := missedDeadline(t)
	first := w.forkBlock()
	w.endEpochs(1)
	w.wantFork(1) // nothing newly overdue, so the terms hold
	w.endEpochs(1)
	w.wantFork(2)
	second := w.forkBlock()
	if second.Parent != first.Parent || second.Cursor != 7 {
		t.Fatalf("fork 2 starts with %+v, want the same base and 7 registrations", second)
	}
	if past, _ := w.log.ForkBlock(1); past != first {
		t.Error("fork 1's block changed")
	}
	w.refuses("requires fork 2", w.Commit(w.log, first))
	w.endEpochs(4)
	w.accepts(w.Commit(w.log, second))
	for _, f := range []chain.Fork{0, 3} {
		if _, ok := w.log.ForkBlock(f); ok {
			t.Errorf("fork %d has a fork block", f)
		}
	}
}
