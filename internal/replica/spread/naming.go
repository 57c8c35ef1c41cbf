package spread

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/peer/pack"
)

const (
	// orderPatience is how long a run waits for the one before it, which may be coming through relays.
	orderPatience = 300 * time.Millisecond
	// A run can't have been confirmed until confirmTime after it came: it is checked, waits for a beat, and takes a hop.
	confirmTime = 500 * time.Millisecond
	// leastTrust is how many payments of any owner a batch takes unconfirmed.
	leastTrust = 100
	// Each confirmed payment earns trust for trustEarned more.
	trustEarned = 2
	// mostPicks keeps a part within the longest list that a message may hold.
	mostPicks = 8000
)

// naming is the runs that one turn has named.
type naming struct {
	at chain.Position
	// spelled and fromRuns count the payments that may enter the batch, and fetched those in its runs as voters would pull them.
	spelled, fromRuns, fetched int
	// grants are the rations so far, of which parts have sent granted.
	grants  []pack.Grant
	granted int
	owners  map[chain.Key]*namedOwner
	// more says that runs had to be left to the next part, and full that they had to be left to the last.
	more, full bool
}

type namedOwner struct {
	// source is the index of its grant.
	source uint16
	// trust is how many more of its payments may be named unconfirmed, and trusted are the runs that have been.
	trust   int
	trusted []*run
	// part is what is left of its stake's part of the batch.
	part int
}

// mostNamed is how many payments a batch's runs may hold, and so how many a voter fetches for it. The batch may begin and end within a run.
func (c *Config) mostNamed() int { return c.Packer.LargestBatch() + 2*MaxRun }

func (n *naming) grant(ration ledger.Ration) uint16 {
	n.grants = append(n.grants, pack.Grant{Overdrafts: int32(ration.Overdrafts), Openings: int32(ration.Openings)})
	return uint16(len(n.grants) - 1)
}

// name adds a part's worth of runs to a step, oldest first. Steps before the last leave a sixteenth of the limit for
// the offers that are yet to come. The last names more than fits, since drafts stop at max_batch and may have skipped some.
func (n *naming) name(runs *Runs, step *pack.Step, batch Batch) (named []namedRun) {
	limit, until := batch.Limit, n.fromRuns+mostPart
	failed := runs.lastToFail(n.at, batch)
	n.more = false
	// The first pass takes only each owner's own part of a batch, so that none can crowd out the others.
	// The second also takes the runs that came before those that they follow.
	for pass := range 2 {
		for _, held := range runs.live {
			if !runs.mayPropose(held) || held.namedIn == n.at || held.origin == failed || !runs.isNext(held, n.at) {
				continue
			}
			owner := n.ownerOf(runs, held.origin)
			if (pass == 0 && owner.part <= 0) || runs.Pool.BarsRun(held.lot.Payments) {
				continue
			}
			count := n.spelled + n.fromRuns
			// Confirmations need links, so they may never come. A batch that stays tiny has the time for voters to pull.
			tiny := step.Last && count+held.count() <= leastTrust
			young := runs.Clock.Now().Sub(held.arrived) < confirmTime
			if !runs.isConfirmed(held) && (batch.FailedRounds > 0 || !owner.trusts(held) || (!young && !tiny)) {
				continue
			}
			if n.fromRuns >= until || len(named) == mostPicks {
				n.more = true
				return named
			}
			fits := count+held.room <= limit-limit/16
			if step.Last {
				fits = count < limit || (limit == runs.maxBatch() && runs.isConfirmed(held))
			}
			if !fits || n.fetched+held.count() > runs.mostNamed() {
				n.full = true
				return named
			}
			held.namedIn, n.fromRuns, n.fetched = n.at, n.fromRuns+held.room, n.fetched+held.count()
			step.Picks = append(step.Picks, pack.Pick{Run: held.name, Source: owner.source})
			owner.note(runs, held)
			named = append(named, namedRun{held, *held.lot})
		}
	}
	return named
}

// lastToFail returns the proposer of the round before a turn, if it failed, and otherwise no key. Its runs are left to the
// next height: a liar's word helps to confirm them, so honest voters that the turn needs may have yet to check them.
func (r *Runs) lastToFail(turn chain.Position, batch Batch) (proposer chain.Key) {
	if batch.FailedRounds > 0 && turn.Round > 0 {
		proposer = r.Turns.FirstUp(turn.Height, turn.Round-1)
	}
	if proposer == r.Self {
		return chain.Key{}
	}
	return proposer
}

func (n *naming) ownerOf(runs *Runs, key chain.Key) *namedOwner {
	if n.owners == nil {
		n.owners = map[chain.Key]*namedOwner{}
	}
	if n.owners[key] == nil {
		n.owners[key] = &namedOwner{
			source: n.grant(runs.Pool.RationOf(runs.credit.rations(key))),
			part:   int(runs.credit.base(key)),
			trust:  runs.firstTrust(key),
		}
	}
	return n.owners[key]
}

// firstTrust is what an owner has at the start of a turn. Its runs in the last batches count as confirmed ones do. Otherwise,
// where it cuts one for each block, none would be confirmed in time to earn trust, and a large one would always wait a block.
func (r *Runs) firstTrust(owner chain.Key) int {
	trust := leastTrust + int(r.credit.base(owner))/16
	if a := r.credit.accounts[owner]; a != nil && r.credit.isRecent(a.movedAt) {
		trust += trustEarned * a.paid / 2
	}
	return trust
}

// trusts reports that a run may be named unconfirmed, since waiting would cost every block a hop.
// An owner earns trust with its confirmed runs, so one that shows its runs to the proposer alone gets little.
func (o *namedOwner) trusts(held *run) bool {
	o.review()
	return held.count() <= o.trust
}

func (o *namedOwner) note(runs *Runs, held *run) {
	o.part -= held.cost
	if runs.isConfirmed(held) {
		o.trust += trustEarned * held.count()
	} else {
		o.trust, o.trusted = o.trust-held.count(), append(o.trusted, held)
	}
}

// review pays back the trust for runs that have been confirmed since they were named.
func (o *namedOwner) review() {
	for ; len(o.trusted) > 0 && o.trusted[0].confirmed; o.trusted = o.trusted[1:] {
		o.trust += (1 + trustEarned) * o.trusted[0].count()
	}
}

func (r *Runs) isConfirmed(held *run) bool {
	return held.confirmed || r.Turns.Set().IsQuorum(r.ownStake())
}

// isNext reports that a turn has named the run that one follows, or has no cause to wait for that.
func (r *Runs) isNext(held *run, turn chain.Position) bool {
	before := r.byName[held.after]
	if before == nil {
		return held.after == [len(held.after)]byte{} || r.Clock.Now().Sub(held.arrived) >= orderPatience
	}
	return !before.live || before.namedIn == turn || before.origin != held.origin
}
