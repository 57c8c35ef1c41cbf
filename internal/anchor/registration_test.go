package anchor_test

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/disk"
)

func (w *world) wantSet(validators ...int) {
	w.Helper()
	set := w.log.SetAt(w.log.Registrations())
	if set.Len() != len(validators) || slices.ContainsFunc(validators, func(i int) bool { return !set.Has(w.Key(i).Public()) }) {
		w.Fatalf("set is %v, want validators %v", set.Members(), validators)
	}
}

func TestLeaving(t *testing.T) {
	w := newWorld(t, 3, 4)
	wantError(t, w.tryRegister(9, 0), "has no stake")
	w.register(0, 0)
	wantError(t, w.tryRegister(0, 0), "has no stake")
	w.register(1, 0)
	wantError(t, w.tryRegister(2, 0), "last validator")
	w.wantSet(2)
	w.register(0, 5)
	w.register(2, 0)
	w.wantSet(0)
	w.accepts(w.next(2)...)
}

func TestEveryoneLeavingAtOnce(t *testing.T) {
	w := newWorld(t, 3, 4)
	outcomes, err := w.authority.Direct().RegisterAll(w.now, []chain.Registration{
		w.Registration(0, 0, 0), w.Registration(0, 0, 0), w.Registration(1, 0, 0), w.Registration(2, 0, 0), w.Registration(2, 7, 0),
	})
	w.must(err)
	wantError(t, outcomes[1].Err, "next is 1")
	wantError(t, outcomes[3].Err, "last validator")
	if accepted := []authority.Ruling{outcomes[0], outcomes[2], outcomes[4]}; !slices.Equal(accepted, []authority.Ruling{{Seq: 0}, {Seq: 1}, {Seq: 2}}) {
		t.Errorf("got %v, want dense sequence numbers", accepted)
	}
	w.wantSet(2)
}

func TestLargestStake(t *testing.T) {
	w := newWorld(t, 3, 4)
	wantError(t, w.tryRegister(3, chain.MaxStake+1), "over the limit")
	w.register(3, chain.MaxStake)
	w.endEpochs(2)
	w.accepts(w.Certify(w.forkBlock(), w.log.SetAt(1), 1))
}

func TestSwapInAFullSet(t *testing.T) {
	w := newWorld(t, 3, 3)
	w.register(3, 99)
	w.wantSet(0, 1, 2)
	w.register(1, 98)
	w.wantSet(0, 2, 3)
	w.accepts(w.next(2)...)
	w.register(0, 0)
	w.wantSet(1, 2, 3)
	w.endEpochs(2)
	w.accepts(w.Commit(w.log, w.forkBlock()))
}

func TestReplayedRegistration(t *testing.T) {
	w := newWorld(t, 3, 4)
	w.register(3, 100)
	w.register(3, 0)
	for range 2 {
		for _, nonce := range []uint64{0, 1, 3} {
			if _, err := w.authority.Direct().Register(w.now, w.Registration(3, 100, nonce)); !errors.Is(err, authority.ErrNonce) {
				t.Errorf("nonce %d: got %v, want ErrNonce", nonce, err)
			}
		}
		w.restart(w.disk.Clone())
	}
	w.wantSet(0, 1, 2)
}

func TestRegistrationMustBeSignedForThisChain(t *testing.T) {
	w := newWorld(t, 3, 4)
	for name, change := range map[string]func(*chain.Registration){
		"chain":   func(r *chain.Registration) { r.Sign(chain.Hash{1}, w.Key(0)) },
		"key":     func(r *chain.Registration) { r.Key = w.Key(1).Public() },
		"stake":   func(r *chain.Registration) { r.Stake++ },
		"address": func(r *chain.Registration) { r.Address = "elsewhere.example:1" },
		"nonce":   func(r *chain.Registration) { r.Nonce++ },
	} {
		r := w.Registration(0, 5, 0)
		change(&r)
		_, err := w.authority.Direct().Register(w.now, r)
		if wantError(t, err, "not signed"); w.log.Registrations() != 0 {
			t.Fatalf("a registration with another %s was posted", name)
		}
	}
}

func TestLimitOnStakedKeys(t *testing.T) {
	w := newWorld(t, 2, 4)
	for i := 2; i < authority.MaxStakedKeys; i++ {
		w.Genesis.Validators = append(w.Genesis.Validators, chain.Validator{Key: chain.Key{byte(i), byte(i >> 8)}, Stake: 1})
	}
	w.ID = w.Genesis.ChainID()
	w.restart(disk.NewMemory())
	wantError(t, w.tryRegister(2, 1), "which is the limit")
	w.register(0, 5)
	w.register(1, 0)
	w.register(2, 1)
}

// Random histories, against a plain model of the set and of the deadline promise.
func TestSetsAndDeadlinesMatchAModel(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		w := newWorld(t, 2, 3)
		stakes := map[chain.Key]chain.Validator{}
		for _, v := range w.Genesis.Validators {
			stakes[v.Key] = v
		}
		sets := []*chain.Set{w.Genesis.Set()}
		var postedIn []uint64
		for range 60 {
			switch rapid.IntRange(0, 3).Draw(r, "action") {
			case 0:
				w.endEpochs(1)
			case 1:
				parent, run := w.log.Checkpoint(), []chain.Certificate(nil)
				if parent.Fork < w.log.Fork() {
					parent = w.forkBlock()
					run = append(run, w.Commit(w.log, parent))
				}
				cursor := rapid.Uint64Range(parent.Cursor, w.log.Registrations()).Draw(r, "cursor")
				w.accepts(append(run, w.Run(w.log, parent, cursor, 1)...)...)
				if cursor < uint64(len(postedIn)) && postedIn[cursor]+2 <= w.log.Epoch().Number {
					r.Fatalf("a proof was accepted without overdue registration %d", cursor)
				}
			default:
				if w.tryRegister(rapid.IntRange(0, 5).Draw(r, "who"), chain.Stake(50*rapid.IntRange(0, 3).Draw(r, "stake"))) == nil {
					posted := w.log.Registration(w.log.Registrations() - 1)
					stakes[posted.Key] = posted.Validator()
					sets = append(sets, chain.NewSet(slices.Collect(maps.Values(stakes)), 3))
					postedIn = append(postedIn, w.log.Epoch().Number)
				}
			}
			cursor := rapid.Uint64Range(0, w.log.Registrations()).Draw(r, "set")
			if got := w.log.SetAt(cursor); got.Len() == 0 || !slices.Equal(got.Members(), sets[cursor].Members()) {
				r.Fatalf("set at %d is %v, want %v", cursor, got.Members(), sets[cursor].Members())
			}
		}
	})
}

func BenchmarkSetAtAfterAFlood(b *testing.B) {
	w := newWorld(b, 150, 150)
	flood := make([]chain.Registration, 5000)
	for i := range flood {
		flood[i] = w.Registration(150+i, chain.Stake(1+i%97), 0)
	}
	_, err := w.authority.Direct().RegisterAll(w.now, flood)
	w.must(err)
	for name, cursors := range map[string]uint64{"cached": 2, "new": 100} {
		b.Run(name, func(b *testing.B) {
			for i := uint64(0); b.Loop(); i++ {
				w.log.SetAt(5000 - i%cursors)
			}
		})
	}
}
