package store_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

var storySeeds = flag.Uint64("story-seeds", 100, "how many seeds TestManyStoriesOfRevokedPayments runs of each trouble")

// The bank's payments stand for deposits. Wallets after it have no account at first.
const bank, storyWallets = 3, 7

// A trouble is what sets the new fork apart from the old.
type trouble struct {
	// gaps leaves some voids out of the orphans, as if they had expired, and their payers sign them again.
	gaps bool
	// The fees change in the middle of the orphans, and again before the replay.
	feesChange       bool
	feeAccountSpends bool
	// hole has one orphan come only after the pause has ended.
	hole bool
	// returns has the holder die and come back several times, each time with some more of the orphans.
	returns bool
	// transactions has the wallets that take orders mostly sign those.
	transactions bool
	// authorities has them migrate, change their controllers, and let others draw on holds.
	authorities bool
}

// A story is what an old fork has committed. Its wallets often spend all that they have, so any entry out of turn shows.
type story struct {
	*historytest.Chain
	trouble
	dice           *rand.Rand
	orphans        []*ledger.Orphan
	deposits, gone []chain.Payment
	charged        map[chain.Hash]uint64
	// next are the later steps of orders, and grants those that were signed.
	next, grants []*tx.Signed
	// holds are the grants that others draw on, and migrated has each wallet's cutover.
	holds    []*tx.Signed
	migrated [storyWallets]uint64
	heirs    [storyWallets]bool
}

func (tr trouble) chain(seed uint64) *historytest.Chain {
	c := historytest.New(bank+1, 1_800_000_000_000)
	for i := bank + 1; i < storyWallets; i++ {
		c.Wallets = append(c.Wallets, keys.TestWallet("story", i))
	}
	c.Store.AllowTransactions(true)
	c.Amend(func(rules *chain.LedgerRules) {
		if rules.OpeningFee = 50 * (seed % 2); tr.feeAccountSpends {
			rules.FeeAccount = c.Wallets[0].Public()
		}
	})
	for i := range bank {
		c.Commit(c.Pay(i, bank, balance-300, 0))
	}
	return c
}

func raiseFee(rules *chain.LedgerRules) { rules.Fee += 2 }

// draw returns a payment that a random wallet might make.
func (s *story) draw() (p chain.Payment, ok bool) {
	from, to := s.dice.IntN(storyWallets), s.Wallets[s.dice.IntN(storyWallets)].Public()
	account, exists, _ := s.Store.Head(s.Wallets[from].Public())
	fee := s.Store.HeadRules().Charge(chain.PaidOpening)
	if _, open, _ := s.Store.Head(to); open {
		fee = s.Store.HeadRules().Fee
	}
	p = chain.NonceVoid(s.Wallets[from].Public(), account.Nonce, s.Now.Seconds())
	all := account.Balance - min(fee, account.Balance)
	p.To, p.Amount = to, []uint64{all, s.dice.Uint64N(all + 1), s.dice.Uint64N(all + 1), all + 1 + s.dice.Uint64N(200)}[s.dice.IntN(4)]
	order := s.Order(from, fmt.Sprint(s.dice.IntN(3)), fmt.Sprint(s.dice.Int()))
	order.Placed = 1
	switch kind := s.dice.IntN(8); {
	case !exists || from == bank:
		return p, false
	case s.authorities && account.TakesOrders() && s.dice.IntN(4) > 0:
		return s.drawByAuthority(from, account).Handle(), true
	case s.transactions && account.TakesOrders() && s.dice.IntN(4) > 0:
		return s.drawTransaction(from, account).Handle(), true
	case !account.TakesOrders() && (kind == 0 || (s.transactions && from == 2)):
		p = chain.Conversion(p.From, account.Nonce, s.Now.Seconds()-1)
	case !account.TakesOrders() || (account.Nonce == 0 && kind > 5):
	case kind == 0:
		p = order.Stop(s.Now.Seconds())
	case kind == 1:
		p = order.Void(s.Now.Seconds())
	default:
		p = order.Pay(to, p.Amount, 0, s.Now.Seconds())
	}
	return s.Signed(p), true
}

func (tr trouble) tell(seed uint64) *story {
	s := &story{Chain: tr.chain(seed), trouble: tr, dice: rand.New(rand.NewPCG(seed, 0)), charged: map[chain.Hash]uint64{}}
	draws := 8
	if tr.transactions {
		draws = 24 // many are refused
	}
	for seq := range uint64(8) {
		if tr.feesChange && seq == 4 {
			s.Amend(raiseFee)
		}
		all := &chain.Batch{Header: chain.BatchHeader{Seq: seq + 1, Time: s.Now}}
		for range draws {
			if p, ok := s.draw(); ok {
				s.commit(p, all)
			}
		}
		o := ledger.ReadOrphan(s.ChainID, all)
		o.Fees, s.orphans = s.Store.HeadRules().Fees(), append(s.orphans, o)
		if s.dice.IntN(2) == 0 {
			deposit := s.Pay(bank, s.dice.IntN(storyWallets), s.dice.Uint64N(300), uint64(len(s.deposits)))
			s.deposits = append(s.deposits, deposit)
			s.Commit(deposit)
		}
	}
	return s
}

func (s *story) commit(p chain.Payment, into *chain.Batch) {
	batch := s.Commit(p)
	read := ledger.ReadOrphan(s.ChainID, batch)
	if read.Len() == 0 {
		return
	}
	into.Body, into.Attached = append(into.Body, batch.Body...), append(into.Attached, batch.Attached...)
	s.charged[read.IDs[0]] = feeAt(batch, 0, s.Store.HeadRules())
	if account, _, _ := s.Store.Head(p.From); s.gaps && p.Attached == nil && p.Kind() == chain.KindNonce && account.Balance >= s.Store.HeadRules().Fee && s.dice.IntN(4) == 0 {
		void := s.Signed(chain.NonceVoid(p.From, account.Nonce, s.Now.Seconds()))
		s.gone = append(s.gone, void)
		s.Commit(void)
	}
}

// replayOn has a new fork make the deposits first, and read the orphans a few at a time. Payers close a gap when it is next.
func (s *story) replayOn(f *newFork) {
	f.census()
	if s.feesChange {
		f.amend(raiseFee) // first, since the bank pays fees, as no true deposit does
	}
	lostFees := s.Pay(bank, 0, uint64(len(s.gone)), uint64(len(s.deposits))) // the fee account may have spent the voids' fees
	f.fresh(append(s.deposits, lostFees)...)
	if s.feesChange {
		f.amend(func(rules *chain.LedgerRules) { rules.Fee, rules.FeeAccount = 9, f.Wallets[bank].Public() })
	}
	if s.returns {
		s.comeAndGo(f)
	}
	for f.missing[3] = s.hole; len(f.orphans) < len(s.orphans); f.replay(s.dice.IntN(2)) {
		f.orphans = s.orphans[:min(len(f.orphans)+1+s.dice.IntN(3), len(s.orphans))]
	}
	if s.hole {
		f.replay(20)
		delete(f.missing, 3)
	}
	for f.replay(4); ; f.replay(3) {
		s.gone = slices.DeleteFunc(s.gone, func(void chain.Payment) bool { return f.outcomeOf(void) != waits })
		if !f.pauses() && (len(s.gone) == 0 || f.fresh(s.gone...).Len() == 0) {
			return
		}
	}
}

// comeAndGo ends with all the orphans in reach, within the life of any of their entries.
func (s *story) comeAndGo(f *newFork) {
	f.orphans, f.allowance = s.orphans, time.Minute
	for _, o := range s.orphans {
		f.missing[o.Seq] = true
	}
	for _, absence := range s.dice.Perm(3) {
		for _, o := range s.orphans {
			f.missing[o.Seq] = f.missing[o.Seq] && s.dice.IntN(4) > 0
		}
		f.replay(2 + s.dice.IntN(16))
		f.skip([]time.Duration{0, 6 * time.Minute, 7 * time.Minute}[absence])
		f.replay(4)
	}
	clear(f.missing)
}

func TestEveryRevokedPaymentThatHadPaidPaysAgain(t *testing.T) { tellStories(t, 8) }

func TestManyStoriesOfRevokedPayments(t *testing.T) {
	slow.NeedsFaultsTag(t)
	tellStories(t, *storySeeds)
}

func tellStories(t *testing.T, seeds uint64) {
	t.Parallel()
	for name, tr := range map[string]trouble{
		"deposits come first": {}, "the fees change": {feesChange: true}, "the fee account spends": {feeAccountSpends: true, feesChange: true},
		"nonces have gaps": {gaps: true}, "gaps, and the fee account spends": {gaps: true, feeAccountSpends: true},
		"an orphan is late": {hole: true}, "gaps, and an orphan is late": {gaps: true, hole: true},
		"transactions": {transactions: true}, "transactions, and an orphan is late": {transactions: true, hole: true},
		"transactions, and the fee account spends": {transactions: true, feeAccountSpends: true, feesChange: true},
		"authorities and gaps":                     {transactions: true, authorities: true, gaps: true}, "authorities, and an orphan is late": {transactions: true, authorities: true, hole: true},
		"authorities and changed fees": {transactions: true, authorities: true, feeAccountSpends: true, feesChange: true},
		"the holder comes and goes":    {returns: true}, "transactions, and the holder comes and goes": {transactions: true, returns: true},
		"authorities, and the holder comes and goes": {transactions: true, authorities: true, returns: true},
		"transactions and gaps":                      {transactions: true, gaps: true}, "transactions, gaps and a fee account": {transactions: true, gaps: true, feeAccountSpends: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range seeds {
				s, f := tr.tell(seed), forkOf(t, func() *historytest.Chain { return tr.chain(seed) })
				s.replayOn(f)
				s.judge(f, seed)
			}
		})
	}
}

func (s *story) judge(f *newFork, seed uint64) {
	for _, o := range s.orphans {
		for i, id := range o.IDs {
			result, entered := f.ended[id]
			if !entered || (result == chain.Failed) != (o.Had[i] == chain.Failed) || f.charged[id] > s.charged[id] {
				f.t.Errorf("seed %d: entry %d of orphan %d, a %v, had the result %d for %d; it %s for %d",
					seed, i, o.Seq, o.Payments[i].Kind(), o.Had[i], s.charged[id], f.outcomeOf(o.Payments[i]), f.charged[id])
				return
			}
		}
	}
	if a := f.arrears(); a.FirstOwed(1) <= a.Tip.Seq || a.Pauses {
		f.t.Errorf("seed %d: the ledger is left with %+v", seed, a)
	}
	f.Finalize(f.Head().Height)
	if sum := must.Get(f.Store.SumFinal()); sum != (bank+1)*balance {
		f.t.Errorf("seed %d: the balances add up to %d", seed, sum)
	}
}
