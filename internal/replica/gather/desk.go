package gather

import (
	"cmp"
	"maps"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// A quorum is sent on at once. All else waits for company, since each bundle costs a packet to the whole audience.
	linger                = 150 * time.Millisecond
	hastyLinger, hastyGap = 20 * time.Millisecond, 50 * time.Microsecond
	// pileLife is how long a vote that comes again is known to have been passed on.
	pileLife = 2 * time.Second
	// maxBundle keeps a bundle from holding up a link.
	maxBundle = 96 << 10
	// collectCost is what passing on one unit counts as. It allows a sender ten times what it needs, and bounds what a liar has multiplied.
	collectCost = 25 * time.Millisecond
)

// A desk is this node's work as the collector of a pair of tracks. All on it has been checked.
type desk struct {
	piles map[chain.Ballot]*pile
	// unsent are the piles that have grown since the last bundle, and quorums those that have just become one.
	unsent, quorums []*pile
	bulletins       []wire.Bulletin
	// dueAt is 0 while nothing waits.
	dueAt chain.Time
	hasty bool

	runs      []wire.SignedRun
	runsDueAt chain.Time
}

// A pile is the votes for one ballot.
type pile struct {
	sheet  wire.Sheet
	voters map[*validator]bool
	stake  chain.Stake
	// sent counts the votes that the audience has had.
	sent  int
	began chain.Time
}

// collect takes a sound item, if this node has an audience for it.
func (g *Gatherer) collect(it item) {
	d := &g.desks[it.pair]
	if !g.collects(it.pair.Tracks()) || (it.bulletin == nil && d.piles[it.vote.Ballot].has(it.from)) {
		return
	}
	if allowance := &it.from.collected[it.pair]; allowance.isSpent(g.now()) {
		return
	}
	it.from.collected[it.pair].spend(g.now(), it.units()*collectCost)
	if it.bulletin != nil {
		d.bulletins = append(d.bulletins, *it.bulletin)
	} else {
		g.pileUp(d, it.from, it.vote)
	}
	wait := linger
	if it.hasty {
		d.hasty, wait = true, g.cfg.Table.Paced(g.cfg.Set(), hastyLinger, hastyGap)
	}
	due := g.now().Add(wait)
	d.dueAt = min(cmp.Or(d.dueAt, due), due)
}

func (p *pile) has(v *validator) bool { return p != nil && p.voters[v] }

func (g *Gatherer) pileUp(d *desk, from *validator, vote chain.Vote) {
	p := d.piles[vote.Ballot]
	if p == nil {
		p = &pile{sheet: wire.Sheet{Ballot: vote.Ballot}, voters: map[*validator]bool{}, began: g.now()}
		if d.piles == nil {
			d.piles = map[chain.Ballot]*pile{}
		}
		d.piles[vote.Ballot] = p
	}
	if p.sent == p.sheet.Len() {
		d.unsent = append(d.unsent, p)
	}
	set, before := g.cfg.Set(), p.stake
	p.sheet.Add(wire.TagOf(from.key), vote.Signature)
	p.voters[from], p.stake = true, p.stake+set.StakeOfKey(from.key)
	if set.IsQuorum(p.stake) && !set.IsQuorum(before) {
		d.quorums = append(d.quorums, p)
	}
}

func (g *Gatherer) sendDueBundles() {
	for i := range g.desks {
		d, pair := &g.desks[i], wire.Pair(i)
		// A quorum goes whole and alone, so that it is small, and depends on no earlier bundle.
		for _, p := range d.quorums {
			p.sent = p.sheet.Len()
			g.cfg.SendAll(g.audience(pair.Tracks()), wire.About(&wire.Collection{Pair: pair, Sheets: []wire.Sheet{p.sheet.From(0)}}))
		}
		d.quorums = nil
		g.sendDueRuns(pair)
		if d.dueAt != 0 && g.cfg.Clock.Reached(d.dueAt) {
			for _, bundle := range d.takeBundles(pair) {
				g.cfg.SendAll(g.audience(pair.Tracks()), wire.About(bundle))
			}
		}
	}
}

func (d *desk) takeBundles(pair wire.Pair) (bundles []*wire.Collection) {
	size := maxBundle
	withRoom := func(weight int) *wire.Collection {
		if size += weight; size > maxBundle {
			bundles, size = append(bundles, &wire.Collection{Pair: pair, Hasty: d.hasty}), weight
		}
		return bundles[len(bundles)-1]
	}
	for _, p := range d.unsent {
		if rest := p.sheet.From(p.sent); rest.Len() > 0 {
			bundle := withRoom(rest.Weight())
			bundle.Sheets, p.sent = append(bundle.Sheets, rest), p.sheet.Len()
		}
	}
	for _, b := range d.bulletins {
		bundle := withRoom(b.Weight())
		bundle.Bulletins = append(bundle.Bulletins, b)
	}
	d.unsent, d.bulletins, d.dueAt, d.hasty = nil, nil, 0, false
	return bundles
}

func (g *Gatherer) dropOldPiles() {
	for i := range g.desks {
		maps.DeleteFunc(g.desks[i].piles, func(_ chain.Ballot, p *pile) bool { return g.now().Sub(p.began) > pileLife })
	}
}
