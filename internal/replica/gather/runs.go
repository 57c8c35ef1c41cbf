package gather

import (
	"cmp"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// maxRun is the size up to which a run costs more as a packet to every node than as bytes on a collector's link.
	maxRun = 4 << 10
	// A block's runs share runPairs, and each collector sends them on every runLinger. That is about 40 messages
	// for each node, so it pays only in a set of runsFrom times the least that has collectors.
	runPairs, runsFrom = 4, 3
	runLinger          = 25 * time.Millisecond
	// runCost allows each owner five runs a second on each pair.
	runCost  = 200 * time.Millisecond
	runsKept = 32
)

// PostRun gives send the message that takes a small run to all, once that is signed. It reports false if the run must go straight.
func (g *Gatherer) PostRun(run wire.Run, send func(wire.Tracks, *wire.Message)) bool {
	// These pairs are not those of this block's votes, or of the next one's.
	pair := (pairOf(chain.Position{Height: run.CutAt, Step: chain.Prevote}) + runPairs + wire.Pair(g.self.group>>32%runPairs)) % wire.Pairs
	allowance := &g.self.runsPosted[pair]
	if !g.inUse || g.late || len(run.Body) > maxRun || g.cfg.Set().Len() <= runsFrom*cmp.Or(g.cfg.From, gatherFrom) || allowance.isSpent(g.now().Add(-burst/2)) {
		return false
	}
	allowance.spend(g.now(), runCost)
	signed := &wire.SignedRun{From: wire.TagOf(g.self.key), Stamp: g.nextStamp(), Run: run}
	g.cfg.Key.Later(signed.Statement(g.cfg.ChainID), func(signature chain.Signature) {
		signed.Signature = signature
		send(pair.Tracks(), wire.About(wire.Posted{Post: &wire.Post{Pair: pair, Run: &wire.RunSeal{Stamp: signed.Stamp, Signature: signature}}, Body: run}))
		g.collectRun(pair, signed)
	})
	return true
}

// isNewRun reports that a run is recent, and has not come before.
func (s *said) isNewRun(run *wire.SignedRun, now chain.Time) bool {
	return len(run.Run.Body) <= maxRun && run.Stamp.Age(now) <= s.lag+bulletinLife && !slices.Contains(s.runs, run.Stamp)
}

func (g *Gatherer) openRun(it item) {
	s := &it.from.said
	s.runs = append(s.runs[max(len(s.runs)+1-runsKept, 0):], it.run.Stamp)
	if s.runsPosted[it.pair].isSpent(g.now()) {
		return
	}
	s.runsPosted[it.pair].spend(g.now(), runCost)
	g.collectRun(it.pair, it.run)
	if !it.straight {
		g.cfg.Deliver(it.from.key, wire.About(it.run.Run), 0)
	}
}

func (g *Gatherer) collectRun(pair wire.Pair, run *wire.SignedRun) {
	if d := &g.desks[pair]; g.collects(pair.Tracks()) {
		d.runs, d.runsDueAt = append(d.runs, *run), cmp.Or(d.runsDueAt, g.now().Add(runLinger))
	}
}

// sendDueRuns puts them in bundles of their own, which hold up no vote.
func (g *Gatherer) sendDueRuns(pair wire.Pair) {
	d := &g.desks[pair]
	if d.runsDueAt == 0 || !g.cfg.Clock.Reached(d.runsDueAt) {
		return
	}
	for some := range slices.Chunk(d.runs, maxBundle/maxRun) {
		g.cfg.SendAll(g.audience(pair.Tracks()), wire.About(&wire.Collection{Pair: pair, Runs: some}))
	}
	d.runs, d.runsDueAt = nil, 0
}
