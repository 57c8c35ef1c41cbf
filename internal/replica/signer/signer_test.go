package signer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"testing"

	"pgregory.net/rapid"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

var key = keys.TestWallet("signer", 0)

// open has the witness vouch for whatever the disk holds, so that a test shows what the disk alone keeps.
func open(t must.Test, dir disk.Dir) *Signer {
	memory := disk.NewMemory()
	sector := must.Get(readRecord(must.Get(dir.Open(recordName)))).sector()
	must.Pass(t, must.Get(openWitness(memory, WitnessName(chain.Hash{1}, key.Public()))).expect(sector, sector))
	return openBeside(t, dir, memory)
}

func openBeside(t must.Test, dir, memory disk.Dir) *Signer {
	s, err := Open(dir, memory, chain.Hash{1}, key)
	must.Pass(t, err)
	return s
}

func created(t must.Test) *disk.Memory {
	dir := disk.NewMemory()
	must.Pass(t, open(t, dir).Mark(Marks{}))
	return dir
}

func withRecord(t must.Test, data []byte) *disk.Memory {
	dir := disk.NewMemory()
	file, err := dir.Open(recordName)
	must.Pass(t, err)
	_, err = file.WriteAt(data, 0)
	must.Pass(t, err)
	return dir
}

func ballot(fork chain.Fork, height chain.Height, round chain.Round, step chain.Step, value byte) chain.Ballot {
	return chain.Ballot{Position: chain.Position{Fork: fork, Height: height, Round: round, Step: step}, Value: chain.Hash{value}}
}

// Block votes, nil votes and fork changes in any order, with power lost at any write.
func TestSignaturesOnlyRise(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		dir := created(t)
		s, rng := open(t, dir), rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		var last chain.Vote
		for range 60 {
			small := rapid.IntRange(0, 2)
			b := ballot(chain.Fork(small.Draw(t, "fork")), chain.Height(1+small.Draw(t, "height")),
				chain.Round(small.Draw(t, "round")), chain.Step(1+small.Draw(t, "step")), byte(small.Draw(t, "value")))
			crash := rapid.IntRange(0, 5).Draw(t, "crash")
			if crash < 2 {
				dir.FailAfter(crash, errors.New("power lost"))
			}
			if vote, err := s.Sign(b); err == nil {
				if vote != last && vote.Compare(last.Position) <= 0 {
					t.Fatalf("signed %v after %v", vote.Ballot, last.Ballot)
				}
				last = vote
			} else if crash >= 2 && b.Compare(s.Record().Last.Position) > 0 {
				t.Fatalf("refused %v, which is above %v: %v", b, s.Record().Last, err)
			}
			if crash < 3 {
				dir = dir.Crash(rng)
				s = open(t, dir)
			}
		}
	})
}

func TestSameVoteAndLockSurviveACrash(t *testing.T) {
	dir := created(t)
	s, locked, later := open(t, dir), ballot(1, 5, 0, chain.Precommit, 7), ballot(1, 5, 1, chain.Precommit, 0)
	_, err := s.Sign(locked)
	must.Pass(t, err)
	first, err := s.Sign(later)
	must.Pass(t, err)
	s = open(t, dir.Crash(rand.New(rand.NewPCG(1, 1))))
	if again, err := s.Sign(later); err != nil || again != first {
		t.Fatalf("got %v, %v; want the same vote", again, err)
	}
	if s.Record().Lock != locked {
		t.Fatalf("lock is %v, want %v", s.Record().Lock, locked)
	}
}

func TestLostRecordSignsOnlyTheForkBlockUntilItsFloor(t *testing.T) {
	dir := disk.NewMemory()
	refused := func(b chain.Ballot, want bool) {
		t.Helper()
		if _, err := open(t, dir).Sign(b); errors.Is(err, ErrRefused) != want {
			t.Fatalf("%v: got %v, want refused %v", b.Position, err, want)
		}
	}
	refused(ballot(2, 9, 0, chain.Prevote, 1), true)
	_, err := open(t, dir).SignForkBlock(chain.Header{Fork: 2, Height: 8})
	must.Pass(t, err)
	refused(ballot(2, 9, 0, chain.Prevote, 1), true)
	must.Pass(t, open(t, dir).Mark(Marks{FloorFork: 2, Floor: 10}))
	must.Pass(t, open(t, dir).Mark(Marks{FloorFork: 2, Floor: 3}))
	refused(ballot(2, 10, 5, chain.Prevote, 1), true)
	refused(ballot(2, 11, 0, chain.Prevote, 1), false)
	refused(ballot(1, 99, 0, chain.Prevote, 1), true)
	refused(ballot(3, 9, 0, chain.Prevote, 1), false)
}

func TestOnlyAFloorAtAForksOpeningFallsAndOnlyToARecovery(t *testing.T) {
	s := open(t, created(t))
	for _, step := range []struct{ mark, want Marks }{
		{Marks{FloorFork: 2}, Marks{FloorFork: 2}},
		{Marks{FloorFork: 1}, Marks{FloorFork: 2}},
		{Marks{FloorFork: 1, Recovering: true}, Marks{FloorFork: 1, Recovering: true}},
		{Marks{FloorFork: 1, Floor: 7}, Marks{FloorFork: 1, Floor: 7}},
		{Marks{Recovering: true}, Marks{FloorFork: 1, Floor: 7, Recovering: true}},
	} {
		must.Pass(t, s.Mark(step.mark))
		if got := s.Record().Marks; got != step.want {
			t.Fatalf("after %+v, got %+v", step.mark, got)
		}
	}
}

func TestMarksAndThePriorLockSurviveACrash(t *testing.T) {
	dir := created(t)
	s, old := open(t, dir), ballot(1, 5, 2, chain.Precommit, 7)
	must.Get(s.Sign(old))
	must.Pass(t, s.Mark(Marks{LostData: true}))
	must.Get(s.SignForkBlock(chain.Header{Fork: 2, Height: 3}))
	must.Get(s.Sign(ballot(2, 4, 0, chain.Precommit, 8)))
	if got := open(t, dir.Crash(rand.New(rand.NewPCG(1, 1)))).Record(); !got.LostData || got.PriorLock != old {
		t.Fatalf("got %+v", got)
	}
}

func TestForkBlockBelowALostSignaturesForkIsRefused(t *testing.T) {
	s := open(t, created(t))
	must.Pass(t, s.Mark(Marks{Recovering: true, FloorFork: 3, Floor: 9}))
	if _, err := s.SignForkBlock(chain.Header{Fork: 2, Height: 8}); !errors.Is(err, ErrRefused) {
		t.Fatalf("got %v", err)
	}
}

func TestAnotherChainsOrKeysRecordIsSetAsideAndReported(t *testing.T) {
	for name, other := range map[string]struct {
		chainID chain.Hash
		key     chain.Signer
	}{"chain": {chain.Hash{2}, key}, "key": {chain.Hash{1}, keys.TestWallet("signer", 1)}} {
		dir, vote := created(t), ballot(4, 900, 0, chain.Prevote, 1)
		must.Get(open(t, dir).Sign(vote))
		s := must.Get(Open(dir, disk.NewMemory(), other.chainID, other.key))
		if s.Foreign() == nil || s.Record() != lostRecord() {
			t.Errorf("another %s: got %+v, %v", name, s.Record(), s.Foreign())
		}
		if kept := open(t, withRecord(t, must.Get(disk.ReadAll(dir, foreignName)))); kept.Record().Last != vote || kept.Foreign() != nil {
			t.Errorf("another %s: its owner can't use what was set aside", name)
		}
	}
}

func TestVersion1OpensAndAnyDamageMeansRecovering(t *testing.T) {
	golden, err := os.ReadFile("testdata/record-v1")
	must.Pass(t, err)
	want := Record{Last: ballot(3, 9, 2, chain.Prevote, 5), Lock: ballot(3, 9, 1, chain.Precommit, 4), Marks: Marks{FloorFork: 2, Floor: 7}}
	if got := open(t, withRecord(t, golden)).Record(); got != want {
		t.Fatalf("got %+v, want %+v", got, want)
	}
	for i := range golden {
		flipped := bytes.Clone(golden)
		flipped[i] ^= 0x10
		for _, damaged := range [][]byte{flipped, golden[:i]} {
			if !open(t, withRecord(t, damaged)).Record().Recovering {
				t.Fatalf("damage at byte %d went unnoticed", i)
			}
		}
	}
}

func FuzzRecord(f *testing.F) {
	golden, err := os.ReadFile("testdata/record-v1")
	must.Pass(f, err)
	f.Add(golden)
	f.Fuzz(func(t *testing.T, data []byte) {
		stored, err := readRecord(must.Get(withRecord(t, data).Open(recordName)))
		if err == nil && len(data) < sectorSize && !stored.Record.Recovering {
			t.Fatal("a short record was trusted")
		}
	})
}

func TestVoteFoundUnsyncedIsDurableBeforeItIsRepeated(t *testing.T) {
	for seed := range uint64(20) {
		dir, b := created(t), ballot(0, 1, 0, chain.Prevote, 1)
		s := open(t, dir)
		dir.FailAfter(1, errors.New("killed between the write and the sync"))
		if _, err := s.Sign(b); err == nil {
			t.Fatal("signed without a sync")
		}
		dir = dir.Clone()
		_, err := open(t, dir).Sign(b)
		must.Pass(t, err)
		if last := open(t, dir.Crash(rand.New(rand.NewPCG(seed, 0)))).Record().Last; last != b {
			t.Fatalf("after a power cut the record is at %v, though %v has left", last, b)
		}
	}
}

// A cachedFile fails a sync as Linux does: readers still see the write, but no later sync saves it.
type cachedFile struct {
	disk.Dir
	disk.File
	dirty   []byte
	saved   []byte
	failure error
}

func (f *cachedFile) Open(name string) (_ disk.File, err error) {
	f.File, err = f.Dir.Open(name)
	return f, err
}

func (f *cachedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.dirty = bytes.Clone(data)
	return f.File.WriteAt(data, offset)
}

func (f *cachedFile) Sync() error {
	if f.failure == nil && f.dirty != nil {
		f.saved = f.dirty
	}
	f.dirty = nil
	return f.failure
}

func TestAVoteWhoseSyncFailedIsSavedBeforeItIsSent(t *testing.T) {
	file := &cachedFile{Dir: disk.NewMemory()}
	must.Pass(t, open(t, file).Mark(Marks{}))
	s, vote := open(t, file), ballot(0, 1, 0, chain.Prevote, 1)
	file.failure = errors.New("I/O error")
	if _, err := s.Sign(vote); err == nil {
		t.Fatal("signed without a sync")
	}
	file.failure = nil
	_, err := open(t, file).Sign(vote)
	must.Pass(t, err)
	if last := open(t, withRecord(t, file.saved)).Record().Last; last != vote {
		t.Fatalf("after a power loss the record holds %v, not the vote that was sent", last)
	}
}

func TestForkBlockIsSignedBelowTheRecordButNotBelowItsFork(t *testing.T) {
	s, last := open(t, created(t)), ballot(2, 9, 0, chain.Prevote, 1)
	must.Get(s.Sign(last))
	if vote := must.Get(s.SignForkBlock(chain.Header{Fork: 2, Height: 8})); vote.Height != 8 || s.Record().Last != last {
		t.Fatalf("signed %+v, with the record at %+v", vote.Ballot, s.Record().Last)
	}
	if _, err := s.SignForkBlock(chain.Header{Fork: 1, Height: 8}); !errors.Is(err, ErrRefused) {
		t.Fatalf("got %v", err)
	}
}

func TestARecordFitsItsSector(t *testing.T) {
	size := 0
	for _, field := range new(storedRecord).fields() {
		size += binary.Size(field)
	}
	if size > checkedLen {
		t.Errorf("it takes %d bytes of %d", size, checkedLen)
	}
}

func TestACommitOfALaterForkCoversAHigherOneThatAResetDiscarded(t *testing.T) {
	discarded, later := Holdings{Entries: 5, Kept: 8000}, Holdings{Entries: 6, Fork: 1, Kept: 20}
	if behind := (Holdings{Entries: 5, Kept: 7999}); !later.Covers(discarded) || behind.Covers(discarded) || discarded.with(later) != later {
		t.Error("holdings are not ranked by fork and then by height")
	}
}
