package spread

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// A proposer is offered payments from offerLead before its batch is due, and then every offerGap.
	offerLead = 400 * time.Millisecond
	offerGap  = 10 * time.Millisecond
	// messageGap is the mean time between messages at the proposer, from all nodes together.
	// Each costs it a wake-up or more, just when it needs its cores for signatures.
	messageGap = 400 * time.Microsecond
	// offeredAtOnce keeps a message short, since a link can drop only those that it has not begun.
	offeredAtOnce = 256
)

// An Offerer sends this node's clients' payments to the coming proposers, while no owner has them.
// Each turn is offered all that still waits, so a payment that one batch misses needs no other care.
type Offerer struct {
	coming
	traffic *traffic
	tray    *Tray
	reach   *reach
	sentAt  chain.Time
	sending bool
}

// Next returns a job that makes the offers that are due, or nil.
func (o *Offerer) Next(round Round) SendJob {
	busy, newest, onlyOrders := o.traffic.isBusy(), o.newest(), !o.reach.mayOffer()
	if o.sending || newest == 0 {
		return nil
	}
	gap := o.traffic.proposerGap(round)
	if o.Turns.Interval() < offerLead {
		gap /= 4 // while blocks follow each other at once, a missed turn costs more than messages do
	}
	turns := slices.DeleteFunc(o.within(round, offerLead+gap), func(t *comingTurn) bool {
		t.withhold(withheld{forOwners: busy, nonces: onlyOrders})
		room, _ := o.roomIn(t)
		return t.mark >= newest || room <= 0 || o.isFetching(t.proposer, round.After)
	})
	if len(turns) == 0 || !o.Clock.Reached(o.sentAt.Add(gap)) {
		return nil
	}
	o.sending, o.sentAt = true, o.Clock.Now()
	cutAt := o.Turns.Present().Height
	rooms, spare := make([]int, len(turns)), make([]bool, len(turns))
	for i, t := range turns {
		rooms[i], spare[i] = o.roomIn(t)
	}
	return func() func() Outgoing {
		var out Outgoing
		var own []ledger.Lot
		marks, counts := make([]uint64, len(turns)), make([]int, len(turns))
		for i, t := range turns {
			var payments []chain.Payment
			offers := o.Pool.Offers
			if spare[i] {
				offers = o.Pool.FirstOffers
			}
			payments, marks[i] = offers(t.mark, pool.WayOf(busy), rooms[i])
			if onlyOrders {
				payments = slices.DeleteFunc(payments, func(p chain.Payment) bool { return !p.Kind().NamesOrder() })
			}
			counts[i] = t.count + min(chain.RoomOf(payments), rooms[i]) // a large transaction leaves the spare room
			switch {
			case len(payments) == 0:
			case t.proposer == o.Self:
				own = append(own, ledger.NewLot(o.ChainID, payments, nil))
			default:
				for some := range chain.ListPieces(appendPayments(nil, payments), offeredAtOnce) {
					out.ToEach = append(out.ToEach, Send{t.proposer, wire.About(wire.Offered{Payments: some, CutAt: cutAt})})
				}
			}
		}
		return func() Outgoing {
			o.sending = false
			for i, t := range turns {
				t.mark, t.count = marks[i], counts[i]
			}
			if len(own) > 0 {
				o.tray.keep(own, nil)
			}
			return out
		}
	}
}

// roomIn returns how many more payments a turn may be offered. Those that go through others cost each relay as much
// as their sender, at every turn until they pay. So beyond a few, only payments that have paid earn them room.
// A swamped node sends and is sent only a few, since offers to turns that fail would keep it swamped.
// A long chain may have used the room up, so some is spare for others' payments that come later.
func (o *Offerer) roomIn(t *comingTurn) (room int, spare bool) {
	most := o.mostOffered()
	if p := o.Peers.Get(t.proposer); p != nil && p.Indirect {
		most = min(most, o.leastRelayed()+o.Pool.Stats().LatelyPaid)
	}
	if t.proposer != o.Self && (o.Peers.Swamped(o.Self) || o.Peers.Swamped(t.proposer)) {
		most = wire.FewPayments
	}
	if t.count < most {
		return most - t.count, false
	}
	return most + most/8 - t.count, true
}

// isFetching reports that a proposer is far short of the batch that a fresh one would follow. It has no
// use for payments, and all that wait would be sent to it for each of its turns, ahead of what it is fetching.
func (o *Offerer) isFetching(proposer chain.Key, seq uint64) bool {
	p := o.Peers.Get(proposer)
	return p != nil && p.Status.Held+o.Peers.Slack() < seq
}

// newest returns the pool's mark of the last payment that may need offering, or 0.
func (o *Offerer) newest() uint64 {
	switch stats := o.Pool.Stats(); {
	case stats.Offered == 0 || (!o.reach.mayOffer() && stats.Orders == 0):
		return 0
	case o.traffic.isBusy():
		return stats.NewestStranded
	default:
		return stats.NewestOffer
	}
}

// Owes reports that the present turn has yet to be offered anything, although payments wait here.
func (o *Offerer) Owes() bool { return o.newest() > 0 && o.turn(o.Turns.Present()).mark == 0 }
