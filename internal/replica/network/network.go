// Package network owns a node's links: whom it keeps them to, who is up, and which way each message goes.
// A message may go straight, through others to a validator with no link, or by way of a large set's collectors.
// The rest of the node sees only peers and their messages.
package network

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/gather"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/overlay"
	"harbor.example/kestrel/internal/replica/peers"
)

// reconnectEvery stops a flood from working out a new set for each registration.
const reconnectEvery = 250 * time.Millisecond

// Links are the sockets.
type Links interface {
	// Send and Broadcast may lose a message.
	Send(to chain.Key, m *wire.Message)
	// SendAll is Send to several linked peers, with the message encoded once.
	SendAll(to []chain.Key, m *wire.Message)
	Broadcast(m *wire.Message)
	// Connect names the peers to keep links to, in place of the last list. One with no address must dial in.
	Connect(peers []chain.Validator)
	// HeardThroughOthers says which process has a peer's key, so that no other gets a link.
	HeardThroughOthers(peer chain.Key, boot uint64)
}

// Config is all that the network may touch.
type Config struct {
	ChainID  chain.Hash
	Key      statement.Key
	Verifier chain.Verifier
	// GatherFrom and Boot are as in replica.Config.
	GatherFrom int
	Boot       uint64

	Links Links
	Clock *alarm.Alarm
	Table *peers.Table
	Jobs  *jobs.Runner
	Log   *slog.Logger
	SetAt func(cursor uint64) *chain.Set
	// LeaversSince is as in anchor.Log.
	LeaversSince func(cursor uint64) []chain.Key
	// Allows reports that the anchor's log has switched a version on.
	Allows func(release.Protocol) bool
	// Round describes the present round, and Status this node.
	Round  func() Round
	Status func() *wire.Status
	// Greet is called for a peer that has come up.
	Greet func(*Peer)
	// Deliver takes a message that came through others.
	Deliver func(from chain.Key, m *wire.Message)
	// Count takes the votes of a validator that is not up, which collectors may still bring.
	Count func(*Peer, []chain.Vote)
	// Accuse is as in gather.Config.
	Accuse func(voter chain.Key, first, second chain.Vote)
	// Resend says that collectors may have lost what this node sent.
	Resend func()
}

// A Round is the one that the node votes in.
type Round struct {
	Set    *chain.Set
	Height chain.Height
	Number chain.Round
	// Began is when it began, or when its block was due if that is later.
	Began chain.Time
	// OpensFork says that it is for a fork block, or for the block after one.
	OpensFork bool
}

// Cursors name the sets to keep links to. The newest comes first, since it has each key's newest address.
type Cursors [6]uint64

// A Network routes messages.
type Network struct {
	// Gatherer takes the messages that are about collectors.
	Gatherer *gather.Gatherer

	cfg       Config
	self      chain.Key
	peers     map[chain.Key]*Peer
	connected []*Peer
	overlay   *overlay.Overlay
	enveloped peers.Census[struct{}]

	// wanted are the members of the sets at cursors, as of connectedAt.
	wanted      map[chain.Key]bool
	cursors     Cursors
	former      []uint64
	connectedAt chain.Time
	// members and upstreams are what the links were last told of, if listed.
	members, upstreams []chain.Validator
	listed, inMesh     bool
	// followed are the cursors of the sets whose stake the table counts.
	followed        *Cursors
	member, joining bool
	// late says that collectors have had their time at the height lateAt.
	late   bool
	lateAt chain.Height
}

// New returns a network with no links.
func New(cfg Config) *Network {
	n := &Network{cfg: cfg, peers: map[chain.Key]*Peer{}}
	n.Rekey()
	return n
}

// Rekey follows a change of the node's key. Its peers stay until their links end.
func (n *Network) Rekey() {
	cfg := n.cfg
	dice := rand.New(rand.NewPCG(cfg.Table.Draw(), 0))
	*n = Network{
		cfg: cfg, self: cfg.Key.Public(), peers: n.peers, connected: n.connected,
		overlay: overlay.New(overlay.Config{ChainID: cfg.ChainID, Key: cfg.Key, Verifier: cfg.Verifier, Dice: dice, Boot: cfg.Boot}),
	}
	n.Gatherer = n.newGatherer(dice)
}

func (n *Network) now() chain.Time { return n.cfg.Clock.Now() }

// Want names the sets whose members Link keeps links to. Those of the former sets count as guests, but always have a place.
func (n *Network) Want(cursors Cursors, former []uint64) {
	if (n.wanted != nil && cursors == n.cursors && slices.Equal(former, n.former)) || !n.cfg.Clock.Every(&n.connectedAt, reconnectEvery) {
		return
	}
	n.cursors, n.former, n.wanted, n.member = cursors, former, map[chain.Key]bool{}, false
	var others []chain.Validator
	for _, cursor := range cursors {
		for _, v := range n.cfg.SetAt(cursor).Seated() {
			if v.Key == n.self {
				n.member = true
			} else if !n.wanted[v.Key] {
				n.wanted[v.Key] = true
				others = append(others, v)
			}
		}
	}
	n.members, n.listed = others, false
	n.Gatherer.Want(others)
	n.drop(n.overlay.Want(n.now(), others, n.member))
}

// Link keeps links to a follower's upstreams, and to all members too if the node is in the mesh. Members may always dial in.
func (n *Network) Link(inMesh bool, upstreams []chain.Validator) {
	if n.listed && inMesh == n.inMesh && slices.Equal(upstreams, n.upstreams) {
		return
	}
	n.listed, n.inMesh, n.upstreams = true, inMesh, upstreams
	if inMesh {
		n.cfg.Links.Connect(slices.Concat(n.formerMembers(), upstreams, n.members))
		return
	}
	var awaited []chain.Validator
	for _, v := range n.members {
		awaited = append(awaited, chain.Validator{Key: v.Key})
	}
	n.cfg.Links.Connect(append(awaited, upstreams...))
}

// Members returns the others in the wanted sets. The caller must not change the slice.
func (n *Network) Members() []chain.Validator { return n.members }

// Guards reports that a hidden member has linked to this node, which is then its sentry.
func (n *Network) Guards() bool {
	return slices.ContainsFunc(n.connected, func(p *Peer) bool { return p.Status.Hidden && !p.Indirect && n.wanted[p.Key] })
}

// formerMembers have no address, so nobody dials them: most are gone for good.
func (n *Network) formerMembers() (members []chain.Validator) {
	listed := map[chain.Key]bool{n.self: true}
	list := func(key chain.Key) {
		if !n.wanted[key] && !listed[key] {
			listed[key] = true
			members = append(members, chain.Validator{Key: key})
		}
	}
	for _, cursor := range n.former {
		for _, v := range n.cfg.SetAt(cursor).Seated() {
			list(v.Key)
		}
		// Some may have had their seats only in discarded blocks.
		for _, key := range n.cfg.LeaversSince(cursor) {
			list(key)
		}
	}
	return members
}

// FollowSets has the table count the stake of the sets that this node keeps links to.
func (n *Network) FollowSets() {
	if n.followed != nil && *n.followed == n.cursors {
		return
	}
	n.followed = new(n.cursors)
	sets := make([]*chain.Set, len(n.cursors))
	for i, cursor := range n.cursors {
		sets[i] = n.cfg.SetAt(cursor)
	}
	n.cfg.Table.Follow(sets...)
	n.joining = sets[0].Has(n.self)
	maps.DeleteFunc(n.peers, func(key chain.Key, p *Peer) bool { return !p.Up && !p.bypassed && !n.wanted[key] })
}

// Member reports that peers keep links to this node.
func (n *Network) Member() bool { return n.member }

// Joining reports that the registrations read so far give this node a seat.
func (n *Network) Joining() bool { return n.joining }

// Step does what is due for messages that go through others. stalled says that blocks are late.
func (n *Network) Step(stalled bool) {
	n.bypassSilentLinks()
	n.drop(n.overlay.Tick(n.now(), stalled && n.reliesOnEnvelopes()))
	n.stepGatherer()
}

// Up notes a new link.
func (n *Network) Up(key chain.Key) {
	n.Peer(key).bypassed = false
	n.overlay.LinkUp(n.now(), key)
	n.Gatherer.LinkUp(key)
	n.up(key, false)
}

// up may turn a direct peer into an indirect one, or back. An indirect peer's small messages travel
// through others. It counts for presence and statuses, but is never pulled from or made a relay.
func (n *Network) up(key chain.Key, indirect bool) {
	p := n.Peer(key)
	if !p.Up {
		n.connected = append(n.connected, p)
	}
	p.Peer = n.cfg.Table.Up(key, indirect)
	n.cfg.Greet(p)
}

// Down notes a lost link.
func (n *Network) Down(key chain.Key) {
	if !n.outlivesLink(key) {
		n.down(key)
	}
}

func (n *Network) down(key chain.Key) {
	n.overlay.LinkDown(n.now(), key)
	n.Gatherer.LinkDown(key)
	p := n.peers[key]
	if p == nil {
		return
	}
	n.cfg.Table.Down(key)
	n.connected = slices.DeleteFunc(n.connected, func(other *Peer) bool { return other == p })
	if p.Guest() && !p.bypassed {
		delete(n.peers, key)
	}
}

func (n *Network) drop(lost []chain.Key) {
	for _, key := range lost {
		n.down(key)
	}
}
