package store_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx/txtest"
)

// oweMissing begins a pause for an orphan that does not come.
func (f *newFork) oweMissing() {
	f.owe()
	f.missing[uint64(len(f.orphans))] = true
	f.replay(1)
}

func TestNoOtherPaymentEntersInAPause(t *testing.T) {
	t.Parallel()
	f := startFork(t)
	f.oweMissing()
	rival := f.pay(0, 1, 5, 0)
	forged := chain.NewBatch(f.ChainID, f.Head().Tip, f.Now, chain.AppendEntry(nil, &rival, chain.Paid), chain.Hash{})
	if err := f.voter.Add(forged); !errors.Is(err, store.ErrInvalid) || !errorSays(err, "held back") {
		t.Errorf("a voter says: %v", err)
	}
	f.amend(raiseFee)
	f.fresh(rival)
	f.want(waits, rival)
	f.replay(12)
	f.fresh(rival)
	f.want(pays, rival)
}

func TestASilenceTakesBothTwelveBatchesAndTwelveSeconds(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		gap     time.Duration
		batches int
	}{{100 * time.Millisecond, 120}, {time.Second, 12}, {time.Minute, 12}} {
		f := startFork(t)
		f.allowance = time.Hour
		f.oweMissing()
		batches := 0
		for ; f.pauses(); batches++ {
			f.skip(c.gap - time.Second)
			f.replay(1)
		}
		if batches != c.batches {
			t.Errorf("with a batch each %s, the pause took %d", c.gap, batches)
		}
	}
}

// The old set drips orphans, some of which pay, and liars make empty batches between the instalments. max_batch is tiny.
func TestPausesLastNoLongerThanTheAllowanceAndWhatHasPaid(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		f, dice := startFork(t), rand.New(rand.NewPCG(seed, 0))
		f.amend(func(rules *chain.LedgerRules) { rules.MaxBatch = 4 })
		f.allowance = 30 * time.Second
		var paused time.Duration
		for nonce := uint64(0); nonce < 120; {
			f.owe(paid(f.pay(0, 1, 1, nonce)), paid(f.pay(0, 1, 1, nonce+1)), paid(f.pay(0, 1, 1, nonce+2)), paid(f.pay(0, 1, 1, nonce+3)))
			f.owe()
			nonce += 4
			clear(f.missing)
			f.missing[uint64(len(f.orphans))] = true
			for turn := range 1 + dice.IntN(10) {
				if turn == 0 || dice.IntN(3) > 0 {
					f.replay(1)
				} else {
					f.fresh()
				}
				if f.pauses() {
					paused += time.Second
				}
			}
		}
		if paused < 15*time.Second || paused > f.allowance+5*time.Second {
			t.Errorf("seed %d: payments were held back for %s", seed, paused)
		}
	}
}

func TestALaterForksPauseStopsAnEarlierForksInstalments(t *testing.T) {
	t.Parallel()
	f := startFork(t)
	f.oweMissing()
	later := &chain.Instalment{Fork: 1, Tip: chain.BatchRef{ID: chain.Hash{2}, Seq: 1}, From: 1, First: 1, Allowance: ledger.LeastAllowance}
	must.Get(f.try(later))
	for _, last := range []uint64{0, 1} {
		if _, err := f.try(f.instalment(1, last)); !errorSays(err, "later fork's pause") {
			t.Errorf("one that reads through orphan %d gets: %v", last, err)
		}
	}
}

func TestAnOutageSpendsLittleOfTheAllowance(t *testing.T) {
	t.Parallel()
	f := startFork(t)
	f.oweMissing()
	f.skip(10 * time.Minute)
	if f.replay(1); !f.pauses() {
		t.Errorf("the pause has ended, with %s used", f.arrears().Used)
	}
}

func TestAHolderThatKeepsUpNeedsNoAllowanceHoweverSmallMaxBatchIs(t *testing.T) {
	t.Parallel()
	const orphans, each = 15, 20_000
	f := startFork(t)
	f.amend(func(rules *chain.LedgerRules) { rules.MaxBatch = 4 })
	for nonce := uint64(0); nonce < orphans*each; {
		entries := make([]entry, each)
		for i := range entries { // the store checks no signature
			entries[i], nonce = paid(chain.Payment{From: f.Wallets[0].Public(), To: stranger, Nonce: nonce, Expires: f.Now.Add(time.Hour).Seconds()}), nonce+1
		}
		f.owe(entries...)
	}
	for seq := range uint64(orphans) {
		if batch := must.Get(f.try(f.instalment(seq+1, min(seq+2, orphans)))); batch.Len() != chain.ReplayEntries+each || f.pauses() != (seq+1 < orphans) {
			t.Fatalf("batch %d holds %d, and leaves %+v", seq, batch.Len(), f.arrears())
		}
	}
}

func TestAnInstalmentThatWouldHarmIsRefused(t *testing.T) {
	t.Parallel()
	f := startFork(t)
	refuses := func(what string, in *chain.Instalment) {
		t.Helper()
		if _, err := f.try(in); !errors.Is(err, store.ErrRefused) {
			t.Errorf("%s: %v", what, err)
		}
	}
	f.owe(paid(f.pay(0, 1, 5, 0)))
	f.owe(paid(f.Pay(2, 1, 5, 0)))
	f.skip(40 * time.Second) // so that the second is in its last call
	refuses("no tip", &chain.Instalment{First: 1})
	refuses("a new tip that passes an orphan", f.instalment(2, 2))
	refuses("too many orphans", &chain.Instalment{Tip: chain.BatchRef{Seq: chain.MostOrphans + 1}, From: 1, First: 1})
	must.Get(f.try(f.instalment(1, 0)))
	refuses("passing an orphan before the silence", f.instalment(2, 2))
	refuses("reading past the tip", f.instalment(1, 3))
	lower := &chain.Instalment{Tip: chain.BatchRef{ID: chain.Hash{2}, Seq: 1}, From: 1, First: 1, Last: 1}
	refuses("another tip in a pause", lower)
	f.replay(1)
	refuses("another tip that pays nothing", lower)
}

func TestTheArrearsListEveryOrphanThatWaitsAndFewOthers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 0))
		a, settled := chain.Arrears{From: 5, Next: 5, Tip: chain.BatchRef{Seq: 90}}, map[uint64]bool{}
		for range 30 {
			before, next := a, min(a.Next+dice.Uint64N(9), a.Tip.Seq+1)
			var some []uint64
			for _, seq := range a.Owed(0, next-1) {
				if settled[seq] = settled[seq] || dice.IntN(4) == 0; settled[seq] {
					some = append(some, seq)
				}
			}
			a.Settle(next, some)
			for seq := a.From; seq <= a.Tip.Seq; seq++ {
				if (!settled[seq] && !a.Owes(seq)) || (a.Owes(seq) && !before.Owes(seq) && before.Open[len(a.Open)-1].Count == 0) {
					t.Fatalf("seed %d: orphan %d is settled: %t, in %+v after %+v", seed, seq, settled[seq], a.Open, before.Open)
				}
			}
		}
	}
}

func TestTooManyWaitingPaymentsMoveTheWindowOn(t *testing.T) {
	t.Parallel()
	f, blocked := startFork(t), make([]entry, ledger.MostWaiting+1)
	for i := range blocked {
		blocked[i] = paid(chain.Payment{From: stranger, Nonce: uint64(i), Expires: f.Now.Add(time.Hour).Seconds()})
	}
	rent := f.pay(0, 1, 5, 0)
	f.owe(blocked...)
	f.owe(paid(rent))
	must.Get(f.try(f.instalment(1, 1)))
	must.Get(f.try(f.instalment(f.arrears().Window, 2)))
	if f.want(pays, rent); !f.arrears().Owes(1) || f.arrears().Window != 2 {
		t.Errorf("the arrears are %+v", f.arrears())
	}
}

// A node holds only so many rows, so it could not read on past them otherwise.
func TestTooManyWaitingRowsMoveTheWindowOn(t *testing.T) {
	t.Parallel()
	for _, shape := range []txtest.Shape{txtest.Rows, txtest.Imports, txtest.Passkeys} {
		for resumes, window := range map[bool]uint64{true: 2, false: 1} {
			f := startFork(t)
			f.Store.AllowReturningHolders(resumes)
			f.voter.AllowReturningHolders(resumes)
			item := txtest.Payer{Chain: f.ChainID, Signer: keys.TestWallet("no account", 0)}.Shaped(shape, 0, f.Now.Seconds()+600)
			f.owe(slices.Repeat([]entry{paid(item)}, ledger.MostWaiting/item.Room()+1)...)
			f.owe(paid(f.pay(0, 1, 5, 0)))
			if must.Get(f.try(f.instalment(1, 1))); f.arrears().Window != window {
				t.Errorf("with %s, and protocol 9 on: %t, the arrears are %+v", shape, resumes, f.arrears())
			}
		}
	}
}

// A hostile old set's batch meets only these checks before it is carried.
func TestAReplaysBatchIsBoundedByWhatTheLogAndTheLedgerSay(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		doctor func(*chain.Replay)
		says   string
	}{
		"a fork that is not abandoned": {func(r *chain.Replay) { r.Arrears.Fork = 2 }, "the log lacks"},
		"a fee of its own":             {func(r *chain.Replay) { r.Fees.Fee = 100 }, "the log lacks"},
		"a fee of long ago":            {func(r *chain.Replay) { r.Fees.Fee = 1 }, "the log lacks"},
		"a failure that it hides":      {func(r *chain.Replay) { r.Forced = false }, "would not end as it did"},
		"time in hand":                 {func(r *chain.Replay) { r.Arrears.Used = -time.Hour }, "malformed"},
		"endless orphans":              {func(r *chain.Replay) { r.Arrears.Tip.Seq = 1 << 40 }, "malformed"},
		"an orphan that is to come":    {func(r *chain.Replay) { r.Arrears.Came.Time += 1000 }, "another batch's"},
	} {
		f := startFork(t)
		f.amend(raiseFee)
		f.skip(4 * time.Hour)
		f.owe(failed(f.pay(0, 1, 5, 0)))
		good := must.Get(f.Store.BuildInstalment(f.Head().Tip, f.Now, f.instalment(1, 1), f.orphans, true))
		replay := must.Get(good.Replay())
		c.doctor(replay)
		body := append(replay.Entries(), good.Body[chain.ReplayEntries*chain.EntrySize:]...)
		if err := f.voter.Add(chain.NewBatch(f.ChainID, f.Head().Tip, f.Now, body, good.Header.LedgerRoot)); !errors.Is(err, store.ErrInvalid) || !errorSays(err, c.says) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestNoBatchKeepsOpenArrearsBeforeItsProtocol(t *testing.T) {
	t.Parallel()
	f := startFork(t)
	f.voter.AllowReturningHolders(false)
	f.owe(paid(f.pay(0, 1, 5, 0)))
	if err := f.voter.Add(must.Get(f.Store.BuildInstalment(f.Head().Tip, f.Now, f.instalment(1, 1), f.orphans, true))); !errors.Is(err, store.ErrNotEnacted) {
		t.Errorf("a voter says %v", err)
	}
}

func TestRestatedFeesAreMergedUndoneAndProven(t *testing.T) {
	t.Parallel()
	f := startFork(t)
	for nonce := range uint64(3) {
		f.owe(paid(f.pay(0, 1, 5, nonce)))
	}
	f.amend(raiseFee)
	tips := []chain.BatchRef{f.Head().Tip}
	for seq := range uint64(3) {
		tips = append(tips, must.Get(f.try(f.instalment(seq+1, seq+1))).Header.Ref())
	}
	for _, i := range []int{1, 3, 2, 0, 3} { // each move checks the root
		must.Pass(t, f.Store.MoveTo(tips[i]))
	}
	f.Finalize(f.Head().Height)
	proof := must.Get(f.Store.ProveRules())
	book := must.Get(proof.Rules.Verify(proof.Batch.LedgerRoot, f.Genesis.LedgerRules()))
	if len(book.Amendments) != 3 || book.Last().Change != f.Store.Enacted()[0] || book.At(tips[1].Seq).Fee != 1 || book.At(tips[3].Seq).Fee != 1 {
		t.Errorf("the book is %+v", book.Amendments)
	}
}

func TestAChainWithNoArrearsReplaysInOrdinaryBatches(t *testing.T) {
	t.Parallel()
	f := startFork(t)
	car, wage, rent := f.order(0, "car", 1, 5), f.pay(2, 3, 1000, 0), f.pay(3, 4, balance+900, 0)
	f.owe(failed(car), paid(wage), paid(rent))
	for _, want := range []int{2, 1} {
		batch := f.note(f.CommitBuilt(must.Get(f.Store.BuildPlainReplay(f.Head().Tip, f.Now, 100, f.orphans, true))))
		if batch.Replays() || batch.Len() != want {
			t.Errorf("a batch has %d entries; want %d", batch.Len(), want)
		}
	}
	f.want(pays, car, wage, rent)
}
