package peers

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// A source earns a millisecond of silence with each slowestBytesPerMs, and can save up RetryBulk. So a trickle is silence.
	slowestBytesPerMs = 12
	// On a full, slow link TCP stalls one source for seconds. So while others' bytes come, silence also takes silentBytes of those.
	silentBytes = 512 << 10
	// usualBytesPerMs is under 4 Mbit/s, which a carry of middling batches needs.
	usualBytesPerMs = 450
	// mostOvertime, with a timeout, is a little more than the largest batch takes at the carry's pace. It leaves the carry four more tries.
	mostOvertime = 2 * RetryBulk
	// longestTry is the most that a source gets on a link that has not shown itself slow.
	longestTry = RetryBulk + mostOvertime
	// mostSlowness allows for two pieces at once at 0.5 Mbit/s.
	mostSlowness = 8
	// slack is how many times as long as the link needs an answer may take. Sources get uneven shares of it, beside other traffic.
	slack = 3
)

// A Need says how much waits for a long answer.
type Need uint8

// The needs.
const (
	// Next holds up its download, so it is asked for whatever else is on its way, and a source's time is bounded.
	Next Need = iota
	// Ahead is wanted later. It waits for room in the window, and is asked for again only once other answers show that the link is not at fault.
	Ahead
	// Timed is Next for a caller that soon gives up. All its sources together get mostOvertime past their timeouts.
	Timed
)

// gauge is what a node has learned of its own link.
type gauge struct {
	// best is the most bytes that have come within one RetryBulk. It fades while fewer do. bytes have come since since.
	best, bytes int
	since       chain.Time
	// total counts all the bytes, and idleAt is when all sources will have fallen silent.
	total  int64
	idleAt chain.Time
	// slowness is how many times the usual time a source may have. It doubles when one runs out of time while it sends.
	// A dripping liar looks just the same, but gains nothing from it once best has shown the link to be fast.
	slowness time.Duration
}

// Arriving notes bytes of a peer's messages that have not ended. Its statuses and answers may all be waiting behind them.
func (t *Table) Arriving(from chain.Key, bytes int) {
	p, g, now := t.Hear(from, nil), &t.gauge, t.clock.Now()
	if p == nil {
		return
	}
	p.silentAt = min(max(p.silentAt, now).Add(SlowestTransfer(bytes)), now.Add(RetryBulk))
	if now.Sub(g.since) >= RetryBulk {
		g.since, g.bytes, g.best = now, 0, g.best*7/8
	}
	g.bytes, g.total, g.idleAt = g.bytes+bytes, g.total+int64(bytes), max(g.idleAt, p.silentAt)
	p.sentAtTotal = g.total
	g.best = max(g.best, g.bytes)
}

// IsComing reports that some peer which was asked for a thing, and has not answered, is sending more than a trickle.
// A refusal does not count, since it may be of a second request.
func (t *Table) IsComing(want wire.Want) bool {
	return slices.ContainsFunc(t.connected, func(p *Peer) bool {
		return t.clock.Now() < p.silentAt && p.asked[QuestionOf(want)].number > 0
	})
}

// SlowestTransfer is the longest that so many bytes can take, if their source never falls silent.
func SlowestTransfer(bytes int) time.Duration {
	return time.Duration(bytes/slowestBytesPerMs) * time.Millisecond
}

// linkNeeds is the time within which the link would have carried so many bytes, if their sources kept up.
func (g *gauge) linkNeeds(bytes int) time.Duration {
	return time.Duration(min(slack*float64(bytes)/float64(max(g.best, 1)), 1000) * float64(RetryBulk))
}

// Patience is how long a source that keeps sending gets, with so many bytes on their way.
func (t *Table) Patience(bytes int) time.Duration {
	usual := min(time.Duration(bytes/usualBytesPerMs)*time.Millisecond, longestTry)
	return min(usual*t.gauge.slowness, t.gauge.linkNeeds(bytes))
}

// waitsOn reports that a try goes on past its timeout, since this node's own link may be what is slow, and a copy
// would only slow it more. That ends when its sources fall silent, or when the answer should have come.
func (t *Table) waitsOn(q *Request, from Sources) bool {
	var silentAt chain.Time
	owed, g := false, &t.gauge
	for _, p := range q.sources {
		if t.Serves(p) && p.Owes(QuestionOf(q.want)) {
			owed, silentAt = true, max(silentAt, p.silentAt)
			if g.total-max(p.sentAtTotal, q.askedAtTotal) < silentBytes {
				silentAt = g.idleAt
			}
		}
	}
	if isLong(q.want) {
		q.sharing = max(q.sharing, t.flight.bytes)
	}
	switch {
	case !owed:
		return false
	case t.clock.Reached(silentAt):
		return from.Need == Ahead && t.flight.overtaken < q.askedAt
	case from.Need == Ahead:
		return !t.clock.Reached(q.askedAt.Add(g.linkNeeds(q.sharing)))
	case from.Retry > 0 || q.bytes == 0:
		return false
	case t.clock.Reached(q.askedAt.Add(t.Patience(q.sharing))):
		g.slowness = min(2*g.slowness, mostSlowness)
		return false
	}
	return from.Need != Timed || !t.clock.Reached(t.clock.Now().Add(mostOvertime-q.overtime))
}
