package spread

import (
	"math/big"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// A Witness tells the coming proposers which runs this validator has checked. A batch is then made of what
// a quorum can vote on at once, whether cores or links are short, and no limit has to guess at that.
type Witness struct {
	coming
	runs *Runs
	next chain.Time
}

// Next returns what to tell. A turn hears of each run once.
func (w *Witness) Next(round Round) (sends []Send) {
	if len(w.runs.live) == 0 || !w.Turns.Set().Has(w.Self) {
		return nil
	}
	for _, t := range w.within(round, beatLeads[len(beatLeads)-1]) {
		if t.proposer == w.Self || t.mark == w.runs.checked || !w.isDue(t, round) {
			continue
		}
		var names []byte
		for _, held := range w.runs.live {
			if held.mark > t.mark {
				names = append(names, held.name[:]...)
			}
		}
		t.mark = w.runs.checked
		if w.cutsNext(t, round) {
			t.toldAt = w.Clock.Now()
		}
		if len(names) > 0 {
			sends = append(sends, Send{t.proposer, wire.About(wire.Checked(names))})
		}
	}
	if now := w.Clock.Now(); now >= w.next {
		w.next = nextBeat(now, w.Turns.Interval(), 0)
		if round.NextDue <= now { // the batch that ends a carry waits for no beat
			w.next = min(w.next, now.Add(w.runs.traffic.proposerGap(round)))
		}
	}
	return sends
}

// isDue tells a turn when it comes near, and after that on each beat. Where owners cut by votes, that would be a dozen
// messages from every node, for runs that the proposer takes on trust. So those wait for the precommit, which it cuts after.
func (w *Witness) isDue(t *comingTurn, round Round) bool {
	if !w.runs.goByVotes() || round.After > 0 {
		return t.mark == 0 || w.Clock.Reached(w.next)
	}
	if w.cutsNext(t, round) && w.Clock.Reached(t.toldAt.Add(longestRunGap)) {
		return true
	}
	// An owner may have two runs in a batch.
	isLarge := func(held *run) bool { return held.mark > t.mark && 2*held.count() > w.runs.firstTrust(held.origin) }
	return w.Clock.Reached(w.next) && slices.ContainsFunc(w.runs.live, isLarge)
}

// cutsNext reports that this node has no vote left to cast before a turn's batch is cut.
func (w *Witness) cutsNext(t *comingTurn, round Round) bool {
	return round.Precommitted || t.at.Height == w.Turns.Present().Height
}

// witnesses are the validators of a set that say that they have checked a run.
type witnesses struct {
	set   *chain.Set
	seats big.Int
	stake chain.Stake
	// confirmed says that with this node they are a quorum.
	confirmed bool
}

// OnChecked takes the names of runs that a validator has checked.
func (r *Runs) OnChecked(from chain.Key, names []byte) {
	set := r.Turns.Set()
	seat, member := set.Index(from)
	if !member {
		return
	}
	const size = len(wire.RunName{})
	for name := range slices.Chunk(names[:min(len(names)/size, leeway*2*mostRuns)*size], size) {
		if held := r.byName[wire.RunName(name)]; held != nil && !held.confirmed {
			r.addWitness(held, set, seat)
		}
	}
}

// addWitness also counts this node, and the run's owner, whose word may have come before a relayed run did.
func (r *Runs) addWitness(held *run, set *chain.Set, seat int) {
	add := func(seat int, member bool) {
		if member && held.seats.Bit(seat) == 0 {
			held.seats.SetBit(&held.seats, seat, 1)
			held.stake += set.At(seat).Stake
		}
	}
	if held.set != set {
		held.witnesses = witnesses{set: set}
		add(set.Index(r.Self))
		add(set.Index(held.origin))
	}
	add(seat, true)
	if set.IsQuorum(held.stake) {
		held.confirmed = true
		r.news++
	}
}

func (c *Config) ownStake() chain.Stake {
	set := c.Turns.Set()
	if seat, member := set.Index(c.Self); member {
		return set.At(seat).Stake
	}
	return 0
}

// Unwitnessed reports that a run is old enough for a quorum to have checked it, and that none has said so.
func (r *Runs) Unwitnessed() bool {
	return slices.ContainsFunc(r.live, func(held *run) bool {
		return !r.isConfirmed(held) && r.Clock.Now().Sub(held.arrived) >= confirmTime
	})
}
