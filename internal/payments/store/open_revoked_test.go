package store_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/tx"
)

// leavesOut has the holder return, and says so if a payment that had paid does not pay again.
func (f *newFork) leavesOut(p chain.Payment) error {
	if f.replay(20); f.outcomeOf(p) != pays {
		return errors.New("the revoked payment does not come back")
	}
	return nil
}

// forceOut opens the escrow, and has a fork make a withdrawal that wallet 0 forced on fork 0. It reports whether that paid.
func (f *newFork) forceOut(on chain.Fork, to chain.Key, amount uint64) bool {
	var escrow anchor.Escrow
	payer := f.Wallets[0].Public()
	for _, m := range []chain.Movement{
		{Kind: chain.MovementOpening, Amount: must.Get(f.Store.SumFinal())},
		{Kind: chain.MovementForced, To: to, Amount: amount, Forcing: chain.Forcing{From: payer, Controller: payer, Order: chain.OrderKey{Number: 1}, MaxFee: 1000, Yields: true, HeedsStamp: true}},
	} {
		escrow.Held = append(escrow.Held, anchor.HeldMovement{Movement: m, After: must.Get(escrow.Supply().After(new(m.Entry(escrow.Confirmed))))})
		escrow.Confirmed++
	}
	f.Store.FollowEscrow(escrow)
	f.voter.FollowEscrow(escrow)
	batch := f.note(f.CommitBuilt(must.Get(f.Store.BuildMovements(f.Head().Tip, on, f.Now))))
	return batch.Result(batch.Len()-1) != chain.Failed
}

func TestOpenWhatAPayerDoesBeforeAHolderReturnsBeatsItsRevokedPayment(t *testing.T) {
	t.Parallel()
	const most = balance * 3 / 4
	for name, meanwhile := range map[string]func(*newFork){
		"nothing":             nil,
		"another order":       func(f *newFork) { f.fresh(f.payer(0).Pay("later", f.Now.Seconds(), f.transfer(2, most)).Handle()) },
		"a forced withdrawal": func(f *newFork) { f.forceOut(0, chain.Key{7}, most) },
	} {
		t.Run(name, func(t *testing.T) {
			f, old := startFork(t), startFork(t)
			revoked := f.payer(0).Pay("first", f.Now.Seconds(), f.transfer(1, most)).Handle()
			if f.oweAsCommitted(old.Chain, revoked); meanwhile == nil {
				must.Pass(t, f.leavesOut(revoked))
				return
			}
			meanwhile(f)
			openbug.Expect(t, f.leavesOut(revoked))
		})
	}
}

func TestOpenARevokedTransactionThatIsPostedAgainPaysTheNewFee(t *testing.T) {
	t.Parallel()
	f, old := startFork(t), startFork(t)
	revoked := f.payer(0).Pay("rent", f.Now.Seconds(), f.transfer(1, 5)).Handle()
	f.oweAsCommitted(old.Chain, revoked)
	f.amend(func(rules *chain.LedgerRules) { rules.Fee = 9 })
	f.fresh(revoked)
	must.Pass(t, f.leavesOut(revoked))
	var wrong error
	if fee := f.charged[revoked.ID(f.ChainID)]; fee != 1 {
		wrong = fmt.Errorf("it paid a fee of %d, and had paid 1", fee)
	}
	openbug.Expect(t, wrong)
}

// The employer's first payment has expired, and nobody voids its nonce.
func TestOpenAGapHoldsUpItsPayeesRevokedPayments(t *testing.T) {
	t.Parallel()
	f := startFork(t)
	wage, rent, next := f.pay(0, 1, 901, 1), f.pay(1, 2, balance+900, 0), f.pay(1, 2, 5, 1)
	f.owe(paid(wage), paid(rent), paid(next))
	f.replay(3)
	f.skip(50 * time.Minute)
	var wrong error
	if f.replay(3); f.outcomeOf(next) == waits {
		wrong = errors.New("a covered payment has waited for 50 minutes")
	}
	f.fresh(f.pay(3, 1, 1000, 0))
	f.replay(1)
	f.want(pays, rent, next)
	openbug.Expect(t, wrong)
}

// Each bill is within its own period's limit.
func TestOpenAKeysNextPeriodShutsOutItsRevokedPayment(t *testing.T) {
	t.Parallel()
	story := func(paysAgain bool) error {
		f, old := startFork(t), startFork(t)
		keyholders := tx.OneKey(f.Wallets[1].Public())
		limit := f.payer(0).One(f.payer(0).Envelope("hot", f.Now.Seconds()), tx.Step{Grant: &tx.Grant{Keyholders: keyholders, End: tx.Never, Amount: 1000, Period: tx.MinPeriod}})
		bill := func(id string) chain.Payment {
			e := f.payer(0).Envelope(id, f.Now.Seconds())
			e.Payer.Keyholders, e.Payer.Grant = keyholders, limit.Key()
			return f.payer(1).One(e, tx.Step{Transfers: []tx.Transfer{f.transfer(2, 900)}}).Handle()
		}
		for _, fork := range []*newFork{f, old} {
			fork.fresh(limit.Handle())
			fork.skip(time.Duration(tx.MinPeriod-fork.Now.Seconds()%tx.MinPeriod-10) * time.Second)
		}
		first := bill("first")
		f.oweAsCommitted(old.Chain, first)
		if f.skip(time.Minute); paysAgain {
			second := bill("second")
			f.fresh(second)
			f.want(pays, second)
		}
		return f.leavesOut(first)
	}
	must.Pass(t, story(false))
	openbug.Expect(t, story(true))
}
