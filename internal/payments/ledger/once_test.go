package ledger

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger/ledgertest"
)

// A weakness drops one part of the rule, in the ledger or in those who sign.
type weakness string

const (
	sound           weakness = ""
	noFloor         weakness = "the table has no floor"
	earlySince      weakness = "a since may lie ahead"
	stopsForgotten  weakness = "stops are not looked up"
	unanchoredProof weakness = "an order is renewed from a proof that is not anchored"
	sinceFromClock  weakness = "an order is renewed from the clock"
	stopBeforeDate  weakness = "a stop may be dated before its series"
)

type entered struct {
	chain.Payment
	at   chain.Time
	paid bool
}

// An office has workers with no book and wrong clocks, which pay, renew and cancel a few orders on a ledger with a
// table of three. Anyone may post any of their payments at any time, and resets undo what is not anchored.
type office struct {
	*testing.T
	rng      *rand.Rand
	weakness weakness
	orders   []chain.Order
	signed   []chain.Payment

	final, head     *State
	finalTime, time chain.Time
	unanchored      []*Change
	log             []entered
	finalLen        int
	dropped         map[chain.Payment]bool
	seen            map[string]int
}

var treasury = ledgertest.Address(0)

func newOffice(t *testing.T, seed uint64, w weakness, seen map[string]int) *office {
	final := open(t, ledgertest.NewModel(2, 12, 1).WithOrders(3))
	return &office{
		T: t, rng: rand.New(rand.NewPCG(seed, 1)), weakness: w, seen: seen, dropped: map[chain.Payment]bool{},
		final: final, head: final.Branch(), finalTime: now, time: now,
	}
}

func (o *office) clock() uint64 { return o.time.Seconds() + o.rng.Uint64N(7) - 3 }

func (o *office) view(s *State, at chain.Time, key chain.OrderKey, since uint64) *chain.OrderView {
	account, _ := s.Prove(treasury)
	proof := must.Get(s.Orders().Prove(account, s.Annex(), treasury, since, key.Ranges()...))
	return must.Get(proof.Verify(&chain.BatchHeader{Time: at, LedgerRoot: s.Root()}, treasury))
}

func (o *office) place() {
	order := chain.Order{Payer: treasury, ID: fmt.Sprint(len(o.orders)), Placed: o.clock()}
	if o.rng.IntN(2) == 0 {
		order.Series = order.ID
		sibling := order
		sibling.ID += "b"
		o.orders = append(o.orders, sibling)
	}
	o.orders = append(o.orders, order)
}

func (o *office) sign(order chain.Order, since uint64) {
	if o.rng.IntN(8) == 0 {
		o.signed = append(o.signed, order.Void(since))
	} else {
		o.signed = append(o.signed, order.Pay(ledgertest.Address(1), 1, 0, since))
	}
}

func (o *office) renew(order chain.Order) {
	state, at := o.final, o.finalTime
	if o.weakness == unanchoredProof {
		state, at = o.head, o.time
	}
	since, err := o.view(state, at, order.Key(), order.Placed).Renew(order)
	if o.weakness == sinceFromClock {
		since = o.clock()
	}
	if err == nil {
		o.seen["renewed"]++
		o.sign(order, since)
	}
}

func (o *office) stop(order chain.Order) {
	stop := order.Stop(o.clock())
	if o.weakness == stopBeforeDate {
		stop.Expires = chain.Salted(o.clock()+1200, uint64(order.Key().Series))
	}
	o.signed = append(o.signed, stop)
}

func (o *office) batch() {
	o.time += []chain.Time{0, 400, 1000, 1000, 2000, 2000, 700_000}[o.rng.IntN(7)]
	e := o.head.Begin(o.time)
	for range min(len(o.signed), 3) {
		p := o.signed[len(o.signed)-1-o.rng.IntN(1+o.rng.IntN(len(o.signed)))]
		posted := p
		if o.weakness == earlySince && Early(&p, o.time) && standingOf(o.head, p) == Ready {
			posted.Expires -= p.Since() - o.time.Seconds()
		}
		if o.weakness == stopsForgotten && standingOf(o.head, p) == Stopped && Timely(&p, o.time) {
			o.log = append(o.log, entered{p, o.time, true})
		}
		e.Run(o.head, []chain.Payment{posted}, nil, func(_ int, result chain.Result, refusal string) bool {
			if o.seen[refusal]++; refusal == "" {
				o.log = append(o.log, entered{p, o.time, result != chain.Failed})
			}
			return true
		})
	}
	change := e.End(o.time)
	if table := change.orders; table != nil && o.weakness == noFloor {
		table.floor = 0
	}
	o.head.Apply(chain.BatchRef{}, change, nil)
	o.unanchored = append(o.unanchored, change)
}

func (o *office) anchor() {
	floor := o.final.Orders().Floor()
	for _, change := range o.unanchored {
		o.final.Apply(chain.BatchRef{}, change, nil)
	}
	o.unanchored, o.finalLen, o.finalTime = nil, len(o.log), o.time
	if o.final.Orders().Floor() < floor {
		o.Fatal("the floor fell")
	}
	if o.weakness != sound || len(o.signed) == 0 {
		return
	}
	p := o.signed[o.rng.IntN(len(o.signed))]
	if reason, err := o.view(o.final, o.finalTime, p.OrderKey(), p.Since()).Drops(&p); err == nil {
		o.seen[string(reason)]++
		o.dropped[p] = true
	}
	for _, rival := range o.log {
		if _, excludes := rival.Excludes(&p, rival.at, rival.paid); excludes && rival.Payment != p {
			o.dropped[p] = true
		}
	}
}

func (o *office) reset() {
	o.head.Undo(chain.BatchRef{}, o.unanchored)
	o.unanchored, o.log, o.time = nil, o.log[:o.finalLen], o.finalTime
}

func (o *office) step() {
	if len(o.orders) == 0 || o.rng.IntN(12) == 0 {
		o.place()
	}
	order := o.orders[max(0, len(o.orders)-1-o.rng.IntN(5))]
	switch choice := o.rng.IntN(20); {
	case choice < 4:
		o.sign(order, order.Placed)
	case choice < 7:
		o.renew(order)
	case choice == 7 && order.Series != "":
		o.stop(order)
	case choice < 10:
		o.anchor()
	case choice == 10:
		o.reset()
	default:
		o.batch()
	}
}

// verdict is the invariant: an order has one outcome, none comes after its stop, and proofs agree with the log.
func (o *office) verdict() error {
	o.anchor()
	for _, order := range o.orders {
		outcome := chain.OrderOpen
		for _, e := range o.log {
			switch relation := order.Relate(&e.Payment, ledgertest.Address(1), 1, 0); {
			case relation == chain.Unrelated && (e.Kind() != chain.KindStop || e.OrderKey() != order.Key().Stop()):
			case e.Kind() == chain.KindStop && outcome != chain.OrderOpen:
			case outcome != chain.OrderOpen:
				return fmt.Errorf("an order that was %s entered again", outcome)
			default:
				outcome = e.Outcome(e.paid)
			}
		}
		if record := must.Get(o.view(o.final, o.finalTime, order.Key(), order.Placed).Find(order.Key(), order.Placed)); o.weakness == sound && record.Outcome != outcome {
			return fmt.Errorf("an order that is %s was proved %s", outcome, record.Outcome)
		}
		o.seen[outcome.String()]++
	}
	if slices.ContainsFunc(o.log, func(e entered) bool { return o.dropped[e.Payment] }) {
		return errors.New("a payment entered that was proved dropped")
	}
	if account, _, _ := o.final.Account(treasury); account.Sent() != uint64(len(o.log)) {
		return fmt.Errorf("the account counts %d of %d payments", account.Sent(), len(o.log))
	}
	return nil
}

func runOffice(t *testing.T, seed uint64, w weakness, seen map[string]int) error {
	o := newOffice(t, seed, w, seen)
	for range 200 {
		o.step()
	}
	return o.verdict()
}

const officeSeeds = 600

func TestNoOrderPaysTwiceOrPassesItsStop(t *testing.T) {
	seen, seeds := map[string]int{}, uint64(officeSeeds)
	if testing.Short() {
		seeds /= 10
	}
	for seed := range seeds {
		if err := runOffice(t, seed, sound, seen); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	for _, event := range []string{
		"renewed", "paid", "failed", "voided", "stopped", "open", Taken.String(), Stopped.String(), TooOld.String(),
		"already_paid", "cancelled", "replaced", "too_old", "expired",
	} {
		if seen[event] == 0 {
			t.Errorf("no run had %q", event)
		}
	}
}

func TestEveryWeakerRuleFails(t *testing.T) {
	for _, w := range []weakness{noFloor, earlySince, stopsForgotten, unanchoredProof, sinceFromClock, stopBeforeDate} {
		var seed uint64
		for seed < officeSeeds && runOffice(t, seed, w, map[string]int{}) == nil {
			seed++
		}
		if seed == officeSeeds {
			t.Errorf("no run fails if %s", w)
		}
	}
}
