package spread

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers/peerstest"
)

// silentOwners take every payment, and spread none.
type silentOwners struct{}

func (silentOwners) Hand(_ *chain.Payment, _ chain.Key, from int) (pool.Owner, bool) {
	return pool.Owner{Rank: from}, true
}
func (silentOwners) Batch() int                                          { return 1 << 20 }
func (silentOwners) Share(chain.Key) (int, pool.Health)                  { return 1, pool.Able }
func (silentOwners) Tell(*chain.Payment, []chain.Key, pool.Audience) int { return 0 }

// Batches are four-fifths full, and a cheap seat has sent a run that names itself in After, so no proposer names it.
// Payments must still leave an owner that withholds them.
func TestOneStuckRunDoesNotStopFailover(t *testing.T) {
	const batch = 8000
	for _, name := range []string{"control", "attack"} {
		t.Run(name, func(t *testing.T) {
			r := newRigOf(self, batch, append(slices.Clone(equalStakes), 1)...)
			if body := runOf(900_000, 1, 0); name == "attack" {
				r.Runs.OnRun(peerstest.Key(20), wire.Run{Body: body, After: new(pack.Name(body))})
			}
			r.submit(t, pay(800_000, 0))
			began := r.Clock.Now()
			for block := uint64(0); r.cfg.Pool.Stats().HandedAgain == 0; block++ {
				r.cfg.Pool.HandOver(r.Clock.Now(), pool.ToOwners, 0, silentOwners{})
				for owner := 1; owner <= 16; owner++ {
					r.show(owner, runOf(400*owner, 400, block))
				}
				r.commit()
			}
			if took := r.Clock.Now().Sub(began); took > 6*time.Second {
				t.Errorf("the payment went to its second owner after %s", took)
			}
		})
	}
}

// hostileTurn has the rig follow and commit a batch whose one part names some runs.
func (r *rig) hostileTurn(t *testing.T, bodies ...[]byte) {
	step := &pack.Step{Parent: r.state.Head().Tip, Last: true}
	for _, body := range bodies {
		step.Picks = append(step.Picks, pack.Pick{Run: pack.Name(body)})
	}
	plan := Planner{}.part(step.Encode())
	r.takePart(t, plan.shardsUnder(&wire.Part{Streamer: proposer, Height: 1, Shards: plan.layout}).ToAll)
	w := r.follow(nil)
	batch := r.nextBatch(len(r.execute(w)))
	w.Done(nil, &chain.Batch{Header: batch}, nil, 0)
	r.settle(batch)
}

// A proposer names an honest owner's second run twice, and never its first.
func TestOneHostileTurnEndsNoHonestRun(t *testing.T) {
	for name, times := range map[string]int{"control": 1, "attack": 2} {
		t.Run(name, func(t *testing.T) {
			r, first, second := newRigOf(self, 8000, equalStakes...), runOf(0, 200, 0), runOf(0, 200, 1)
			r.show(2, first, second)
			r.hostileTurn(t, slices.Repeat([][]byte{second}, times)...)
			debt := r.Runs.credit.of(peerstest.Key(2)).debt
			if got := r.commit(); got != 400 || debt > 0 {
				t.Errorf("the next honest batch took %d of 400, and the honest owner owes %.0f", got, debt)
			}
		})
	}
}

// A cheap seat passes an honest run on faster than its owner's link does, and says that it follows itself.
func TestAFalseAfterHidesNoHonestRun(t *testing.T) {
	for _, name := range []string{"control", "attack"} {
		t.Run(name, func(t *testing.T) {
			r, body := newRigOf(self, 1<<17, append(slices.Clone(equalStakes), 1)...), runOf(0, 1000, 0)
			m := &wire.Message{Run: body}
			if name == "attack" {
				m.After = new(pack.Name(body))
			}
			r.Runs.OnRun(peerstest.Key(20), m.AsRun())
			r.show(2, body)
			if got := r.commit() + r.commit() + r.commit(); got != 1000 {
				t.Errorf("three honest batches took %d of the 1,000", got)
			}
		})
	}
}

// Only an owner's earlier runs excuse a wait.
func TestALostRunEndsSoonAtAnOwnerWithTraffic(t *testing.T) {
	for name, others := range map[string]int{"control": 0, "traffic": 10} {
		t.Run(name, func(t *testing.T) {
			r := newRigOf(self, 8000, equalStakes...)
			r.show(2, runOf(0, 300, 0))
			lost, began := r.Runs.live[0], r.Clock.Now()
			for block := uint64(0); lost.live; block++ {
				if others > 0 {
					r.show(2, runOf(1000, others, block))
				}
				r.commitUnconfirmed()
			}
			if took := r.Clock.Now().Sub(began); took > 8*time.Second {
				t.Errorf("it lasted %s", took)
			}
		})
	}
}

// Four cheap seats each grind a key that wins a chosen sender. The control takes the first four keys.
func TestCheapSeatsCannotChooseToBeEveryOwnerOfASender(t *testing.T) {
	slow.NeedsFaultsTag(t)
	for name, tries := range map[string]int{"control": 1, "attack": 20_000} {
		t.Run(name, func(t *testing.T) {
			victim, members, tried := pay(7, 0).From, peerstest.New(equalStakes...).Set.Members(), 0
			honest, cheap := slices.Clone(members), map[chain.Key]bool{}
			for range ownersEach {
				var seat chain.Validator
				for range tries {
					tried++
					seat = chain.Validator{Key: chain.Key{byte(tried), byte(tried >> 8), byte(tried >> 16), 0xee}, Stake: 1}
					if OwnersOf(chain.NewSet(append(slices.Clone(honest), seat), 99), victim)[0] == seat.Key {
						break
					}
				}
				members, cheap[seat.Key] = append(slices.Clone(members), seat), true
			}
			if !slices.ContainsFunc(OwnersOf(chain.NewSet(members, 99), victim), func(k chain.Key) bool { return !cheap[k] }) {
				t.Errorf("after %d keys, 0.2%% of the stake is every owner of the sender", tried)
			}
		})
	}
}

// A guest offers the proposer one empty account's chain of overdrafts, of which the ration lets only a few enter.
func TestAGuestsOverdraftsLeaveRoomInAQuietBatch(t *testing.T) {
	for name, count := range map[string]uint64{"control": 100, "attack": 1 << 15} {
		t.Run(name, func(t *testing.T) {
			r, junk := newRigOf(proposer, 1<<19, equalStakes...), []chain.Payment(nil)
			for nonce := range count {
				p := pay(1, nonce)
				p.Amount = 1 << 50
				junk = append(junk, p)
			}
			_ = r.Tray.OnOffer(peerstest.Key(99), wire.Offered{Payments: appendPayments(nil, junk)})
			for job := r.Tray.NextCheck(); job != nil; job = r.Tray.NextCheck() {
				job()()
			}
			_ = r.Tray.OnOffer(peerstest.Key(2), wire.Offered{Payments: appendPayments(nil, []chain.Payment{pay(2, 0)})})
			r.lastPart()
			if spelled := r.follow(nil).Servings[0]; !slices.Contains(spelled.Payments, pay(2, 0)) {
				t.Errorf("it spells out %d overdrafts, of which %d may enter, and not the honest payment", spelled.Len(), spelled.Ration.Overdrafts)
			}
		})
	}
}
