package gather

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	stampsKept = 16
	barredFor  = 10 * time.Second
	// maxQueued is the bytes that one link may have waiting to be checked.
	maxQueued = 8 * maxBundle
	// A collector spends collectCost on passing 256 bytes to one peer, and gives each sender all of
	// the clock, with a burst. That is ten times what votes need, and bounds what a liar has multiplied.
	collectCost  = 400 * time.Microsecond
	collectBurst = time.Second
)

// A sender is another validator.
type sender struct {
	key chain.Key
	// stamps are its newest that have been opened here, in rising order.
	stamps []wire.Stamp
	// paidUntil is how far ahead of the clock it has had its bulletins collected.
	paidUntil chain.Time
}

func (s *sender) isNew(stamp wire.Stamp) bool {
	at, found := slices.BinarySearch(s.stamps, stamp)
	return !found && (at > 0 || len(s.stamps) < stampsKept)
}

// LinkUp forgets a validator's stamps. It may have restarted with its clock set back, and would go unheard until that caught up.
func (g *Gatherer) LinkUp(key chain.Key) {
	if s := g.senders[wire.TagOf(key)]; s != nil && s.key == key {
		s.stamps = nil
	}
}

type arrival struct {
	link     chain.Key
	sender   *sender
	bulletin wire.Bulletin
	// serve has the audiences to send it on to.
	serve   uint16
	forged  bool
	message *wire.Message
}

// Receive takes a peer's bulletins: a bundle, or the peer's own to be collected.
func (g *Gatherer) Receive(now chain.Time, link chain.Key, m wire.Collection) {
	if peer := g.senders[wire.TagOf(link)]; peer == nil || peer.key != link || g.barred.Has(now, link) {
		return
	}
	for _, b := range m.Bulletins {
		s := g.senders[b.From]
		if s == nil || len(b.Content) > maxContent || !b.Stamp.Fresh(now) || g.queued[link] > maxQueued {
			continue
		}
		a := arrival{link: link, sender: s, bulletin: b}
		if m.Audiences != 0 && s.key == link && s.paidUntil.Sub(now) < collectBurst {
			a.serve = m.Audiences
			s.paidUntil = max(s.paidUntil, now).Add(collectCost * time.Duration(g.reach(a.serve)*(1+b.Weight()/256)))
		}
		if a.serve != 0 || s.isNew(b.Stamp) {
			g.waiting, g.queued[link] = append(g.waiting, a), g.queued[link]+b.Weight()
		}
	}
}

// reach counts the members of some audiences.
func (g *Gatherer) reach(serve uint16) (peers int) {
	for audience, members := range g.members {
		if serve&(1<<audience) != 0 {
			peers += len(members)
		}
	}
	return peers
}

// A Check is a lot of bulletins whose signatures are verified together.
type Check struct {
	cfg      *Config
	arrivals []arrival
}

// NextCheck returns the next lot, or nil. One runs at a time, so that lots grow when the node is busy.
func (g *Gatherer) NextCheck() *Check {
	if g.checking || len(g.waiting) == 0 {
		return nil
	}
	c := &Check{cfg: &g.cfg, arrivals: g.waiting}
	g.waiting, g.checking = nil, true
	clear(g.queued)
	// The other collector's copy has often been opened meanwhile.
	c.arrivals = slices.DeleteFunc(c.arrivals, func(a arrival) bool { return a.serve == 0 && !a.sender.isNew(a.bulletin.Stamp) })
	return c
}

// Run verifies and decodes the lot. It may run beside the deciding loop.
func (c *Check) Run() {
	claims := make([]chain.Claim, len(c.arrivals))
	for i := range c.arrivals {
		claims[i] = c.arrivals[i].bulletin.Claim(c.cfg.ChainID, c.arrivals[i].sender.key)
	}
	for _, i := range c.cfg.Verifier.Forged(claims) {
		c.arrivals[i].forged = true
	}
	for i := range c.arrivals {
		if a, m := &c.arrivals[i], new(wire.Message); !a.forged && codec.Decode(a.bulletin.Content, m) == nil {
			a.message = wire.News{Status: m.Status, Votes: m.Votes, Entries: m.Entries}.With(m.Report)
		}
	}
}

// An Opened bulletin is a message from its sender.
type Opened struct {
	From    chain.Key
	Message *wire.Message
}

// Checked takes a lot that has been run. It returns the new messages, and the links that brought forgeries.
func (g *Gatherer) Checked(now chain.Time, c *Check) (opened []Opened, forgers []chain.Key) {
	g.checking = false
	for _, a := range c.arrivals {
		if a.forged && !g.barred.Has(now, a.link) {
			g.barred.Add(now, a.link, barredFor)
			forgers = append(forgers, a.link)
		}
		if a.message == nil {
			continue
		}
		if a.serve != 0 {
			g.collect(now, a.bulletin, a.serve)
		}
		if s, stamp := a.sender, a.bulletin.Stamp; s.isNew(stamp) {
			at, _ := slices.BinarySearch(s.stamps, stamp)
			if at < len(s.stamps) {
				a.message.Status = nil // a newer one has come
			}
			s.stamps = slices.Insert(s.stamps, at, stamp)
			s.stamps = slices.Delete(s.stamps, 0, max(len(s.stamps)-stampsKept, 0))
			opened = append(opened, Opened{s.key, a.message})
		}
	}
	return opened, forgers
}
