package store_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/payments/store"
)

// Orphan 2 is lost with its header, so no hash leads from orphan 3 to orphan 1, which has a certificate of its own.
func TestOpenAShorterLineReplacesArrearsThatStillWait(t *testing.T) {
	t.Parallel()
	// story returns how an order behind the hole has ended at its last call.
	story := func(offersShortLine bool) (outcome, *chain.Arrears) {
		f := startFork(t)
		f.allowance = time.Minute
		offer := func(in chain.Instalment) {
			in.Allowance = f.allowance
			if _, err := f.try(&in); err != nil && !errors.Is(err, store.ErrRefused) {
				t.Fatal(err)
			}
		}
		rent := f.order(4, "rent", 5, 5)
		f.owe(paid(f.pay(0, 1, 5, 0)))
		f.owe(paid(f.pay(2, 3, 5, 0)))
		f.owe(paid(rent))
		f.missing[1], f.missing[2] = true, true
		f.replay(30)
		long := *f.arrears()
		if long.Pauses || long.Next != 4 || !long.Owes(3) || f.outcomeOf(rent) != waits {
			t.Fatalf("the order does not wait behind a hole that was passed: %+v", long)
		}
		if offersShortLine {
			offer(chain.Instalment{Tip: chain.BatchRef{ID: chain.Hash{2}, Seq: 1}, From: 1, First: 1, Last: 1})
		}
		for end := f.Now.Add(chain.MaxExpiry); f.Now < end && f.outcomeOf(rent) == waits; f.skip(15 * time.Second) {
			offer(chain.Instalment{First: 3, Last: 3})
			// Voters take no tip as an extension unless its hashes lead to the arrears' own.
			if f.arrears().Tip != long.Tip {
				offer(chain.Instalment{Tip: long.Tip, From: 1, First: 3, Last: 3})
				offer(chain.Instalment{Tip: long.Tip, From: 1, First: 1})
			}
		}
		return f.outcomeOf(rent), f.arrears()
	}
	if got, _ := story(false); got != pays {
		t.Fatalf("with one line, the order %s", got)
	}
	var wrong error
	if got, a := story(true); got != pays {
		wrong = fmt.Errorf("the order never comes back, and the arrears end at orphan %d", a.Tip.Seq)
	}
	openbug.Expect(t, wrong)
}
