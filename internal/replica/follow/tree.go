// Package follow owns a node's place in the tree of followers: whom it follows, who follows it, and
// whether it is current. Validators are the tree's roots. Blocks and the anchor's log go down, and
// posts and challenges go up. No neighbour is trusted. docs/followers.md argues the rules.
package follow

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/bars"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/peers"
)

// beatEvery is the time between a node's challenges. Silence is counted in beats and
// not by the clock, so that a node which is short of CPU does not blame its neighbours.
const beatEvery = 250 * time.Millisecond

// A Role is what a node is to the validators.
type Role string

// The roles.
const (
	// Member is in a set that matters, or holds what one may need. It links to all the others, and is a root of the tree.
	Member Role = "member"
	// Leaving was a member, and keeps its links until the tree has shown it to be current.
	Leaving Role = "leaving"
	// Follower links only to its neighbours in the tree.
	Follower Role = "follower"
	// Sentry is a follower that also links to all validators, for the sake of a hidden one.
	Sentry Role = "sentry"
	// Reserve is a follower that would take the next free seat. It lets all validators and the anchor see that it could vote.
	Reserve Role = "reserve"
)

// Follows reports that the tree says whether the node is current, and takes its posts.
func (r Role) Follows() bool { return r == Follower || r == Sentry || r == Reserve }

// Settings are the part of a Config that comes from outside the replica.
type Settings struct {
	// Address is where others can follow this node, or empty.
	Address string
	// Hidden says that the node dials only its friends.
	Hidden bool
	// Friends always have a place here, and are asked for one first.
	Friends []chain.Validator
	// SourceOf names the part of the network that a linked peer is in.
	SourceOf func(chain.Key) string
	// Secret must be new at every start, and never be shown, since the nonces follow from it.
	Secret chain.Hash
}

// Config is all that a Tree may touch.
type Config struct {
	Settings
	ChainID  chain.Hash
	Key      statement.Key
	Verifier chain.Verifier
	// MaxBatch returns the most payments that a batch may hold.
	MaxBatch func() int

	Clock  *alarm.Alarm
	Jobs   *jobs.Runner
	Peers  *peers.Table
	Pool   *pool.Pool
	Packer Packer
	Node   Node
	Log    *slog.Logger
}

// A Packer turns a batch's body into its compact form and back. It may be used off the loop.
type Packer interface {
	AnchoredAccounts() int
	ShortestBody(batch *chain.Batch, known int) []byte
	WholeBody(body []byte, count int) ([]byte, error)
}

// Node is the replica around a Tree.
type Node interface {
	Send(to chain.Key, m *wire.Message)
	// SendAll reaches only direct links, and encodes the message once.
	SendAll(to []chain.Key, m *wire.Message)
	Status() *wire.Status
	// Members returns those of all the sets that matter, with their newest addresses.
	Members() []chain.Validator
	// Sightings returns what a member sees of the others.
	Sightings() []wire.Sighting
	// Entries returns the anchor's log from an index on, as far as the node has it.
	Entries(from uint64, limit int) []anchor.Entry
	// KnownAccounts returns how many accounts a follower that is current has seen anchored.
	KnownAccounts() int
	// TakeBatch is given a pushed batch whose body fits its header.
	TakeBatch(*chain.Batch)
}

// A View is the node's own chain at one moment.
type View struct {
	// These call for the roles Member, Reserve and Sentry.
	Member, NextInLine, Guards bool
	// Serving says that the node is ready and not cut off.
	Serving bool
	Fork    chain.Fork
	// Head is the newest committed block, and Published the newest that clients are told of.
	Head, Published chain.Header
	// CarryEnd is the last batch that a carry leads to, or else the head's.
	CarryEnd uint64
	Tempo    chainstate.Tempo
	// Set decides the block after Head, and SameSet says that it decides the one after Published too.
	Set     *chain.Set
	SameSet bool
	// Reach is as in wire.Word, and Vouches says that the node can stand by it.
	Reach   chain.Height
	Vouches bool
	// WantsWords has a member gather words though it has no follower.
	WantsWords bool
	// Replays says that the node must have every batch after Published, and not a snapshot.
	Replays bool
	// Supplies says that it gives out orphans for a replay.
	Supplies bool
	// Stored changes whenever one more batch has come.
	Stored uint64
	// Entries, Summary and EpochEnds are from its copy of the anchor's log.
	Entries   uint64
	Summary   *anchor.Summary
	EpochEnds chain.Time
}

func (v *View) needs() uint64 { return v.Published.Tip.Seq + 1 }

func (v *View) summarized() uint64 {
	if v.Summary == nil {
		return 0
	}
	return v.Summary.Len()
}

// A Tree is one node's part of the tree. It is driven by one goroutine.
type Tree struct {
	cfg  Config
	self chain.Key
	dice *rand.Rand
	view View
	role Role
	// level is 0 for a member. With the key it makes a rank, which rises along every branch.
	level uint8

	// unservingAt is when the node last sent clients away.
	unservingAt chain.Time
	// beat counts the challenges made, and beatAt is the time of the last.
	beat   int
	beatAt chain.Time

	upstreams   upstreams
	search      search
	downstreams []*downstream
	lease       lease
	answers     answers
	former      former
	log         logWatch
	// liars have lately sent a forgery.
	liars bars.List

	Pushes *Pushes
	Posts  *Posts
}

// New returns a Tree that has no role until its first Look.
func New(cfg Config) *Tree {
	seed := chain.Digest("kestrel/tree-dice/v1", []chain.Hash{cfg.Secret})
	t := &Tree{cfg: cfg, self: cfg.Key.Public(), dice: rand.New(rand.NewChaCha8(seed)), search: search{oldest: map[chain.Key]uint64{}}}
	t.Pushes, t.Posts = &Pushes{Tree: t}, &Posts{Tree: t}
	return t
}

// Become takes the key of a standby that has taken over.
func (t *Tree) Become(self chain.Key) { t.self = self }

// Role returns the node's.
func (t *Tree) Role() Role { return t.role }

// Level returns the node's.
func (t *Tree) Level() uint8 { return t.level }

func (t *Tree) now() chain.Time { return t.cfg.Clock.Now() }

// Look takes the node's state, and settles its role by it.
func (t *Tree) Look(v View) {
	if v.Fork != t.view.Fork || v.Published.Height != t.view.Published.Height || v.SameSet != t.view.SameSet {
		t.lease.recount = true
	}
	if v.Fork != t.view.Fork {
		t.Pushes.taken, t.search.failures = nil, 0
	}
	t.view = v
	if !v.Serving {
		t.unservingAt = t.now()
	}
	role := t.nextRole()
	if role == t.role {
		return
	}
	if t.role != "" {
		t.cfg.Log.Info("the node's role has changed", "from", t.role, "to", role)
	}
	t.role, t.level = role, max(t.level, 1)
	if role == Member {
		for _, u := range t.upstreams.list {
			t.former.add(u)
		}
		t.level, t.upstreams, t.search = 0, upstreams{}, search{oldest: map[chain.Key]uint64{}}
	}
}

func (t *Tree) nextRole() Role {
	switch v := &t.view; {
	case v.Member:
		return Member
	case (t.role == Member || t.role == Leaving) && v.Serving && !t.Current():
		return Leaving
	case v.NextInLine:
		return Reserve
	case v.Guards:
		return Sentry
	}
	return Follower
}

// Step acts on the inputs so far, by the last Look.
func (t *Tree) Step() {
	t.signWords()
	t.Pushes.pushNews()
	t.Posts.checkPosts()
	t.Posts.passVoidsDown()
	t.correctFormer()
	t.cfg.Pool.HearOfLag(t.Posts.lagAbove())
	if t.role == Member && !t.gathers() {
		return
	}
	t.weighAssurances()
	beats := t.cfg.Clock.Every(&t.beatAt, beatEvery)
	if beats {
		t.beat++
		t.dropSilentDownstreams()
		t.challenge()
	}
	if t.role == Member {
		return
	}
	if !t.inTouch() {
		t.lease.until = 0
	}
	if beats {
		t.reviewUpstreams()
		t.pleadWithAll()
	}
	t.stepSearch()
	t.watchLog()
	if t.role.Follows() {
		t.Posts.passPostsUp()
	}
}

// Receive takes a message about the tree, and returns what is wrong with it.
func (t *Tree) Receive(p *peers.Peer, m wire.Tree) error {
	if t.role == "" {
		return nil
	}
	if words, ok := m.(*wire.Assurance); ok {
		return t.onAssurance(p, words)
	}
	if p.Indirect || t.liars.Has(t.now(), p.Key) {
		return nil
	}
	switch m := m.(type) {
	case *wire.Plea:
		t.onPlea(p.Key, m)
	case *wire.Place:
		t.onPlace(p, m)
	case wire.Pushed:
		t.Pushes.onPushed(p.Key, m.Whole)
	case wire.Posts:
		return t.Posts.onPosts(parcel{pool.Delivery{From: p.Key}, m})
	}
	return nil
}

// Up notes a new link.
func (t *Tree) Up(key chain.Key) {
	t.former.linked(key)
	if t.search.probeOf(key) != nil {
		t.askForPlace(key)
	}
}

// Down notes a lost link.
func (t *Tree) Down(key chain.Key) {
	t.dropUpstream(key, "its link was lost")
	t.dropDownstream(key)
}

// Lied parts from a neighbour that has sent a forgery, which no honest node passes on.
func (t *Tree) Lied(key chain.Key, forgery error) {
	if t.IsUpstream(key) || t.IsDownstream(key) {
		t.bar(key, forgery)
	}
}

func (t *Tree) bar(key chain.Key, forgery error) {
	t.liars.Add(t.now(), key, time.Minute)
	t.dropUpstream(key, forgery.Error())
	t.dropDownstream(key)
}
