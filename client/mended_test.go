package client

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
)

// These are stories of bugs that the wallets had while they paid by nonce.
func TestWhatWasMendedForNoncesHoldsForOrders(t *testing.T) {
	tell(t, "an archive that restarts is waited for", func(s story) {
		s.pays(s.bookless(), invoice(1))
		s.passes(week)
		s.prune()
		s.with(func() { s.away = "archive" })
		time.AfterFunc(5*time.Second, func() { s.with(func() { s.away = "" }) })
		s.pays(s.archived(), invoice(2))
	})
	tell(t, "no other call sends a payroll that was cut short", func(s story) {
		s.losesOrder(invoice(1))
		s.loses(payrollOf("a", 2, 3))
		s.loses(payrollOf("b", 4))
		s.loses(payrollOf("c", 5))
		s.with(func() { s.posted, s.down = nil, true; clear(s.seen) })
		if _, err := s.wallet().CancelPayroll(s.soon(), "b", time.Time{}); err == nil {
			s.Error("a cancel that reached no node succeeded")
		}
		s.with(func() { s.down = false })
		s.cancelEnds(invoice(1), Cancelled)
		s.pays(s.wallet(), invoice(6))
		s.runs(s.wallet(), payrollOf("c", 5), nil)
		s.hasPaid(5, 6)
	})
	bothKinds(t, "a repeat that begins offline, and then reaches one node, pays nothing again", func(s story, order func(uint64) Order) {
		s.losesOrder(order(1))
		s.pays(s.bookless(), order(1))
		s.with(func() { s.down, s.away, s.slow = true, "b", map[string]time.Duration{"c": time.Hour} })
		time.AfterFunc(11*time.Second, func() { s.with(func() { s.down = false }) })
		s.pays(s.wallet(), order(1))
		s.hasPaid(1)
	})
	tell(t, "a book's own voids and expired payments hold nothing, though the anchor is slow", func(s story) {
		s.with(func() { s.slow = map[string]time.Duration{"anchor": 600 * time.Millisecond} })
		s.lapses(invoice(1))
		s.losesOrder(invoice(2))
		s.cancelEnds(invoice(2), Cancelled)
		s.with(func() { s.unanchored = true })
		s.commits(s.wallet(), invoice(3))
		s.with(func() { s.unanchored = false })
		s.passes(week)
		s.prune()
		s.pays(s.wallet(), invoice(1))
		s.hasPaid(1, 3)
	})
	tell(t, "a payment that a row was skipped for still holds its own order", func(s story) {
		since := chain.TimeOf(s.clock())
		s.paysByNonce(1)
		s.runs(s.wallet(), s.accepted(payrollOf("retyped", 1).but(func(p *Payroll) { p.IfHeld, p.HeldSince = Skip, since })), nil)
		s.fails(s.wallet(), invoice(1), ErrHeld)
	})
	tell(t, "a script that always skips takes no other debt's payment", func(s story) {
		s.paysByNonce(1)
		s.fails(s.wallet(), Order{Key: "next month", To: payee, Amount: 1, IfHeld: Skip}, ErrHeld)
	})
	tell(t, "a wallet from before books can't pay after this one", func(s story) {
		s.runs(s.wallet(), payrollOf("a", 1), nil)
		s.leftOpen(Sent, 1, 0, chain.OrderLife)
		s.hasPaid(1)
	})
}

func TestACancelByNonceIsPutOnTheLedgerByItsRepeat(t *testing.T) {
	tell(t, "so that it binds other devices", func(s story) {
		s.paysByNonce(9)
		w := s.inherits(s.leftOpen(Cancelled, 1, 1, 0))
		w.Converting = nil
		must.Get(w.Cancel(s.soon(), invoice(1).Key))
		s.fails(s.bookless(), invoice(1), ErrCancelled)
	})
}

func TestACancelByNonceIsPutOnTheLedgerAtTheConversion(t *testing.T) {
	tell(t, "so that it binds other devices", func(s story) {
		s.paysByNonce(9)
		order, whole, part, owed := s.leftOpen(Cancelled, 1, 1, 0), s.leftOpen(Cancelled, 2, 2, 0), s.leftOpen(Cancelled, 3, 3, 0), s.leftOpen(Lapsed, 4, 4, 0)
		whole.Payroll, part.Payroll, owed.Payroll = "a", "b", "b"
		s.inherits(order, whole, part, owed)
		s.pays(s.wallet(), invoice(8))
		s.fails(s.bookless(), invoice(1), ErrCancelled)
		s.pays(s.wallet(), invoice(7))
		if sent := must.Get(s.wallet().client.Account(s.soon(), s.payer.Public())).Committed.Sent(); sent != 7 {
			s.Errorf("three payments, a conversion and three cancels took %d fees", sent)
		}
		s.runs(s.bookless(), payrollOf("a", 2), ErrCancelled)
		s.runs(s.bookless(), payrollOf("a", 5), nil)
		s.runs(s.bookless(), payrollOf("b", 3, 4).but(func(p *Payroll) { p.IfCancelled = Skip }), nil)
		s.hasPaid(4, 5, 7, 8, 9)
	})
	tell(t, "unless no other device can name its order", func(s story) {
		order := s.leftOpen(Cancelled, 1, 0, 0)
		order.Key = "auto-abcdefgh234567ab"
		s.inherits(order)
		s.pays(s.wallet(), invoice(8))
		if sent := must.Get(s.wallet().client.Account(s.soon(), s.payer.Public())).Committed.Sent(); sent != 1 {
			s.Errorf("one payment took %d fees", sent)
		}
	})
	tell(t, "but not by a call that waits for no finality", func(s story) {
		s.inherits(s.leftOpen(Cancelled, 1, 0, 0))
		s.pays(s.bookless(), invoice(8))
		s.with(func() { s.unanchored = true })
		began := time.Now()
		if s.commits(s.wallet(), s.dated(7)); time.Since(began) > 5*time.Second {
			s.Errorf("it took %s", time.Since(began))
		}
	})
}

// Only books of format 3 counted the payments that an answer to a hold had passed as compared.
func TestAnOldBookThatOverruledAHoldHidesNoPrunedPayment(t *testing.T) {
	tell(t, "so their orders are held", func(s story) {
		s.paysByNonce(1)
		s.prune()
		s.inherits()
		path, page := must.Get(filepath.Glob(filepath.Join(s.dir, "*.book")))[0], []byte(`{"compared":1}`)
		heading := fmt.Appendf(nil, "kestrel records v3 %s A\n", filepath.Base(path))
		sum := crc32.Update(crc32.ChecksumIEEE(heading)+uint32(len(heading)), crc32.IEEETable, page)
		must.Pass(s, os.WriteFile(path, fmt.Appendf(heading, "%08x %s\n", sum, page), 0o600))
		s.fails(s.wallet(), invoice(1), ErrHeld)
		s.hasPaid(1)
	})
}

// To the wallet, this run is that of TestOpenAKilledCommandBlocksUndatedOrders.
func TestAForgottenPaymentIsNotTakenForTheBooksOwn(t *testing.T) {
	tell(t, "since another device may have made it", func(s story) {
		s.losesOrder(invoice(1))
		other := invoice(1).as("another")
		s.pays(s.bookless(), other)
		s.passes(week)
		s.prune()
		s.fails(s.wallet(), other, ErrNeedsArchive)
		s.hasPaid(1)
	})
}

func TestHistoryThatBeginsWithinASecondDoesNotCoverIt(t *testing.T) {
	tell(t, "for a skip", func(s story) {
		p := payrollOf("a", 1, 2).but(func(p *Payroll) { p.IfHeld, p.HeldSince = Skip, chain.TimeOf(s.clock()) })
		for _, amount := range upTo(2) {
			time.Sleep(300 * time.Millisecond)
			s.with(func() { s.paidByNonce("", payee, amount); s.first = len(s.blocks) - 1 })
		}
		time.Sleep(2 * time.Second)
		s.runs(s.wallet(), p, ErrHeldPruned)
	})
}

func TestOpenABalanceCheckMissesAnotherBooksWaitingOrders(t *testing.T) {
	tell(t, "in a halt", func(s story) {
		s.with(func() { s.stalled = true })
		_, _ = s.bookless().Pay(s.within(time.Second), s.dated(600_000), Committed)
		var wrong error
		if must.Get(s.wallet().Preview(s.soon(), payrollOf("a", 500_000))).Err() == nil {
			wrong = errors.New("the payroll passes its check, though a waiting order takes the balance first")
		}
		openbug.Expect(s, wrong)
	})
}

func TestOpenAnOrderOnALinkPassesBothBalanceChecks(t *testing.T) {
	tell(t, "and arrives just before the rows", func(s story) {
		s.unheard(func() { _, _ = s.bookless().Pay(s.within(time.Second), s.dated(600_000), Committed) })
		outcomes, wrong := s.wallet().PayMany(s.soon(), payrollOf("a", 500_000).but(meanwhile(func() { s.lets(600_000) })), Final)
		if must.Pass(s, wrong); outcomes[0].State == Dropped {
			wrong = errors.New("the row was sent, and is dropped")
		}
		openbug.Expect(s, wrong)
	})
}

func TestAPayrollSendsNoRowIfAWaitingOrderHasTakenItsBalance(t *testing.T) {
	tell(t, "in a halt", func(s story) {
		s.with(func() { s.stalled = true })
		_, _ = s.bookless().Pay(s.within(time.Second), s.dated(600_000), Committed)
		time.AfterFunc(5*time.Second, func() { s.with(func() { s.stalled = false }) })
		if _, err := s.wallet().PayMany(s.soon(), payrollOf("a", 200_000, 300_000), Final); err == nil || !strings.Contains(err.Error(), "none of them was sent") {
			s.Errorf("it gave %v", err)
		}
		s.hasPaid(600_000)
	})
}
