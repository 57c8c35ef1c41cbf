package store_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/tx"
)

const balance = historytest.Balance

// A newFork replays orphans. A voter that has none of them checks each batch that it commits.
type newFork struct {
	*historytest.Chain
	t     *testing.T
	voter *store.Store
	// orphans are numbered from 1, and missing ones are left out of every instalment.
	orphans   []*ledger.Orphan
	missing   map[uint64]bool
	allowance time.Duration
	// ended has the result of each payment that has entered, and charged its fees.
	ended   map[chain.Hash]chain.Result
	charged map[chain.Hash]uint64
}

func forkOf(t *testing.T, newChain func() *historytest.Chain) *newFork {
	f := &newFork{
		Chain: newChain(), t: t, voter: newChain().Store, missing: map[uint64]bool{}, allowance: ledger.LeastAllowance,
		ended: map[chain.Hash]chain.Result{}, charged: map[chain.Hash]uint64{},
	}
	for _, s := range []*store.Store{f.Store, f.voter} {
		s.AllowReplays(2)
		s.AllowReturningHolders(true)
		s.AllowTransactions(true)
	}
	return f
}

func startFork(t *testing.T) *newFork {
	return forkOf(t, func() *historytest.Chain { return historytest.New(8, 1_800_000_000_000) })
}

// An entry is a payment with the result that it had.
type entry struct {
	chain.Payment
	had chain.Result
}

func paid(p chain.Payment) entry   { return entry{p, chain.Paid} }
func opened(p chain.Payment) entry { return entry{p, chain.PaidOpening} }
func failed(p chain.Payment) entry { return entry{p, chain.Failed} }

// owe adds an orphan, which was made under the fees in force.
func (f *newFork) owe(entries ...entry) {
	o := &ledger.Orphan{Seq: uint64(len(f.orphans) + 1), Fees: f.Store.HeadRules().Fees()}
	for _, e := range entries {
		o.Payments, o.IDs, o.Had = append(o.Payments, e.Payment), append(o.IDs, e.ID(f.ChainID)), append(o.Had, e.had)
	}
	f.orphans = append(f.orphans, o)
}

// pay signs a nonce payment with an hour to live.
func (f *newFork) pay(from, to int, amount, nonce uint64) chain.Payment {
	p := f.Pay(from, to, amount, nonce)
	p.Expires = f.Now.Add(chain.MaxExpiry).Seconds()
	return f.Signed(p)
}

func (f *newFork) order(from int, id string, to int, amount uint64) chain.Payment {
	return f.Signed(f.Order(from, "", id).Pay(f.Wallets[to].Public(), amount, 0, f.Now.Seconds()))
}

func (f *newFork) note(batch *chain.Batch) *chain.Batch {
	f.t.Helper()
	f.voter.Enact(f.Store.Enacted())
	if err := f.voter.Add(batch); err != nil {
		f.t.Fatalf("a voter refuses batch %d: %v", batch.Header.Seq, err)
	}
	rules := f.Store.RulesOf(batch.Header.Ref())
	if proven := f.Store.HeadBook().At(batch.Header.Seq); proven != rules {
		f.t.Fatalf("batch %d charged by %+v, and the book says %+v", batch.Header.Seq, rules, proven)
	}
	for i, id := range batch.IDs(f.ChainID) {
		f.ended[id], f.charged[id] = batch.Result(i), feeAt(batch, i, rules)
	}
	f.Now = f.Now.Add(time.Second)
	return batch
}

// feeAt returns the fee of a plain payment, or of a transaction by its lead.
func feeAt(batch *chain.Batch, index int, rules chain.LedgerRules) (fee uint64) {
	if !new(batch.Payment(index)).IsLead() {
		return rules.Charge(batch.Result(index))
	}
	for _, i := range []int{index + 1, min(index+2, batch.Len()-1)} {
		posting, _ := tx.ReadPosting(new(batch.Payment(i)))
		fee = max(fee, posting.Fee)
	}
	return fee
}

func (f *newFork) fresh(payments ...chain.Payment) *chain.Batch { return f.note(f.Commit(payments...)) }

func (f *newFork) amend(set func(*chain.LedgerRules)) { f.note(f.Amend(set)) }

// census does what the new fork does before its first deposit or change of the rules.
func (f *newFork) census() {
	f.note(f.CommitBuilt(must.Get(f.Store.BuildInstalment(f.Head().Tip, f.Now, &chain.Instalment{}, nil, true))))
}

func (f *newFork) arrears() *chain.Arrears { return f.Store.HeadOwed().Of(0) }

func (f *newFork) pauses() bool { return f.Store.HeadOwed().Pauses() }

// instalment reads from one orphan through another, and names the newest as the tip if the ledger does not.
// It gives up on missing orphans, as a proposer of protocol 8 would, which must change nothing.
func (f *newFork) instalment(first, last uint64) *chain.Instalment {
	in, tip := &chain.Instalment{First: first, Last: last, GivesUp: true, Allowance: f.allowance}, uint64(len(f.orphans))
	if a := f.arrears(); a == nil || a.Tip.Seq < tip {
		in.Tip, in.From, in.Extends = chain.BatchRef{ID: chain.Hash{1}, Seq: tip}, 1, a != nil
	}
	return in
}

// try commits an instalment's batch. A node that has dropped the closed payments must make the same.
func (f *newFork) try(in *chain.Instalment) (*chain.Batch, error) {
	f.t.Helper()
	var orphans []*ledger.Orphan
	if a, err := f.Store.HeadOwed().Opened(in); err == nil {
		for _, seq := range a.Owed(in.First, in.Last) {
			orphans = append(orphans, f.orphans[seq-1])
		}
	}
	tip := f.Head().Tip
	batch, err := f.Store.BuildInstalment(tip, f.Now, in, orphans, true)
	if err != nil {
		return nil, err
	}
	if lean := must.Get(f.Store.BuildInstalment(tip, f.Now, in, must.Get(f.Store.StillOpen(tip, orphans)), true)); lean.Header != batch.Header {
		f.t.Fatalf("batch %d depends on which closed payments a node has dropped", batch.Header.Seq)
	}
	return f.note(f.CommitBuilt(batch)), nil
}

// replay commits what an honest proposer would in so many turns, a second apart.
func (f *newFork) replay(turns int) {
	f.t.Helper()
	for range turns {
		a := must.Get(f.Store.HeadOwed().Opened(f.instalment(0, 0)))
		var runs [][2]uint64
		for _, seq := range a.Owed(1, a.Tip.Seq) {
			if last := len(runs) - 1; f.missing[seq] {
			} else if last >= 0 && a.FirstOwed(runs[last][1]+1) == seq {
				runs[last][1] = seq
			} else {
				runs = append(runs, [2]uint64{seq, seq})
			}
		}
		runs = append([][2]uint64{{a.FirstOwed(1), 0}}, runs...)
		for _, run := range slices.Backward(runs) {
			if _, err := f.try(f.instalment(run[0], run[1])); err == nil {
				break
			} else if !errors.Is(err, store.ErrRefused) {
				f.t.Fatal(err)
			}
		}
	}
}

// skip lets time pass with no batch.
func (f *newFork) skip(d time.Duration) { f.Now = f.Now.Add(d) }

// An outcome is a result, or that a payment has not entered.
type outcome string

const (
	pays  outcome = "pays"
	fails outcome = "fails"
	waits outcome = "waits"
)

func (f *newFork) outcomeOf(p chain.Payment) outcome {
	switch result, entered := f.ended[p.ID(f.ChainID)]; {
	case !entered:
		return waits
	case result == chain.Failed:
		return fails
	}
	return pays
}

func (f *newFork) want(want outcome, payments ...chain.Payment) {
	f.t.Helper()
	for i, p := range payments {
		if got := f.outcomeOf(p); got != want {
			f.t.Errorf("at batch %d, payment %d %s; want that it %s", f.Head().Tip.Seq, i, got, want)
		}
	}
}
