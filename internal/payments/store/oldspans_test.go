package store

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/ledger/ledgertest"
)

// A spanKeeper is a store that keeps old spans, on a chain whose table holds eight orders.
type spanKeeper struct {
	*world
	*Store
	t          *testing.T
	dir, spans *disk.Memory
	room       func() (int64, error)
	line       []*made
}

func newSpanKeeper(t *testing.T, forGood bool) *spanKeeper {
	k := &spanKeeper{world: orderWorld(t, 4, 0), t: t, dir: disk.NewMemory(), spans: disk.NewMemory()}
	if k.line = []*made{k.root}; forGood {
		k.room = func() (int64, error) { return math.MaxInt64, nil }
	}
	k.start()
	return k
}

func (k *spanKeeper) start() {
	options := small
	options.OldSpans = OldSpans{Dir: k.spans, Room: k.room}
	k.Store = must.Get(Open(k.dir, k.genesis, k.world.opening, options))
	must.Pass(k.t, k.Finalize(k.tip().block()))
}

func (k *spanKeeper) tip() *made { return k.line[len(k.line)-1] }

// order makes the next batch, some time after the last. Three payers share its orders.
func (k *spanKeeper) order(after time.Duration, count int) *made {
	at := k.tip().Header.Time.Add(after)
	m := &made{parent: k.tip()}
	for range count {
		o := chain.Order{Payer: ledgertest.Address(1 + k.rng.IntN(3)), ID: fmt.Sprint(k.rng.Uint64())}
		m.candidates = append(m.candidates, o.Pay(o.Payer, 0, 0, at.Seconds()))
	}
	var body []byte
	m.after, body = m.parent.after.Next(m.candidates, at, count)
	k.line = append(k.line, k.seal(m, body))
	return m
}

// grow anchors some batches at once. Days pass between some, which takes every span out of memory.
func (k *spanKeeper) grow(batches int) {
	for range batches {
		must.Pass(k.t, k.Add(k.order([]time.Duration{time.Second, time.Second, 50 * time.Hour}[k.rng.IntN(3)], 1+k.rng.IntN(maxBatch)).Batch))
	}
	must.Pass(k.t, k.Finalize(k.tip().block()))
}

// proves reports whether the store proves a payer's orders from a batch on. It fails the test if it proves any other than the model's.
func (k *spanKeeper) proves(from *made) bool {
	k.t.Helper()
	payer, since := ledgertest.Address(2), from.Header.Time.Seconds()
	final, err := k.ProveOldOrders(payer, since, chain.AllOrders)
	if errors.Is(err, ledger.ErrForgotten) {
		return false
	}
	must.Pass(k.t, err)
	got := must.Get(must.Get(final.Orders.Verify(&k.tip().Header, payer)).Records(chain.AllOrders, since))
	want := 0
	for _, span := range k.tip().after.Orders.Spans {
		for _, r := range span.Records {
			if r.Payer == payer && r.Second >= since {
				want++
			}
		}
	}
	if len(got) != want {
		k.t.Fatalf("it proves %d orders from batch %d on, want %d", len(got), from.Header.Seq, want)
	}
	return true
}

func spanFiles(dir disk.Dir) []string {
	return slices.DeleteFunc(must.Get(dir.List()), func(name string) bool { return !isSpanFile(name) })
}

func TestOldSpansOutlastDaysAndPowerLosses(t *testing.T) {
	k := newSpanKeeper(t, true)
	for range 25 {
		k.grow(1 + k.rng.IntN(20))
		if k.rng.IntN(3) == 0 {
			must.Pass(t, k.Snapshot(), k.Prune(k.tip().Header.Seq, nil))
		}
		if k.rng.IntN(2) == 0 {
			k.dir, k.spans = k.dir.Crash(k.rng), k.spans.Crash(k.rng)
			k.start()
		}
		if !k.proves(k.root) || !k.proves(k.line[k.rng.IntN(len(k.line))]) {
			t.Fatalf("after batch %d it has lost a span", k.tip().Header.Seq)
		}
	}
	_, err := k.ProveOrders(ledgertest.Address(2), 0, chain.AllOrders)
	wantError(t, err, ledger.ErrForgotten)

	k.oldSpans.long.Lock()
	_, err = k.ProveOldOrders(ledgertest.Address(2), 0, chain.AllOrders)
	if wantError(t, err, ErrBusy); !k.proves(k.line[len(k.line)-fewOldSpans/2]) {
		t.Error("a short proof waits for a long one")
	}
}

func TestOldSpansGoWithTheirBatches(t *testing.T) {
	k := newSpanKeeper(t, false)
	for range 12 {
		k.grow(10)
		must.Pass(t, k.Snapshot(), k.Prune(k.tip().Header.Seq, nil))
		oldest := slices.IndexFunc(k.line, func(m *made) bool { return k.HasBody(m.ref().ID) })
		if !k.proves(k.line[oldest]) {
			t.Fatalf("it has batch %d, and can't prove the orders from then", oldest)
		}
	}
	if k.proves(k.line[60]) || len(spanFiles(k.spans)) > 15 {
		t.Errorf("it keeps %d files of spans", len(spanFiles(k.spans)))
	}
}

func TestADamagedSpanCostsOnlyTheProofsThatReachIt(t *testing.T) {
	k := newSpanKeeper(t, true)
	k.grow(30)
	must.Pass(t, k.Snapshot())
	whole, names := k.spans, spanFiles(k.spans)
	name, lost := names[len(names)/2], 0
	for at := range int(must.Get(disk.SizeOf(whole, name))) {
		k.spans = whole.Clone()
		if disktest.Rewrite(t, k.spans, name, flip(at)); at == 1 {
			must.Pass(t, k.spans.Remove(name))
		}
		if k.start(); !k.proves(k.line[25]) {
			t.Fatalf("damage at %d has cost a later proof", at)
		} else if !k.proves(k.root) {
			lost++
		}
	}
	if lost == 0 {
		t.Error("no damage was met")
	}
}

func TestOldSpansWaitForADiskThatFailsOrIsFull(t *testing.T) {
	for writes := range 12 {
		k, free := newSpanKeeper(t, true), int64(0)
		k.oldSpans.Room = func() (int64, error) { return free, nil }
		if k.grow(8); len(spanFiles(k.spans)) > 0 {
			t.Fatal("it wrote with no room")
		}
		free = 1 << 20
		k.spans.FailAfter(writes, syscall.EIO)
		k.grow(8)
		k.proves(k.root)
		k.spans.FailAfter(math.MaxInt, nil)
		if k.grow(3); !k.proves(k.root) {
			t.Fatalf("a failure after %d writes has lost a span", writes)
		}
	}
}

// skip has the store install a later snapshot, and returns one that has followed every batch.
func (k *spanKeeper) skip() (whole *spanKeeper) {
	for range 10 {
		k.order(50*time.Hour, 5)
	}
	must.Pass(k.t, k.Restore(fetch(k.t, k.Store, k.snapshotted(k.t, disk.NewMemory(), k.tip()), k.tip().block()), Shortfall{}))
	return k.follower()
}

func (k *spanKeeper) follower() *spanKeeper {
	other := &spanKeeper{world: k.world, t: k.t, dir: disk.NewMemory(), spans: disk.NewMemory(), room: k.room, line: k.line[:1]}
	other.start()
	for _, m := range k.line[1:] {
		must.Pass(k.t, other.Add(m.Batch), other.Finalize(m.block()))
	}
	return other
}

// gives is a source whose first two answers are false.
func (k *spanKeeper) gives(end chain.Trail, take func([]byte) bool) {
	if stored, err := k.ReadSpan(end.Records, math.MaxInt64); err == nil {
		forged := slices.Clone(stored)
		forged[k.rng.IntN(len(forged))] ^= 1
		if take(forged) || take(stored[:k.rng.IntN(len(stored))]) || !take(stored) {
			k.t.Fatalf("the span that ends at %d is misjudged", end.Records)
		}
	}
}

func TestAFetchedSnapshotBeginsANodesOldSpansAgain(t *testing.T) {
	k := newSpanKeeper(t, false)
	k.grow(10)
	before := spanFiles(k.spans)
	whole, joined := k.skip(), k.tip()
	if k.proves(k.root) {
		t.Error("it proves across the gap")
	}
	if k.grow(10); k.MendSpans(whole.gives) > 0 || k.proves(k.root) || !k.proves(joined) || slices.Contains(spanFiles(k.spans), before[0]) {
		t.Error("it does not begin at the snapshot")
	}
}

func TestAnArchiveFetchesTheSpansThatItHasSkipped(t *testing.T) {
	for _, c := range []struct{ before, after int }{{0, 0}, {10, 0}, {0, 10}, {10, 10}} {
		k := newSpanKeeper(t, true)
		k.grow(c.before)
		whole := k.skip()
		if k.grow(c.after); k.proves(k.root) || k.MendSpans(func(chain.Trail, func([]byte) bool) {}) != 1 {
			t.Fatalf("%+v: it has no hole", c)
		}
		if left := k.MendSpans(whole.gives); left > 0 || !k.proves(k.root) {
			t.Fatalf("%+v: %d holes are left", c, left)
		}
		k.grow(10)
		must.Pass(t, k.Snapshot())
		k.dir, k.spans = k.dir.Crash(k.rng), k.spans.Crash(k.rng)
		if k.start(); !k.proves(k.root) {
			t.Errorf("%+v: a power cut has lost them", c)
		}
	}
}

func TestOpenSpansThatNoNodeHasAreNotRebuilt(t *testing.T) {
	k := newSpanKeeper(t, true)
	k.grow(30)
	must.Pass(t, k.Snapshot())
	k.spans = disk.NewMemory()
	if k.start(); !k.HasBody(k.line[1].ref().ID) {
		t.Fatal("it lacks the batches too")
	}
	var wrong error
	if k.MendSpans(func(chain.Trail, func([]byte) bool) {}); !k.proves(k.root) {
		wrong = errors.New("it has every batch, and can't prove the first orders")
	}
	openbug.Expect(t, wrong)
}

func TestAnyDamageToASpanIsMended(t *testing.T) {
	for _, forGood := range []bool{true, false} {
		k := newSpanKeeper(t, forGood)
		k.grow(30)
		must.Pass(t, k.Snapshot())
		peer, whole, names := k.follower(), k.spans, spanFiles(k.spans)
		name := names[len(names)/2]
		for at := 0; at < int(must.Get(disk.SizeOf(whole, name))); at += 7 {
			k.spans = whole.Clone()
			if disktest.Rewrite(t, k.spans, name, flip(at)); at == 0 {
				must.Pass(t, k.spans.Remove(name))
			}
			k.start()
			for end, _ := k.ScrubSpan(0); end > 0; end, _ = k.ScrubSpan(end) {
			}
			if k.MendSpans(func(chain.Trail, func([]byte) bool) {}) != 1 || k.MendSpans(peer.gives) > 0 || !k.proves(k.root) {
				t.Fatalf("damage at %d is not found, or not mended", at)
			}
			if k.start(); !k.proves(k.root) {
				t.Fatalf("damage at %d is back after a start", at)
			}
		}
	}
}
