package store_test

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
)

// twinSeries returns two of a payer's orders, whose series differ but have the same short hash. The second is placed a minute later.
func (f *newFork) twinSeries() (first, second chain.Order) {
	const tried = 4096
	early := map[uint32]chain.Order{}
	for i := range tried {
		o := f.Order(0, "early "+strconv.Itoa(i), "row")
		early[o.Key().Series] = o
	}
	for i := 0; ; i++ {
		second = f.Order(0, "late "+strconv.Itoa(i), "row")
		second.Placed += 60
		if first, found := early[second.Key().Series]; found {
			return first, second
		}
	}
}

// A stop ends the orders with its short hash that were signed before its batch, and a replay gives it a later batch.
func TestOpenAReplayedStopEndsALaterSeriesWithItsShortHash(t *testing.T) {
	old, f := startFork(t), startFork(t)
	stopped, later := old.twinSeries()
	stop := old.Signed(stopped.Stop(stopped.Placed))
	row := old.Signed(later.Pay(old.Wallets[1].Public(), 5, 0, later.Placed))
	old.fresh(stop)
	old.Now = old.Now.Add(time.Minute)
	old.fresh(row)
	if old.ended[row.ID(old.ChainID)] != chain.Paid {
		t.Fatal("the order did not pay before the reset")
	}
	f.Now = old.Now.Add(time.Minute)
	f.owe(paid(stop))
	f.owe(paid(row))
	f.replay(3)
	var wrong error
	if _, back := f.ended[stop.ID(f.ChainID)]; !back {
		t.Fatal("the stop did not come back")
	} else if f.ended[row.ID(f.ChainID)] != chain.Paid {
		wrong = errors.New("the order that had paid is left out")
	}
	openbug.Expect(t, wrong)
}

// The second stop meets the first one's record, whose second is now the replay's.
func TestOpenAReplayedStopKeepsOutALaterStopWithItsShortHash(t *testing.T) {
	old, f := startFork(t), startFork(t)
	early, late := old.twinSeries()
	first, second := old.Signed(early.Stop(early.Placed)), old.Signed(late.Stop(late.Placed))
	old.fresh(first)
	old.skip(time.Minute)
	old.fresh(second)
	old.want(pays, first, second)
	f.Now = old.Now.Add(time.Minute)
	f.owe(paid(first))
	f.owe(paid(second))
	f.replay(3)
	f.want(pays, first)
	var wrong error
	if f.outcomeOf(second) != pays {
		wrong = errors.New("the second stop is left out")
	}
	openbug.Expect(t, wrong)
}
