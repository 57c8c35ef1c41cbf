package client

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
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
