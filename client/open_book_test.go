package client

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
)

func (s story) paidTwice(amount uint64) error {
	got, times := s.payeeGot(), 0
	for _, paid := range got {
		if paid == amount {
			times++
		}
	}
	if times > 1 {
		return fmt.Errorf("one order of %d was paid twice: the payee got %v", amount, got)
	}
	return nil
}

func TestOpenALostBookPaysAgainWhatOnlyAnUnreachableNodeHolds(t *testing.T) {
	tell(t, "its payment waits behind a gap, at a node that the wallet doesn't list", func(s story) {
		s.losesOrder(invoice(1))
		s.timesOut(invoice(2))
		s.losesBook()
		var unreachable map[uint64]chain.Payment
		s.with(func() { unreachable = maps.Clone(s.pool); clear(s.pool) })
		_, _ = s.wallet().Pay(s.soon(), invoice(2), Final) // to hold it would be right
		s.with(func() { maps.Copy(s.pool, unreachable) })
		openbug.Expect(s.T, s.paidTwice(2))
	})
	tell(t, "a backup is put back that lacks nothing on the chain, and that node is silent", func(s story) {
		s.fails(s.wallet(), invoice(5), nil)
		putBack := s.backsUp()
		back := s.hidesInvoice()
		putBack()
		_, _ = s.wallet().Pay(s.soon(), invoice(2), Final)
		back()
		openbug.Expect(s.T, s.paidTwice(2))
	})
}

func TestOpenARevokedPaymentPaysWhatAnotherBookHasPaid(t *testing.T) {
	tell(t, "once its holders are back", func(s story) {
		s.with(func() { s.unanchored = true })
		for amount := range uint64(3) {
			s.commits(s.wallet(), invoice(amount+1))
		}
		var owed map[uint64]chain.Payment
		s.with(func() { s.reset(false); owed = maps.Clone(s.pool); clear(s.pool); s.unanchored = false })
		s.fails(s.open(s.TempDir()), invoice(3), nil)
		_, _ = s.wallet().Resume(s.soon(), Final) // it recalls the third, and keeps the gap below it
		s.with(func() { maps.Copy(s.pool, owed) })
		openbug.Expect(s.T, s.paidTwice(3))
	})
}

func TestOpenARecalledRevokedOrderBlocksLaterPayments(t *testing.T) {
	payAfter := func(s story, otherBooks Order) error {
		s.with(func() { s.unanchored = true })
		for amount := range uint64(3) {
			s.commits(s.wallet(), invoice(amount+1))
		}
		s.with(func() { s.reset(false); clear(s.pool); s.unanchored = false })
		s.fails(s.open(s.TempDir()), otherBooks, nil)
		_, err := s.wallet().Pay(s.within(time.Minute), Order{To: payee, Amount: 7}, Final)
		return err
	}
	tell(t, "not if the other book paid something else", func(s story) { must.Pass(s, payAfter(s, invoice(5))) })
	tell(t, "if it paid the third order", func(s story) {
		err := payAfter(s, invoice(3))
		if err != nil && !strings.Contains(err.Error(), "a reset has undone") {
			s.Fatalf("it failed for another reason: %v", err)
		}
		openbug.Expect(s.T, err)
	})
}

// Half of a stopped payroll gets into a block, which its book never sees.
func TestOpenAPayrollsOwnPrunedRowsVoidTheRest(t *testing.T) {
	stopHalfway := func(s story) {
		s.loses(payrollOf("january", 1, 2, 3, 4))
		for _, row := range must.Get(s.wallet().Rows(s.soon(), "january"))[:2] {
			s.with(func() { s.pool[row.Payment.Nonce] = *row.Payment })
		}
		s.hasPaid(1, 2)
	}
	tell(t, "not while nodes keep that block", func(s story) {
		stopHalfway(s)
		must.Get(s.wallet().Resume(s.soon(), Final))
		s.hasPaid(1, 2, 3, 4)
	})
	tell(t, "once they have pruned it", func(s story) {
		stopHalfway(s)
		s.prune()
		_, _ = s.wallet().Resume(s.soon(), Final) // the pruned rows have no proof either way
		var wrong error
		if got := s.payeeGot(); !slices.Equal(got, []uint64{1, 2, 3, 4}) {
			wrong = fmt.Errorf("the other rows were voided: the payee got %v", got)
			s.with(func() {
				if b, i := s.user(uint64(len(s.users) - 1)); len(s.users) != 4 || !b.payments[i].IsVoid() {
					s.Errorf("the payee got %v, but no void took the last row's nonce", got)
				}
			})
		}
		openbug.Expect(s.T, wrong)
	})
}

// Each try has a new wallet, as each command does.
func TestOpenCommandsThatAreTooShortNeverGetThrough(t *testing.T) {
	tries := func(s story, try func() error) {
		var err error
		for range 5 {
			if err = try(); err == nil {
				break
			}
		}
		openbug.Expect(s.T, err)
	}
	pay := func(s story, order Order) {
		tries(s, func() error { _, err := s.wallet().Pay(s.within(2*time.Second), order, Committed); return err })
	}
	tell(t, "behind a gap", func(s story) {
		s.losesOrder(invoice(1))
		pay(s, invoice(2))
	})
	tell(t, "with the first node frozen", func(s story) {
		s.losesOrder(invoice(1))
		s.with(func() { s.slow = map[string]time.Duration{"a": time.Hour} })
		pay(s, invoice(1))
	})
	tell(t, "with voids that take longer to post", func(s story) {
		s.losesOrder(invoice(1))
		s.losesOrder(invoice(2))
		tries(s, func() error {
			w := s.wallet()
			w.client.http.Transport = uplink{s.toyChain, 80}
			_, err := w.Cancel(s.within(4*time.Second), invoice(1).Key, invoice(2).Key)
			return err
		})
	})
}
