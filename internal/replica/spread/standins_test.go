package spread

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers/peerstest"
)

func voidOf(p chain.Payment) chain.Payment {
	return chain.Payment{From: p.From, To: p.From, Nonce: p.Nonce, Expires: p.Expires}
}

func TestAProposersVoidTakesItsPaymentsPlaceInARun(t *testing.T) {
	voter, leader := newEqualRig(), newRigOf(proposer, maxBatch, equalStakes...)
	spread := []chain.Payment{pay(1, 0), pay(2, 0), pay(1, 1), pay(1, 2)}
	want := []chain.Payment{pay(1, 0), voidOf(pay(2, 0)), voidOf(pay(1, 1)), pay(1, 2)}
	voter.show(2, packed(spread...))
	leader.show(2, packed(spread...))
	leader.submit(t, want[1], want[2])
	voter.takePart(t, leader.lastPart())
	for _, r := range []*rig{voter, leader} {
		w := r.follow(nil)
		if got := r.execute(w); !slices.Equal(got, want) || w.Servings[1].Entered != len(want) {
			t.Errorf("the batch has %v, of which %d count for the run", got, w.Servings[1].Entered)
		}
		if !slices.Equal(r.Runs.live[0].lot.Payments, spread) {
			t.Error("the run itself has changed, so another proposer's draft would differ here")
		}
	}
}

func TestAProposerSpellsOutNoMoreVoidsThanVotersTake(t *testing.T) {
	voter, leader := newEqualRig(), newRigOf(proposer, maxBatch, equalStakes...)
	voter.show(2, runOf(0, 2*maxBatch, 0))
	leader.show(2, runOf(0, 2*maxBatch, 0))
	leader.confirm()
	for sender := range 2 * maxBatch {
		leader.submit(t, voidOf(pay(sender, 0)))
	}
	voter.takePart(t, leader.lastPart())
	got := voter.execute(voter.follow(nil))
	if len(got) != maxBatch || slices.ContainsFunc(got, func(p chain.Payment) bool { return !p.IsVoid() }) {
		t.Errorf("the batch has %d payments, or one that was cancelled", len(got))
	}
}

func TestNeitherAFailedRoundNorASecondCopyUsesUpTheRoomForVoids(t *testing.T) {
	for name, c := range map[string]struct{ limit, copied int }{"a failed round": {maxBatch / 2, 1}, "a copy": {maxBatch, maxBatch / 2}} {
		r := newRigOf(proposer, maxBatch, equalStakes...)
		for sender := range maxBatch {
			r.submit(t, voidOf(pay(sender, 0)))
		}
		var got []chain.Payment
		r.show(2, runOf(0, c.copied, 0))
		r.show(3, runOf(0, maxBatch, 0))
		r.confirm()
		r.checkRuns()
		for part := range 2 {
			r.Streamer.cut(r.Streamer.present(), Batch{Parent: r.state.Head().Tip, Time: r.Clock.Now(), Limit: c.limit}, r.planner, part == 1)()()
			w := r.follow(nil)
			got = append(got, r.execute(w)...)
			w.Done(nil, nil, nil, 0)
		}
		if voids := len(slices.DeleteFunc(got, func(p chain.Payment) bool { return !p.IsVoid() })); voids != maxBatch {
			t.Errorf("after %s, the batch has %d voids of %d", name, voids, maxBatch)
		}
	}
}

func TestAProposerTakesNoOldOfferInALargeCancel(t *testing.T) {
	r := newRigOf(proposer, maxBatch, equalStakes...)
	for sender, age := range []time.Duration{3 * time.Second, 0} {
		if err := r.Tray.OnOffer(self, wire.Offered{Payments: appendPayments(nil, []chain.Payment{pay(sender, 0)})}); err != nil {
			t.Fatal(err)
		}
		r.Wait(age)
	}
	r.Owner.OnCancelling(self)
	r.lastPart()
	if got := r.execute(r.follow(nil)); !slices.Equal(got, []chain.Payment{pay(1, 0)}) {
		t.Errorf("the batch has %d payments, want only the fresh one", len(got))
	}
}

func TestAGuestThatSaysNothingMakesNobodyWaitForVoids(t *testing.T) {
	const validator, guest = 3, 99
	for silent, waits := range map[int]bool{validator: true, guest: false} {
		r := newRig(100, 100, 100, 100)
		r.Down(peerstest.Key(silent))
		r.Up(peerstest.Key(silent), false)
		if r.Owner.Spreads() == waits {
			t.Errorf("with no status from node %d, it spreads: %t", silent, waits)
		}
	}
}

func dearer(p chain.Payment) chain.Payment {
	p.Amount++
	return p
}

func TestAProposerTakesOnlySoundStandInsFromARunsOwner(t *testing.T) {
	const owner = 2
	spread := []chain.Payment{pay(1, 0), pay(1, 1), pay(1, 2), voidOf(pay(2, 0))}
	forged, expired := dearer(pay(1, 1)), dearer(pay(1, 1))
	forged.Signature[0], expired.Expires = 1, 0
	for name, c := range map[string]struct {
		from          int
		standIn, void chain.Payment
		second        chain.Payment
	}{
		"a newer rival":     {from: owner, standIn: dearer(pay(1, 1)), second: dearer(pay(1, 1))},
		"a cancelled one":   {from: owner, standIn: dearer(pay(1, 1)), void: voidOf(pay(1, 1)), second: voidOf(pay(1, 1))},
		"another node's":    {from: owner + 1, standIn: dearer(pay(1, 1)), second: pay(1, 1)},
		"a forged one":      {from: owner, standIn: forged, second: pay(1, 1)},
		"an expired one":    {from: owner, standIn: expired, second: pay(1, 1)},
		"a rival of a void": {from: owner, standIn: pay(2, 0), second: pay(1, 1)},
		"no rival at all":   {from: owner, standIn: pay(3, 0), second: pay(1, 1)},
	} {
		voter, leader := newEqualRig(), newRigOf(proposer, maxBatch, equalStakes...)
		leader.Wait(2 * time.Second)
		voter.show(owner, packed(spread...))
		leader.show(owner, packed(spread...))
		if c.void != (chain.Payment{}) {
			leader.submit(t, c.void)
		}
		leader.Runs.OnStandIns(peerstest.Key(c.from), &wire.StandIns{Run: pack.Name(packed(spread...)), Payments: c.standIn.Append(nil)})
		voter.takePart(t, leader.lastPart())
		for _, r := range []*rig{voter, leader} {
			w := r.follow(nil)
			if got := r.execute(w); !slices.Equal(got, []chain.Payment{spread[0], c.second, spread[2], spread[3]}) || w.Servings[1].Entered != len(spread) {
				t.Errorf("with %s, the batch has %v, of which %d count for the run", name, got, w.Servings[1].Entered)
			}
		}
		if barred := leader.Runs.forgers.barred(peerstest.Key(owner)); barred != (c.standIn == forged) {
			t.Errorf("with %s, the owner is barred: %t", name, barred)
		}
	}
}

func TestAStandInWinsInABatchThatIsSentWhole(t *testing.T) {
	r, body := newRigOf(proposer, maxBatch, equalStakes...), packed(pay(1, 0), pay(1, 1), pay(1, 2))
	r.show(2, body)
	r.checkRuns()
	r.Runs.OnStandIns(peerstest.Key(2), &wire.StandIns{Run: pack.Name(body), Payments: new(dearer(pay(1, 1))).Append(nil)})
	most, read := r.Streamer.Whole(Batch{Limit: maxBatch})
	lots, _ := read()
	lineup := r.cfg.Pool.NewLineup(r.Clock.Now(), most, ledger.Ration{})
	lineup.Add(lots...)
	if got := lineup.Take(); !slices.Equal(got, []chain.Payment{pay(1, 0), dearer(pay(1, 1)), pay(1, 2)}) {
		t.Errorf("the batch has %v", got)
	}
}

func TestAnOlderRivalStaysOutWhileTheNewerWaitsForARation(t *testing.T) {
	const owner = 2
	spread, others := []chain.Payment{pay(1, 0), pay(1, 1), pay(1, 2), pay(2, 0)}, pay(3, 0)
	want := []chain.Payment{spread[0], spread[3], others}
	start := func(r *rig) *rig {
		r.show(owner, packed(spread...))
		r.show(owner+1, packed(others))
		r.checkRuns()
		return r
	}
	lead := func(standIns wire.StandIns) *rig {
		leader := newRigOf(proposer, maxBatch, equalStakes...)
		leader.Wait(2 * time.Second)
		standIns.Run = pack.Name(packed(spread...))
		start(leader).Runs.OnStandIns(peerstest.Key(owner), &standIns)
		return leader
	}
	overdraft := pay(1, 1)
	overdraft.Amount = 1 << 60
	withheld := wire.StandIns{Withheld: new(dearer(others)).Append(overdraft.Append(nil))}

	voter, leader := start(newEqualRig()), lead(withheld)
	voter.takePart(t, leader.lastPart())
	for _, r := range []*rig{voter, leader} {
		if got := r.execute(r.follow(nil)); !slices.Equal(got, want) {
			t.Errorf("the batch has %v", got)
		}
	}
	for _, standIns := range []wire.StandIns{withheld, {Payments: overdraft.Append(nil)}} {
		r := lead(standIns)
		most, read := r.Streamer.Whole(Batch{Limit: maxBatch})
		lots, _ := read()
		lineup := r.cfg.Pool.NewLineup(r.Clock.Now(), most, ledger.Ration{})
		lineup.Add(lots...)
		if got := lineup.Take(); !slices.Equal(got, want) {
			t.Errorf("a batch that is sent whole has %v", got)
		}
	}
}
