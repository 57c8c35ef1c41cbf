// Package overlay owns the way between validators that have no link to each other, as behind NAT or
// sentries. Their small messages travel through other nodes in signed envelopes, so any connected
// graph of honest validators acts as a full mesh. While every live validator is linked, it sends
// one probe a second and no more.
//
// Envelopes normally take the few neighbours that have lately brought the addressee's own. A liar
// among those can stall the chain, so a stall adds spare neighbours. Those have a budget, since a
// large set that is short of links is stalled too, and a flood would keep it from making them.
//
// Links, messages and envelopes go in, and the hops to send and the opened messages come out.
// It signs envelopes with the node's key, and touches nothing else.
package overlay

import (
	"math/rand/v2"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/bars"
)

const (
	// linkGrace lets a link be made or mended before others are asked to stand in for it.
	linkGrace = time.Second
	// linkTime is allowed for each link that a starting node has to make.
	linkTime = 12 * time.Millisecond
	// lostAfter is more than two heartbeats.
	lostAfter = 3 * time.Second
	// Each widenEvery of a stall takes four times the neighbours, up to all of the largest set.
	widenEvery = 500 * time.Millisecond
	topAlarm   = 6
	// wideFor keeps a liar on the narrow way from costing a stall at every height.
	wideFor = 30 * time.Second
)

// Config is what an overlay is built from.
type Config struct {
	ChainID  chain.Hash
	Key      statement.Key
	Verifier chain.Verifier
	Dice     *rand.Rand
	// Boot is as in wire.Envelope.
	Boot uint64
}

// A Hop is an envelope to send over one link.
type Hop struct {
	Link     chain.Key
	Envelope *wire.Envelope
}

// An Overlay is one node's view of which validators it reaches, and through whom.
type Overlay struct {
	cfg  Config
	self chain.Key
	// member says that peers keep links to this node, and so take its envelopes.
	member bool
	// links are in the order that they came up, and validators in the order given, so that runs repeat.
	links      []chain.Key
	linked     map[chain.Key]bool
	validators []*validator
	byTag      map[wire.Tag]*validator
	unlinked   []*validator
	total      chain.Stake

	stamp             wire.Stamp
	probed, sentToAll chain.Time
	// searchUntil is when the last Bypass stops bringing extra probes.
	searchUntil chain.Time
	// alarm is how far the way has been widened, last at raised. The chain last stood still at stalled.
	alarm           int
	raised, stalled chain.Time
	// common pays for passing envelopes on, commonSpare for their spare hops, and ownSpare for this node's.
	common, commonSpare, ownSpare budget
	// barred has the links that brought a forgery, and whose envelopes are ignored.
	barred bars.List
}

// A validator is one that this node wants a link to.
type validator struct {
	key   chain.Key
	stake chain.Stake
	// unlinkedAt is when its link was lost or first wanted.
	unlinkedAt chain.Time
	// linkedAt is when its link came up, or 0 if that was before it was wanted.
	linkedAt chain.Time
	// indirect says that it has no link, and that an envelope of its came at heard.
	indirect bool
	heard    chain.Time
	vias     []via
	seen     window
	votes    budget
	// These are its own once the common budgets are spent.
	share, addressedShare, spareShare budget
	toward                            map[chain.Key]*budget
}

// A via is a link that has brought a validator's envelope.
type via struct {
	link chain.Key
	at   chain.Time
}

// New returns an overlay with no links.
func New(cfg Config) *Overlay {
	return &Overlay{cfg: cfg, self: cfg.Key.Public(), linked: map[chain.Key]bool{}}
}

// Want names the validators to reach, in place of the last list, and says whether this node is one.
// It returns those that were reached indirectly and no longer are.
func (o *Overlay) Want(now chain.Time, peers []chain.Validator, member bool) (lost []chain.Key) {
	before, known := o.validators, o.byTag
	o.member, o.validators, o.byTag, o.total = member, nil, make(map[wire.Tag]*validator, len(peers)), 0
	for _, peer := range peers {
		v := known[wire.TagOf(peer.Key)]
		if v == nil || v.key != peer.Key {
			v = &validator{key: peer.Key, unlinkedAt: now}
		}
		v.stake = peer.Stake
		o.validators, o.byTag[wire.TagOf(v.key)], o.total = append(o.validators, v), v, o.total+v.stake
	}
	for _, v := range before {
		if v.indirect && o.find(v.key) != v {
			lost = append(lost, v.key)
		}
	}
	o.unlinked = slices.DeleteFunc(slices.Clone(o.validators), func(v *validator) bool { return o.linked[v.key] })
	return lost
}

func (o *Overlay) find(key chain.Key) *validator {
	if v := o.byTag[wire.TagOf(key)]; v != nil && v.key == key {
		return v
	}
	return nil
}

// LinkUp notes a new link, to a validator or to a guest.
func (o *Overlay) LinkUp(now chain.Time, key chain.Key) {
	if o.linked[key] {
		return
	}
	o.linked[key], o.links = true, append(o.links, key)
	if v := o.find(key); v != nil {
		v.indirect, v.vias, v.linkedAt = false, nil, now
		o.unlinked = slices.DeleteFunc(o.unlinked, func(other *validator) bool { return other == v })
	}
}

// LinkDown notes a lost link.
func (o *Overlay) LinkDown(now chain.Time, key chain.Key) {
	if !o.linked[key] {
		return
	}
	delete(o.linked, key)
	o.barred.Lift(key)
	o.links = slices.DeleteFunc(o.links, func(other chain.Key) bool { return other == key })
	if v := o.find(key); v != nil {
		v.unlinkedAt, o.unlinked = now, append(o.unlinked, v)
	}
}

// Bypass is LinkDown for a link that has fallen silent. It gets no grace, and every status goes as a probe for a while.
func (o *Overlay) Bypass(now chain.Time, key chain.Key) {
	o.LinkDown(now, key)
	if v := o.find(key); v != nil {
		v.unlinkedAt, o.searchUntil = 0, now.Add(probeEvery)
	}
}

// Indirect reports whether a validator is reached only through others.
func (o *Overlay) Indirect(key chain.Key) bool {
	v := o.find(key)
	return v != nil && v.indirect
}

// HeardOf takes a sign of life that collectors have brought, if the validator has had no link for some time.
// It reports that the validator is reached indirectly from now on.
func (o *Overlay) HeardOf(now chain.Time, key chain.Key, unlinkedFor time.Duration) (arrived bool) {
	v := o.find(key)
	if v == nil || o.linked[key] || now.Sub(v.unlinkedAt) < unlinkedFor {
		return false
	}
	arrived, v.indirect, v.heard = !v.indirect, true, now
	return arrived
}

// Tick takes the time, and whether the chain is overdue. It returns the indirect validators that have fallen silent.
func (o *Overlay) Tick(now chain.Time, stalled bool) (lost []chain.Key) {
	for _, v := range o.unlinked {
		if v.indirect && now.Sub(v.heard) > lostAfter {
			v.indirect, v.vias, lost = false, nil, append(lost, v.key)
		}
	}
	switch {
	case stalled:
		o.stalled = now
		if now.Sub(o.raised) >= widenEvery {
			o.alarm, o.raised = min(o.alarm+1, topAlarm), now
		}
	case now.Sub(o.stalled) > wideFor || !o.anyIndirect():
		o.alarm = 0
	}
	return lost
}

// linkingTime is how long a node that starts needs for all its links. Envelopes would only slow it down until then.
func (o *Overlay) linkingTime() time.Duration { return time.Duration(len(o.validators)) * linkTime }

func (o *Overlay) anyIndirect() bool {
	return slices.ContainsFunc(o.unlinked, func(v *validator) bool { return v.indirect })
}

// ways returns the links that have lately brought a validator's envelopes.
func (o *Overlay) ways(now chain.Time, v *validator) []via {
	v.vias = slices.DeleteFunc(v.vias, func(w via) bool { return !o.linked[w.link] || now.Sub(w.at) > lostAfter })
	return v.vias
}

// addWay makes sure that chosen has a link toward v, if one is known besides the one that the envelope came by.
func (o *Overlay) addWay(now chain.Time, chosen []chain.Key, v *validator, cameBy chain.Key) []chain.Key {
	ways := o.ways(now, v)
	if i := slices.IndexFunc(ways, func(w via) bool { return w.link == cameBy }); i >= 0 {
		ways = slices.Concat(ways[:i], ways[i+1:])
	}
	if len(ways) == 0 || slices.ContainsFunc(ways, func(w via) bool { return slices.Contains(chosen, w.link) }) {
		return chosen
	}
	return append(chosen, ways[o.cfg.Dice.IntN(len(ways))].link)
}

// allWays returns every link that leads toward any of some validators.
func (o *Overlay) allWays(now chain.Time, toward []*validator) (links []chain.Key) {
	listed := map[chain.Key]bool{}
	for _, v := range toward {
		for _, w := range o.ways(now, v) {
			if !listed[w.link] {
				listed[w.link] = true
				links = append(links, w.link)
			}
		}
	}
	return links
}

// addSpares adds spare links to chosen for as long as pay agrees. It draws them at random, so that no liar always comes first.
func (o *Overlay) addSpares(chosen, spares []chain.Key, most int, pay func() bool) []chain.Key {
	for _, i := range o.cfg.Dice.Perm(len(spares))[:min(most, len(spares))] {
		if slices.Contains(chosen, spares[i]) {
			continue
		}
		if !pay() {
			break
		}
		chosen = append(chosen, spares[i])
	}
	return chosen
}

func including(links []chain.Key, link chain.Key) []chain.Key {
	if slices.Contains(links, link) {
		return links
	}
	return append(links, link)
}
