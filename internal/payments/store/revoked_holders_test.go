package store_test

import (
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
)

// oweWithHoles has a quiet chain's orphans, in which each that is missing is followed by one that is not. It returns the missing payments.
func (f *newFork) oweWithHoles(holes int, between func(i uint64) []entry) (missing []chain.Payment) {
	f.allowance = 5 * time.Minute
	for i := range uint64(holes) {
		missing = append(missing, f.pay(0, 1, 5, i))
		f.owe(paid(missing[i]))
		f.missing[uint64(len(f.orphans))] = true
		f.owe(between(i)...)
	}
	return missing
}

func noEntries(uint64) []entry { return nil }

// turnsPaused replays for so many turns, and counts those after which other payments are held back.
func (f *newFork) turnsPaused(turns int) (paused int) {
	for range turns {
		if f.replay(1); f.pauses() {
			paused++
		}
	}
	return paused
}

func TestNewPaymentsWaitForOneSilenceHoweverManyHolesThereAre(t *testing.T) {
	t.Parallel()
	for _, empty := range []bool{true, false} {
		f := startFork(t)
		f.oweWithHoles(6, func(i uint64) []entry {
			if empty {
				return nil
			}
			return []entry{paid(f.pay(2+int(i), 1, 5, 0))}
		})
		paused := 0
		for seq := uint64(2); seq <= 12 && paused < 100; {
			if _, err := f.try(f.instalment(seq, seq)); err == nil {
				seq += 2
			} else if _, err := f.try(f.instalment(max(seq-2, 1), 0)); err != nil {
				t.Fatal(err)
			}
			if f.pauses() {
				paused++
			}
		}
		if paused != 12 || f.arrears().Next != 13 {
			t.Errorf("with empty orphans between the holes: %t, payments waited for %d turns, and the arrears are %+v", empty, paused, f.arrears())
		}
	}
}

func TestAHolderThatReturnsResumesThePause(t *testing.T) {
	t.Parallel()
	f := startFork(t)
	missing := f.oweWithHoles(3, noEntries)
	f.replay(15)
	for i := range uint64(2) {
		f.skip(20 * time.Minute)
		delete(f.missing, 1+2*i)
		first := f.arrears().FirstOwed(1)
		if _, err := f.try(f.instalment(first, first)); err != nil || !f.pauses() {
			t.Fatalf("return %d starts no pause: %v", i, err)
		}
		if _, err := f.try(f.instalment(7, 0)); !errors.Is(err, store.ErrRefused) {
			t.Errorf("a liar can end the pause by passing the holes again: %v", err)
		}
		if paused := f.turnsPaused(20); paused != 11 {
			t.Errorf("the holder died again, and the pause went on for %d turns", paused)
		}
	}
	clear(f.missing)
	if paused := f.turnsPaused(3); paused > 0 {
		t.Errorf("with every orphan back, the pause went on for %d turns", paused)
	}
	f.want(pays, missing...)
}

func TestNoPauseResumesBeyondItsAllowance(t *testing.T) {
	t.Parallel()
	f := startFork(t)
	f.oweWithHoles(8, noEntries)
	f.allowance = 30 * time.Second
	paused := f.turnsPaused(15)
	for seq := uint64(1); seq < 16; seq += 2 {
		delete(f.missing, seq)
		if _, err := f.try(f.instalment(f.arrears().FirstOwed(1), seq)); err != nil {
			t.Fatal(err)
		}
		paused += f.turnsPaused(15)
	}
	if paused < 20 || paused > 30 {
		t.Errorf("payments waited for %d turns of a second", paused)
	}
}

func TestOnlyArrearsThatAreClosedMakeRoom(t *testing.T) {
	t.Parallel()
	f := startFork(t)
	f.Store.AllowReplays(100)
	f.voter.AllowReplays(100)
	// name gives a fork arrears of one empty orphan, and settles them or leaves them open.
	name := func(fork chain.Fork, settles bool) error {
		f.orphans = nil
		f.owe()
		in := &chain.Instalment{Fork: fork, Tip: chain.BatchRef{ID: chain.Hash{1}, Seq: 1}, From: 1, First: 1}
		if settles {
			in.Last = 1
		}
		_, err := f.try(in)
		return err
	}
	for fork := chain.Fork(1); fork < 25; fork++ {
		if err := name(fork, fork > 1); err != nil {
			t.Fatal(err)
		}
	}
	if err := name(0, false); err != nil || f.Store.HeadOwed().Of(1) == nil {
		t.Fatalf("after many replays, an early fork's arrears are refused or forgotten: %v", err)
	}
	fork := chain.Fork(25)
	for ; fork < 100 && name(fork, false) == nil; fork++ {
	}
	if owed := f.Store.HeadOwed(); len(owed) != 20 || owed[0].Fork != 0 || owed[1].Fork != 1 || fork != 43 {
		t.Fatalf("fork %d is the first to be refused, and the ledger has %+v", fork, owed)
	}
	f.skip(70 * time.Minute)
	if err := name(fork, false); err != nil {
		t.Errorf("arrears whose payments have all expired keep their place: %v", err)
	}
}
