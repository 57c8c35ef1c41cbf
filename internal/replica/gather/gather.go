// Package gather owns how a message for all validators reaches them with few packets, and crosses between sites once.
//
// Such a message goes on some of sixteen tracks. Its sender sends it straight to each peer that is not spared
// those. A node is spared a track while a near validator takes that straight and passes it on, as its collector.
// Each node measures what is near, and chooses and judges its own collectors, so nobody has to agree on sites.
// Nothing is taken on a collector's word.
//
// It signs bulletins with the node's key, reads the table of peers, and runs jobs that check signatures.
package gather

import (
	"math/rand/v2"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/bars"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/peers"
)

const (
	// gatherFrom is the number of peers from which the packets saved are worth a hop.
	gatherFrom  = 32
	reviewEvery = 100 * time.Millisecond
)

// Config is all that a Gatherer may touch.
type Config struct {
	ChainID  chain.Hash
	Key      statement.Key
	Verifier chain.Verifier
	// From takes the place of gatherFrom, unless it is 0.
	From int
	Dice *rand.Rand

	Clock *alarm.Alarm
	Table *peers.Table
	Jobs  *jobs.Runner
	// Set signs the next block.
	Set func() *chain.Set
	// Status returns this node's.
	Status  func() *wire.Status
	SendAll func(links []chain.Key, m *wire.Message)
	// Deliver takes a validator's own message, and about how long a collector has held it. It must not keep the message or its votes.
	Deliver  func(from chain.Key, m *wire.Message, held time.Duration)
	Complain func(link chain.Key, err error)
	// Accuse takes two values that a validator has signed at one position.
	Accuse func(voter chain.Key, first, second chain.Vote)
}

// A Gatherer is one node as sender, as collector, and as one of an audience.
type Gatherer struct {
	cfg  Config
	self *validator
	// others are in the order given, so that runs repeat.
	others []*validator
	byTag  map[wire.Tag]*validator
	stamp  wire.Stamp

	// on says that the set is large enough and the protocol allows it, and late that this node takes everything straight.
	on, late bool
	// inUse says that this node or a peer is spared something.
	inUse    bool
	reviewed chain.Time
	tracks   [wire.TrackCount]track
	sites    sites
	// staked is the set that the validators' stakes are from, and leastStake the least that is not tiny there.
	staked     *chain.Set
	leastStake chain.Stake
	// needs are those that this node needs some track of, and listeners those that take some from it, in the order of others.
	needs, listeners []*validator
	// failed are the collectors that did not do their job, and forgers the links that brought a forgery.
	failed, forgers bars.List

	probes     probes
	posts      posts
	checks     checks
	desks      [wire.Pairs]desk
	audits     []*audit
	deliveries []delivery
}

// A validator is one that the node keeps a link to, or the node itself.
type validator struct {
	key chain.Key
	// place is its index in others, which this node follows.
	place int
	stake chain.Stake
	peer  *peers.Peer
	contact
	// ranks order the collectors of each track, and group parts a site that is too large for one.
	ranks [wire.TrackCount]uint64
	group uint64
	said
	// lastInLot is where its last vote, bulletin and run were in a lot to be checked.
	lastInLot [3]int
	// These count what it has failed to bring this node, in a row.
	quorumsMissed, shardsMissed int
}

// New returns a Gatherer that knows no validators.
func New(cfg Config) *Gatherer {
	g := &Gatherer{cfg: cfg}
	g.self = g.newValidator(cfg.Key.Public())
	return g
}

func (g *Gatherer) newValidator(key chain.Key) *validator {
	dice := rand.NewChaCha8(chain.Digest("kestrel/collectors/v2", []chain.Hash{g.cfg.ChainID, chain.Hash(key)}))
	v := &validator{key: key, group: dice.Uint64(), said: said{lag: wire.StampLife}}
	for track := range v.ranks {
		v.ranks[track] = dice.Uint64()
	}
	return v
}

func (g *Gatherer) now() chain.Time { return g.cfg.Clock.Now() }

func (g *Gatherer) find(key chain.Key) *validator {
	if v := g.byTag[wire.TagOf(key)]; v != nil && v.key == key {
		return v
	}
	return nil
}

// peerOf is the table's Get, which would cost a review more than all else.
func (g *Gatherer) peerOf(v *validator) *peers.Peer {
	if v.peer == nil || !v.peer.Up {
		v.peer = g.cfg.Table.Get(v.key)
	}
	return v.peer
}

// followStakes follows a change of the set.
func (g *Gatherer) followStakes() {
	set := g.cfg.Set()
	if set == g.staked {
		return
	}
	g.staked, g.sites.surveyedAt, g.self.stake = set, 0, set.StakeOfKey(g.self.key)
	g.leastStake = set.Total() / chain.Stake(4*max(set.Len(), 1))
	for _, v := range g.others {
		v.stake = set.StakeOfKey(v.key)
	}
}

// Want names the other validators, in place of the last list.
func (g *Gatherer) Want(others []chain.Validator) {
	byTag := make(map[wire.Tag]*validator, len(others))
	g.others, g.listeners, g.staked = nil, nil, nil
	for _, other := range others {
		v := g.find(other.Key)
		if v == nil {
			v = g.newValidator(other.Key)
		}
		v.place = len(g.others)
		g.others, byTag[wire.TagOf(v.key)] = append(g.others, v), v
		g.setTakes(v, v.takes)
	}
	g.self.place = len(g.others)
	g.byTag, g.reviewed, g.sites.surveyedAt, g.probes.chaseAt = byTag, 0, 0, 0
}

// LinkUp forgets a validator's clock. It may have restarted with another, and would go unheard until that caught up.
func (g *Gatherer) LinkUp(key chain.Key) {
	g.LinkDown(key)
	if v := g.find(key); v != nil {
		v.stamp, v.lag = 0, wire.StampLife
	}
}

// LinkDown forgets what a validator was told, and how far it was. Links come and go in crowds, so the review follows a moment later.
func (g *Gatherer) LinkDown(key chain.Key) {
	if v := g.find(key); v != nil {
		g.setTakes(v, 0)
		g.probes.chaseAt = 0
		if v.measured() {
			g.sites.surveyedAt = 0
		}
		v.contact, g.reviewed = contact{}, min(g.reviewed, g.now().Add(reviewEvery/10-reviewEvery))
	}
}

// Step does what is due. allowed says that the node is a member and its peers know of tracks, and late that its round has lasted too long.
func (g *Gatherer) Step(allowed, late bool) {
	was := g.on
	g.on, g.late = allowed && g.Large(), late
	if (g.on || was) && (g.on != was || g.cfg.Clock.Every(&g.reviewed, reviewEvery)) {
		g.concludeAudits()
		g.concludeDeliveries()
		g.choose()
		g.sendProbes()
		g.dropOldPiles()
	}
	g.sendDueBundles()
	g.startCheck()
}

// InUse reports that this node's votes and statuses go by way of collectors.
func (g *Gatherer) InUse() bool { return g.inUse }

// Mark completes a status of this node's.
func (g *Gatherer) Mark(s *wire.Status) {
	if g.on {
		s.Spared, s.Stamp = g.Spared(), g.nextStamp()
	}
}

func (g *Gatherer) nextStamp() wire.Stamp {
	g.stamp = g.stamp.Next(g.now())
	return g.stamp
}
