package gather

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/keys"
)

// A hall is a set of gatherers whose messages arrive at once.
type hall struct {
	now   chain.Time
	set   *chain.Set
	nodes map[chain.Key]*Gatherer
	// down nodes are seen to be down, and mute ones are not.
	down, mute map[chain.Key]bool
	opened     map[chain.Key][]Opened
	forgers    []chain.Key
	messages   int
}

func newHall(size int) *hall {
	h := &hall{now: 1 << 40, nodes: map[chain.Key]*Gatherer{}, down: map[chain.Key]bool{}, mute: map[chain.Key]bool{}, opened: map[chain.Key][]Opened{}}
	var members []chain.Validator
	for i := range size {
		key := keys.FromSeed(chain.Hash{byte(i), byte(i >> 8)})
		members = append(members, chain.Validator{Key: key.Public(), Stake: chain.Stake(size - i)})
		h.nodes[key.Public()] = New(Config{Key: statement.Local(key), Verifier: keys.Verifier{}, Serves: func(key chain.Key) bool { return !h.down[key] }})
	}
	h.set = chain.NewSet(members, size)
	for i, v := range members {
		h.nodes[v.Key].Want(slices.Delete(slices.Clone(members), i, i+1))
	}
	return h
}

func (h *hall) key(i int) chain.Key { return h.set.At(i).Key }

func (h *hall) deliver(from chain.Key, sends []Send) {
	for _, send := range sends {
		for _, to := range send.To {
			if h.messages++; !h.down[to] {
				h.nodes[to].Receive(h.now, from, send.Message.AsCollection())
			}
		}
	}
}

func (h *hall) check() {
	for key, g := range h.nodes {
		if c := g.NextCheck(); c != nil {
			c.Run()
			opened, forgers := g.Checked(h.now, c)
			h.opened[key], h.forgers = append(h.opened[key], opened...), append(h.forgers, forgers...)
		}
	}
}

func (h *hall) post(sender int, height chain.Height) []Send {
	var sends []Send
	h.nodes[h.key(sender)].Post(h.now, &wire.Message{Status: &wire.Status{Height: height}}, h.set, chain.Hash{}, 1, func(all []Send) { sends = all })
	return sends
}

// settle has the collectors send on what they have, and everyone open it.
func (h *hall) settle() {
	h.check()
	for key, g := range h.nodes {
		if sends := g.Bundles(); !h.mute[key] {
			h.deliver(key, sends)
		}
	}
	h.check()
}

func TestEveryoneHearsASenderOnceThoughCollectorsAreDownOrMute(t *testing.T) {
	h := newHall(40)
	for i := 30; i < 40; i++ {
		h.down[h.key(i)] = true
	}
	sends := h.post(0, 1)
	h.mute[sends[0].To[0]] = true
	h.deliver(h.key(0), sends)
	h.settle()
	for i := 1; i < 30; i++ {
		if got := h.opened[h.key(i)]; len(got) != 1 || got[0].From != h.key(0) {
			t.Fatalf("validator %d opened %v", i, got)
		}
	}
}

func TestSenderGoesStraightWhenNoCollectorIsUp(t *testing.T) {
	h := newHall(40)
	for i := range 40 {
		h.down[h.key(i)] = true
	}
	if sends := h.post(0, 1); sends != nil {
		t.Fatalf("it posted to %v", sends)
	}
}

func TestSmallSeatsCollectNothing(t *testing.T) {
	h := newHall(300)
	for sender := range 300 {
		for _, send := range h.post(sender, 1) {
			if i, _ := h.set.Index(send.To[0]); i >= collectorSeats {
				t.Fatalf("seat %d is a collector", i)
			}
		}
	}
}

func TestForgeryIsBlamedOnItsLinkAndHidesNothing(t *testing.T) {
	h := newHall(4)
	genuine := h.post(0, 1)[0].Message.Bulletins[0]
	forged := genuine
	forged.Content = []byte{0xa0}
	g := h.nodes[h.key(3)]
	g.Receive(h.now, h.key(1), wire.Collection{Bulletins: []wire.Bulletin{forged}})
	g.Receive(h.now, h.key(2), wire.Collection{Bulletins: []wire.Bulletin{genuine}})
	if h.check(); len(h.opened[h.key(3)]) != 1 || !slices.Equal(h.forgers, []chain.Key{h.key(1)}) {
		t.Fatalf("opened %v, and blamed %v", h.opened, h.forgers)
	}
	if g.Receive(h.now, h.key(1), wire.Collection{Bulletins: []wire.Bulletin{h.post(0, 2)[0].Message.Bulletins[0]}}); g.NextCheck() != nil {
		t.Fatal("the forger's link is still heard")
	}
	if g.Want(nil); g.barred.Len() > 0 {
		t.Error("a forger is remembered after it has left the set")
	}
}

func TestHeldBackBulletinDoesNotReplaceANewerStatus(t *testing.T) {
	h := newHall(4)
	older, newer := h.post(0, 1)[0].Message.Bulletins[0], h.post(0, 2)[0].Message.Bulletins[0]
	h.nodes[h.key(3)].Receive(h.now, h.key(1), wire.Collection{Bulletins: []wire.Bulletin{newer, older, newer}})
	h.check()
	if got := h.opened[h.key(3)]; len(got) != 2 || got[0].Message.Status.Height != 2 || got[1].Message.Status != nil {
		t.Fatalf("opened %v", got)
	}
}

func TestCollectorMultipliesOnlySoMuchOfOneSendersAndNothingOfAnothers(t *testing.T) {
	h := newHall(40)
	collector := h.nodes[h.key(1)]
	const flood = 200
	for range flood {
		m := &wire.Message{Bulletins: h.post(0, 1)[0].Message.Bulletins, Audiences: 0xffff}
		collector.Receive(h.now, h.key(2), m.AsCollection())
		collector.Receive(h.now, h.key(0), m.AsCollection())
	}
	h.check()
	if passed := len(collector.Bundles()[0].Message.Bulletins); passed == 0 || passed > flood/2 {
		t.Fatalf("it passed on %d of %d", passed, flood)
	}
}
