package spread

import (
	"maps"
	"math"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
)

const (
	// leastClaims is the stake that is taken to claim the second batch, however little does. So cheap seats get little of it.
	leastClaims = 1.0 / 16
	// A claim stands for claimLife, which outlasts the moment when a block frees everyone's credit.
	claimLife = 3 * time.Second
	// mostOverdrawn is about what an owner can take at once: 1/leastClaims times its part of the ration, for a few seconds.
	mostOverdrawn = time.Minute
	// Others allow an owner leeway times its credit, since they see blocks at other times.
	leeway = 2
	// Credit for payments that never entered a batch comes back slowly: the stake's part of a batch in debtLife.
	debtLife = 2 * pool.Patience
	// leastAhead spares each owner runs that are too small to be worth their packets.
	leastAhead = 64
	// mostRuns is how many runs a batch's credit pays for, however small they are.
	mostRuns = 8192
)

// credit bounds the payments that each owner has on their way, since every node checks them. An owner has its stake's
// part of one batch. Those that use all of that claim a second batch, and share it by stake.
type credit struct {
	Config
	owners   *draw
	accounts map[chain.Key]*account
	held     int
	// lastBatch is what batch last returned, and shrankAt when that last fell.
	lastBatch float64
	shrankAt  chain.Time
}

type account struct {
	// held is in runs that may yet enter a batch, and pulled in those that were fetched for its proposals.
	held, pulled int
	debt         float64
	debtAt       chain.Time
	// claimedAt is when it last used all of its stake's part. By overdrawnTo, that part of the ration covers its runs' overdrafts.
	claimedAt, overdrawnTo chain.Time
	// movedAt is when a batch last took from a run of its, and movedTo when the newest such run came.
	movedAt, movedTo chain.Time
	// paid is about twice what a batch takes from its runs, since each that does halves it first. The last followed paidAfter.
	paid      int
	paidAfter uint64
}

func (c *credit) batch() float64 { return float64(max(c.maxBatch(), 4*leastBatch)) }

func (c *credit) base(owner chain.Key) float64 { return c.owners.present().shares[owner] * c.batch() }

// costOf is the credit that a run takes.
func (c *credit) costOf(payments int) int { return max(payments, c.maxBatch()/mostRuns, 1) }

func (c *credit) of(owner chain.Key) *account {
	a, now := c.accounts[owner], c.Clock.Now()
	if a == nil {
		a = &account{}
		c.accounts[owner] = a
	}
	if c.forgives() {
		a.debt = 0
	} else if a.debt > 0 {
		a.debt = max(0, a.debt-c.base(owner)*float64(now.Sub(a.debtAt))/float64(debtLife))
	}
	a.debtAt = now
	return a
}

// forgives reports that runs may still end which were cut for larger batches. Their waste is no fault
// of their owners, and the smaller credit would take very long to make up for it.
func (c *credit) forgives() bool {
	batch, now := c.batch(), c.Clock.Now()
	if batch < c.lastBatch {
		c.shrankAt = now
	}
	c.lastBatch = batch
	return c.shrankAt != 0 && now.Sub(c.shrankAt) < 2*runLife
}

func (c *credit) isRecent(t chain.Time) bool { return c.Clock.Now().Sub(t) < claimLife }

// claims also holds while runs and debt take up an owner's own part, however long a height takes.
func (c *credit) claims(owner chain.Key) bool {
	a := c.of(owner)
	return c.isRecent(a.claimedAt) || float64(a.held+1)+a.debt >= c.base(owner)
}

// partAmong is an owner's part of something that is shared by stake among it and those that want it too.
func (c *credit) partAmong(owner chain.Key, wants func(chain.Key) bool) float64 {
	owners := c.owners.present()
	claims := owners.shares[owner]
	for _, v := range owners.members {
		if c.accounts[v.Key] != nil && v.Key != owner && wants(v.Key) {
			claims += owners.shares[v.Key]
		}
	}
	return owners.shares[owner] / max(claims, leastClaims)
}

// extra is an owner's part of the second batch, should it claim one.
func (c *credit) extra(owner chain.Key) float64 { return c.batch() * c.partAmong(owner, c.claims) }

// rations shares the overdrafts among the owners that use them. Openings that go unused soon end the scarcity.
func (c *credit) rations(owner chain.Key) pool.Shares {
	return pool.Shares{Overdrafts: c.partAmong(owner, c.overdraws), Openings: c.owners.present().shares[owner]}
}

func (c *credit) overdraws(owner chain.Key) bool {
	return c.accounts[owner] != nil && c.isRecent(c.accounts[owner].overdrawnTo)
}

// noteOverdrafts has an owner count among those that use the ration for as long as it is ahead of its stake's part.
// Otherwise each short pause would let every owner take the ration for its own.
func (c *credit) noteOverdrafts(owner chain.Key, count int) {
	a, now := c.of(owner), c.Clock.Now()
	seconds := min(float64(count)/(c.owners.present().shares[owner]*pool.OverdraftsPerSecond), mostOverdrawn.Seconds())
	a.overdrawnTo = min(max(a.overdrawnTo, now).Add(time.Duration(seconds*float64(time.Second))), now.Add(mostOverdrawn))
}

// room is how many more payments an owner may spread. Its claim counts only from the run after the one
// that made it, by when it has heard the others' in a burst that came to all.
func (c *credit) room(owner chain.Key) int {
	a, most := c.of(owner), c.base(owner)
	if c.claims(owner) {
		most += c.extra(owner)
	}
	return max(0, min(int(most+1-a.debt), c.mostAhead(owner))-a.held)
}

// mostAhead binds where max_batch is small, and so is not the unit of credit. All owners together then keep to what
// blocks take in a few seconds. More would be of no use, and no newer rival can stop a payment that is in a run.
func (c *credit) mostAhead(owner chain.Key) int {
	if float64(c.maxBatch()) == c.batch() {
		return math.MaxInt
	}
	all := c.takenIn(pool.Patience)
	unused, share := all-(c.held-c.of(owner).held), int(c.owners.present().shares[owner]*float64(all))
	return max(unused, share, min(leastAhead, c.takenIn(runLife)))
}

// takenIn is what blocks can take in some time, and at least two batches.
func (c *credit) takenIn(span time.Duration) int {
	return c.maxBatch() * max(2, min(int(span/max(c.Turns.Interval(), time.Millisecond)), int(c.Chain.Tempo().In(span))))
}

// spare is what an owner can waste and hardly feel.
func (c *credit) spare(owner chain.Key) int { return int(c.base(owner)/4 - c.of(owner).debt) }

// allows reports that a peer has the credit for a run.
func (c *credit) allows(owner chain.Key, cost int) bool {
	base := c.base(owner)
	if base == 0 {
		return false
	}
	a := c.of(owner)
	used := float64(a.held+cost) + a.debt - 1
	return used <= leeway*base || used <= leeway*(base+c.extra(owner))
}

func (c *credit) take(owner chain.Key, cost int) {
	a := c.of(owner)
	a.held, c.held = a.held+cost, c.held+cost
	if float64(a.held+1)+a.debt >= c.base(owner) {
		a.claimedAt = c.Clock.Now()
	}
}

// release gives credit back. That for wasted payments becomes debt.
func (c *credit) release(owner chain.Key, cost, wasted int) {
	a := c.of(owner)
	a.held, c.held, a.debt = a.held-cost, c.held-cost, a.debt+float64(wasted)
}

// usual is what an owner has on its way, on average.
func (c *credit) usual() int { return c.held / len(c.owners.present().members) }

func (c *credit) forgetIdle() {
	maps.DeleteFunc(c.accounts, func(owner chain.Key, a *account) bool {
		return a.held == 0 && a.pulled == 0 && !c.isRecent(max(a.claimedAt, a.movedAt, a.overdrawnTo)) && (c.of(owner).debt == 0 || c.base(owner) == 0)
	})
}
