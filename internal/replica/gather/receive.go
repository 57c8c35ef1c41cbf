package gather

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// An item counts as a unit for each unitBytes, and a status has maxStatus at most.
	unitBytes, maxStatus = 256, 2 << 10
	// maxQueued is the units that one link may have waiting to be checked.
	maxQueued = 4 * chain.MaxSetSize
	// checkCost is what one unit counts as. It allows a validator 200 a second.
	checkCost = 5 * time.Millisecond
	// votesPosted is as many as a node repeats.
	votesPosted      = 2
	forgersBarredFor = 10 * time.Minute
)

// An item is a validator's bulletin or run, or else its vote, and the link that brought it.
type item struct {
	from, link *validator
	pair       wire.Pair
	hasty      bool
	// held is about how long it has waited for company at the collector.
	held time.Duration
	// straight says that the node has had its content from the sender already.
	straight bool
	vote     chain.Vote
	bulletin *wire.Bulletin
	run      *wire.SignedRun
	// status is the bulletin's, once that has been checked.
	status *wire.Status
	// first is where in its lot the first copy of it is.
	first int
}

func (it *item) units() time.Duration {
	if it.bulletin == nil {
		return 1
	}
	return time.Duration(1 + it.bulletin.Weight()/unitBytes)
}

// checks run one lot at a time, so that lots grow when the node is busy.
type checks struct {
	waiting []item
	running bool
	queued  map[*validator]time.Duration
	// coming is about how many more the message in hand may add.
	coming int
}

// OnPost takes a validator's own votes and bulletin, to be passed on.
func (g *Gatherer) OnPost(sender chain.Key, m wire.Posted) {
	from := g.find(sender)
	if from == nil || m.Pair >= wire.Pairs || !g.collects(m.Pair.Tracks()) || g.forgers.Has(g.now(), sender) {
		return
	}
	it := item{from: from, link: from, pair: m.Pair, hasty: m.Hasty, straight: true}
	for _, it.vote = range m.Votes[:min(len(m.Votes), votesPosted)] {
		g.take(it)
	}
	switch tag := wire.TagOf(sender); {
	case m.Bulletin != nil && m.Bulletin.From == tag:
		it.bulletin = m.Bulletin
		g.take(it)
	case m.Run != nil:
		it.run = &wire.SignedRun{From: tag, Stamp: m.Run.Stamp, Run: m.Body, Signature: m.Run.Signature}
		g.take(it)
	}
}

// OnCollection takes a bundle from a collector that this node has asked.
func (g *Gatherer) OnCollection(collector chain.Key, m *wire.Collection) {
	link := g.find(collector)
	if link == nil || m.Pair >= wire.Pairs || link.needed&m.Pair.Tracks() == 0 || g.forgers.Has(g.now(), collector) {
		return
	}
	it := item{link: link, pair: m.Pair, hasty: m.Hasty}
	if !m.Hasty {
		it.held = linger
	}
	g.checks.coming = len(m.Bulletins) + len(m.Runs)
	for _, sheet := range m.Sheets {
		g.checks.coming += sheet.Len()
	}
	for _, sheet := range m.Sheets {
		if g.noteSheet(link, m.Pair, sheet) {
			it.held = 0
		}
		for tag, vote := range sheet.Votes {
			it.from, it.vote = g.byTag[tag], vote
			g.take(it)
		}
	}
	for i := range m.Bulletins {
		it.from, it.bulletin = g.byTag[m.Bulletins[i].From], &m.Bulletins[i]
		g.take(it)
	}
	for i := range m.Runs {
		g.take(item{from: g.byTag[m.Runs[i].From], link: link, pair: m.Pair, run: &m.Runs[i]})
	}
}

func (g *Gatherer) take(it item) {
	c := &g.checks
	c.coming = max(c.coming-1, 0)
	if it.from == nil || !g.needsCheck(it) || it.from.checked.isSpent(g.now()) || c.queued[it.link] > maxQueued {
		return
	}
	if c.queued == nil {
		c.queued = map[*validator]time.Duration{}
	}
	c.waiting = append(slices.Grow(c.waiting, min(c.coming+1, maxQueued)), it)
	c.queued[it.link] += it.units()
}

// needsCheck reports that an item is new. A vote that was checked on another pair of tracks is collected for this one.
func (g *Gatherer) needsCheck(it item) bool {
	if it.bulletin != nil {
		return len(it.bulletin.Status) <= maxStatus && it.from.isNews(it.bulletin, g.now())
	}
	if it.run != nil {
		return it.from.isNewRun(it.run, g.now())
	}
	kept, found := it.from.voteFor(&it.vote.Ballot)
	if found {
		it.vote = kept
		g.collect(it)
	}
	return !found && !it.from.isPast(it.vote.Position)
}

func (g *Gatherer) startCheck() {
	c := &g.checks
	if c.running || len(c.waiting) == 0 {
		return
	}
	// The twin's copy has often been checked meanwhile.
	lot := slices.DeleteFunc(c.waiting, func(it item) bool { return !g.needsCheck(it) })
	*c = checks{running: len(lot) > 0}
	if !c.running {
		return
	}
	markCopies(lot)
	g.cfg.Jobs.Beside(func() func() {
		forged := check(g.cfg.ChainID, g.cfg.Verifier, lot)
		return func() {
			c.running = false
			g.open(lot, forged)
		}
	})
}

// markCopies finds what twins have both brought.
func markCopies(lot []item) {
	for i := range lot {
		it := &lot[i]
		last := &it.from.lastInLot[0]
		if it.bulletin != nil {
			last = &it.from.lastInLot[1]
		} else if it.run != nil {
			last = &it.from.lastInLot[2]
		}
		if *last >= i || !lot[*last].isSame(it) {
			*last = i
		}
		it.first = *last
	}
}

func (it *item) isSame(other *item) bool {
	switch a, b := it.bulletin, other.bulletin; {
	case it.from != other.from:
		return false
	case a != nil || b != nil:
		return a != nil && b != nil && a.Stamp == b.Stamp && a.Signature == b.Signature && bytes.Equal(a.Status, b.Status)
	case it.run != nil || other.run != nil:
		return reflect.DeepEqual(it.run, other.run)
	}
	return it.vote == other.vote
}

// check verifies each signature once, and decodes the bulletins. It runs beside the deciding loop.
func check(chainID chain.Hash, verifier chain.Verifier, lot []item) (forged []bool) {
	claims, claimed := make([]chain.Claim, 0, len(lot)), make([]int, 0, len(lot))
	var ballot chain.Ballot
	digest := ballot.Digest(chainID)
	for i := range lot {
		it := &lot[i]
		switch {
		case it.first != i:
			continue
		case it.bulletin != nil:
			claims = append(claims, it.bulletin.Claim(chainID, it.from.key))
			if status := new(wire.Status); codec.Decode(it.bulletin.Status, status) == nil && status.Stamp == it.bulletin.Stamp {
				it.status = status
			}
		case it.run != nil:
			claims = append(claims, it.run.Claim(chainID, it.from.key))
		default:
			if it.vote.Ballot != ballot {
				ballot, digest = it.vote.Ballot, it.vote.Digest(chainID)
			}
			claims = append(claims, chain.Claim{Key: it.from.key, Digest: digest, Signature: it.vote.Signature})
		}
		claimed = append(claimed, i)
	}
	forged = make([]bool, len(lot))
	for _, at := range verifier.Forged(claims) {
		forged[claimed[at]] = true
	}
	for i := range lot {
		forged[i] = forged[lot[i].first]
	}
	return forged
}

// open acts on a checked lot. A collector checks all that it passes on, so a forgery is the fault of the link that brought it.
func (g *Gatherer) open(lot []item, forged []bool) {
	m, votes := new(wire.Message), make([]chain.Vote, 1)
	for i, it := range lot {
		switch {
		case forged[i] && !g.forgers.Has(g.now(), it.link.key):
			g.forgers.Add(g.now(), it.link.key, forgersBarredFor)
			g.cfg.Complain(it.link.key, errors.New("a vote, a bulletin or a run is not signed by its sender"))
		case forged[i] || !g.needsCheck(it):
		case it.run != nil:
			it.from.checked.spend(g.now(), checkCost)
			g.openRun(it)
		case it.bulletin == nil:
			// The second value often comes after its height, whose tally would not see it.
			if rival := it.from.keep(it.vote); rival != nil {
				g.cfg.Accuse(it.from.key, *rival, it.vote)
			}
			g.cfg.Table.NoteVote(g.peerOf(it.from), it.vote.Position)
			votes[0] = it.vote
			g.pass(it, wire.News{Votes: votes}.AloneIn(m))
		case it.status != nil:
			it.from.stamp = it.bulletin.Stamp
			// A newer one may have come straight.
			p := g.peerOf(it.from)
			it.straight = it.straight || (p != nil && p.Status.Stamp >= it.status.Stamp)
			g.pass(it, wire.News{Status: it.status}.AloneIn(m))
		default:
			it.from.checked.spend(g.now(), it.units()*checkCost)
		}
	}
	g.sendDueBundles()
}

func (g *Gatherer) pass(it item, m *wire.Message) {
	it.from.checked.spend(g.now(), it.units()*checkCost)
	g.collect(it)
	if !it.straight {
		g.cfg.Deliver(it.from.key, m, it.held)
	}
}
