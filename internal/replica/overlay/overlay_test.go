package overlay

import (
	"math/rand/v2"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/keys"
)

// A graph delivers hops at once between overlays with real keys.
type graph struct {
	t *testing.T
	// Links count as made when the graph began.
	began, now chain.Time
	keys       []chain.Key
	nodes      map[chain.Key]*Overlay
	// got counts the messages that each node has had from each other.
	got  map[[2]chain.Key]int
	hops int
	// mute nodes pass nothing on.
	mute map[chain.Key]bool
}

// newGraph has validators and then guests, with no links.
func newGraph(t *testing.T, validators, guests int) *graph {
	g := &graph{t: t, now: 1 << 40, nodes: map[chain.Key]*Overlay{}, got: map[[2]chain.Key]int{}, mute: map[chain.Key]bool{}}
	for i := range validators + guests {
		key := keys.FromSeed(chain.Hash{byte(i)})
		g.keys = append(g.keys, key.Public())
		g.nodes[key.Public()] = New(Config{Key: statement.Local(key), Verifier: keys.Verifier{}, Dice: rand.New(rand.NewPCG(uint64(i), 0))})
	}
	for i, key := range g.keys {
		var peers []chain.Validator
		for _, peer := range g.keys[:validators] {
			if peer != key {
				peers = append(peers, chain.Validator{Key: peer, Stake: 1})
			}
		}
		g.nodes[key].Want(g.now, peers, i < validators)
	}
	g.began, g.now = g.now, g.now.Add(max(linkGrace, g.at(0).linkingTime()))
	return g
}

func (g *graph) at(i int) *Overlay { return g.nodes[g.keys[i]] }

func (g *graph) link(a int, others ...int) {
	for _, b := range others {
		g.at(a).LinkUp(g.began, g.keys[b])
		g.at(b).LinkUp(g.began, g.keys[a])
	}
}

func (g *graph) carry(from chain.Key, hops []Hop) {
	for _, hop := range hops {
		g.hops++
		opened, err := g.nodes[hop.Link].Receive(g.now, from, hop.Envelope)
		if err != nil {
			g.t.Fatal(err)
		}
		if opened.Message != nil {
			g.got[[2]chain.Key{hop.Envelope.From, hop.Link}]++
		}
		if !g.mute[hop.Link] {
			g.carry(hop.Link, opened.Hops)
		}
	}
}

func status() *wire.Message { return &wire.Message{Status: &wire.Status{}} }

// beat has every node send a heartbeat, half a second on.
func (g *graph) beat(stalled bool) {
	g.now = g.now.Add(widenEvery)
	for _, key := range g.keys {
		g.nodes[key].Tick(g.now, stalled)
		g.carry(key, g.nodes[key].Broadcast(g.now, status()))
	}
}

func (g *graph) expectReach(from, to int) {
	g.t.Helper()
	if !g.at(from).Indirect(g.keys[to]) {
		g.t.Fatalf("%d has not found %d", from, to)
	}
	clear(g.got)
	g.carry(g.keys[from], g.at(from).Broadcast(g.now, status()))
	g.carry(g.keys[from], g.at(from).Send(g.now, g.keys[to], &wire.Message{Payments: make([]byte, 1500*chain.PaymentSize)}))
	if got := g.got[[2]chain.Key{g.keys[from], g.keys[to]}]; got != 3 {
		g.t.Fatalf("%d had %d messages from %d, want a status and two of payments", to, got, from)
	}
}

func TestEndsOfALineReachEachOtherOnce(t *testing.T) {
	g := newGraph(t, 7, 0)
	for i := range 6 {
		g.link(i, i+1)
	}
	g.beat(false)
	g.expectReach(0, 6)
	g.expectReach(6, 0)
}

func TestValidatorsBehindSentriesReachEachOther(t *testing.T) {
	g := newGraph(t, 4, 2)
	g.link(0, 1)
	g.link(4, 0, 1, 2)
	g.link(5, 0, 1, 3)
	for range 3 {
		g.beat(false)
	}
	g.expectReach(0, 2)
	g.expectReach(2, 3)
}

func TestStallFindsTheOneHonestBridge(t *testing.T) {
	slow.Test(t)
	const size = 24
	g := newGraph(t, size, 0)
	for i := 2; i < size; i++ {
		g.link(i, 0, 1)
		g.mute[g.keys[i]] = i > 2
	}
	for range 4 {
		g.beat(true)
	}
	// The way stays wide once blocks are back.
	for range 10 {
		g.beat(false)
		g.expectReach(0, 1)
	}
}

func TestDeadValidatorCostsOneProbeASecond(t *testing.T) {
	const size = 20
	g := newGraph(t, size+1, 0)
	for a := range size {
		for b := range a {
			g.link(a, b)
		}
	}
	for range 10 {
		g.beat(false)
	}
	if g.hops != 5*size {
		t.Fatalf("%d hops in 5 s, want %d", g.hops, 5*size)
	}
}

func TestSilentValidatorIsLostAndAReplayDoesNotBringItBack(t *testing.T) {
	g := newGraph(t, 3, 0)
	g.link(1, 0, 2)
	hops := g.at(0).Broadcast(g.now, status())
	g.carry(g.keys[0], hops)
	for _, wait := range []time.Duration{lostAfter + time.Second, wire.StampLife} {
		g.now = g.now.Add(wait)
		g.at(2).Tick(g.now, false)
		if opened, _ := g.at(2).Receive(g.now, g.keys[1], hops[0].Envelope); opened.Message != nil || g.at(2).Indirect(g.keys[0]) {
			t.Fatalf("a replay was taken after %s", wait)
		}
	}
}

func TestForgeryIsBlamedOnItsLinkAndHidesNothing(t *testing.T) {
	for name, change := range map[string]func(*wire.Envelope){
		"content":    func(e *wire.Envelope) { e.Content = []byte{0xa0} },
		"addressees": func(e *wire.Envelope) { e.For = append([]wire.Tag{1}, e.For...) },
		"width":      func(e *wire.Envelope) { e.Wide = true },
	} {
		g := newGraph(t, 4, 0)
		g.link(0, 1, 2)
		g.link(3, 1, 2)
		genuine := g.at(0).Broadcast(g.now, status())[0].Envelope
		forged := *genuine
		change(&forged)
		if opened, err := g.at(3).Receive(g.now, g.keys[1], &forged); err == nil || opened.Message != nil {
			t.Errorf("changed %s went unnoticed", name)
		}
		if opened, err := g.at(3).Receive(g.now, g.keys[2], genuine); err != nil || opened.Message == nil {
			t.Errorf("after changed %s the genuine envelope gave %v", name, err)
		}
	}
}

func TestCopyThatClaimsAllAreServedSuppressesNothing(t *testing.T) {
	g := newGraph(t, 4, 0)
	g.link(1, 0, 2, 3)
	g.link(0, 3)
	genuine := g.at(0).Broadcast(g.now, status())[0].Envelope
	lie := *genuine
	lie.Served = genuine.For
	g.carry(g.keys[3], []Hop{{g.keys[1], &lie}})
	g.carry(g.keys[0], []Hop{{g.keys[1], genuine}})
	if !g.at(2).Indirect(g.keys[0]) {
		t.Fatal("the envelope was not passed on")
	}
}

func TestOneSenderCannotUseUpAnothersShare(t *testing.T) {
	slow.Test(t)
	g := newGraph(t, 4, 0)
	g.link(1, 0, 2, 3)
	g.beat(false)
	clear(g.got)
	const flood = 2000
	for range flood {
		g.carry(g.keys[0], g.at(0).Send(g.now, g.keys[2], &wire.Message{Payments: make([]byte, 500*chain.PaymentSize)}))
	}
	if got := g.got[[2]chain.Key{g.keys[0], g.keys[2]}]; got == 0 || got == flood {
		t.Fatalf("%d of %d were passed on", got, flood)
	}
	g.expectReach(3, 2)
}

func TestOnlyStakeBuysAnAllowanceForVotes(t *testing.T) {
	const links, seconds = 150, 10
	for stake, want := range map[chain.Stake]int{1: 0, 10_000: 8, 500_000: 8} {
		o, from, passed := &Overlay{total: 150 * 10_000}, &validator{stake: stake}, 0
		for now := range chain.Time(seconds * 1000) {
			if o.affordVotes(now, from, links, links*voteBytes) {
				passed++
			}
		}
		if passed < want*seconds || passed > want*(seconds+3) {
			t.Errorf("a stake of %d had %d envelopes passed on in %d s, want %d a second", stake, passed, seconds, want)
		}
	}
}

// A large set that is starting lacks many links, and is stalled for lack of them.
func TestAStallWithManyLinksMissingDoesNotFloodALargeSet(t *testing.T) {
	slow.Test(t)
	const size = 60
	g := newGraph(t, size, 0)
	dice := rand.New(rand.NewPCG(1, 1))
	for a := range size {
		for b := range a {
			if dice.IntN(4) > 0 {
				g.link(a, b)
			}
		}
	}
	hopsANode := func(beats int, stalled bool) int {
		for range beats {
			g.hops = 0
			g.beat(stalled)
		}
		return g.hops / size
	}
	calm, stalled := hopsANode(3, false), hopsANode(4, true)
	t.Logf("a heartbeat costs each node %d hops, and %d in a stall", calm, stalled)
	if most := calm + 3*int(widenEvery/spareCost); stalled > most {
		t.Fatalf("want at most %d in a stall", most)
	}
	for _, v := range g.at(0).unlinked {
		if !v.indirect {
			t.Fatalf("%s was not found", v.key)
		}
	}
}

func TestAStallWithMostValidatorsDownCostsFewProbes(t *testing.T) {
	const size, up = 250, 60
	g := newGraph(t, size, 0)
	for a := range up {
		for b := range a {
			g.link(a, b)
		}
	}
	for range 8 {
		g.hops = 0
		g.beat(true)
	}
	if g.hops == 0 || g.hops > 4*up {
		t.Fatalf("%d nodes sent %d probes in half a second", up, g.hops)
	}
}

// A small request draws a large answer, and node 2 keeps asking node 0.
func TestAnswersToOneAskerCrowdOutNothingElse(t *testing.T) {
	slow.Test(t)
	g := newGraph(t, 4, 0)
	g.link(1, 0, 2, 3)
	g.beat(false)
	clear(g.got)
	const flood = 2000
	for range flood {
		g.carry(g.keys[0], g.at(0).Send(g.now, g.keys[2], &wire.Message{Batch: &chain.Batch{Body: make([]byte, 100<<10)}}))
	}
	if got := g.got[[2]chain.Key{g.keys[0], g.keys[2]}]; got == flood {
		t.Fatal("no budget was used up")
	}
	g.expectReach(0, 3)
}

// hubGraph has node 0 linked only to the hub 1, and the hub to all but the last, which is linked to the rest.
func hubGraph(t *testing.T, size int) *graph {
	g := newGraph(t, size, 0)
	for i := range size - 1 {
		if i != 1 {
			g.link(1, i)
		}
		if i > 1 {
			g.link(size-1, i)
		}
	}
	return g
}

func TestFewOfTheAddresseesPassAnEnvelopeOnToTheRest(t *testing.T) {
	const size, envelopes = 100, 10
	g := hubGraph(t, size)
	for range envelopes {
		g.now = g.now.Add(probeEvery)
		g.carry(g.keys[0], g.at(0).Broadcast(g.now, status()))
	}
	if copies := g.hops/envelopes - (size - 2); copies < 1 || copies > 2*takers {
		t.Fatalf("the last node was sent %d copies of each envelope, want about %d", copies, takers)
	}
}

func TestAKnownWayAlwaysPassesAnEnvelopeOn(t *testing.T) {
	const size = 100
	g := hubGraph(t, size)
	for i := 3; i < size-1; i++ {
		g.at(i).LinkDown(g.began, g.keys[size-1])
		g.at(size-1).LinkDown(g.began, g.keys[i])
	}
	g.carry(g.keys[size-1], g.at(size-1).Broadcast(g.now, status()))
	for range 10 {
		g.expectReach(0, size-1)
	}
}

func TestAValidatorThatIsMakingItsLinksIsLeftInPeace(t *testing.T) {
	g := newGraph(t, 200, 0)
	g.link(0, 1)
	g.at(1).LinkUp(g.now, g.keys[2])
	g.at(2).LinkUp(g.now, g.keys[1])
	g.carry(g.keys[0], g.at(0).Broadcast(g.now, status()))
	if g.at(2).Indirect(g.keys[0]) {
		t.Fatal("it was sent an envelope at once")
	}
	g.now = g.now.Add(g.at(1).linkingTime())
	g.carry(g.keys[0], g.at(0).Broadcast(g.now, status()))
	g.expectReach(2, 0)
}
