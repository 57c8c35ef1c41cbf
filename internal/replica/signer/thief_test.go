package signer

import (
	"errors"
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

// A thief calls a signer as it pleases, on a chain whose other keys it lacks.
type thief struct {
	*anchortest.Chain
	log    *anchor.Log
	config KeeperConfig
	keeper *Keeper
	dice   *rand.Rand
	now    chain.Time
}

func newThief(seed uint64, standbys bool) *thief {
	c := anchortest.New(4, 8, time.Minute)
	f := &thief{Chain: c, log: anchor.NewLog(c.Genesis), dice: rand.New(rand.NewPCG(seed, 0))}
	c.Write(f.log, 1, anchor.Entry{Epoch: &anchor.Epoch{Ends: 60_000}})
	f.config = KeeperConfig{Dir: disk.NewMemory(), Memory: disk.NewMemory(), Genesis: c.Genesis, Key: c.Key(0), Verifier: keys.Verifier{}, Standbys: standbys}
	f.restart()
	f.lease(Record{})
	return f
}

func (f *thief) restart() { f.keeper = must.Get(OpenKeeper(f.config, f.now)) }

func (f *thief) unique() chain.Hash { return chain.Digest("test", nil, f.dice.Uint64()) }

// lease waits its turn, as a node or as a standby.
func (f *thief) lease(shown Record) Record {
	a := Application{Copy: shown, Witness: Vouched, Nonce: f.unique()}
	for {
		f.now = f.now.Add(time.Minute)
		grant, err := f.keeper.Lease(f.now, a)
		if err == nil {
			return grant.Record
		}
		a.Standby = &Standby{AnchorSigns: true}
	}
}

func (f *thief) write(request *Request, marks Marks, sight *Sight) error {
	_, err := f.keeper.Write(f.now, Write{Builds: f.keeper.record.Digest, Digest: f.unique(), Marks: marks, Request: request, Sight: sight})
	return err
}

func (f *thief) precommit(fork chain.Fork, height chain.Height, sight *Sight) error {
	return f.write(&Request{Ballot: ballot(fork, height, 0, chain.Precommit, 1)}, Marks{}, sight)
}

// commit shows a block that a quorum of some validators has signed.
func (f *thief) commit(fork chain.Fork, height chain.Height, validators ...int) *Sight {
	var members []anchor.Member
	for _, i := range validators {
		members = append(members, anchor.Member{Key: f.Key(i).Public(), Stake: 100})
	}
	set := anchor.SetOf(members)
	return &Sight{Commit: new(f.Certify(chain.Header{Fork: fork, Height: height, SetHash: set.Hash()}, set, set.Len())), Signers: members}
}

func TestNoCopyOrCallMakesASignerSignTwice(t *testing.T) {
	for seed := range uint64(40) {
		f := newThief(seed, seed%2 == 0)
		signed, highest, fork := map[chain.Position]chain.Hash{}, chain.Fork(0), chain.Fork(1)
		draw := func() chain.Ballot {
			height := chain.Height(f.dice.IntN(6) + f.dice.IntN(4)/3*Lead)
			return ballot(fork-chain.Fork(f.dice.IntN(8)/7)+chain.Fork(f.dice.IntN(30)/29), height, chain.Round(f.dice.IntN(4)/3), chain.Step(min(f.dice.IntN(6), 3)), byte(f.dice.IntN(3)))
		}
		for call := range 1000 {
			if call%25 == 24 {
				fork++
			}
			switch f.dice.IntN(12) {
			case 0, 1:
				f.lease(Record{Digest: f.keeper.record.Digest, Last: draw(), First: draw(), Lock: draw()})
			case 2:
				f.lease(Record{Digest: f.unique(), Last: draw(), First: draw(), Lock: draw()})
			case 3:
				f.restart()
			case 4:
				if seed%4 < 2 && call > 100 {
					must.Pass(t, f.write(nil, Marks{}, f.commit(fork, chain.Height(f.dice.IntN(6)), 0, 1, 2, 3)))
				}
			default:
				b := draw()
				if f.write(&Request{Ballot: b, ForkBlock: f.dice.IntN(2) == 0}, Marks{}, nil) != nil {
					continue
				}
				if before, again := signed[b.Position]; (again && before != b.Value) || b.Fork < highest {
					t.Fatalf("seed %d: it signed twice at %s, or after fork %d", seed, b.Position, highest)
				}
				signed[b.Position], highest = b.Value, b.Fork
			}
		}
		if len(signed) < 20 {
			t.Fatalf("seed %d: it signed only %d ballots", seed, len(signed))
		}
	}
}

func TestASignerGoesOnlyAsFarAsItIsShown(t *testing.T) {
	f := newThief(1, false)
	expect := func(what string, fork chain.Fork, height chain.Height, sight *Sight, want error) {
		t.Helper()
		if err := f.precommit(fork, height, sight); !errors.Is(err, want) {
			t.Fatalf("%s: got %v, want %v", what, err, want)
		}
	}
	expect("the first block", 0, 1, SightOf(f.log, nil), nil)
	f.restart()
	expect("past the lead", 0, Lead+1, nil, ErrUnseen)
	expect("a later fork", 1, 1, nil, ErrUnseen)
	expect("the thief's own set", 0, 1001, f.commit(0, 1000, 0, 5, 6), ErrUnseen)
	forged := f.commit(0, 1000, 0, 1, 2, 3)
	forged.Commit.Header.Height++
	expect("a changed block", 0, 1001, forged, ErrUnseen)
	expect("a commit", 0, 101, f.commit(0, 100, 0, 1, 2, 3), nil)
	expect("a set that is half new", 0, 201, f.commit(0, 200, 2, 3, 4, 5), nil)
	expect("a set that only the last one overlaps", 0, 301, f.commit(0, 300, 4, 5, 6, 7), nil)
	expect("the set that has been replaced", 0, 401, f.commit(0, 400, 0, 1, 2, 3), ErrUnseen)

	f.Write(f.log, 2, f.log.WithForkBlock(anchor.Entry{Renewal: true}))
	unsigned := SightOf(f.log, nil)
	unsigned.Reset.Opening.Time++
	expect("a reset that the anchor did not sign", 1, 1, unsigned, ErrUnseen)
	expect("a reset", 1, 1, SightOf(f.log, nil), nil)

	strangers := f.commit(1, 500, 8, 9)
	expect("a wholly new set", 1, 501, strangers, ErrUnseen)
	proof := anchor.Entry{Proof: &strangers.Commit.Header}
	proof.Signature = f.Anchor.Sign(proof.Digest(f.ID))
	expect("that set's anchored block", 1, 501, &Sight{Anchored: &anchor.Newest{Proof: proof, Signers: strangers.Signers}}, nil)
}

func TestNothingThatAThiefHasSaidOutlastsItsLease(t *testing.T) {
	far := ballot(1_000_000, 1, 0, chain.Precommit, 1)
	for name, harm := range map[string]func(*thief){
		"a ballot": func(f *thief) { f.lease(Record{Digest: f.keeper.record.Digest, Last: far}) },
		"a lock":   func(f *thief) { f.lease(Record{Digest: f.keeper.record.Digest, Lock: far}) },
		"a floor":  func(f *thief) { must.Pass(t, f.write(nil, Marks{FloorFork: far.Fork, Floor: 9}, nil)) },
	} {
		for _, standbys := range []bool{false, true} {
			f := newThief(1, standbys)
			must.Pass(t, f.precommit(0, 11, f.commit(0, 10, 0, 1, 2, 3)))
			harm(f)
			next := f.lease(Record{})
			if next.Last.Fork != 0 || next.Last.Height < 11 || next.Last.Height > 10+Lead || next.Lock.Fork != 0 || next.FloorFork != 0 || !next.Recovering {
				t.Errorf("after %s, the next node gets the record %+v", name, next)
			}
			must.Pass(t, f.precommit(0, 11+Lead, f.commit(0, 10+Lead, 0, 1, 2, 3)))
		}
	}
}

func TestASignerWithAFullDiskSignsOnAndForgetsNothing(t *testing.T) {
	f := newThief(1, false)
	must.Pass(t, f.precommit(0, 11, f.commit(0, 10, 0, 1, 2, 3)))
	f.config.Dir.(*disk.Memory).SetHook(func(op disk.Op, name string) error {
		if op != disk.Remove && name != recordName {
			return syscall.ENOSPC
		}
		return nil
	})
	for _, height := range []chain.Height{101, 201} {
		must.Pass(t, f.precommit(0, height, f.commit(0, height-1, 0, 1, 2, 3)))
	}
	if err := f.precommit(0, 301, nil); !errors.Is(err, ErrUnseen) {
		t.Errorf("far ahead, it says %v", err)
	}
	f.restart()
	if f.lease(Record{}).Last.Height != 201 {
		t.Errorf("after a restart, its record is %+v", f.keeper.record)
	}
}
