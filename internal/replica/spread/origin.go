package spread

import (
	"cmp"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// leastRun is the fewest payments that repay a packet to every peer. It is more in a set so large that packets are scarce.
	leastRun        = 32
	seatsPerRunSeat = 700
	// An origin spreads while runsWaiting such runs' worth of its payments wait, and for keepSpreading after half as many did.
	runsWaiting   = 6
	keepSpreading = 2 * time.Second
	// While batches are on time and smaller than lightBatch, the proposer can take all but a pile of lightWaiting, and sooner.
	lightBatch   = 8192
	lightWaiting = 1024
	// In a surge, surgeRuns such runs' worth is enough.
	surgeRuns = 2

	// An origin may always send to all by itself what takes a link a tenth of a second at once, and a third in each block.
	directRunBytes   = 12 << 20
	directBlockBytes = 40 << 20
	// relayLead is how much earlier a run for relays leaves, for its second hop.
	relayLead = 70 * time.Millisecond
	// knownLag is how long peers get to see an account anchored, before runs name it by its index.
	knownLag = 10 * time.Second
)

// Runs leave this long before a batch is due, and then every runGap earlier. The last has just the time to arrive and be
// checked, and is the smallest, so that little is left to do and a run that is late costs little.
var runLeads = [...]time.Duration{120 * time.Millisecond, 250 * time.Millisecond, 450 * time.Millisecond, 700 * time.Millisecond}

const (
	runGap = 400 * time.Millisecond
	// freeRunGap is the time between runs when blocks come too fast to aim at.
	freeRunGap = 100 * time.Millisecond
)

// An Origin spreads this node's clients' payments to all in runs, while it has enough of them.
type Origin struct {
	*Runs
	number uint32
	next   chain.Time
	// busyAt is when it last had enough. relayed says that its last run went through relays.
	busyAt           chain.Time
	cutting, relayed bool
}

// NewOrigin returns an Origin that has sent nothing.
func NewOrigin(runs *Runs) *Origin { return &Origin{Runs: runs} }

// Spreading reports that payments go out in runs, and so not to the coming proposer.
func (o *Origin) Spreading() bool { return o.busyAt > 0 && o.Clock.Now().Sub(o.busyAt) < keepSpreading }

// Next returns a job that cuts the next run, or nil. late says that a round has failed, and batch is the size that batches may have.
func (o *Origin) Next(late bool, batch int, planner func() Planner) SendJob {
	waiting, now := o.Pool.Waiting(), o.Clock.Now()
	if waiting < o.enough(late) && (!o.Spreading() || waiting == 0) {
		return nil
	}
	if o.cutting || !o.Clock.Reached(o.next) {
		return nil
	}
	if o.next = o.nextRunTime(); !o.reachesAll() {
		o.busyAt = 0
		return nil
	}
	if o.Clock.WakeAt(o.next); waiting >= o.enough(late) {
		o.busyAt = now
	}
	room, window := o.ownRoom(batch)
	if room == 0 || o.tip+farBehind < o.Chain.Head().Tip.Seq {
		return nil // blocks that this node has yet to execute may hold its payments
	}
	o.cutting = true
	o.number++
	number, known, plan, height := o.number, o.knownAccounts(), planner(), o.Turns.Present().Height
	direct := cmp.Or(o.DirectBytes, o.directLimit(len(plan.Relays)))
	return func() func() Outgoing {
		payments := o.Pool.Spread(now, number, min(room, pool.MaxRun), window)
		if len(payments) == 0 {
			return func() Outgoing { o.cutting = false; return Outgoing{} }
		}
		body, _ := o.Packer.Pack(nil, payments, known)
		own := &run{name: pack.Name(body), origin: o.Self, body: body, number: number, own: true}
		out := Outgoing{ToAll: &wire.Message{Run: body}}
		if len(body)*len(plan.Relays) > direct {
			plan.Relays = plan.Relays.Levelled()
			out = o.bundled(plan, wire.Bundle{Height: height}, body)
		}
		return func() Outgoing {
			if o.cutting, o.relayed = false, len(out.ToRelays) > 0; len(payments) == pool.MaxRun {
				o.next = o.Clock.Now()
			}
			own.charge = o.rooms.take(o.Self, charge{size: max(len(body), leastCharge)})
			o.keep(own)
			return out
		}
	}
}

// directLimit is the most that one run may take to send to all. Relays double the bytes, so they are only for an
// origin that has more than twice its share. When all are as busy, each sends what it would relay anyway.
func (o *Origin) directLimit(peers int) int {
	twoShares := 2 * o.largest * usualBytes
	if o.rooms.of(o.Self).lately*peers > max(directBlockBytes, twoShares) {
		return directBytes
	}
	return max(directRunBytes, twoShares)
}

// enough is how many payments must wait here for runs to pay.
func (o *Origin) enough(late bool) int {
	if o.LeastRun > 0 {
		return o.LeastRun
	}
	seats := o.Turns.Set().Len()
	run := max(leastRun, seats*seats/seatsPerRunSeat)
	enough := runsWaiting * run
	if !late && o.tipCount() < lightBatch {
		enough = max(enough, lightWaiting)
	}
	if o.Spreading() {
		enough /= 2
	}
	if o.Genesis.BlockInterval < runLeads[1] {
		return enough // forwarding is quicker, and what a proposer spells out doubles several times a second
	}
	// A surge comes to all nodes at once, and the proposer would leave out what each has beyond its share.
	return min(enough, max(surgeRuns*run, o.mostSpelled()/seats))
}

// reachesAll reports that this node is a validator with links to a quorum. Any other's payments go to the proposer.
// A peer whose ledger is replaying does not count, since it would drop the run.
func (o *Origin) reachesAll() bool {
	set := o.Turns.Set()
	return set.Has(o.Self) && set.IsQuorum(set.StakeOf(func(key chain.Key) bool {
		p := o.Peers.Get(key)
		return key == o.Self || (o.Peers.Serves(p) && !p.Status.Replaying)
	}))
}

func (o *Origin) nextRunTime() chain.Time {
	now, interval := o.Clock.Now(), o.Genesis.BlockInterval
	if interval < runLeads[1] {
		return now.Add(freeRunGap)
	}
	var early time.Duration
	if o.relayed {
		early = relayLead
	}
	grid := chain.Time(interval.Milliseconds())
	due := (now.Add(runLeads[0]+early)/grid + 1) * grid
	next := due.Add(-runLeads[0] - early)
	for i, lead := 1, runLeads[0]; ; i++ {
		if lead += runGap; i < len(runLeads) {
			lead = runLeads[i]
		}
		if lead >= interval || due.Add(-lead-early) <= now {
			return next
		}
		next = due.Add(-lead - early)
	}
}

// known follows the count of anchored accounts, some time behind.
type known struct {
	settled, newer int
	at             chain.Time
}

// knownAccounts is how many accounts peers can be taken to have seen anchored.
func (r *Runs) knownAccounts() int {
	k := &r.known
	if now := r.Clock.Now(); now.Sub(k.at) >= knownLag {
		if k.settled, k.newer = k.newer, r.Packer.AnchoredAccounts(); k.at == 0 {
			k.settled = k.newer
		}
		k.at = now
	}
	return k.settled
}
