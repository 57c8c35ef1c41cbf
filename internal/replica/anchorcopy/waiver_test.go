package anchorcopy

import (
	"math"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

// goneOn returns a log that goes on from shared entries with some more.
func goneOn(world *anchortest.Chain, shared []anchor.Entry, more ...anchor.Entry) *anchor.Log {
	log := anchor.NewLog(world.Genesis)
	log.Append(shared)
	log.Seal(world.Anchor, log.Time(), more)
	log.Append(more)
	return log
}

func TestANodeTakesOnlyAWaiverThatCostsItNoBlock(t *testing.T) {
	world, start, renewal := anchortest.New(3, 3, 4*time.Second), anchor.Entry{Token: &chain.Hash{1}}, anchor.Entry{Renewal: true}
	f, shared, _ := newFeed()
	lost, kept := goneOn(world, shared, renewal), uint64(len(shared))
	level, past := goneOn(world, shared, start, renewal), goneOn(world, shared, start, renewal, renewal)
	must.Do(f.Entries(lost.Entries(0, math.MaxInt)))
	next, final := past.Entries(kept, 1)[0], lost.Checkpoint()
	for name, w := range map[string]*anchor.Waiver{
		"by another key":            past.SignWaiver(world.Key(0), lost.Hash(), final, next, chain.Hash{}),
		"for another log":           past.SignWaiver(world.Anchor, level.Hash(), final, next, chain.Hash{}),
		"for an earlier checkpoint": past.SignWaiver(world.Anchor, lost.Hash(), world.Genesis.Header(), next, chain.Hash{}),
		"whose entry follows none":  past.SignWaiver(world.Anchor, lost.Hash(), final, anchor.Entry{Index: kept}, chain.Hash{}),
	} {
		if f.Waive(w, 0) == nil {
			t.Fatalf("it took a waiver %s", name)
		}
	}
	good := past.SignWaiver(world.Anchor, lost.Hash(), final, next, chain.Hash{})
	if f.Waive(good, kept+1) == nil {
		t.Fatal("it dropped an entry that its blocks need")
	}
	must.Pass(t, f.Waive(good, kept))
	if must.Pass(t, f.Hear(nil, goneOn(world, shared, renewal, renewal).Entries(kept, 2))); f.log.Hash() != lost.Hash() {
		t.Error("a peer led it into another lost fork")
	}
}

// The lost entries fill several files. Power fails at each write in turn.
func TestAWaiverReplacesTheEndOfTheLogAllAtOnce(t *testing.T) {
	world := anchortest.New(3, 3, 4*time.Second)
	_, shared, _ := newFeed()
	var tail []anchor.Entry
	for i := range 20 {
		tail = append(tail, anchor.Entry{Registration: new(world.Registration(10+i, 1, 0))})
	}
	lost := goneOn(world, shared, tail...)
	signed := goneOn(world, shared, append([]anchor.Entry{{Token: &chain.Hash{1}}}, tail...)...)
	next := signed.Entries(uint64(len(shared)), 1)[0]
	open := func(dir disk.Dir) *Copy { return must.Get(Open(world.Genesis, keys.Verifier{}, dir, smallFiles)) }
	for writes := 0; ; writes++ {
		dir := disk.NewMemory()
		c := open(dir)
		must.Do(must.Get(c.Extend(lost.Entries(0, math.MaxInt)))())
		dir.FailAfter(writes, syscall.EIO)
		failed := must.Get(c.Waive(signed.SignWaiver(world.Anchor, lost.Hash(), lost.Checkpoint(), next, chain.Hash{}), 0))() != nil
		dir = dir.Crash(rand.New(rand.NewPCG(uint64(writes), 0)))
		if c = open(dir); c.log.Hash() != next.Hash(world.ID) && (!failed || c.log.Hash() != lost.Hash()) {
			t.Fatalf("after %d writes it holds %d entries", writes, c.log.Len())
		}
		if !failed {
			if must.Do(must.Get(c.Extend(signed.Entries(0, math.MaxInt)))()); open(dir).log.Hash() != signed.Hash() {
				t.Error("the entries after the waiver's were not kept")
			}
			return
		}
	}
}

func TestANodeThatHasAnsweredARollCallTakesFromPeersOnlyItsOutcome(t *testing.T) {
	world, roll, renewal := anchortest.New(3, 3, 4*time.Second), chain.Hash{7}, anchor.Entry{Renewal: true}
	start := func(roll chain.Hash) anchor.Entry { return anchor.Entry{Token: &chain.Hash{1}, Record: &roll} }
	f, shared, _ := newFeed()
	must.Do(f.Entries(shared))
	held := f.log.Len()
	f.Answering(roll)
	lost := goneOn(world, shared, start(chain.Hash{6}), renewal).Entries(held, 2)
	for _, run := range [][]anchor.Entry{lost, append([]anchor.Entry{start(roll)}, lost...), append(lost[:2:2], start(roll))} {
		if _ = f.Hear(nil, run); f.log.Len() != held {
			t.Fatal("it took a lost reset")
		}
	}
	signed := goneOn(world, shared, start(roll), renewal)
	for next := held; next < signed.Len(); next++ {
		must.Pass(t, f.Hear(nil, signed.Entries(next, 1)))
	}
	if f.log.Hash() != signed.Hash() {
		t.Error("it does not follow the anchor through its peers")
	}
}

// The anchor restarted again before it signed, so no entry names the roll call that the node answered.
func TestALaterRollCallLetsPeersEntriesInAgain(t *testing.T) {
	world := anchortest.New(3, 3, 4*time.Second)
	answered := anchor.NameRoll(world.ID, world.Anchor, 7, 0)
	for roll, taken := range map[chain.Hash]bool{
		anchor.NameRoll(world.ID, world.Anchor, 8, 0): true,
		anchor.NameRoll(world.ID, world.Anchor, 6, 0): false,
		{0xff}: false, // an earlier release's
	} {
		f, shared, _ := newFeed()
		must.Do(f.Entries(shared))
		f.Answering(answered)
		signed := goneOn(world, shared, anchor.Entry{Token: &chain.Hash{1}, Record: &roll}, anchor.Entry{Renewal: true})
		if must.Pass(t, f.Hear(nil, signed.Entries(f.log.Len(), 2))); (f.log.Fork() == signed.Fork()) != taken {
			t.Errorf("a reset after roll call %d should be taken: %v", anchor.RollNumber(roll), taken)
		}
	}
}
