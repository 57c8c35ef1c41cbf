package pool

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/keys"
)

var storySeeds = flag.Uint64("story-seeds", 150, "how many seeds TestEveryRevokedPaymentThatHadPaidPaysAgain runs")

// The bank's payments stand for deposits. Wallets from it on have no account at first.
const bank, storyWallets = 3, 7

// A genre says what a story may hold.
type genre uint8

const (
	// covered has no nonce payment or conversion that fails, and so needs no yielding.
	covered genre = iota
	overdrawing
	// gapsBehindFailures may leave a payment that had failed with none to yield to.
	gapsBehindFailures
)

// A story is what an old fork has committed.
type story struct {
	*orderRig
	genre   genre
	dice    *rand.Rand
	orphans []Orphan
	// gaps are left out of the orphans, as if they had expired, and their payers sign them again.
	deposits, gaps, paid []chain.Payment
	// overdrawn have had a payment fail, which could yield to none beyond a gap.
	overdrawn []chain.Key
}

func newStoryRig(t *testing.T, seed uint64) *orderRig {
	c := historytest.New(bank+1, 1_800_000_000_000)
	for i := bank + 1; i < storyWallets; i++ {
		c.Wallets = append(c.Wallets, keys.TestWallet("story", i))
	}
	c.Amend(func(rules *chain.LedgerRules) { rules.OpeningFee = 50 * (seed % 2) })
	for i := range bank {
		c.Commit(c.Pay(i, bank, historytest.Balance-300, 0))
	}
	return &orderRig{Chain: c, pool: New(c.ChainID, c.Store, roomy, 0), t: t}
}

// draw returns a payment that a random wallet might make.
func (s *story) draw() (p chain.Payment, ok bool) {
	from, to := s.dice.IntN(storyWallets), s.Wallets[s.dice.IntN(storyWallets)].Public()
	account, exists, _ := s.Store.Head(s.Wallets[from].Public())
	p = chain.NonceVoid(s.Wallets[from].Public(), account.Nonce, s.Now.Seconds())
	p.To = to
	fee := s.pool.CostOf(&p)
	all := account.Balance - min(fee, account.Balance)
	p.Amount = []uint64{all, s.dice.Uint64N(all + 1), s.dice.Uint64N(all + 1), all + 1 + s.dice.Uint64N(200)}[s.dice.IntN(4)]
	order := s.Order(from, fmt.Sprint(s.dice.IntN(3)), fmt.Sprint(s.dice.Int()))
	order.Placed = 1
	switch kind := s.dice.IntN(8); {
	case !exists || from == bank:
		return p, false
	case !account.TakesOrders() && kind == 0:
		return chain.Conversion(p.From, account.Nonce, s.Now.Seconds()-1), s.genre != covered || account.Balance > 0
	case !account.TakesOrders() || (account.Nonce == 0 && kind > 5):
		return p, s.genre != covered || p.Amount+fee <= account.Balance
	case kind == 0:
		return order.Stop(s.Now.Seconds()), true
	case kind == 1:
		return order.Void(s.Now.Seconds()), true
	}
	return order.Pay(to, p.Amount, 0, s.Now.Seconds()), true
}

func tellStory(t *testing.T, seed uint64, its genre) *story {
	s := &story{orderRig: newStoryRig(t, seed), genre: its, dice: rand.New(rand.NewPCG(seed, 0))}
	for seq := range uint64(8) {
		orphan := Orphan{ID: chain.Hash{byte(seq)}, Seq: seq + 1, Failed: Failures{}}
		var payments []chain.Payment
		for range 8 {
			p, ok := s.draw()
			if !ok {
				continue
			}
			p = s.Signed(p)
			switch batch := s.Commit(p); {
			case batch.Len() == 0:
			case batch.Paid(0) && !isOrder(&p) && (its != overdrawing || !slices.Contains(s.overdrawn, p.From)) && s.dice.IntN(4) == 0:
				s.addGap(p.From)
				fallthrough
			case batch.Paid(0):
				payments, s.paid = append(payments, p), append(s.paid, p)
			default:
				payments, orphan.Failed[p.Signature] = append(payments, p), true
				s.overdrawn = append(s.overdrawn, p.From)
			}
		}
		orphan.Lot = s.lot(payments...)
		s.orphans = append(s.orphans, orphan)
		if s.dice.IntN(2) == 0 {
			deposit := s.Pay(bank, s.dice.IntN(storyWallets), s.dice.Uint64N(300), uint64(len(s.deposits)))
			s.Commit(deposit)
			s.deposits = append(s.deposits, deposit)
		}
	}
	return s
}

func (s *story) addGap(from chain.Key) {
	if account, _, _ := s.Store.Head(from); account.Balance > 0 {
		gap := s.Signed(chain.NonceVoid(from, account.Nonce, s.Now.Seconds()))
		s.Commit(gap)
		s.gaps = append(s.gaps, gap)
	}
}

// replayOn has a new fork make the deposits first. It reads the orphans a few at a time, with batches of any size, and may shelve them.
func (s *story) replayOn(r *orderRig, seed uint64) map[chain.Payment]bool {
	r.block(s.deposits...)
	unread, paid := s.orphans, map[chain.Payment]bool{}
	var shelf []Orphan
	for round := range 90 {
		reads := min(s.dice.IntN(4), len(unread))
		if reads > 0 {
			r.pool.Reinclude(r.Now, unread[:reads]...)
		}
		unread = unread[reads:]
		r.pool.NoteAllRead(len(unread) == 0)
		var offered []ledger.Lot
		if round > 15 && len(unread) == 0 {
			offered = append(offered, r.lot(slices.Concat(s.gaps, s.paid)...).Only(func(int) bool { return s.dice.IntN(2) == 0 }))
		}
		if r.propose(1+s.dice.IntN(30), paid, offered...) {
			r.t.Errorf("seed %d: a voter refuses its own batch in round %d", seed, round)
		}
		if seed%3 == 0 && r.pool.Owed() == 0 && round < 40 {
			gone, _ := r.pool.Shelve(r.Now, s.dice.IntN(10))
			for _, id := range gone {
				shelf = append(shelf, s.orphans[id[0]])
			}
		}
		if len(unread) == 0 && round%5 == 0 {
			slices.SortFunc(shelf, func(a, b Orphan) int { return int(a.Seq) - int(b.Seq) })
			unread, shelf = shelf, nil
		}
	}
	return paid
}

func TestEveryRevokedPaymentThatHadPaidPaysAgain(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	for name, its := range map[string]genre{"before protocol 7": covered, "with yielding": overdrawing} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *storySeeds {
				s, r := tellStory(t, seed, its), newStoryRig(t, seed)
				if its != covered {
					r.allowYielding()
				}
				paid := s.replayOn(r, seed)
				if i := slices.IndexFunc(s.paid, func(p chain.Payment) bool { return !paid[p] }); i >= 0 {
					_, entered := paid[s.paid[i]]
					t.Errorf("seed %d: payment %d of %d, of the kind %v, did not pay again (entered: %t)", seed, i, len(s.paid), s.paid[i].Kind(), entered)
				}
			}
		})
	}
}

// Some of them fail, as TestOpenAPaymentCannotYieldToOneThatNoBatchReaches shows, and so open no account.
func TestAGapBehindAFailureStallsNoRevokedPayment(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	for seed := range *storySeeds {
		s, r := tellStory(t, seed, gapsBehindFailures), newStoryRig(t, seed)
		r.allowYielding()
		paid := s.replayOn(r, seed)
		stalled := func(p chain.Payment) bool {
			_, entered := paid[p]
			_, hasAccount, _ := r.Store.Head(p.From)
			return hasAccount && !entered
		}
		if i := slices.IndexFunc(s.paid, stalled); i >= 0 {
			t.Errorf("seed %d: payment %d of %d, of the kind %v, never entered", seed, i, len(s.paid), s.paid[i].Kind())
		}
	}
}

func TestOnlyThePaymentThatHadOpenedAnAccountPaysForThat(t *testing.T) {
	const withOpeningFee, newcomer = 1, bank + 1
	r := newStoryRig(t, withOpeningFee)
	r.block(r.Signed(chain.Conversion(r.Wallets[1].Public(), 1, r.Now.Seconds()-1)))
	opening, all := r.Pay(0, newcomer, 5, 1), r.Signed(r.Order(1, "", "all").Pay(r.Wallets[newcomer].Public(), 290, 0, r.Now.Seconds()))
	r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(opening, all), Failed: Failures{all.Signature: true}})
	expect(t, r.selected(), opening)

	r = newStoryRig(t, withOpeningFee)
	r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(r.Pay(0, newcomer, 5, 2), r.Pay(1, newcomer, 290, 1))})
	expect(t, r.selected())
}

func TestAPayerThatCanAffordAnOpeningFeeWaitsForNoStranger(t *testing.T) {
	const withOpeningFee, newcomer = 1, bank + 1
	r := newStoryRig(t, withOpeningFee)
	wage := r.Pay(bank, newcomer, 10, 0)
	r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(r.Pay(0, newcomer, 5, 2), wage)})
	r.pool.NoteAllRead(true)
	r.block()
	expect(t, r.selected(), wage)
}

func TestNoCoveredOrderOrCancelExpiresBehindAWithheldOne(t *testing.T) {
	r := newOrderRig(t, roomy)
	wage, void := r.Pay(2, 0, 1000, 1), r.Signed(r.Order(0, "", "car").Void(r.Now.Seconds()))
	wage.Expires = r.Now.Add(chain.MaxExpiry).Seconds()
	rent, goods := r.PayOrder(r.Order(0, "", "rent"), historytest.Balance+500), r.PayOrder(r.Order(0, "", "goods"), 900)
	r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(r.Signed(wage), rent, goods, void), Failed: Failures{void.Signature: true}})
	expect(t, r.selected())
	r.Now = r.Now.Add(chain.OrderLife - 20*time.Second)
	r.block()
	expect(t, r.selected(), goods, void)
	if r.refuses(goods, void) {
		t.Error("a voter refuses them")
	}
}

func TestNoNonceWaitsBehindItsSendersLaterOneFromAnotherFork(t *testing.T) {
	r := newOrderRig(t, roomy)
	tip, next, later := r.Pay(2, 0, 1, 1), r.Pay(0, 3, 1, 0), r.Pay(0, 4, 100, 1)
	r.pool.Reinclude(r.Now, Orphan{Seq: 1, Lot: r.lot(tip, later)}, Orphan{ID: chain.Hash{1}, Fork: 1, Seq: 2, Lot: r.lot(next, later)})
	expect(t, r.selected(), next, later)
	if r.refuses(next, later) {
		t.Error("a voter refuses them")
	}
}
