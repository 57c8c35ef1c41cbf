package pace

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/consensus"
)

func TestWhenABlockIsDue(t *testing.T) {
	const now = 100_200
	idle := Head{SameTip: true, Unpaid: true}
	for name, c := range map[string]struct {
		start           Start
		due, firstRound chain.Time
	}{
		"a fresh batch keeps to the grid":      {Start{Head: Head{TipTime: 100_050}, Interval: time.Second}, 101_000, 101_000},
		"a late one is made up for at once":    {Start{Head: Head{TipTime: 99_000}, Interval: time.Second}, now, now + 500},
		"so is one of unknown time":            {Start{Interval: time.Second}, now, now + 500},
		"a future one costs only an interval":  {Start{Head: Head{TipTime: 105_000}, Interval: time.Second}, now + 1000, now + 1000},
		"with no interval nothing waits":       {Start{Head: Head{TipTime: 100_050}}, now, now},
		"a fork block is followed soon":        {Start{Head: Head{OpensFork: true, Carrying: true}, Interval: time.Second}, now + 500, now - 200},
		"a carry's proposer goes at once":      {Start{Head: Head{Carrying: true}, Interval: time.Second}, now + 1000, now + 300},
		"so does one that can follow an idler": {Start{Head: idle, Interval: time.Second, TipHeld: true}, now + 1000, now + 300},
		"but not if the tip is lacking":        {Start{Head: idle, Interval: time.Second}, now + 1000, now + 1000},
		"idle blocks come a second apart":      {Start{Head: idle, Interval: 100 * time.Millisecond}, now + 1000, now + 1000},
		"a slow idle block shortens the pause": {Start{Head: idle, Interval: time.Second, HeadBegan: now - 1600}, now + 400, now + 400},
		"a late empty batch ends it":           {Start{Head: Head{Unpaid: true, TipTime: now}, Interval: time.Second, HeadBegan: now - 3000}, now, now},
		"a late full batch does not":           {Start{Head: Head{TipTime: now}, Interval: time.Second, HeadBegan: now - 3000}, 101_000, 101_000},
	} {
		c.start.Now = now
		if due, firstRound := c.start.Times(); due != c.due || firstRound != c.firstRound {
			t.Errorf("%s: due at %d, and round 0 counts from %d; want %d and %d", name, due, firstRound, c.due, c.firstRound)
		}
	}
}

func TestAChainRestsAfterAnEmptyBatch(t *testing.T) {
	const now, quick = 100_230, 100 * time.Millisecond
	paid, empty := Head{TipTime: 100_200}, Head{TipTime: 100_200, Unpaid: true}
	for name, c := range map[string]struct {
		start      Start
		opens, due chain.Time
	}{
		"not after payments":       {Start{Head: paid, Interval: quick, MayRest: true}, 100_300, 100_300},
		"until the next second":    {Start{Head: empty, Interval: quick, MayRest: true}, 100_300, 101_000},
		"with no interval too":     {Start{Head: empty, MayRest: true}, now, 101_000},
		"not beside older builds":  {Start{Head: empty, Interval: quick}, 100_300, 100_300},
		"no longer on a slow one":  {Start{Head: empty, Interval: 4 * time.Second, MayRest: true}, 104_000, 104_000},
		"not after a hostile turn": {Start{Head: empty, Interval: quick, MayRest: true, HeadBegan: now - 3000}, now, now},
	} {
		c.start.Now = now
		if due, _ := c.start.Times(); c.start.Opens() != c.opens || due != c.due {
			t.Errorf("%s: opens at %d, and is due at %d; want %d and %d", name, c.start.Opens(), due, c.opens, c.due)
		}
	}
}

func TestWhatAHeadBrought(t *testing.T) {
	full, empty := chain.BatchHeader{Seq: 1, Count: 3, Time: 7}, chain.BatchHeader{Seq: 1, Time: 8}
	for name, c := range map[string]struct {
		block chain.Header
		fork  chain.Fork
		want  Head
	}{
		"payments":         {chain.Header{Tip: full.Ref()}, 0, Head{TipTime: 7}},
		"an empty batch":   {chain.Header{Tip: empty.Ref()}, 0, Head{Unpaid: true, TipTime: 8}},
		"an unknown batch": {chain.Header{Tip: chain.BatchRef{Seq: 1}}, 0, Head{}},
		"nothing":          {chain.Header{}, 0, Head{SameTip: true, Unpaid: true}},
		"an old fork":      {chain.Header{}, 1, Head{SameTip: true, Carrying: true}},
		"a new fork":       {chain.Header{Fork: 1, Carrying: true}, 1, Head{SameTip: true, Carrying: true, OpensFork: true}},
	} {
		known := chainstate.New()
		known.Note(full)
		known.Note(empty)
		known.Keep(chainstate.Block{})
		c.block.Height = 1
		known.JumpTo(c.block)
		if got := HeadOf(known, c.fork); got != c.want {
			t.Errorf("%s: %+v, want %+v", name, got, c.want)
		}
	}
}

func TestWhichWaitABatchEarns(t *testing.T) {
	ready := Link{Here: true, Follows: true}
	for name, c := range map[string]struct {
		fetch                   Fetch
		nearlyChecked, arriving bool
		want                    consensus.Verdict
	}{
		"a proposer's word":        {fetch: Fetch{Tip: Link{Follows: true}}, want: consensus.Undecided},
		"that, in a later round":   {fetch: Fetch{Tip: Link{Follows: true}, LaterRound: true}, want: consensus.Arriving},
		"bytes that keep coming":   {arriving: true, want: consensus.Arriving},
		"a pile of work":           {fetch: Fetch{Tip: ready}, want: consensus.Arriving},
		"its last lot":             {fetch: Fetch{Tip: ready}, nearlyChecked: true, want: consensus.Checking},
		"a pile that is vouched":   {fetch: Fetch{Tip: ready, Vouched: true}, want: consensus.Checking},
		"a parent being checked":   {fetch: Fetch{Tip: Link{Here: true}, Parent: ready}, want: consensus.Checking},
		"a parent still to come":   {fetch: Fetch{Tip: Link{Here: true}, Parent: Link{Follows: true}}, want: consensus.Arriving},
		"a backlog that moves":     {fetch: Fetch{NextHere: true}, want: consensus.Arriving},
		"a backlog that stands by": {fetch: Fetch{Tip: Link{Here: true}}, want: consensus.Undecided},
	} {
		c.fetch.NearlyChecked = func() bool { return c.nearlyChecked }
		c.fetch.Arriving = func() bool { return c.arriving }
		if got := c.fetch.Verdict(); got != c.want {
			t.Errorf("%s: verdict %v, want %v", name, got, c.want)
		}
	}
}
