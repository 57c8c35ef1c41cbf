package client

import (
	"errors"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
)

func TestAnOrderThatAnotherBookHasPaidMeanwhileIsNotSentAgain(t *testing.T) {
	for name, sendsAgain := range map[string]func(story){
		"by its repeat":    func(s story) { s.fails(s.wallet(), invoice(2), ErrHeld) },
		"by a later order": func(s story) { s.pays(s.wallet(), "", 0) },
		"by a resume":      func(s story) { must.Get(s.wallet().Resume(s.soon(), Final)) },
	} {
		tell(t, name, func(s story) {
			s.losesOrder(invoice(1))
			s.losesOrder(invoice(2))
			s.commits(s.open(s.TempDir()), invoice(2))
			sendsAgain(s)
			s.fails(s.wallet(), invoice(2).skipped(""), nil)
			must.Pass(s, s.paidTwice(2))
		})
	}
	tell(t, "nor is a row, by a resume", func(s story) {
		s.loses(payrollOf("january", 1, 2))
		s.commits(s.open(s.TempDir()), invoice(2))
		must.Get(s.wallet().Resume(s.soon(), Final))
		s.hasPaid(2)
	})
	tell(t, "and a cancel during its void still closes it", func(s story) {
		s.losesOrder(invoice(1))
		s.losesOrder(invoice(2))
		s.commits(s.open(s.TempDir()), invoice(2))
		s.losesOrder(invoice(2))
		must.Get(s.wallet().Cancel(s.soon(), invoice(2).Key))
		s.fails(s.wallet(), invoice(2), ErrCancelled)
	})
	tell(t, "unless it was signed in spite of that payment", func(s story) {
		s.commits(s.open(s.TempDir()), invoice(2))
		again := invoice(2)
		again.IfHeld = PayAnyway
		sent := s.losesOrder(again)
		if paid := s.fails(s.wallet(), invoice(2), nil).Payment; !same(paid, sent) {
			s.Errorf("it paid with %+v", paid)
		}
	})
}

func TestARepeatThatBeginsOfflineComparesOnceItIsBack(t *testing.T) {
	for away := 8 * time.Second; away <= 12*time.Second; away += time.Second / 2 {
		tell(t, away.String(), func(s story) {
			s.losesOrder(invoice(1))
			s.losesOrder(invoice(2))
			s.commits(s.open(s.TempDir()), invoice(2))
			s.with(func() { s.down = true })
			s.after(away, func() { s.down = false })
			if _, err := s.wallet().Pay(s.within(time.Minute), invoice(2), Final); !errors.Is(err, ErrHeld) {
				s.Errorf("got %v", err)
			}
			must.Pass(s, s.paidTwice(2))
		})
	}
}

func TestANodeThatIsLeftBehindKeepsNoGapOpen(t *testing.T) {
	tell(t, "with a lost book's payment", func(s story) {
		first, second := s.losesOrder(invoice(1)), s.losesOrder(invoice(2))
		s.losesBook()
		s.with(func() { s.strand("c"); s.stranded["c"].pool[0], s.pool[1] = *first, *second })
		time.Sleep(3 * time.Second)
		s.fails(s.wallet(), invoice(2).skipped(""), nil)
		s.hasPaid(2)
	})
}

func TestABalanceCheckCountsAnotherBooksWaitingPayments(t *testing.T) {
	tell(t, "in a halt", func(s story) {
		s.with(func() { s.stalled = true })
		s.timesOut(invoice(600))
		s.losesBook()
		if err := must.Get(s.wallet().Preview(s.soon(), payrollOf("january", 300, 200))).Err(); err == nil || !strings.Contains(err.Error(), "has 1000") {
			s.Errorf("got %v", err)
		}
	})
}
