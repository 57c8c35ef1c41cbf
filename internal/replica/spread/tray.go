package spread

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/wire"
)

// checkAtOnce is enough offers for a check to be cheap, and few enough to leave to the last moment.
const checkAtOnce = 256

// A Tray holds the payments that were offered to this node for its turn as a proposer.
type Tray struct {
	inbox
	reach    *reach
	checked  []*offers
	checking bool
}

// offers are checked payments that came together.
type offers struct {
	lots    []ledger.Lot
	parcels []parcel
	count   int
	at      chain.Time
	// readIn is the last turn that took them, and turns how many have.
	readIn chain.Position
	turns  int
}

func newTray(cfg Config, forgers *forgers) *Tray {
	return &Tray{inbox: inbox{Config: cfg, forgers: forgers, limit: cfg.mostSpelled}}
}

// OnOffer takes a peer's payments, unchecked.
func (t *Tray) OnOffer(from chain.Key, offer wire.Offered) error {
	if t.reach.traffic.offersLate(from, offer.CutAt) {
		return nil
	}
	t.dropOld()
	return t.add(from, offer.Payments)
}

// dropOld lets go of what came for a turn that never was. Its nodes have offered it to others since.
func (t *Tray) dropOld() { t.dropBefore(t.Clock.Now().Add(-2 * pool.Patience)) }

func (t *Tray) dropBefore(old chain.Time) {
	t.dropWhere(func(p parcel) bool { return p.arrived < old })
	t.forget(func(o *offers) bool { return o.at < old })
}

func (t *Tray) forget(unwanted func(*offers) bool) {
	t.checked = slices.DeleteFunc(t.checked, func(o *offers) bool {
		if !unwanted(o) {
			return false
		}
		t.release(o.parcels)
		return true
	})
}

func (t *Tray) keep(lots []ledger.Lot, parcels []parcel) *offers {
	t.dropOld()
	o := &offers{lots: lots, parcels: parcels, at: t.Clock.Now()}
	for _, lot := range lots {
		o.count += lot.Room()
	}
	t.checked = append(t.checked, o)
	return o
}

// NextCheck returns a job that checks offers for this node's coming turn, or nil.
func (t *Tray) NextCheck() Job {
	at := t.Turns.Present()
	if t.checking || t.waiting < min(checkAtOnce, t.checkAtMost()/2) || (t.Turns.FirstUp(at.Height, at.Round) != t.Self && t.Turns.FirstUp(at.Height+1, 0) != t.Self) {
		return nil
	}
	t.checking = true
	parcels, wanted := t.take(t.checkAtMost()), t.wanted()
	return func() func() {
		lots, done := t.check(parcels, wanted)
		return func() {
			t.checking = false
			t.keep(lots, parcels)
			done()
		}
	}
}

// wanted returns what picks the offers that are worth a check, off the loop.
func (t *Tray) wanted() func(parcel, ledger.Lot) ledger.Lot {
	overflowedAt := t.reach.traffic.overflowedAt
	return func(p parcel, lot ledger.Lot) ledger.Lot {
		if p.arrived <= overflowedAt {
			lot = onlyCancels(lot)
		}
		return t.Pool.Unused(lot)
	}
}

// onlyCancels leaves out the offers that their nodes have since handed to the owners.
func onlyCancels(lot ledger.Lot) ledger.Lot {
	return lot.Only(func(i int) bool { return lot.Payments[i].IsVoid() || lot.Payments[i].Kind() == chain.KindStop })
}

// endTurn lets go of what a turn took. If this node has the next turn too, that one's offers may be among them.
func (t *Tray) endTurn(turn chain.Position) {
	again := t.Turns.FirstUp(turn.Height+1, 0) == t.Self
	t.forget(func(o *offers) bool {
		if o.readIn != turn {
			return false
		}
		o.turns++
		return !again || o.turns > 1
	})
}

// putBack makes what a turn has taken new to it again.
func (t *Tray) putBack(turn chain.Position) {
	for _, o := range t.checked {
		if o.readIn == turn {
			o.readIn = chain.Position{}
		}
	}
}

// unread counts the checked payments that a turn has not taken.
func (t *Tray) unread(turn chain.Position) (count int) {
	for _, o := range t.checked {
		if o.readIn != turn {
			count += o.count
		}
	}
	return count
}

// read returns a job that gives a turn the offers that are new to it, after it has checked up to more of the others.
func (t *Tray) read(turn chain.Position, more int) func() (lots []ledger.Lot, done func()) {
	briefed := t.reach.isBriefed()
	if !briefed {
		for _, o := range t.checked {
			o.lots = onlyOrders(o.lots) // the next turn is offered the rest again
		}
	} else if t.reach.traffic.inLargeCancel() {
		t.dropBefore(t.Clock.Now().Add(-pool.Patience)) // this node would not know if they have been cancelled since
	}
	var earlier []ledger.Lot
	for _, o := range t.checked {
		if o.readIn != turn {
			for i := 0; o.at <= t.reach.traffic.overflowedAt && i < len(o.lots); i++ {
				o.lots[i] = onlyCancels(o.lots[i])
			}
			earlier, o.readIn = append(earlier, o.lots...), turn
		}
	}
	parcels, unused := t.take(more), t.wanted()
	wanted := unused
	if !briefed {
		t.dropWhere(func(parcel) bool { return true })
		wanted = func(p parcel, lot ledger.Lot) ledger.Lot { return unused(p, onlyOrders([]ledger.Lot{lot})[0]) }
	}
	return func() ([]ledger.Lot, func()) {
		lots, done := t.check(parcels, wanted)
		return withoutReplaced(append(earlier, lots...)), func() {
			t.keep(lots, parcels).readIn = turn
			done()
		}
	}
}

// onlyOrders leaves what a node may propose before it has heard of all voids, since the ledger itself enforces an order's.
func onlyOrders(lots []ledger.Lot) (orders []ledger.Lot) {
	for _, lot := range lots {
		orders = append(orders, lot.Only(func(i int) bool { return lot.Payments[i].Kind().NamesOrder() }))
	}
	return orders
}

// withoutReplaced leaves one payment for each nonce: a void, or else the last. An offer that missed this node's
// turn before is still here, and would otherwise beat the rival that has replaced it at its node.
func withoutReplaced(lots []ledger.Lot) []ledger.Lot {
	winners, contested := map[pack.Slot]*chain.Payment{}, false
	for _, lot := range lots {
		for i := range lot.Payments {
			p := &lot.Payments[i]
			if p.Kind() != chain.KindNonce {
				continue
			}
			former := winners[slotOf(p)]
			contested = contested || (former != nil && *former != *p)
			if former == nil || !former.IsVoid() || p.IsVoid() {
				winners[slotOf(p)] = p
			}
		}
	}
	for at := 0; contested && at < len(lots); at++ {
		payments := lots[at].Payments
		lots[at] = lots[at].Only(func(i int) bool {
			return payments[i].Kind() != chain.KindNonce || payments[i] == *winners[slotOf(&payments[i])]
		})
	}
	return lots
}

// Len returns how many payments it holds.
func (t *Tray) Len() int { return t.held }
