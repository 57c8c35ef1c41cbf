package network

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/bars"
	"harbor.example/kestrel/internal/replica/jobs/jobstest"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/keys"
)

// A cluster is four validators, whose messages wait in a queue.
type cluster struct {
	*jobstest.Queue
	clock alarm.Alarm
	nodes []*node
}

type node struct {
	*Network
	c        *cluster
	linked   []chain.Key
	heard    map[chain.Key]int
	connects int
	boots    map[chain.Key]uint64
}

func (n *node) Connect([]chain.Validator) { n.connects++ }

func (n *node) HeardThroughOthers(peer chain.Key, boot uint64) { n.boots[peer] = boot }

type sockets struct{ *node }

func (s sockets) Send(to chain.Key, m *wire.Message) { s.SendAll([]chain.Key{to}, m) }
func (s sockets) Broadcast(m *wire.Message)          { s.SendAll(s.linked, m) }

func (s sockets) SendAll(to []chain.Key, m *wire.Message) {
	for _, other := range s.c.nodes {
		if slices.Contains(to, other.self) && slices.Contains(s.linked, other.self) {
			s.c.Beside(func() func() { return func() { other.receive(s.self, m) } })
		}
	}
}

func (n *node) receive(from chain.Key, m *wire.Message) {
	switch p := n.Hear(from, m.Status); {
	case p == nil:
	case m.Envelope != nil:
		n.OnEnvelope(p, m.Envelope)
	case len(m.Votes) > 0:
		n.heard[from]++
	}
}

// newCluster links the given pairs.
func newCluster(links ...[2]int) *cluster {
	world, c := anchortest.New(4, 4, time.Minute), &cluster{Queue: jobstest.New()}
	set := anchor.NewLog(world.Genesis).SetAt(0)
	c.clock.Set(1_000_000)
	for i := range 4 {
		n := &node{c: c, heard: map[chain.Key]int{}, boots: map[chain.Key]uint64{}}
		n.Network = New(Config{
			ChainID: world.ID, Key: statement.Local(world.Key(i)), Verifier: keys.Verifier{}, Links: sockets{n}, Clock: &c.clock, Jobs: c.Runner,
			Table: peers.New(world.Key(i).Public(), &c.clock, uint64(i)), Log: slog.New(slog.DiscardHandler),
			SetAt: func(uint64) *chain.Set { return set }, Round: func() Round { return Round{Set: set} },
			Allows: func(release.Protocol) bool { return true }, Greet: func(*Peer) {}, Deliver: n.receive, Boot: uint64(70 + i),
		})
		n.Want(Cursors{}, nil)
		n.Link(true, nil)
		n.FollowSets()
		c.nodes = append(c.nodes, n)
	}
	for _, link := range links {
		for side := range link {
			n, other := c.nodes[link[side]], c.nodes[link[1-side]]
			n.linked = append(n.linked, other.self)
			n.Up(other.self)
		}
	}
	return c
}

// newLine returns a cluster whose ends have found their way to each other.
func newLine() *cluster {
	c := newCluster([2]int{0, 1}, [2]int{1, 2}, [2]int{2, 3})
	for range 20 {
		c.clock.Set(c.clock.Now().Add(500 * time.Millisecond))
		for _, n := range c.nodes {
			n.Step(true)
			n.Broadcast(&wire.Message{Status: &wire.Status{}, Votes: make([]chain.Vote, 1)})
		}
		c.Drain()
	}
	return c
}

func TestASwampedRelayIsSparedOnlyLargeOffers(t *testing.T) {
	for name, swamp := range map[string]func(c *cluster){
		"nobody":          func(*cluster) {},
		"by its own mark": func(c *cluster) { c.nodes[2].cfg.Table.SetSwamped(true) },
		"by its status":   func(c *cluster) { c.nodes[1].Hear(c.nodes[2].self, &wire.Status{Swamped: true}) },
	} {
		for _, count := range []int{0, wire.FewPayments, wire.FewPayments + 1} {
			c := newLine()
			swamp(c)
			first, last := c.nodes[0], c.nodes[3]
			before := last.heard[first.self]
			first.Send(last.self, &wire.Message{Votes: make([]chain.Vote, 1), Payments: make([]byte, count*chain.PaymentSize)})
			c.Drain()
			if arrived := last.heard[first.self] > before; arrived != (name == "nobody" || count <= wire.FewPayments) {
				t.Errorf("swamped %s: a message of %d payments arrived: %t", name, count, arrived)
			}
		}
	}
}

func TestVotesReachValidatorsWithNoLink(t *testing.T) {
	c := newLine()
	first, last := c.nodes[0], c.nodes[3]
	before := last.heard[first.self]
	first.Send(last.self, &wire.Message{Votes: make([]chain.Vote, 1)})
	c.Drain()
	if before == 0 || last.heard[first.self] != before+1 || !last.Find(first.self).Indirect {
		t.Errorf("the far end heard %d broadcasts, and %d messages in all", before, last.heard[first.self])
	}
	if last.boots[first.self] != 70 {
		t.Errorf("its links were told of the processes %v", last.boots)
	}

	clear(last.boots)
	first.Send(last.self, &wire.Message{Votes: make([]chain.Vote, 1)})
	c.clock.Set(c.clock.Now().Add(2 * showsLife))
	c.Drain()
	if last.heard[first.self] != before+2 || len(last.boots) > 0 {
		t.Error("an envelope that was held back was lost, or passed for a sign of life")
	}
}

func TestAValidatorIsRememberedWhenItsLinkGoesButAGuestIsNot(t *testing.T) {
	c := newCluster([2]int{0, 1})
	n, validator, guest := c.nodes[0], c.nodes[1].self, chain.Key{9}
	n.Up(guest)
	n.Down(validator)
	n.Down(guest)
	if n.Find(validator) == nil || n.Find(guest) != nil || n.Hear(validator, nil) != nil || len(n.Connected()) > 0 {
		t.Errorf("it knows %v, of which %d are up", n.peers, len(n.Connected()))
	}
}

func TestAFloodOfRegistrationsIsFollowedAtAPace(t *testing.T) {
	c := newCluster()
	for cursor := range uint64(100) {
		c.clock.Set(c.clock.Now().Add(reconnectEvery / 10))
		c.nodes[0].Want(Cursors{cursor}, nil)
		c.nodes[0].Link(true, nil)
	}
	if got := c.nodes[0].connects; got != 11 {
		t.Errorf("it named its peers %d times", got)
	}
}

func TestOnlyAForgeryIsShunned(t *testing.T) {
	c := newCluster([2]int{0, 1})
	n := c.nodes[0]
	var forgers bars.List
	for _, err := range []error{nil, errors.New("forged")} {
		n.Shun(n.Connected()[0], &forgers, err)
		if forgers.Has(c.clock.Now(), c.nodes[1].self) != (err != nil) {
			t.Errorf("the bar does not follow from %v", err)
		}
	}
}
