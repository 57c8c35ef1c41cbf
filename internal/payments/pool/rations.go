package pool

import (
	"math"
	"math/bits"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A payment that fails pays no fee, and one that opens an account takes room at every node for good.
// Both are valid, so honest nodes ration them instead: see journal/who-gets-room.md.
const (
	// overdraftsPerSecond is for all owners together, beside what paying payments earn.
	overdraftsPerSecond = 256
	// openingBurst accounts may open at once, and openingsPerSecond over a long time.
	openingBurst      = 1 << 16
	openingsPerSecond = 100
	// mostOwed allows for the burst and a full batch, since openings count only once they have committed.
	mostOwed = openingBurst + 1<<19
	// An owner saves up its rations for savedFor.
	savedFor = 2 * time.Second
	// offeredOpenings is the part of the scarce openings that a proposer gives to payments that came through no owner.
	offeredOpenings = 1.0 / 16
)

// Shares are an owner's parts of the two rations.
type Shares struct{ Overdrafts, Openings float64 }

// RationOf returns what one batch takes from an owner. It is twice what the owner can save up.
func (p *Pool) RationOf(shares Shares) ledger.Ration {
	seconds := 2 * savedFor.Seconds()
	ration := ledger.Ration{Overdrafts: int(math.Round(seconds * shares.Overdrafts * overdraftsPerSecond)), Openings: math.MaxInt32}
	if p.Scarce() {
		ration.Openings = int(math.Round(seconds * shares.Openings * openingsPerSecond))
	}
	return ration
}

// OfferedRation returns what one batch takes of the payments that its proposer spells out.
func (p *Pool) OfferedRation() ledger.Ration {
	return ledger.Ration{Overdrafts: overdraftsPerSecond, Openings: p.RationOf(Shares{Openings: offeredOpenings}).Openings}
}

// Scarce reports that new accounts are rationed.
func (p *Pool) Scarce() bool { return p.scarce.Load() }

// rationFor names the ration that a payment needs, if any. It leaves out what the sender is about to receive.
func (p *Pool) rationFor(payment *chain.Payment, balance uint64) chain.Reason {
	if cost, overflow := bits.Add64(payment.Amount, p.fee, 0); overflow != 0 || cost > balance {
		return chain.ReasonOverdraft
	}
	if p.rationsOpenings.Load() {
		if _, exists, _ := p.head.Head(payment.To); !exists {
			return chain.ReasonNewAccount
		}
	}
	return ""
}

// spend takes a payment out of a balance, or out of a ration if it needs one. It reports false if that is used up.
func (p *Pool) spend(ration *ledger.Ration, balance *uint64, payment *chain.Payment) bool {
	needs := p.rationFor(payment, *balance)
	if !ration.Admits(needs != chain.ReasonOverdraft, needs == chain.ReasonNewAccount) {
		return false
	}
	if needs != chain.ReasonOverdraft {
		*balance -= payment.Amount + p.fee
	}
	return true
}

// savings are the rations that this node may spend as an owner.
type savings struct {
	overdrafts, openings float64
	at                   chain.Time
}

func (s *savings) refill(now chain.Time, shares Shares) {
	passed := max(0, now.Sub(s.at)).Seconds()
	grown := func(saved, perSecond float64) float64 {
		return min(saved+float64(passed*perSecond), max(1, savedFor.Seconds()*perSecond))
	}
	*s = savings{grown(s.overdrafts, shares.Overdrafts*overdraftsPerSecond), grown(s.openings, shares.Openings*openingsPerSecond), now}
}

// openings follows the ledger's growth, whoever proposed it, so the limit is the whole chain's.
type openings struct {
	// most is the largest that the ledger has been, so that a carry's accounts count once.
	most int
	at   chain.Time
	// spent is the accounts opened, less what the rate has made good.
	spent float64
}

// observe reports whether the burst is spent. It caps the debt, since a node that catches up sees days of growth in a moment.
func (o *openings) observe(now chain.Time, accounts int) (scarce bool) {
	if o.most == 0 {
		o.most, o.at = accounts, now
	}
	opened, passed := float64(max(0, accounts-o.most)), max(0, now.Sub(o.at)).Seconds()
	o.most, o.at = max(o.most, accounts), now
	o.spent = min(max(0, o.spent-float64(passed*openingsPerSecond))+opened, mostOwed)
	return o.spent >= openingBurst
}
