package catchup

import (
	"math"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/mesh"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/peers/peerstest"
)

func TestAnAnswerOfCommitsFitsTheSmallestMessageLimit(t *testing.T) {
	for _, size := range []int{1, 150, 1024, 1025, 1900, chain.MaxSetSize} {
		cert := chain.Certificate{Signers: slices.Repeat([]uint16{math.MaxUint16}, size), Signatures: make([]chain.Signature, size)}
		answer := &wire.Message{Commits: slices.Repeat([]chain.Certificate{cert}, CommitsPerAnswer(wire.Want{}, size))}
		if got := len(codec.Encode(answer)); len(answer.Commits) == 0 || got > mesh.MaxMessage(1) {
			t.Errorf("%d certificates of %d signers take %d bytes, and the limit is %d", len(answer.Commits), size, got, mesh.MaxMessage(1))
		}
	}
}

func TestAllGuestsShareOneBudgetHoweverSmallTheAnswers(t *testing.T) {
	net := peerstest.New(1, 1)
	b, answer, sent := NewBudget(net.Clock), &wire.Message{}, 0
	for i := 0; sent <= 2*guestBurst; i++ {
		p := net.Say(guest+i%50, wire.Status{})
		if !b.Allows(p) {
			break
		}
		b.Spend(p, answer)
		sent += answer.Weight()
	}
	if sent != guestBurst || !b.Allows(net.Get(peerstest.Key(1))) {
		t.Errorf("guests got %d bytes at once, or used up a validator's turn", sent)
	}
	if net.Wait(time.Millisecond); !b.Allows(net.Get(peerstest.Key(guest))) {
		t.Error("the budget does not come back")
	}
}

func TestTinySeatsCannotMultiplyReadsOrCrowdOutStake(t *testing.T) {
	net := peerstest.New(append([]chain.Stake{10_000, 10_000}, slices.Repeat([]chain.Stake{1}, 100)...)...)
	b, reads := NewBudget(net.Clock), 0
	for _, p := range net.Connected()[1:] {
		for b.BeginRead(p) != nil {
			reads++
		}
	}
	if reads != readsInAll || b.BeginRead(net.Get(peerstest.Key(1))) == nil {
		t.Errorf("tiny seats have %d reads waiting, or a large validator gets none", reads)
	}
}

func TestWaitingKeepsEachPeersNewestRequestForOneTimeout(t *testing.T) {
	var w Waiting
	a, b, x, y := chain.Key{1}, chain.Key{2}, chain.Hash{1}, chain.Hash{2}
	w.Add(0, a, x)
	w.Add(0, b, x)
	w.Add(0, a, y)
	if got := w.Take(1, x); !slices.Equal(got, []chain.Key{b}) || len(w.Take(1, x)) > 0 || len(w.Take(chain.Time(0).Add(peers.RetryBulk), y)) > 0 {
		t.Errorf("%v wait, or a request is answered twice or late", got)
	}
}

// Four tiny seats keep all the reads waiting, and ask again the moment that one ends.
func TestASmallValidatorGetsReadsBesideGreedySeats(t *testing.T) {
	net := peerstest.New(10_000, 1, 1, 1, 1, 20)
	b, small := NewBudget(net.Clock), net.Get(peerstest.Key(5))
	var ends []func()
	served := 0
	var ask func(*peers.Peer) bool
	ask = func(p *peers.Peer) bool {
		end := b.BeginRead(p)
		if end == nil {
			b.Queue(p, func() { ask(p) })
			return false
		}
		if p == small {
			served++
		}
		ends = append(ends, end)
		return true
	}
	const asked, endsBetween = 10, 2 * readsInAll
	for i := range asked * endsBetween {
		for seat := range 4 {
			for ask(net.Get(peerstest.Key(1 + seat))) {
			}
		}
		if i%endsBetween == 0 {
			ask(small)
		}
		if len(ends) != readsInAll {
			t.Fatalf("%d reads are waiting", len(ends))
		}
		end := ends[0]
		ends = ends[1:]
		end()
	}
	if served != asked {
		t.Errorf("it was served %d times of %d", served, asked)
	}
}
