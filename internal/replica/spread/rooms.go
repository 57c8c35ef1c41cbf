package spread

import (
	"maps"
	"time"

	"harbor.example/kestrel/chain"
)

// Room is counted in bytes of runs. An origin gets it back as its payments commit, and otherwise only when
// the run is forgotten. So whatever never commits costs a node one allowance of checks in eight blocks.
const (
	usualBytes = 80
	// An origin keeps on their way its stake's part of stakeBatches, or what earnedBlocks have lately taken from it.
	stakeBatches = 2
	earnedBlocks = 3
	// Others allow it leeway times that, since they see blocks at other times. Beyond it, all origins share commonBatches.
	leeway        = 2
	commonBatches = 2
	// leastWindow is for the smallest stake, and leastCharge keeps tiny runs few.
	leastWindow = 128 * usualBytes
	leastCharge = 4 * usualBytes
	// leastBatch stands in for a smaller max_batch, since payments behind a gap would use up so little room.
	leastBatch = 4096
	// Room is worked out for batches of twice the size of recent ones, and of at least leastBasis if the chain allows that.
	leastBasis = 1 << 17

	barTime = time.Minute
	// farBehind is how many batches the ledger may trail by before runs would be old by the time it could use them.
	farBehind = 6
)

type rooms struct {
	accounts map[chain.Key]*account
	// held is all that is charged, and common the part of it that is beyond its origins' allowances.
	held, common int
}

type account struct {
	// earned is what the present block has taken, and lately the most that recent ones did.
	held, earned, lately int
	// pulled is what has been fetched for its proposals.
	pulled      int
	barredUntil chain.Time
}

// A charge is the room that one run takes.
type charge struct {
	bytes, earned  int
	size           int
	common, pulled bool
}

func (r *rooms) of(origin chain.Key) *account {
	if r.accounts[origin] == nil {
		r.accounts[origin] = &account{}
	}
	return r.accounts[origin]
}

func (r *rooms) take(origin chain.Key, c charge) charge {
	c.bytes = c.size
	r.count(origin, &c, c.bytes)
	return c
}

func (r *rooms) release(origin chain.Key, c *charge, bytes int) {
	c.bytes -= bytes
	r.count(origin, c, -bytes)
}

func (r *rooms) count(origin chain.Key, c *charge, change int) {
	if c.pulled {
		r.of(origin).pulled += change
		return
	}
	r.of(origin).held += change
	if r.held += change; c.common {
		r.common += change
	}
}

// earn gives back the room of the payments that have committed.
func (r *rooms) earn(origin chain.Key, c *charge, earned, of int) {
	bytes := max(0, c.size*earned/max(of, 1)-c.earned)
	c.earned += bytes
	r.of(origin).earned += bytes
	r.release(origin, c, bytes)
}

func (r *rooms) endBlock(now chain.Time) {
	maps.DeleteFunc(r.accounts, func(_ chain.Key, a *account) bool {
		a.lately, a.earned = max(a.lately*3/4, a.earned), 0
		return a.held == 0 && a.pulled == 0 && a.lately == 0 && a.barredUntil <= now
	})
}

func batchBytes(payments int) int { return max(payments, leastBatch) * usualBytes }

// Basis returns the size of batch that room is worked out for, given a limit on that.
func (r *Runs) Basis(limit int) int { return min(limit, max(leastBasis, 2*r.largest)) }

// window is what an origin may have on its way, for batches of some size.
func (r *Runs) window(origin chain.Key, batch int) int {
	return max(int(r.shareOf(origin)*float64(stakeBatches*batchBytes(batch))), earnedBlocks*r.rooms.of(origin).lately, leastWindow)
}

// charge takes room for a validator's run, or reports that there is none.
func (r *Runs) charge(origin chain.Key, size int) (charge, bool) {
	if origin == r.Self || !r.Turns.Set().Has(origin) || r.tip+farBehind < r.Chain.Head().Tip.Seq {
		return charge{}, false
	}
	a, c, basis := r.rooms.of(origin), charge{size: max(size, leastCharge)}, r.Basis(r.Genesis.MaxBatch)
	allowance := leeway * r.window(origin, basis)
	if at := r.Turns.Present(); r.Turns.Proposes(origin, at) {
		allowance += batchBytes(basis) // it may send again the runs that voters lack
	}
	if c.common = a.held+c.size > allowance; r.Clock.Now() < a.barredUntil || (c.common && r.rooms.common+c.size > commonBatches*batchBytes(basis)) {
		return charge{}, false
	}
	return r.rooms.take(origin, c), true
}

// chargePull takes room for a run that a proposer has named, and that its origin did not bring.
func (r *Runs) chargePull(proposer chain.Key, size int) (charge, bool) {
	c := charge{size: max(size, leastCharge), pulled: true}
	if size > maxRunBytes || r.rooms.of(proposer).pulled+c.size > earnedBlocks*batchBytes(r.Basis(r.Genesis.MaxBatch)) {
		return charge{}, false
	}
	return r.rooms.take(proposer, c), true
}

// ownRoom returns how many more payments this node may spread, and how many in all. While the cluster holds less than a batch, any origin may burst.
func (r *Runs) ownRoom(limit int) (room, window int) {
	batch, lately := min(limit, max(leastBasis, r.largest)), r.rooms.of(r.Self).lately
	window = r.window(r.Self, batch) + max(0, batchBytes(batch)-r.rooms.held)/4
	if r.rooms.held > stakeBatches*batchBytes(batch) && window == earnedBlocks*lately {
		window -= lately // a longer queue would only take memory at every node
	}
	// Blocks that this node has yet to execute have taken their share already.
	window += int(max(r.Chain.Head().Tip.Seq, r.tip+1)-r.tip-1) * lately
	return max(0, window-r.rooms.of(r.Self).held) / usualBytes, window / usualBytes
}
