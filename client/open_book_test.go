package client

import (
	"fmt"
	"maps"
	"testing"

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
