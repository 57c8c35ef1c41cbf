package pool

import (
	"math"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A payment that fails pays no fee, and one that opens an account takes room at every node for good.
// Both are valid, so honest nodes ration them instead: see journal/who-gets-room.md.
const (
	// OverdraftsPerSecond is for all owners together, beside what paying payments earn.
	OverdraftsPerSecond = 256
	// At least openingBurst accounts may open at once, and as many as the rules say over a long time.
	openingBurst = 1 << 16
	// mostOwed allows for a full batch beyond the burst, since openings count only once they have committed.
	mostOwed = 1 << 19
	// An owner saves up its rations for savedFor.
	savedFor = 2 * time.Second
	// Of a ration that owners use too, a proposer gives one part in offeredPart to payments that came through no owner.
	offeredPart = 4
)

// Shares are an owner's parts of the two rations.
type Shares struct{ Overdrafts, Openings float64 }

// RationOf returns what one batch takes from an owner. It is twice what the owner can save up, or spread between two batches.
func (p *Pool) RationOf(shares Shares) ledger.Ration {
	seconds := p.rationSeconds()
	ration := ledger.Ration{Overdrafts: int(math.Round(seconds * shares.Overdrafts * OverdraftsPerSecond)), Openings: math.MaxInt32}
	if p.ledgerIsFull.Load() {
		ration.Openings = ledger.NoRoom
	} else if p.Scarce() {
		ration.Openings = int(math.Round(seconds * shares.Openings * p.openingsPerSecond()))
	}
	return ration
}

// OfferedRation returns what a batch takes of the payments that its proposer spells out, given its parent's time and its own.
// It leaves most of the overdrafts to the owners while they use any.
func (p *Pool) OfferedRation(parent, at chain.Time, ownersOverdraw bool) ledger.Ration {
	since := max(parent, at.Add(-max(time.Second, p.BlockInterval())))
	// Rounding the two times, and not their difference, loses nothing however short the batches.
	between := func(perSecond chain.Time) int { return int(max(0, at*perSecond/1000-since*perSecond/1000)) }
	ration := ledger.Ration{Overdrafts: between(chain.Time(p.overdraftsPerSecond())), Openings: math.MaxInt32}
	if ownersOverdraw {
		ration.Overdrafts = between(chain.Time(p.overdraftsPerSecond() / offeredPart))
	}
	if p.ledgerIsFull.Load() {
		ration.Openings = ledger.NoRoom
	} else if p.Scarce() {
		ration.Openings = between(chain.Time(max(1, p.Rules().NewAccounts/offeredPart)))
	}
	return ration
}

// overdraftsPerSecond leaves three-quarters of a small chain's batches to payments that pay.
// It has a floor, since an overdraft holds up its sender's later payments.
func (p *Pool) overdraftsPerSecond() float64 {
	return min(max(float64(p.Rules().MaxBatch)/4/p.BlockInterval().Seconds(), OverdraftsPerSecond/4), OverdraftsPerSecond)
}

// openingRate is how many accounts an owner may open in a second while it has a line for that. Its share would leave
// most of the chain's rate unused, so it may also spend what has built up, slowly enough to see others do the same.
func (p *Pool) openingRate(shares Shares) float64 {
	return max(shares.Openings*p.openingsPerSecond(), p.openings.plenty/p.rationSeconds())
}

func (p *Pool) rationSeconds() float64 { return 2 * max(savedFor, p.BlockInterval()).Seconds() }

// followOpenings takes in the ledger's growth.
func (p *Pool) followOpenings(dated chain.Time) {
	full := p.fillsMemory != nil && p.fillsMemory()
	p.ledgerIsFull.Store(full)
	// A lone owner reaches the chain's whole rate with this much plenty, so no line leaves more, and the burst must be larger.
	steady := p.rationSeconds() * p.openingsPerSecond()
	p.openings.observe(dated, p.head.HeadSize(), p.openingsPerSecond(), max(openingBurst, 2*steady))
	if full {
		p.openings.plenty = 0
	}
	p.openings.mayQueue = full || p.openings.plenty < 1.5*steady
	p.scarce.Store(p.openings.plenty <= 0)
	// A line that left all at once would end the plenty with one batch, and the rest of it would be spread for nothing.
	// So it stays a line, which moves as fast as the plenty allows.
	p.rationsOpenings.Store(p.Scarce() || p.opening.len() > 0)
}

// queuesToOpen reports that a payment opens an account while owners may have lines for that.
func (p *Pool) queuesToOpen(e *entry) bool { return p.openings.mayQueue && p.opens(&e.Payment) > 0 }

func (p *Pool) openingsPerSecond() float64 {
	if p.ledgerIsFull.Load() {
		return 0
	}
	return float64(p.Rules().NewAccounts)
}

// OpenAccountsUntil ends the ration of new accounts for as long as the ledger fills the node's memory. Call it before all else.
func (p *Pool) OpenAccountsUntil(fillsMemory func() bool) { p.fillsMemory = fillsMemory }

// Scarce reports that new accounts are rationed.
func (p *Pool) Scarce() bool { return p.scarce.Load() }

// rationFor names the ration that a payment needs, if any. It leaves out what the sender is about to receive.
func (p *Pool) rationFor(payment *chain.Payment, balance uint64) chain.Reason {
	if p.CostOf(payment) > balance {
		return chain.ReasonOverdraft
	}
	if p.rationsOpenings.Load() && p.opens(payment) > 0 {
		return chain.ReasonNewAccount
	}
	return ""
}

// spend takes a payment out of a balance, or out of a ration if it needs one. It reports false if that is used up.
// Each batch has a fresh one, so nothing may overdraw it. A step that opens more must save up at an owner.
func (p *Pool) spend(ration *ledger.Ration, balance *uint64, payment *chain.Payment) bool {
	needs := p.rationFor(payment, *balance)
	more := 0
	if needs == chain.ReasonNewAccount && payment.Attached != nil {
		more = max(p.opens(payment)-1, 0)
	}
	if (more > 0 && more >= ration.Openings) || !ration.Admits(needs != chain.ReasonOverdraft, needs == chain.ReasonNewAccount) {
		return false
	}
	ration.Openings -= more
	if needs != chain.ReasonOverdraft {
		*balance -= min(*balance, p.CostOf(payment))
	}
	return true
}

// savings are the rations that this node may spend as an owner.
type savings struct {
	overdrafts, openings float64
	at                   chain.Time
}

func (s *savings) refill(now chain.Time, overdrafts, openings float64) {
	passed := max(0, now.Sub(s.at)).Seconds()
	grown := func(saved, perSecond float64) float64 {
		return min(saved+float64(passed*perSecond), max(1, savedFor.Seconds()*perSecond))
	}
	*s = savings{grown(s.overdrafts, overdrafts), grown(s.openings, openings), now}
}

// openings follows the ledger's growth, whoever proposed it, so the limit is the whole chain's.
type openings struct {
	// most is the largest that the ledger has been, so that a carry's accounts count once.
	most int
	at   chain.Time
	// spent is the accounts opened, less what the rate has made good.
	spent float64
	// plenty is what that leaves of the burst, and mayQueue says that it is as little as while some owner has a line.
	plenty   float64
	mayQueue bool
}

// observe goes by batches' times, since a node that catches up sees days of growth in a moment.
func (o *openings) observe(dated chain.Time, accounts int, perSecond, burst float64) {
	if o.most == 0 {
		o.most, o.at = accounts, dated
	}
	opened, passed := float64(max(0, accounts-o.most)), max(0, dated.Sub(o.at)).Seconds()
	o.most, o.at = max(o.most, accounts), max(o.at, dated)
	o.spent = min(max(0, o.spent+opened-float64(passed*perSecond)), burst+mostOwed)
	o.plenty = burst - o.spent
}
