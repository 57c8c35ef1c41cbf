package peers_test

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
	. "harbor.example/kestrel/internal/replica/peers/peerstest"
)

func anyone(*peers.Peer) bool { return true }

// crowded has four validators of 1,000, then 100 seats that hold a fifth of the stake, then 100 guests.
func crowded() *Net {
	n := New(append([]chain.Stake{1000, 1000, 1000, 1000}, slices.Repeat([]chain.Stake{10}, 100)...)...)
	for i := range 100 {
		n.Say(1000+i, wire.Status{Voting: true})
	}
	return n
}

func isLarge(key chain.Key) bool { return key.Compare(Key(4)) < 0 }

func TestPickCountsStakeAndNotSeats(t *testing.T) {
	n, large := crowded(), 0
	for range 4000 {
		p := n.Pick(anyone)
		if p.Guest() {
			t.Fatal("a guest was picked ahead of validators")
		}
		if isLarge(p.Key) {
			large++
		}
	}
	if large < 2850 || large > 3150 {
		t.Errorf("three quarters of the others' stake got %d picks of 4000", large)
	}
}

func TestTinySeatsNeverRelayHalf(t *testing.T) {
	n := crowded()
	for _, count := range []int{16, 103, 256} {
		most := 0
		for range 500 {
			most = max(most, len(slices.DeleteFunc(n.Relays(peers.Progress{Set: n.Set}).Deal(count), isLarge)))
		}
		if most == 0 || most > count/2 {
			t.Errorf("a quarter of the others' stake was dealt up to %d shards of %d", most, count)
		}
	}
}

func TestEqualStakesAreDealtOneEach(t *testing.T) {
	n := New(slices.Repeat([]chain.Stake{chain.MaxStake}, 151)...)
	for _, count := range []int{1, 16, 149, 150} {
		dealt := n.Relays(peers.Progress{Set: n.Set}).Deal(count)
		slices.SortFunc(dealt, chain.Key.Compare)
		if got := len(slices.Compact(dealt)); got != count {
			t.Errorf("%d shards went to %d relays", count, got)
		}
	}
}

func TestOnlyStakeLengthensAWait(t *testing.T) {
	n := crowded()
	if got := n.Paced(n.Set, 0, time.Millisecond); got > 12*time.Millisecond {
		t.Errorf("four large validators in a crowd wait %s", got)
	}
	n = New(slices.Repeat([]chain.Stake{5}, 150)...)
	if got := n.Paced(n.Set, 0, time.Millisecond); got != 149*time.Millisecond {
		t.Errorf("150 equal validators wait %s", got)
	}
}

func TestIndirectPeerIsPresentButCarriesNoBulk(t *testing.T) {
	n := New(1, 1)
	own := peers.Progress{Set: n.Set}
	n.Up(Key(1), true)
	if n.Presence(Key(1), own) != peers.InStep || n.Pick(anyone) != nil || len(n.Relays(own)) > 0 {
		t.Error("an indirect peer is absent, picked or a relay")
	}
	n.Up(Key(1), false)
	if n.Pick(anyone) == nil || len(n.Relays(own)) != 1 || len(n.Connected()) != 1 {
		t.Error("a peer that became direct is not used, or is listed twice")
	}
}

func TestPresence(t *testing.T) {
	for name, c := range map[string]struct {
		status wire.Status
		silent time.Duration
		want   peers.Presence
	}{
		"within the slack": {wire.Status{Voting: true, Height: 8, Held: 8}, 0, peers.InStep},
		"blocks behind":    {wire.Status{Voting: true, Height: 7, Held: 10}, 0, peers.Lagging},
		"cold":             {wire.Status{Voting: true, Height: 10, Held: 7}, 0, peers.Lagging},
		"on another fork":  {wire.Status{Voting: true, Fork: 1, Height: 10, Held: 10}, 0, peers.Lagging},
		"not voting":       {wire.Status{Height: 10, Held: 10}, 0, peers.Lagging},
		"silent":           {wire.Status{Voting: true, Height: 10, Held: 10}, 3 * time.Second, peers.Gone},
	} {
		n := New(1, 1, 1, 1)
		n.Say(1, c.status)
		n.Say(2, wire.Status{Held: 10})
		n.Say(3, wire.Status{Held: 10})
		n.Clock.Set(n.Clock.Now().Add(c.silent))
		if got := n.Presence(Key(1), peers.Progress{Set: n.Set, Height: 10, Held: 10}); got != c.want {
			t.Errorf("%s: presence %d, want %d", name, got, c.want)
		}
	}
}

func batch(i int) wire.Want {
	return wire.Want{Kind: wire.WantBatch, ID: chain.Hash{byte(i >> 8), byte(i)}}
}

func TestSilentSourceCostsOneTimeoutAndIsPassedOver(t *testing.T) {
	n := New(1, 1000, 1)
	var q peers.Request
	n.Pull(&q, batch(0), peers.Sources{Claims: anyone})
	n.Wait(peers.RetryBulk - time.Millisecond)
	n.Pull(&q, batch(0), peers.Sources{Claims: anyone})
	if asks := n.TakeAsks(); len(asks) != 1 || asks[0].To != Key(1) {
		t.Fatalf("within one timeout it asked %v", asks)
	}
	n.Wait(time.Millisecond)
	for i := range 20 {
		n.Pull(&q, batch(i), peers.Sources{Claims: anyone})
		if asks := n.TakeAsks(); len(asks) != 1 || asks[0].To != Key(2) {
			t.Fatalf("after the timeout it asked %v", asks)
		}
	}
}

func TestGuessDoesNotHoldUpAClaim(t *testing.T) {
	n := New(1, 1000, 1)
	from := peers.Sources{Claims: func(p *peers.Peer) bool { return p.Status.Held > 0 }, Might: anyone}
	var q peers.Request
	n.Pull(&q, batch(0), from)
	n.Wait(10 * time.Millisecond)
	n.Say(2, wire.Status{Held: 1})
	n.Pull(&q, batch(0), from)
	n.Pull(&q, batch(0), from)
	if asks := n.TakeAsks(); len(asks) != 2 || asks[1].To != Key(2) || n.PassedOver(n.Get(Key(1))) {
		t.Errorf("asked %v, or blamed a peer that claimed nothing", asks)
	}
}

func TestFailedClaimerComesAfterAPeerThatMightHaveIt(t *testing.T) {
	n := New(1, 1000, 1)
	liar := n.Say(1, wire.Status{Held: 1})
	from := peers.Sources{Claims: func(p *peers.Peer) bool { return p == liar }, Might: anyone}
	var q peers.Request
	n.Pull(&q, batch(0), from)
	n.Wait(peers.RetryBulk)
	n.Pull(&q, batch(0), from)
	if asks := n.TakeAsks(); len(asks) != 2 || asks[1].To != Key(2) {
		t.Errorf("asked %v", asks)
	}
}

func TestAllGuestsShareOneTurnInFour(t *testing.T) {
	n, guests := crowded(), 0
	var q peers.Request
	for range 40 {
		n.Pull(&q, batch(0), peers.Sources{Claims: anyone})
		if n.Get(n.TakeAsks()[0].To).Guest() {
			guests++
		}
		n.Wait(peers.RetryBulk)
	}
	if guests != 10 {
		t.Errorf("guests got %d turns of 40", guests)
	}
}

func TestPeerAnswersOnceAndOldQuestionsAreForgotten(t *testing.T) {
	n := New(1, 1)
	p := n.Get(Key(1))
	for i := range 2000 {
		n.Ask(p, batch(i))
	}
	question := func(i int) peers.Question { return peers.Question{Kind: wire.WantBatch, Batch: batch(i).ID} }
	if p.Owes(question(0)) || !p.Answered(question(1800)) || p.Answered(question(1800)) {
		t.Error("an old question is kept, or a recent one can't be answered just once")
	}
}

func TestDepartedValidatorsAreForgotten(t *testing.T) {
	n := New(1, 1)
	n.Down(Key(1))
	if n.Get(Key(1)) == nil {
		t.Fatal("a validator was forgotten with its link")
	}
	if n.Follow(New(1).Set); n.Get(Key(1)) != nil {
		t.Error("a key with no link and no stake is kept")
	}
}

func TestPeersThatClaimNothingDoNotKeepOutTheOneHolder(t *testing.T) {
	n := New(1, 1, 1000)
	holder := n.Say(1, wire.Status{Held: 1})
	from := peers.Sources{Claims: func(p *peers.Peer) bool { return p == holder }, Might: anyone, Retry: peers.RetrySmall}
	var q peers.Request
	for range 4 {
		n.Pull(&q, batch(0), from)
		n.Wait(peers.RetrySmall)
	}
	if asks := n.TakeAsks(); len(asks) != 4 || asks[3].To != Key(1) {
		t.Errorf("asked %v", asks)
	}
}

func TestARefusalCostsNoTimeAndNoTry(t *testing.T) {
	n := New(1, 1, 1)
	var q peers.Request
	refuseAll := func() (asked int) {
		for n.Pull(&q, batch(0), peers.Sources{Claims: anyone}) {
			for _, ask := range n.TakeAsks() {
				n.Refused(n.Get(ask.To), ask.Want)
				asked++
			}
		}
		return asked
	}
	if asked := refuseAll(); asked != 2 || q.Tries() != 1 {
		t.Fatalf("two peers were asked %d times at once, in %d tries", asked, q.Tries())
	}
	n.Clock.Take()
	if n.Wait(peers.RetryBulk - time.Millisecond); refuseAll() > 0 || n.Clock.Take() != n.Clock.Now()+1 {
		t.Error("a peer that has refused gets no rest, or nothing wakes the node after it")
	}
	if n.Wait(time.Millisecond); refuseAll() != 2 {
		t.Error("they were not asked again")
	}
}

func TestATrickleOfBytesIsSilence(t *testing.T) {
	for bytes, want := range map[int]time.Duration{0: peers.RetryBulk, 500: peers.RetryBulk, 16 << 10: 3 * peers.RetryBulk} {
		n := New(1, 1, 1)
		var q peers.Request
		from, began := peers.Sources{Claims: anyone, Bytes: 20 << 20, Need: peers.Timed}, n.Clock.Now()
		n.Pull(&q, batch(0), from)
		for source := n.TakeAsks()[0].To; !n.Pull(&q, batch(0), from); {
			n.Arriving(source, bytes)
			n.Wait(100 * time.Millisecond)
		}
		if got := n.Clock.Now().Sub(began); got != want {
			t.Errorf("a source of %d bytes each 100 ms had %s, want %s", bytes, got, want)
		}
	}
}

func TestAnErrandTakesOnlyAnAskedPeersAnswerAndEndsAfterItsTries(t *testing.T) {
	n := New(1, 1, 1, 1)
	var ends []*wire.Message
	run := func() {
		n.Run(&peers.Errand{
			Want: batch(1), From: peers.Sources{Claims: anyone}, Tries: 2,
			Answers: func(m *wire.Message) bool { return m.Batch != nil }, Done: func(_ chain.Key, m *wire.Message) { ends = append(ends, m) },
		})
	}
	run()
	asked, answer := n.Get(n.TakeAsks()[0].To), &wire.Message{Batch: &chain.Batch{}}
	n.Deliver(n.Pick(func(p *peers.Peer) bool { return p != asked }), &wire.Message{Batch: &chain.Batch{}})
	n.Deliver(asked, &wire.Message{})
	n.Deliver(asked, answer)
	run()
	tries := 0
	for range 5 {
		tries += len(n.TakeAsks())
		n.Wait(peers.RetryBulk)
	}
	if !slices.Equal(ends, []*wire.Message{answer, nil}) || tries != 2 {
		t.Errorf("the errands ended with %v, the second after %d tries", ends, tries)
	}
}

func TestAStalledSourceIsSilentOnlyOnceOthersHaveSentEnough(t *testing.T) {
	for othersSend, want := range map[int]time.Duration{1 << 20: peers.RetryBulk, 16 << 10: 3200 * time.Millisecond} {
		n := New(1, 1, 1)
		var q peers.Request
		from, began := peers.Sources{Claims: func(p *peers.Peer) bool { return p.Key == Key(1) }, Bytes: 20 << 20}, n.Clock.Now()
		for n.Pull(&q, batch(0), from); !n.Pull(&q, batch(0), from); n.Wait(100 * time.Millisecond) {
			n.Arriving(Key(2), othersSend)
		}
		if got := n.Clock.Now().Sub(began); got != want {
			t.Errorf("beside %d bytes each 100 ms it had %s, want %s", othersSend, got, want)
		}
	}
}
