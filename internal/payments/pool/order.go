package pool

import (
	"cmp"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// reservedRation is how many more unpaid payments a batch takes by merit, once its ration has gone by order of arrival.
const reservedRation = 192

// An order lines payments up for one batch. Of rivals for a nonce, the first added wins.
type order struct {
	pool   *Pool
	now    chain.Time
	limit  int
	picked []candidate
	flow   flow
	// senders has each known sender's place after the picked payments.
	senders map[chain.Key]progress
	// early holds payments that wait for an earlier nonce, or for a ration.
	early map[place]candidate
	// held lists the senders whose next payment waits for a ration.
	held []heldSender
	// unpaid counts the picks that may fail, and the two rations are what is left to give by merit.
	unpaid, unpaidRation, openingRation int
}

type progress struct {
	next, spent uint64
	held        bool
}

type place struct {
	from  chain.Key
	nonce uint64
}

type candidate struct {
	*chain.Payment
	// exempt says that it had a receipt before a reset, and so is never rationed.
	exempt bool
	// index is its place in run, if it comes from one.
	index int32
	run   *Run
}

type heldSender struct {
	key     chain.Key
	balance uint64
	// blocking is 1 if a payment that can pay waits right behind the held one.
	blocking int
}

func (p *Pool) newOrder(now chain.Time, limit, size int) *order {
	size = max(0, min(size, limit))
	return &order{
		pool: p, now: now, limit: limit, picked: make([]candidate, 0, size),
		senders: make(map[chain.Key]progress, size), early: map[place]candidate{},
		unpaidRation: reservedRation, openingRation: p.openings.allowed(),
	}
}

func (o *order) full() bool { return len(o.picked) >= o.limit }

func (o *order) add(c candidate, account chain.Account) {
	if o.full() || !ledger.Timely(c.Payment, o.now) {
		return
	}
	from, seen := o.senders[c.From]
	if !seen {
		if from.next = account.Nonce; from.next == ledger.NoAccount {
			return
		}
	}
	if c.Nonce == from.next {
		o.pickRun(c, &from, account.Balance, false)
	} else if at := (place{c.From, c.Nonce}); c.Nonce > from.next && o.early[at].Payment == nil {
		o.early[at] = c
	}
	o.senders[c.From] = from
}

// pickRun picks a sender's next payment and those that waited for it, up to one that must wait for a ration.
func (o *order) pickRun(c candidate, from *progress, balance uint64, byMerit bool) {
	for ; c.Payment != nil && !o.full(); c, byMerit = o.early[place{c.From, from.next}], false {
		spent := from.spent
		covered := charge(&spent, balance, c.Payment, o.pool.fee)
		if !c.exempt && !o.admits(c.Payment, covered, byMerit) {
			if !from.held {
				from.held, o.early[place{c.From, c.Nonce}] = true, c
				o.held = append(o.held, heldSender{key: c.From, balance: balance})
			}
			return
		}
		o.flow.follow(&spent, balance, c.Payment, covered)
		o.picked = append(o.picked, c)
		*from = progress{next: from.next + 1, spent: spent}
	}
}

// admits spends a ration on a payment that needs one. One that is not covered may still open an account, so it needs both.
func (o *order) admits(payment *chain.Payment, covered, byMerit bool) bool {
	opens := o.pool.opensScarce(payment)
	if opens && (!byMerit || o.openingRation == 0) {
		return false
	}
	switch {
	case covered:
	case o.unpaid < ration(len(o.picked)-o.unpaid):
		o.unpaid++
	case byMerit && o.unpaidRation > 0:
		o.unpaid++
		o.unpaidRation--
	default:
		return false
	}
	if opens {
		o.openingRation--
	}
	return true
}

// addHeld gives the rations that are left to the held senders in turn: first to those whose
// payment holds up one that can pay, and then to the richest, since empty accounts cost nothing.
func (o *order) addHeld() {
	for len(o.held) > 0 && !o.full() {
		round := o.held
		o.held = nil
		for i := range round {
			h := &round[i]
			from := o.senders[h.key]
			if behind := o.early[place{h.key, from.next + 1}]; behind.Payment != nil && charge(&from.spent, h.balance, behind.Payment, o.pool.fee) {
				h.blocking = 1
			}
		}
		slices.SortStableFunc(round, func(a, b heldSender) int {
			return cmp.Or(b.blocking-a.blocking, cmp.Compare(b.balance, a.balance))
		})
		for _, h := range round {
			if from := o.senders[h.key]; from.held {
				o.pickRun(o.early[place{h.key, from.next}], &from, h.balance, true)
				o.senders[h.key] = from
			}
		}
	}
}
