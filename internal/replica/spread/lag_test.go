package spread

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers/peerstest"
)

var largeSet = slices.Repeat([]chain.Stake{100}, 150)

// leaveRuns commits a busy batch that takes none of the runs which so many owners have sent, some time before.
func (r *rig) leaveRuns(owners int, age time.Duration) {
	for owner := range owners {
		r.show(2+owner, runOf(1<<20+owner, 1, 0))
	}
	r.Wait(age)
	r.settle(r.nextBatch(r.cfg.busyFrom()))
}

func TestAChainLagsOnlyWhileOldRunsOfAThirdWait(t *testing.T) {
	for _, c := range []struct {
		owners int
		age    time.Duration
		lags   bool
	}{{7, confirmTime, true}, {6, time.Second, false}, {18, confirmTime / 2, false}} {
		r := newRigOf(peerstest.Key(2), 8000, equalStakes...)
		r.show(19, runOf(0, 1, 0))
		if r.leaveRuns(c.owners, c.age); r.Runs.Lagging() != c.lags {
			t.Errorf("with the runs of %d owners left for %s, it lags: %t", c.owners, c.age, !c.lags)
		}
		if r.commit(); r.Runs.Lagging() {
			t.Error("it lags after a batch that took all")
		}
	}
}

func TestOnlyALargeSetThatLagsHasFewerBeats(t *testing.T) {
	for _, c := range []struct {
		stakes []chain.Stake
		age    time.Duration
		want   int
	}{{largeSet, 0, 12}, {largeSet, time.Second, 5}, {equalStakes, time.Second, 12}} {
		r, beats := newRigOf(self, 8000, c.stakes...), 0
		r.leaveRuns(len(c.stakes)/2, c.age)
		r.submit(t, pay(1, 0))
		r.Owner.NextBeat(Round{}, r.planner)()()
		for range 300 {
			r.Wait(10 * time.Millisecond)
			if job := r.Owner.NextBeat(Round{}, r.planner); job != nil {
				job()()
				beats++
			}
		}
		if beats != c.want {
			t.Errorf("%d validators with runs left for %s have %d beats in 3 s, want %d", len(c.stakes), c.age, beats, c.want)
		}
	}
}

func TestInABacklogOnePartHasTheCancelsAndNoneFallsBehindWhatItEnds(t *testing.T) {
	const batch, each, owners = 1 << 19, 8192, 17
	r := newRigOf(peerstest.Key(2), batch, equalStakes...)
	r.leaveRuns(10, time.Second)
	payer, since := pay(1<<21, 0).From, r.Clock.Now().Seconds()
	single, row, late := chain.Order{Payer: payer, ID: "a"}, chain.Order{Payer: payer, Series: "b", ID: "1"}, chain.Order{Payer: payer, ID: "c"}
	offer := func(payments ...chain.Payment) {
		if err := r.Tray.OnOffer(self, wire.Offered{Payments: appendPayments(nil, payments)}); err != nil {
			t.Fatal(err)
		}
	}
	var idle []chain.Payment
	for id := range 50 {
		idle = append(idle, chain.Order{Payer: payer, ID: strconv.Itoa(id)}.Void(since))
	}
	r.show(3, packed(single.Pay(self, 1, 1, since), row.Pay(self, 1, 1, since)))
	for owner := range owners {
		r.show(3+owner, runOf(owner*each, each, 0))
	}
	due := Batch{Parent: r.state.Head().Tip, Time: r.Clock.Now(), Limit: batch}
	expect := func(name string, cut func(Batch, func() Planner) SendJob, namesRuns bool, spelled ...chain.Payment) {
		t.Helper()
		r.confirm()
		r.checkRuns()
		cut(due, r.planner)()()
		w := r.follow(nil)
		if got := w.Servings[0].Payments; !slices.Equal(got, spelled) || (len(w.Servings) > 1) != namesRuns {
			t.Fatalf("%s spells out %d payments and names %d runs", name, len(got), len(w.Servings)-1)
		}
		w.Done(nil, nil, nil, 0)
	}
	stranded := pay(1<<22, 0)
	offer(append(slices.Clone(idle), stranded, single.Void(since), row.Stop(since))...)
	expect("the first part", r.Streamer.NextPart, true, row.Stop(since), single.Void(since), stranded)
	expect("the second", r.Streamer.NextPart, true)
	expect("the third", r.Streamer.NextPart, false, idle...)
	offer(chain.Order{Payer: payer, ID: "d"}.Void(since), late.Void(since))
	r.show(3, packed(late.Pay(self, 1, 1, since)))
	expect("the last", r.Streamer.LastPart, true, late.Void(since))
}

func TestALastPartAddsToABacklogsBatchOnlyIfThereIsTime(t *testing.T) {
	const batch, each = 1 << 19, 8192
	for firstPartTook, adds := range map[time.Duration]bool{100 * time.Millisecond: true, 400 * time.Millisecond: false} {
		r := newRigOf(proposer, batch, equalStakes...)
		for owner := range 17 {
			r.show(2+owner, runOf(owner*each, each, 0))
		}
		r.confirm()
		r.checkRuns()
		due := Batch{Parent: r.state.Head().Tip, Time: r.Clock.Now(), Limit: batch, ReadyBy: r.Clock.Now().Add(time.Second)}
		r.Streamer.NextPart(due, r.planner)()()
		first := r.follow(nil)
		r.execute(first)
		r.Wait(firstPartTook)
		first.Done(nil, nil, nil, firstPartTook)
		r.Streamer.LastPart(due, r.planner)()()
		if last := r.follow(nil); !last.Last || (len(last.Servings) > 1) != adds {
			t.Errorf("after a first part of %s, the last names %d runs", firstPartTook, len(last.Servings)-1)
		}
	}
}
