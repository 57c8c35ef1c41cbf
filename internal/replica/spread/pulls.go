package spread

import (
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

type want struct {
	proposer chain.Key
	until    chain.Time
}

// asked is how many runs a peer may still send.
type asked struct {
	runs  int
	until chain.Time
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
			return !slices.Contains(sources, p) && p.Status.Height+peers.Slack >= r.Chain.Head().Height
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
		sends = append(sends, Send{p.Key, &wire.Message{WantRuns: shares[i]}})
	}
	if tries == 0 && proposer != r.Self {
		sends = append(sends, Send{proposer, &wire.Message{Lacks: names}})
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
	if held := r.byName[name]; (held == nil || held.body == nil) && !r.takeWanted(name, body) && r.Turns.Proposes(from, r.Turns.Present()) {
		r.keepFor(from, name, body)
	}
}

func (r *Runs) keepFor(proposer chain.Key, name wire.RunName, body []byte) bool {
	charge, ok := r.chargePull(proposer, len(body))
	if ok {
		r.keep(&run{name: name, origin: proposer, body: body, charge: charge, lazy: true})
	}
	return ok
}

// Serve answers a peer with the runs that it asks for, each only once, for as long as send takes them.
func (r *Runs) Serve(to chain.Key, names []wire.RunName, send func(*wire.Message) bool) {
	var bodies [][]byte
	size := 0
	for _, name := range names {
		held := r.byName[name]
		if held == nil || held.body == nil || held.servedTo[to] {
			continue
		}
		if r.Turns.Set().Has(to) { // guests come and go, and have one budget
			held.servedTo = including(held.servedTo, to)
		}
		if bodies, size = append(bodies, held.body), size+len(held.body); size >= answerBytes {
			if !send(&wire.Message{Pulled: bodies}) {
				return
			}
			bodies, size = nil, 0
		}
	}
	if len(bodies) > 0 {
		send(&wire.Message{Pulled: bodies})
	}
}

func including(keys map[chain.Key]bool, key chain.Key) map[chain.Key]bool {
	if keys == nil {
		keys = map[chain.Key]bool{}
	}
	keys[key] = true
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
		if held == nil || held.body == nil || !held.named || held.lackedBy[from] || set.MeetsEveryQuorum(held.lacking) {
			continue
		}
		held.lackedBy = including(held.lackedBy, from)
		if held.lacking += set.At(i).Stake; set.MeetsEveryQuorum(held.lacking) {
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
	bodies, plan, height := r.pulls.lacked[:count:count], planner(), r.Turns.Present().Height
	r.pulls.lacked = r.pulls.lacked[count:]
	return func() func() Outgoing {
		out := r.bundled(plan, wire.Bundle{Height: height, Resent: true}, bodies...)
		return func() Outgoing { return out }
	}
}
