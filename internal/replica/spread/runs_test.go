package spread

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers/peerstest"
)

// runOf packs one payment with a nonce from each of count senders.
func (r *rig) runOf(firstSender, count int, nonce uint64) []byte {
	payments := make([]chain.Payment, count)
	for i := range payments {
		payments[i] = pay(firstSender+i, nonce)
	}
	body, _ := r.Pack(nil, payments, 0)
	return body
}

func (r *rig) checkRuns() {
	for job := r.runs.NextCheck(false, true); job != nil; job = r.runs.NextCheck(false, true) {
		job()()
	}
}

// commit has a batch take what the pool offers, up to a limit, and returns how many payments that was.
func (r *rig) commit(limit int) int {
	r.checkRuns()
	taken := r.cfg.Pool.Select(r.Clock.Now(), limit)
	for _, p := range taken {
		r.nonces[p.From]++
	}
	r.Wait(time.Second)
	r.cfg.Pool.Prune(r.Clock.Now())
	r.runs.Settled(chain.BatchRef{Seq: r.runs.tip + 1}, false)
	return len(taken)
}

// follow drives a rig's drafting until a part is ready to execute, and passes what it sends to a peer.
func (r *rig) follow(t *testing.T, answer func(Send)) Work {
	t.Helper()
	for range 100 {
		todo := r.receiver.Draft(r.state.Head().Tip)
		if len(todo.Works) > 0 {
			return todo.Works[0]
		}
		for _, job := range todo.Gathers {
			job()()
		}
		for _, send := range todo.Pulls {
			answer(send)
		}
		r.checkRuns()
		r.Wait(10 * time.Millisecond)
	}
	t.Fatal("no part became ready")
	return Work{}
}

func (r *rig) takePart(t *testing.T, m *wire.Message) {
	t.Helper()
	_, job, err := r.receiver.OnPart(proposer, m)
	if err != nil || job == nil {
		t.Fatalf("the part was not taken: %v", err)
	}
	job()()
}

func (r *rig) lastPart() *wire.Message {
	r.checkRuns()
	return NewStreamer(r.receiver).LastPart(Batch{Parent: r.state.Head().Tip, Time: r.Clock.Now(), Limit: maxBatch}, Planner{})()().ToAll
}

func TestVoterLinesUpWhatTheProposerPickedAndChecksEachSignatureOnce(t *testing.T) {
	voter, leader := newEqualRig(), newRigOf(proposer, maxBatch, equalStakes...)
	later, first, gapped, withheld := voter.runOf(0, 10, 1), voter.runOf(0, 10, 0), voter.runOf(0, 10, 5), voter.runOf(10, 5, 0)
	repeat := slices.Concat(first, voter.runOf(20, 1, 0))
	for i, body := range [][]byte{later, first, gapped, repeat} {
		leader.runs.OnRun(peerstest.Key(2+i), body)
	}
	for i, body := range [][]byte{repeat, gapped, first, later} {
		voter.runs.OnRun(peerstest.Key(2+i), body)
	}
	leader.runs.OnRun(peerstest.Key(9), withheld)
	if err := leader.cfg.Pool.Offer(seat(7), leader.Clock.Now(), voter.runOf(0, 3, 2)); err != nil {
		t.Fatal(err)
	}
	voter.takePart(t, leader.lastPart())

	ours := leader.follow(t, nil)
	theirs := voter.follow(t, func(s Send) {
		leader.runs.Serve(self, s.Message.WantRuns, func(m *wire.Message) bool { return voter.runs.OnPulled(s.To, m.Pulled) > 0 })
	})
	got := theirs.Gathered.Payments
	if !slices.Equal(got, ours.Gathered.Payments) || len(got) != 10+10+1+5+3 || !theirs.Last {
		t.Fatalf("the voter has %d payments, and the proposer %d", len(got), len(ours.Gathered.Payments))
	}
	next := map[chain.Key]uint64{}
	for _, p := range got {
		if next[p.From]++; p.Nonce+1 != next[p.From] {
			t.Fatalf("nonce %d is out of order", p.Nonce)
		}
	}
	if want := len(got) + 10; voter.verified != want || leader.verified != want {
		t.Errorf("the voter checked %d signatures and the proposer %d, want %d", voter.verified, leader.verified, want)
	}
}

func TestAPickedForgeryEndsTheStreamHoweverItCame(t *testing.T) {
	for _, way := range []string{"spread", "pulled", "spelled"} {
		voter, leader := newEqualRig(), newRigOf(proposer, maxBatch, equalStakes...)
		forged := pay(1, 0)
		forged.Signature[0] = 1
		body := forged.Append(nil)
		step := &pack.Step{Parent: voter.state.Head().Tip, Last: true, Picks: []pack.Pick{{Run: pack.Name(body)}}}
		switch way {
		case "spread":
			voter.runs.OnRun(proposer, body)
		case "spelled":
			step.Picks, step.Spelled = nil, body
		}
		plan := Planner{}.part(step.Encode())
		voter.takePart(t, plan.shardsUnder(wire.Message{Part: &wire.Part{Streamer: leader.cfg.Self, Height: 1, Shards: plan.layout}}).ToAll)
		for range 50 {
			todo := voter.receiver.Draft(voter.state.Head().Tip)
			for _, job := range todo.Gathers {
				job()()
			}
			for _, send := range todo.Pulls {
				voter.runs.OnPulled(send.To, [][]byte{body})
			}
			voter.checkRuns()
			if voter.Wait(10 * time.Millisecond); len(todo.Works) > 0 {
				t.Fatalf("%s: a forgery is to be executed", way)
			}
		}
		if !voter.receiver.streams[0].ended || voter.verified == 0 {
			t.Errorf("%s: the stream goes on, after %d checks", way, voter.verified)
		}
	}
}

func TestAForgeryBarsItsOriginAndHidesNoRealPayment(t *testing.T) {
	r := newEqualRig()
	forged := pay(1, 0)
	forged.Signature[0] = 1
	r.runs.OnRun(peerstest.Key(2), forged.Append(nil))
	r.checkRuns()
	r.runs.OnRun(peerstest.Key(2), r.runOf(100, 10, 0))
	r.runs.OnRun(peerstest.Key(3), r.runOf(1, 1, 0))
	r.runs.OnRun(peerstest.Key(99), r.runOf(200, 10, 0)) // a guest
	if taken := r.commit(maxBatch); taken != 1 {
		t.Errorf("the batch took %d payments, want the honest origin's one", taken)
	}
}

// A fifth of the stake sends junk behind nonce gaps, rivals for one nonce, or copies of the honest runs, as fast as it is taken.
func TestFloodsCostBoundedChecksAndLeaveHonestOriginsTheirRoom(t *testing.T) {
	const batch, blocks, honestEach = 8192, 16, 200
	for _, junk := range []string{"gaps", "rivals", "copies"} {
		r := newRigOf(self, batch, equalStakes...)
		serial, paid := 0, 0
		for block := range uint64(blocks) {
			for origin := 6; origin < 20; origin++ {
				r.runs.OnRun(peerstest.Key(origin), r.runOf(origin*honestEach, honestEach, block))
			}
			for range 40 {
				serial++
				body := r.runOf(100_000, 500, uint64(1000+serial))
				switch junk {
				case "rivals":
					body = nil
					for i := range uint64(500) {
						rival := pay(100_000, block)
						rival.Reference = uint64(serial)<<16 | i
						body = rival.Append(body)
					}
				case "copies":
					body = r.runOf(6*honestEach+serial%100, 500, block)
				}
				r.runs.OnRun(peerstest.Key(2+serial%4), body)
			}
			paid += r.commit(batch)
		}
		honest, most := blocks*14*honestEach, blocks*batch/4
		if wasted := r.verified - honest; paid < honest || wasted > most || (junk == "copies" && wasted != 0) {
			t.Errorf("%s: %d of %d honest payments committed, and %d checks were wasted", junk, paid, honest, wasted)
		}
	}
}

func TestAnOriginSpreadsOnlyWhatBlocksTakeAndSendsALostRunAgain(t *testing.T) {
	r := newEqualRig()
	origin := NewOrigin(r.runs)
	spread := func() (count int) {
		for range 20 {
			if job := origin.Next(false, maxBatch, r.planner); job != nil {
				if m := job()().ToAll; m != nil {
					count += len(m.Run) / chain.PaymentSize
				}
			}
			r.Wait(50 * time.Millisecond)
		}
		return count
	}
	for sender := range 20_000 {
		if r.submit(t, pay(sender, 0)); sender == leastSpelled/len(equalStakes)-2 && spread() > 0 {
			t.Fatal("a quiet origin spreads")
		}
	}
	first := spread()
	if again := spread(); first == 0 || first > leastBatch/2 || again > 0 {
		t.Fatalf("with no block, it spread %d and then %d", first, again)
	}
	for range runLife/2 - 1 {
		r.commit(0)
	}
	if count := spread(); count > 0 {
		t.Fatalf("it spread %d more while blocks took nothing", count)
	}
	for range 1 + runAfterlife/2 {
		r.commit(0)
	}
	if count := spread(); count == 0 || r.commit(1) != 1 || r.nonces[pay(0, 0).From] != 1 {
		t.Errorf("it spread %d once its runs were old, and not the oldest first", count)
	}
}

func TestAQuietOriginSpreadsAtItsLimitAndNoSooner(t *testing.T) {
	for name, c := range map[string]struct {
		seats, limit int
		interval     time.Duration
	}{
		"its share of a surge":        {20, leastSpelled / 20, time.Second},
		"a pile in a small set":       {3, lightWaiting, time.Second},
		"a pile between quick blocks": {20, lightWaiting, 100 * time.Millisecond},
	} {
		r := newRig(equalStakes[:c.seats]...)
		r.cfg.Genesis.BlockInterval = c.interval
		origin := NewOrigin(r.runs)
		for waiting := 1; waiting <= c.limit; waiting++ {
			r.submit(t, pay(waiting, 0))
			if spreads := origin.Next(false, maxBatch, r.planner) != nil; spreads != (waiting == c.limit) {
				t.Fatalf("%s: with %d waiting, it spreads: %t", name, waiting, spreads)
			}
		}
	}
}

func TestProposerSendsARunAgainOnlyOnceOverAThirdLacksIt(t *testing.T) {
	leader, voter := newRigOf(proposer, maxBatch, equalStakes...), newEqualRig()
	body := leader.runOf(0, 10, 0)
	leader.runs.OnRun(peerstest.Key(2), body)
	leader.lastPart()
	var job SendJob
	lacking := 0
	for ; job == nil && lacking < 18; lacking++ {
		for _, key := range []chain.Key{peerstest.Key(2 + lacking), peerstest.Key(2), peerstest.Key(100 + lacking)} {
			leader.runs.OnLacks(key, []wire.RunName{pack.Name(body)})
		}
		job = leader.runs.NextResend(leader.planner)
	}
	if lacking != 7 {
		t.Fatalf("it was sent again once %d of 20 lacked it", lacking)
	}
	voter.takeBundle(t, job()().ToRelays)
	voter.checkRuns()
	if got, standing := voter.runs.need(pack.Name(body)); standing != ready || got.Len() != 10 {
		t.Error("half of the shards did not bring the run")
	}
}

func TestRunsLeaveInTimeForEachBatch(t *testing.T) {
	r := newEqualRig()
	origin, start := NewOrigin(r.runs), r.Clock.Now()
	var times []chain.Time
	for range 5 {
		r.Clock.Set(origin.nextRunTime())
		times = append(times, r.Clock.Now()-start)
	}
	if want := []chain.Time{300, 550, 750, 880, 1300}; !slices.Equal(times, want) {
		t.Errorf("runs leave at %v, want %v", times, want)
	}
}
