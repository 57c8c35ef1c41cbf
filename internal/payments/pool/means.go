package pool

import (
	"math"
	"math/bits"
	"time"

	"harbor.example/kestrel/chain"
)

// A payment that fails pays no fee, and one that opens an account takes room at every node for good.
// Both are valid, so honest nodes ration them instead: see journal/who-gets-room.md.
const (
	// Wherever payments compete for room, leastRation may be rationed ones, and one more for each paidPerRationed others.
	leastRation     = 64
	paidPerRationed = 16

	// openingBurst accounts may open at once, and openingsPerSecond over a long time.
	openingBurst      = 1 << 16
	openingsPerSecond = 100
	// scarceOpenings is how many may open each second while the burst is spent. It is lower, so that the burst returns.
	scarceOpenings = 64
)

func ration(paid int) int { return leastRation + paid/paidPerRationed }

// charge adds a payment's cost to what its sender has spent, if the balance covers both.
// It leaves out what the sender is about to receive, so a payment that it doubts may yet pay.
func charge(spent *uint64, balance uint64, payment *chain.Payment, fee uint64) (covered bool) {
	cost, overflow := bits.Add64(payment.Amount, fee, 0)
	if overflow != 0 || *spent > balance || cost > balance-*spent {
		return false
	}
	*spent += cost
	return true
}

// A flow is the most that a batch's payments so far can have paid to anyone.
type flow uint64

// follow notes a payment that enters the batch. One that is not covered may still pay, out of what its sender
// has just received, and leave nothing for the next. So the sender's balance then counts as spent.
func (f *flow) follow(spent *uint64, balance uint64, payment *chain.Payment, covered bool) {
	if !covered {
		if payment.Amount > balance && payment.Amount-balance > uint64(*f) {
			return
		}
		*spent = balance
	}
	f.add(payment.Amount)
}

func (f *flow) add(amount uint64) { *f += flow(min(amount, math.MaxUint64-uint64(*f))) }

// openings follows the ledger's growth, whoever proposed it, so the limit is the whole chain's.
type openings struct {
	// most is the largest that the ledger has been, so that a carry's accounts count once.
	most int
	at   chain.Time
	// spent and spentLately are the accounts opened, less what each of the two rates has made good.
	spent, spentLately float64
}

// observe caps the debt at a batch, since a node that catches up sees days of growth in a moment.
func (o *openings) observe(now chain.Time, accounts, batch int) {
	if o.most == 0 {
		o.most, o.at = accounts, now
	}
	opened, passed := float64(max(0, accounts-o.most)), float64(max(0, now.Sub(o.at)))/float64(time.Second)
	o.most, o.at = max(o.most, accounts), now
	o.spent = min(max(0, o.spent-float64(passed*openingsPerSecond))+opened, float64(openingBurst+batch))
	o.spentLately = max(0, min(o.spentLately+opened, 2*scarceOpenings)-float64(passed*scarceOpenings))
}

func (o *openings) scarce() bool { return o.spent >= openingBurst }

// allowed is how many accounts the next batch may open while they are scarce.
func (o *openings) allowed() int { return max(0, scarceOpenings-int(math.Ceil(o.spentLately))) }

// opensScarce reports that a payment would open an account while those are scarce. At other times it costs no lookup.
func (p *Pool) opensScarce(payment *chain.Payment) bool {
	if !p.scarce.Load() {
		return false
	}
	_, exists, _ := p.head.Head(payment.To)
	return !exists
}
