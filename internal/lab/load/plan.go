// Package load owns the open-loop load: it sends payments to a cluster as
// wallets would, through the public HTTP API alone, and keeps a Record of what
// the clients were told and when. It draws no conclusions; package check does.
package load

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

const (
	// MaxPayments bounds one part's run, so that a payment's number leaves a bit to spare.
	MaxPayments = 1 << 30
	// MaxRate and MaxParts bound a plan.
	MaxRate  = 2_000_000
	MaxParts = 9

	// One payment in every cycle is sent twice, two have swapped nonces, and by default one is an overdraft.
	cycle       = 50
	swappedAt   = 10
	duplicateAt = 30
)

// A Phase is a stretch of the load at one rate.
type Phase struct {
	// Rate counts valid payments a second, over all parts.
	Rate int `json:"rate"`
	// For is 0 in a last phase that runs until it is stopped.
	For time.Duration `json:"for"`
	// Warmup keeps the phase out of the headline figures.
	Warmup bool `json:"warmup"`
	// NewAccounts is the percentage of payments whose payee has no account yet.
	NewAccounts float64 `json:"new_accounts,omitempty"`
}

// ParsePhase reads RATE or RATE:DURATION, which :warmup and :new=PERCENT may follow.
func ParsePhase(text string) (p Phase, err error) {
	for i, field := range strings.Split(strings.ToLower(strings.ReplaceAll(text, " ", "")), ":") {
		percent, isNew := strings.CutPrefix(field, "new=")
		switch {
		case i == 0:
			p.Rate, err = strconv.Atoi(field)
		case i == 1:
			p.For, err = time.ParseDuration(field)
		case field == "warmup":
			p.Warmup = true
		case isNew:
			p.NewAccounts, err = strconv.ParseFloat(strings.TrimSuffix(percent, "%"), 64)
		default:
			err = strconv.ErrSyntax
		}
		if err != nil {
			return p, fmt.Errorf("phase %q: want RATE:DURATION, and then :warmup or :new=PERCENT if any, such as 3000:60s", text)
		}
	}
	return p, nil
}

// A Plan fixes each payment's number, kind and due time, so a record need not hold them.
type Plan struct {
	Seed    uint64  `json:"seed"`
	Family  string  `json:"family"`
	Wallets int     `json:"wallets"`
	Phases  []Phase `json:"phases"`
	// Part, from 0, sends only for the wallets whose index is Part modulo Parts. Parts 0 means 1.
	Part  int `json:"part"`
	Parts int `json:"parts"`
	// Whale makes one sender send a tenth of all payments.
	Whale bool `json:"whale"`
	// OneOpener makes one sender of each part open all of its new accounts.
	OneOpener bool `json:"one_opener,omitempty"`
	// Senders is how many of the wallets, from the first, make the payments. 0 means all.
	Senders int `json:"senders,omitempty"`
	// Balance is what each wallet opened with. Without it, every overdraft asks for more than all the money there is.
	Balance uint64 `json:"balance,string,omitempty"`
	// OverdraftEvery is how many payments there are for each overdraft. 0 means 50.
	OverdraftEvery int `json:"overdraft_every,omitempty"`
	// Orders is the percentage of senders that pay by orders. The rest pay by nonces.
	Orders float64 `json:"orders,omitempty"`
	// Transactions is the share of senders, from 0 to 1, that pay by transactions. With any, the first part does Jobs too.
	Transactions float64 `json:"transactions,omitempty"`
	// Grants adds jobs in which thieves race revocations, and merchants capture holds.
	Grants bool `json:"grants,omitempty"`
}

// Validate says what is wrong with the plan, if anything.
func (p *Plan) Validate() error {
	switch {
	case p.Parts < 0 || p.Parts > MaxParts || p.Part < 0 || p.Part >= p.parts():
		return fmt.Errorf("there is no part %d of %d; a load has 1 to %d parts", p.Part+1, p.Parts, MaxParts)
	case p.Wallets < p.parts() || p.Wallets > math.MaxInt32:
		return fmt.Errorf("wallets must be from %d to %d, not %d", p.parts(), math.MaxInt32, p.Wallets)
	case p.senders() < p.parts() || p.senders() > p.Wallets:
		return fmt.Errorf("senders must be from %d to the %d wallets, not %d", p.parts(), p.Wallets, p.Senders)
	case p.overdraftEvery() < 2:
		return fmt.Errorf("overdrafts may be one payment in 2 or more, not in %d", p.OverdraftEvery)
	case !(p.Orders >= 0 && p.Orders <= 100):
		return fmt.Errorf("orders must be a percentage of the senders, not %g", p.Orders)
	case !(p.Transactions >= 0 && p.Transactions <= 1):
		return fmt.Errorf("transactions must be a share of the senders from 0 to 1, such as 0.5, not %g", p.Transactions)
	case p.Grants && p.Transactions == 0:
		return errors.New("grants need a share of transactions, whose senders fund them")
	case len(p.Phases) == 0:
		return errors.New("the load has no phases")
	}
	var payments float64
	for i, phase := range p.Phases {
		if phase.Rate < 1 || phase.Rate > MaxRate {
			return fmt.Errorf("phase %d: the rate must be from 1 to %d, not %d", i+1, MaxRate, phase.Rate)
		}
		if phase.For < 0 || (phase.For == 0 && i < len(p.Phases)-1) {
			return fmt.Errorf("phase %d needs a positive duration", i+1)
		}
		if !(phase.NewAccounts >= 0 && phase.NewAccounts <= 100) {
			return fmt.Errorf("phase %d: new accounts must be a percentage, not %g", i+1, phase.NewAccounts)
		}
		payments += float64(phase.For) / p.gap(phase)
	}
	if payments > MaxPayments {
		return fmt.Errorf("the phases hold %.0f payments; the most is %d", payments, MaxPayments)
	}
	return nil
}

func (p *Plan) parts() int { return max(p.Parts, 1) }

func (p *Plan) senders() int { return cmp.Or(p.Senders, p.Wallets) }

func (p *Plan) overdraftEvery() int { return cmp.Or(p.OverdraftEvery, cycle) }

// gap returns the nanoseconds between two payments. Overdrafts come on top of the rate.
func (p *Plan) gap(phase Phase) float64 {
	every := float64(p.overdraftEvery())
	return float64(time.Second) * float64(p.parts()) * (every - 1) / every / float64(phase.Rate)
}

func (p *Plan) count(phase Phase) int {
	if phase.For == 0 {
		return MaxPayments
	}
	return int(math.Ceil(float64(phase.For) / p.gap(phase)))
}

// Len returns the number of payments, if nothing stops the load.
func (p *Plan) Len() (payments int) {
	for _, phase := range p.Phases {
		payments += p.count(phase)
	}
	return min(payments, MaxPayments)
}

// Due returns when payment i is to be sent, from the start, and in which phase.
func (p *Plan) Due(i int) (due time.Duration, phase int) {
	if i%cycle == swappedAt+1 {
		i-- // the lower nonce of a swapped pair must not hold up the higher by design
	}
	for phase < len(p.Phases)-1 && i >= p.count(p.Phases[phase]) {
		i -= p.count(p.Phases[phase])
		due += p.Phases[phase].For
		phase++
	}
	return due + time.Duration(float64(i)*p.gap(p.Phases[phase])), phase
}

// Overdraft reports whether payment i asks for more than its sender holds. All others can pay.
func (p *Plan) Overdraft(i int) bool { return p.sinceOverdraft(i) == 0 }

// sinceOverdraft is negative before the first.
func (p *Plan) sinceOverdraft(i int) int {
	every := p.overdraftEvery()
	return (i - every*4/5) % every
}

// A reference holds a mark that all loads share, a tag for the run and part, and the payment's number.
const (
	referenceMark = 0x4c
	// Respent is added to a payment's number to name the other payment that tries to use its nonce or its order.
	Respent = 1 << 31
)

// FromLoad reports whether some load made the payment with this reference, and so between test wallets.
func FromLoad(reference uint64) bool { return reference>>56 == referenceMark }

func (r *Record) reference(part int, number uint32) uint64 {
	run := uint64(r.Start.Unix())%(1<<20)<<4 | uint64(part)
	return referenceMark<<56 | run<<32 | uint64(number)
}

// identify tells which part's payment has this reference, if it is this load's.
func (r *Record) identify(reference uint64) (part int, number uint32, ours bool) {
	part, number = int(reference>>32&0xf), uint32(reference)
	return part, number, part < r.Plan.parts() && reference == r.reference(part, number)
}

// Number tells which of the record's payments has this reference, if any.
func (r *Record) Number(reference uint64) (number uint32, own bool) {
	part, number, ours := r.identify(reference)
	return number, ours && part == r.Plan.Part
}
