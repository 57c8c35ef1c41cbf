package load

import (
	"slices"
	"testing"
	"time"
)

func TestOverduePaymentsGoOnceEachAndOldestFirst(t *testing.T) {
	a := newAgenda(Habits{}, someNodes())
	slots := make([]slot, 6)
	slotOf := func(number uint32) *slot { return &slots[number] }
	for _, number := range []uint32{5, 3, 3, 4, 0, 1, 2} {
		a.watch(number, slotOf(number), time.Second)
	}
	a.watch(1, slotOf(1), time.Minute)
	a.repeat(4, time.Second)
	if a.advance(time.Second-retryGap, nil, slotOf) != nil || a.take(9, slotOf) != nil {
		t.Fatal("something was sent early")
	}
	slots[4].seen = true
	duplicates := a.advance(time.Second, nil, slotOf)
	slots[0].seen = true
	if first, rest := a.take(2, slotOf), a.take(9, slotOf); !slices.Equal(first, []uint32{2, 3}) || !slices.Equal(rest, []uint32{5}) {
		t.Errorf("resent %v, then %v", first, rest)
	}
	if !slices.Equal(duplicates, []uint32{4}) {
		t.Errorf("the duplicates are %v", duplicates)
	}
}

func TestAHeldPaymentIsResentOnlyIfPassedOverOrVeryLate(t *testing.T) {
	for othersCommit, want := range map[bool]time.Duration{true: blockPatience, false: blockPatience + maxSpared*spareFor} {
		a := newAgenda(Habits{}, someNodes())
		slots := slices.Repeat([]slot{{seen: othersCommit}}, 40)
		slotOf := func(number uint32) *slot { return &slots[number] }
		slots[20] = slot{held: true}
		a.watch(20, &slots[20], blockPatience)
		var now time.Duration
		for a.advance(now, nil, slotOf); a.take(1, slotOf) == nil && now < time.Minute; a.advance(now, nil, slotOf) {
			now += retryGap
		}
		if now != want {
			t.Errorf("with othersCommit=%t it was resent after %s, want %s", othersCommit, now, want)
		}
	}
}
