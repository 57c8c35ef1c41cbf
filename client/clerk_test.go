package client

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

// TestAClerk draws a month's work on four debts, each known by its amount. A payroll never pays a debt that was paid
// before it ran, and one that ends leaves no row unpaid unless it reports it as cancelled. The clerk pays by hand only what is
// unpaid and has no live payment, and never answers PayAnyway to a repeat, since no debt is owed twice.
func TestAClerk(t *testing.T) {
	for seed := range uint64(150) {
		tell(t, fmt.Sprint(seed), func(s story) {
			draw := rand.New(rand.NewPCG(seed, 0))
			for step := range 10 {
				var sheet Payroll
				sheet.Name = []string{"a", "b", "c"}[draw.IntN(3)]
				for _, debt := range draw.Perm(4)[:1+draw.IntN(4)] {
					amount := uint64(debt + 1)
					sheet.Orders = append(sheet.Orders, Order{To: payee, Amount: amount, Reference: amount * draw.Uint64N(2)})
				}
				switch draw.IntN(6) {
				case 0:
					s.clerkPaysByHand(fmt.Sprint("by hand ", step), sheet.Orders[0])
				case 1:
					if open := must.Get(s.wallet().Pending(s.soon())); len(open) > 0 {
						key := open[draw.IntN(len(open))].Key
						_, err := s.wallet().Cancel(s.soon(), key)
						s.Log("cancels", key, err)
					}
				case 2:
					s.Log("waits")
					s.expires()
				default:
					s.clerkRuns(sheet, draw)
				}
				if got := s.payeeGot(); len(slices.Compact(slices.Clone(got))) != len(got) {
					s.Fatalf("the payee got %v", got)
				}
			}
		})
	}
}

func (s story) clerkPaysByHand(key string, order Order) {
	s.expires()
	if slices.Contains(s.payeeGot(), order.Amount) {
		return
	}
	order.Key = key
	s.Log("pays by hand", order.Amount, order.Reference)
	must.Get(s.wallet().Pay(s.soon(), order, Final))
}

func (s story) clerkRuns(sheet Payroll, draw *rand.Rand) {
	if draw.IntN(3) > 0 {
		sheet.IfRepeated = Skip
	}
	if draw.IntN(2) > 0 {
		sheet.IfCancelled = PayAnyway
	}
	lost := draw.IntN(2) == 0
	s.with(func() { s.deaf = lost })
	rows, err := s.wallet().PayMany(s.soon(), sheet, Final)
	s.with(func() { s.deaf = false })
	s.Logf("runs %s, repeated %v, cancelled %v, lost %t: %v", sheet.Name, sheet.IfRepeated, sheet.IfCancelled, lost, err)
	got := s.payeeGot()
	for i, row := range sheet.Orders {
		s.Log("  row", row.Amount, row.Reference)
		if err == nil && !slices.Contains(got, row.Amount) && rows[i].State != Cancelled {
			s.Errorf("%d is unpaid, and its row is %s", row.Amount, rows[i].State)
		}
	}
}
