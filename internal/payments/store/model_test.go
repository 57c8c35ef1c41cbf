package store

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"pgregory.net/rapid"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
)

// A machine drives a store as a node would, and tracks what it must hold.
type machine struct {
	*world
	dir   *disk.Memory
	store *Store

	stored      []*made // all that was acknowledged and not since pruned
	head, final *made
	snapshot    *made // the newest that was acknowledged
	attempted   *made // the newest that may be on disk
	still       *Still
	stillAt     *made
}

func newMachine(t must.Test, w *world) *machine {
	m := &machine{world: w, dir: disk.NewMemory()}
	m.store = m.open(t, m.dir)
	m.head, m.final, m.snapshot, m.attempted = m.root, m.root, m.root, m.root
	return m
}

// pick returns a batch that a block may still have as its tip, often a recent one.
func (m *machine) pick() *made {
	open := []*made{m.final}
	for _, batch := range m.stored {
		if batch != m.final && batch.descendsFrom(m.final) {
			open = append(open, batch)
		}
	}
	if m.rng.IntN(3) > 0 {
		return open[len(open)-1]
	}
	return open[m.rng.IntN(len(open))]
}

func (m *machine) add(t must.Test) error {
	next := m.child(m.pick())
	if _, repeat := m.store.BatchHeader(next.ref().ID); repeat {
		return m.store.Add(next.Batch)
	}
	m.head = next.parent
	if _, amends := next.LedgerChange(); amends || m.rng.IntN(2) == 0 {
		if err := m.store.Add(next.Batch); err != nil {
			return err
		}
	} else if built, err := m.store.Build(next.parent.ref(), next.Header.Time, next.candidates, 1000); err != nil {
		return err
	} else if built.Header != next.Header {
		t.Fatalf("built %+v, want %+v", built.Header, next.Header)
	}
	m.stored = append(m.stored, next)
	wantRules(t, m.store, next)
	return nil
}

// addRun adds a few batches at once. Some may be stored already, and the last may be invalid.
func (m *machine) addRun(t must.Test) error {
	line := m.line(m.pick(), 2+m.rng.IntN(4))
	good, run := line[1:], []*chain.Batch{}
	for _, next := range good {
		run = append(run, next.Batch)
	}
	last, want := run[len(run)-1], error(nil)
	if m.store.has(last.Header.ID()) {
		return nil // the dice gave a run that is all stored
	}
	if m.rng.IntN(3) == 0 {
		if err := m.store.Add(run[0]); err != nil {
			return err
		}
	}
	if m.rng.IntN(3) == 0 {
		run[len(run)-1] = chain.NewBatch(m.genesis.ChainID(), last.Header.ParentRef(), last.Header.Time, last.Body, chain.Hash{1})
		good, want = good[:len(good)-1], ErrInvalid
	}
	stored, err := m.store.AddRun(run)
	if m.stored = append(m.stored, good[:stored]...); errors.Is(err, syscall.ENOSPC) {
		return err
	}
	if wantError(t, err, want); stored != len(good) {
		t.Fatalf("%d batches were stored, want %d", stored, len(good))
	}
	m.head = line[len(line)-2]
	return nil
}

func (m *machine) move(t must.Test) error {
	tip := m.pick()
	if len(m.stored) > 0 && m.rng.IntN(3) == 0 {
		tip = m.stored[m.rng.IntN(len(m.stored))]
	}
	if !tip.descendsFrom(m.final) {
		wantError(t, m.store.MoveTo(tip.ref()), ErrSettled)
		wantError(t, m.store.Add(m.child(tip).Batch), ErrSettled)
		return nil
	}
	m.head = tip
	return m.store.MoveTo(tip.ref())
}

func (m *machine) finalize(must.Test) error {
	tip := m.pick()
	for tip != m.final && m.rng.IntN(2) == 0 {
		tip = tip.parent
	}
	old := m.final
	m.final = tip
	return errors.Join(m.store.Finalize(tip.block()), m.store.Finalize(old.block()))
}

func (m *machine) takeSnapshot(must.Test) error {
	m.attempted = m.final
	err := saveInOneWay(m.store, m.store.StillFinal(), m.rng.IntN(4))
	if err == nil {
		m.snapshot = m.final
	}
	return err
}

func (m *machine) allowChanges(must.Test) error {
	m.changes = true
	m.store.AllowChanges()
	return nil
}

func (m *machine) takeStill(must.Test) error {
	m.still, m.stillAt = m.store.StillFinal(), m.final
	return nil
}

// saveStill comes any number of steps after takeStill, as on a slow disk.
func (m *machine) saveStill(must.Test) error {
	if m.still != nil && m.stillAt.Header.Seq > m.snapshot.Header.Seq {
		m.attempted = m.stillAt
	}
	err := saveInOneWay(m.store, m.still, m.rng.IntN(4))
	if err == nil {
		m.snapshot = m.attempted
	}
	return err
}

func (m *machine) prune(must.Test) error {
	limit := m.store.PruneLimit(int64(m.rng.IntN(3)) * minBatchBytes)
	m.stored = slices.DeleteFunc(m.stored, func(batch *made) bool { return batch.Header.Seq < limit })
	return m.store.Prune(limit, nil)
}

func (m *machine) restore(t must.Test) error {
	tip := m.line(m.final, 3)[1+m.rng.IntN(3)]
	download := fetch(t, m.store, m.snapshotted(t, disk.NewMemory(), tip), tip.block())
	m.attempted = tip
	err := m.store.Restore(download, Shortfall{})
	if err == nil {
		m.head, m.final, m.snapshot = tip, tip, tip
		if _, err := m.store.Batch(tip.ref().ID); m.store.HasBody(tip.ref().ID) != (err == nil) {
			t.Fatalf("HasBody disagrees with Batch: %v", err)
		}
		wantError(t, m.store.Restore(download, Shortfall{}), ErrSettled)
	}
	return err
}

func (m *machine) restart(t must.Test) error {
	m.dir, m.still = m.dir.Crash(m.rng), nil
	m.store = m.open(t, m.dir)
	base := m.byRef[m.store.Base().Tip]
	if (base != m.snapshot && base != m.attempted) || len(m.store.Repairs()) > 0 {
		t.Fatalf("opened at batch %d, want %d: %v", base.Header.Seq, m.snapshot.Header.Seq, m.store.Repairs())
	}
	m.head, m.final, m.snapshot, m.attempted = base, base, base, base
	return nil
}

func (m *machine) check(t must.Test) {
	m.wantState(t, m.store.Head, m.head)
	m.wantState(t, m.store.Final, m.final)
	headers := m.store.Stored()
	if !slices.Contains(headers, m.final.Header) {
		t.Fatalf("the final batch is not listed")
	}
	for _, batch := range m.stored {
		if !slices.Contains(headers, batch.Header) {
			t.Fatalf("batch %d is not listed", batch.Header.Seq)
		}
		wantBatch(t, m.store, batch)
	}
	if m.rng.IntN(4) == 0 { // not always, since a proof hashes the final state
		address := m.final.after.Order[m.rng.IntN(len(m.final.after.Order))]
		proof, err := m.store.ProveAccount(address)
		must.Pass(t, err)
		if got, err := proof.Verify(address); err != nil || got != m.final.after.Accounts[address] || proof.Block.Tip != m.final.ref() {
			t.Fatalf("proved %v at batch %d: %v", got, proof.Block.Tip.Seq, err)
		}
	}
}

func (m *machine) actions() []func(must.Test) error {
	return []func(must.Test) error{m.add, m.add, m.add, m.add, m.add, m.addRun, m.move, m.move, m.finalize, m.finalize, m.takeSnapshot, m.takeStill, m.saveStill, m.prune, m.restore, m.restart}
}

func TestTheStoreFollowsTheModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		world := worlds[rapid.IntRange(0, 1).Draw(t, "orders")]
		m := newMachine(t, world(t, rapid.IntRange(0, 70).Draw(t, "wallets"), rapid.Uint64().Draw(t, "seed")))
		actions := append(m.actions(), m.allowChanges)
		for range rapid.IntRange(1, 80).Draw(t, "steps") {
			if rapid.IntRange(0, 9).Draw(t, "fault") == 5 {
				m.dir.FailAfter(rapid.IntRange(0, 12).Draw(t, "writes"), syscall.ENOSPC)
			}
			if err := actions[m.rng.IntN(len(actions))](t); err != nil {
				wantError(t, err, syscall.ENOSPC)
				must.Pass(t, m.restart(t))
			}
			m.check(t)
		}
	})
}

func TestFullDiskThenPowerLossAtEveryWrite(t *testing.T) {
	slow.Test(t)
	for writes, done := 0, false; !done; writes++ {
		m := newMachine(t, newWorld(t, 30, 7))
		grow := slices.Repeat([]func(must.Test) error{m.add, m.add, m.add, m.add, m.finalize, m.takeSnapshot, m.prune}, 4)
		m.dir.FailAfter(writes, syscall.ENOSPC)
		done = !slices.ContainsFunc(append(grow, m.restore, m.add, m.addRun, m.prune), func(action func(must.Test) error) bool {
			err := action(t)
			if err != nil {
				wantError(t, err, syscall.ENOSPC)
			}
			return err != nil
		})
		if first, _ := m.store.batches.log.Segments(); done && first == 1 {
			t.Fatal("the script never pruned")
		}
		for range 4 {
			survivor := *m
			survivor.stored = slices.Clone(m.stored)
			must.Pass(t, survivor.restart(t))
			survivor.check(t)
			must.Pass(t, survivor.add(t), survivor.finalize(t), survivor.takeSnapshot(t), survivor.prune(t), survivor.restart(t))
			survivor.check(t)
		}
	}
}

func saveInOneWay(b *Store, s *Still, way int) error {
	if b.NewestSnapshot() == 0 {
		way = min(way, 2) // a first one may not be worth its room
	}
	stalled := Room{Free: 1 << 30, Lacking: 1 << 30, Stalled: true}
	return b.SaveSnapshot(s, []Purpose{ForRestarts, ForPeers, ForPeers, forRoom}[way], []Room{noAmpleRoom, noAmpleRoom, AnyRoom, stalled}[way])
}
