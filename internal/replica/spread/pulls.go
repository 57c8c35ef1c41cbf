package spread

import (
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
)

const (
	// runPatience is how long after a part a run that it names may still be on its way from its origin.
	runPatience = 100 * time.Millisecond
	// runRetry is how long peers get to answer. Each try asks twice as many for each run, up to mostCopies.
	runRetry   = 250 * time.Millisecond
	mostCopies = 4
	// pullWidth is how many peers share one try's runs.
	pullWidth  = 8
	answerLife = 3 * time.Second
	// answerBytes is where an answer is cut into another message.
	answerBytes = 512 << 10
)

type pulls struct {
	wanted map[wire.RunName]want
	asked  map[chain.Key]asked
	// lacked are runs that this node named, and that over a third of the stake lacks.
	lacked [][]byte
}

// sharing is who has asked for a run.
type sharing struct {
	// servedAt is when each peer last pulled it.
	servedAt map[chain.Key]chain.Time
	// lackedBy has the validators that lacked it in this node's proposal.
	lackedBy map[chain.Key]bool
	// lacking is the stake of lackedBy.
	lacking chain.Stake
}

type want struct {
	proposer chain.Key
	until    chain.Time
}

// asked is how many runs a peer may still send.
type asked struct {
	runs  int
	until chain.Time
}

func (p *pulls) forget(now chain.Time) {
	maps.DeleteFunc(p.wanted, func(_ wire.RunName, w want) bool { return w.until < now })
	maps.DeleteFunc(p.asked, func(_ chain.Key, a asked) bool { return a.until < now })
}

// pull asks peers, drawn by stake, for the runs that a proposer has named. The first try also tells the proposer.
func (r *Runs) pull(proposer chain.Key, names []wire.RunName, tries int) (sends []Send) {
	until := r.Clock.Now().Add(answerLife)
	for _, name := range names {
		r.pulls.wanted[name] = want{proposer, until}
	}
	copies := min(1<<min(tries, mostCopies), mostCopies)
	var sources []*peers.Peer
	for len(sources) < min(len(names)*copies, pullWidth) {
		p := r.Peers.Pick(func(p *peers.Peer) bool {
			return !slices.Contains(sources, p) && p.Status.Height+chain.Height(r.Peers.Slack()) >= r.Chain.Head().Height
		})
		if p == nil {
			break
		}
		sources = append(sources, p)
	}
	shares := make([][]wire.RunName, len(sources))
	copies = min(copies, len(sources))
	for k := range len(names) * copies {
		shares[k%len(sources)] = append(shares[k%len(sources)], names[k/copies])
	}
	for i, p := range sources {
		r.pulls.asked[p.Key] = asked{r.pulls.asked[p.Key].runs + len(shares[i]), until}
		sends = append(sends, Send{p.Key, wire.About(wire.WantRuns(shares[i]))})
	}
	if tries == 0 && proposer != r.Self {
		sends = append(sends, Send{proposer, wire.About(wire.Lacks(names))})
	}
	return sends
}

// OnPulled takes a peer's answer, and returns how many of its runs were still missing.
func (r *Runs) OnPulled(from chain.Key, bodies [][]byte) (useful int) {
	a, ok := r.pulls.asked[from]
	if !ok {
		return 0
	}
	bodies = bodies[:min(len(bodies), a.runs)]
	r.pulls.asked[from] = asked{a.runs - len(bodies), a.until}
	for _, body := range bodies {
		if len(body) <= maxRunBytes && r.takeWanted(pack.Name(body), body) {
			useful++
		}
	}
	return useful
}

func (r *Runs) takeWanted(name wire.RunName, body []byte) bool {
	w, wanted := r.pulls.wanted[name]
	return wanted && r.keepFor(w.proposer, name, body)
}

// takeResent treats a run as if it had been pulled. Its origin may be a liar, so its forgeries and its junk
// must count against neither the proposer that sends it on nor that one's own runs.
func (r *Runs) takeResent(from chain.Key, name wire.RunName, body []byte) {
	if len(body) <= maxRunBytes && !r.takeWanted(name, body) {
		r.keepFor(from, name, body)
	}
}

// keepFor keeps a run that a proposer has named, and that its owner did not bring.
func (r *Runs) keepFor(proposer chain.Key, name wire.RunName, body []byte) bool {
	fresh := &run{name: name, origin: proposer, body: body, arrived: r.Clock.Now()}
	fresh.pulled = r.credit.costOf(fresh.count())
	if r.byName[name] != nil || !r.mayPull(proposer, fresh.pulled) {
		return false
	}
	r.credit.of(proposer).pulled += fresh.pulled
	r.byName[name], r.spent = fresh, append(r.spent, fresh)
	delete(r.pulls.wanted, name)
	return true
}

// mayPull allows for two batches, since a proposer may have two turns in a row.
func (r *Runs) mayPull(proposer chain.Key, cost int) bool {
	return r.credit.of(proposer).pulled+cost <= 2*r.mostNamed()
}

// Serve answers a peer with the runs that it asks for, for as long as send takes them.
// A peer gets each only once in the afterlife for which it keeps what it has pulled.
func (r *Runs) Serve(to chain.Key, names []wire.RunName, send func(*wire.Message) bool) {
	var bodies [][]byte
	size, now := 0, r.Clock.Now()
	for _, name := range names {
		held := r.byName[name]
		if held == nil {
			continue
		}
		if at, served := held.servedAt[to]; served && now.Sub(at) < afterlife {
			continue
		}
		if p := r.Peers.Get(to); p != nil && !p.Guest() { // guests come and go, and have one budget
			held.servedAt = including(held.servedAt, to, now)
		}
		bodies, size = append(bodies, held.body), size+len(held.body)
		if size >= answerBytes {
			if !send(wire.About(wire.Pulled(bodies))) {
				return
			}
			bodies, size = nil, 0
		}
	}
	if len(bodies) > 0 {
		send(wire.About(wire.Pulled(bodies)))
	}
}

func including[V any](keys map[chain.Key]V, key chain.Key, value V) map[chain.Key]V {
	if keys == nil {
		keys = map[chain.Key]V{}
	}
	keys[key] = value
	return keys
}

// OnLacks counts a voter that lacks runs. A hostile origin can show a run to the proposer alone, and then pulls
// would all end there. So once over a third of the stake lacks one, the proposer sends it through relays.
func (r *Runs) OnLacks(from chain.Key, names []wire.RunName) {
	set := r.Turns.Set()
	i, member := set.Index(from)
	if !member {
		return
	}
	for _, name := range names {
		held := r.byName[name]
		if held == nil || held.namedIn == (chain.Position{}) || held.lackedBy[from] || set.MeetsEveryQuorum(held.lacking) {
			continue
		}
		held.lackedBy = including(held.lackedBy, from, true)
		held.lacking += set.At(i).Stake
		if set.MeetsEveryQuorum(held.lacking) {
			r.pulls.lacked = append(r.pulls.lacked, held.body)
		}
	}
}

// NextResend returns a job that sends lacked runs through relays, or nil.
func (r *Runs) NextResend(planner func() Planner) SendJob {
	count, size := 0, 0
	for ; count < len(r.pulls.lacked) && size < maxRunBytes/2; count++ {
		size += len(r.pulls.lacked[count])
	}
	if count == 0 {
		return nil
	}
	bodies, plan, at := r.pulls.lacked[:count:count], planner(), r.Turns.Present()
	r.pulls.lacked = r.pulls.lacked[count:]
	return func() func() Outgoing {
		out := r.bundled(plan, wire.Bundle{Fork: at.Fork, Height: at.Height, Round: at.Round, Resent: true}, bodies...)
		return func() Outgoing { return out }
	}
}
