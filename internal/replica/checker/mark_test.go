package checker

import (
	"errors"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/replica/chainstate"
)

// hasten gives the checker a batch as a laggard gets it.
func (r *rig) hasten(whole *chain.Batch) {
	if !r.MayOwe(whole.Header.Seq) {
		r.queue.Drain()
	}
	r.hasty = r.MayOwe(whole.Header.Seq)
	r.give(whole)
	r.finish()
}

func (r *rig) payUp() {
	for r.Owes() && r.queue.Err() == nil {
		r.CheckOwed()
		r.queue.Drain()
		r.Step()
		r.queue.Drain()
	}
}

// afterPowerCut starts again with some batches in the store.
func (r *rig) afterPowerCut(batches ...*chain.Batch) (*rig, error) {
	next := newRigOn(r.dir.Crash(rand.New(rand.NewPCG(1, 1))))
	next.stored = r.stored
	return next, next.Resume(func() (headers []chain.BatchHeader) {
		for _, whole := range batches {
			headers = append(headers, whole.Header)
		}
		return headers
	})
}

func TestAStartTakesUpTheChecksThatWereOwed(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		r := newRig()
		sound, forged := r.batch(1, noForgery), r.batch(2, perBatch-1)
		r.hasten(sound)
		r.hasten(forged)
		if damaged {
			if err := disk.Replace(r.dir, markFile, disk.Bytes([]byte("some other bytes"))); err != nil {
				t.Fatal(err)
			}
		}
		next, err := r.afterPowerCut(sound, forged)
		if next.payUp(); err != nil || r.verified != 0 || !errors.Is(next.queue.Err(), ledger.ErrForged) {
			t.Errorf("damaged=%t: the start returns %v, and the node stops with: %v", damaged, err, next.queue.Err())
		}
	}
}

func TestNothingIsHastenedUntilTheMarkIsOnDisk(t *testing.T) {
	r := newRig()
	r.dir.FailAfter(0, syscall.ENOSPC)
	early := r.MayOwe(1)
	if r.queue.Drain(); early || r.MayOwe(1) || r.queue.Err() != nil {
		t.Errorf("on a full disk it hastens, or stops with: %v", r.queue.Err())
	}
}

func TestAFoundForgeryStopsEveryLaterStart(t *testing.T) {
	for name, find := range map[string]func(*rig, *chain.Batch){
		"late":    func(r *rig, forged *chain.Batch) { r.hasten(forged); r.payUp() },
		"in time": func(r *rig, forged *chain.Batch) { r.give(forged); r.finish(); r.StopIfForged(forged.Header.Ref()) },
	} {
		r := newRig()
		if r.StopIfForged(r.batch(2, noForgery).Header.Ref()); r.queue.Err() != nil {
			t.Fatalf("%s: a batch with no forgery stops the node for good", name)
		}
		forged := r.batch(1, 0)
		find(r, forged)
		for range 2 {
			var err error
			if r, err = r.afterPowerCut(); err == nil || !strings.Contains(err.Error(), forged.Header.ID().String()) || !strings.Contains(err.Error(), forgeryStep) {
				t.Errorf("%s: a start returns %v", name, err)
			}
		}
	}
}

func TestTheMarkCostsFewSyncsAndIsLiftedOnceAllIsChecked(t *testing.T) {
	r, syncs := newRig(), 0
	r.dir.SetHook(func(op disk.Op, _ string) error {
		if op == disk.Sync {
			syncs++
		}
		return nil
	})
	var batches []*chain.Batch
	for seq := range markStride + 10 {
		batches = append(batches, r.batch(seq, noForgery))
		r.hasten(batches[seq])
	}
	last := batches[len(batches)-1].Header.Ref()
	r.known.Rebase(chain.Header{Height: 1, Tip: last})
	if r.payUp(); syncs != 2 {
		t.Errorf("%d batches cost %d syncs", len(batches), syncs)
	}
	next, _ := r.afterPowerCut(batches...)
	if next.payUp(); next.verified != 10*perBatch {
		t.Errorf("a start checks %d signatures again", next.verified)
	}
	r.known.Rebase(chain.Header{Height: 2, Tip: chain.BatchRef{Seq: last.Seq + markStride}})
	r.Step()
	r.queue.Drain()
	if next, _ = r.afterPowerCut(batches...); next.Owes() || r.MayOwe(last.Seq+2*markStride) {
		t.Error("the mark stays, or allows haste once it is lifted")
	}
}

func TestPruningWaitsForChecksAndMakesThemOverdue(t *testing.T) {
	r := newRig()
	later, earlier := r.batch(5, noForgery), r.batch(3, noForgery)
	r.hasten(later)
	r.CheckOwed()
	r.queue.Drain()
	r.hasten(earlier)
	seq := earlier.Header.Seq
	if r.HoldsBack(seq-1) || r.Overdue() || !r.HoldsBack(seq) || !r.Overdue() {
		t.Error("pruning does not wait at the first unchecked batch, or its check does not press")
	}
	if r.payUp(); r.HoldsBack(later.Header.Seq) || r.verified != 2*perBatch {
		t.Errorf("pruning still waits, or %d signatures were checked", r.verified)
	}
}

func TestOpenAHastenedForgeryIsExecutedBeforeItIsFound(t *testing.T) {
	r := newRig()
	forged := r.batch(1, 0)
	var wrong error
	if r.hasten(forged); r.stage(forged) == chainstate.Checked {
		wrong = errors.New("a final batch with a forged signature is handed to the ledger")
	}
	openbug.Expect(t, wrong)
}
