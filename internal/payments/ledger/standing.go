package ledger

import (
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// A Standing says whether a payment may enter the next batch, if that finds it Timely.
type Standing uint8

// Those from Taken on are Closed.
const (
	Ready Standing = iota
	NoSender
	// Waiting is for a nonce that is ahead, and for an order whose key needs a conversion first.
	Waiting
	// Taken means that the nonce is used, or that the order has entered since the payment's since.
	Taken
	// Stopped is for a row of a stopped series, and for a step that a cancel or other terms have beaten.
	Stopped
	// Converted is for a nonce payment of a converted key, and for an order that the conversion bars.
	Converted
	TooOld
	Malformed
	// NoPlain is for a plain payment from an account that only transactions may spend from.
	NoPlain
)

// Closed reports that the payment can enter no batch that descends from the state. It may have entered before.
func (s Standing) Closed() bool { return s >= Taken }

func (s Standing) String() string {
	return [...]string{
		Ready:     "it may enter",
		NoSender:  "its sender has no account",
		Waiting:   "it waits for its sender's earlier nonces, or for a conversion",
		Taken:     "its nonce or its order is used",
		Stopped:   "its series is stopped",
		Converted: "its key has converted to orders since it was signed",
		TooOld:    "it is dated before the oldest orders that the ledger remembers",
		Malformed: "it is malformed",
		NoPlain:   "its sender has made a lasting order or migrated, and pays only by transactions",
	}[s]
}

// recentOrders are those of a state, and of the batch that is being executed on it.
type recentOrders struct {
	table *OrderTable
	fresh *freshOrders
	known tableAnswers
}

// tableAnswers has what the table holds against each payment of a window.
type tableAnswers [window / 2]tableAnswer

type tableAnswer struct {
	// hash is the low half of that of the order's key, or zero.
	hash uint32
	// met has a bit for each kind of record that was found.
	met obstacle
}

type obstacle uint8

const (
	ownRecord obstacle = 1 << iota
	stopRecord
	conversionRecord
	stampRecord
)

// These are kept off the stack, which each of a crowd of waiting calls would grow for its one payment (journal/a-crowd-at-a-follower.md).
type (
	queryRoom struct {
		own   [window / 2]query
		stops [window]query
	}
	senderRoom struct {
		// The senders come first, and then the payees of transactions.
		addresses [window]chain.Key
		indexes   [window]int
		accounts  [window / 2]chain.Account
	}
)

var (
	queryRooms  = sync.Pool{New: func() any { return new(queryRoom) }}
	senderRooms = sync.Pool{New: func() any { return new(senderRoom) }}
)

// lookUp asks the table about a window of payments together. senders has their accounts in the state, and payment gives the indexes.
func (r *recentOrders) lookUp(senders []chain.Account, payment func(i int) (p *chain.Payment, sender int)) {
	if r.table == nil {
		return
	}
	room := queryRooms.Get().(*queryRoom)
	defer queryRooms.Put(room)
	orders, ends := room.own[:0], room.stops[:0]
	for i := range senders {
		p, sender := payment(i)
		if sender != absent && p.Attached != nil {
			orders, ends = r.table.tableQueries(orders, ends, i, tx.Of(p), uint32(sender), senders[i])
			continue
		}
		if sender == absent || !p.Kind().NamesOrder() || p.Since() <= r.table.Floor() {
			continue
		}
		key, since := p.OrderKey(), p.Since()
		orders = append(orders, newQuery(chain.PackKey(uint32(sender), key), since, i, ownRecord))
		r.known[i].hash = uint32(orders[len(orders)-1].hash)
		if key.InSeries() {
			ends = append(ends, newQuery(chain.PackKey(uint32(sender), key.Stop()), since, i, stopRecord))
		}
		if senders[i].UsedNonces() {
			ends = append(ends, newQuery(chain.PackKey(uint32(sender), chain.ConversionKey), since, i, conversionRecord))
		}
	}
	r.table.answer(orders, &r.known)
	r.table.answer(ends, &r.known)
}

// standing is the rule of who may enter, for the window's i-th payment, whose sender has the given account and index.
func (r *recentOrders) standing(i int, p *chain.Payment, sender chain.Account, index uint32) Standing {
	if p.Kind() == chain.KindNonce {
		return nonceStanding(p.Nonce, sender)
	}
	if p.CheckForm() != nil {
		return Malformed
	}
	key, since := p.OrderKey(), p.Since()
	if since <= r.table.Floor() {
		return TooOld
	}
	if next, converts := p.Converts(); converts {
		return min(nonceStanding(next, sender), Taken)
	}
	own, stop, conversion := chain.PackKey(index, key), chain.PackKey(index, key.Stop()), chain.PackKey(index, chain.ConversionKey)
	switch {
	case !sender.TakesOrders():
		return Waiting
	case r.known[i].met&ownRecord != 0 || r.fresh.has(own):
		return Taken
	case r.known[i].met&stopRecord != 0 || key.InSeries() && r.fresh.hasStop(stop):
		return Stopped
	case r.known[i].met&conversionRecord != 0 || r.fresh.bars(conversion, since):
		return Converted
	case sender.NoPlain():
		return NoPlain
	}
	return Ready
}

func nonceStanding(nonce uint64, sender chain.Account) Standing {
	switch {
	case nonce == sender.Nonce:
		return Ready
	case sender.Converted():
		return Converted
	case nonce < sender.Nonce:
		return Taken
	}
	return Waiting
}

// Standings returns those of n payments. Like Accounts it is safe for anyone, but an Apply may come midway.
func (s *State) Standings(n int, payment func(i int) *chain.Payment) []Standing {
	standings := make([]Standing, n)
	var payments [window / 2]*chain.Payment
	for from := 0; from < n; from += len(payments) {
		run := payments[:min(len(payments), n-from)]
		for i := range run {
			run[i] = payment(from + i)
		}
		s.readStandings(run, standings[from:])
	}
	return standings
}

// StandingsAtOnce is how many payments StandingsAt takes.
const StandingsAtOnce = window / 2

// StandingsAt is Standings with no Apply midway. It also returns the batch after which they were so.
func (s *State) StandingsAt(payments []chain.Payment) ([]Standing, chain.BatchRef) {
	var each [StandingsAtOnce]*chain.Payment
	for i := range payments {
		each[i] = &payments[i]
	}
	standings := make([]Standing, len(payments))
	return standings, s.readStandings(each[:len(payments)], standings)
}

func (s *State) readStandings(payments []*chain.Payment, into []Standing) (at chain.BatchRef) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.standIn != nil {
		return s.standIn.readStandings(payments, into)
	}
	room := senderRooms.Get().(*senderRoom)
	defer senderRooms.Put(room)
	addresses, indexes, accounts := room.addresses[:len(payments)], room.indexes[:], room.accounts[:]
	for i, p := range payments {
		addresses[i], indexes[i] = p.From, absent
		if p.Attached != nil {
			addresses, indexes[len(addresses)] = append(addresses, p.To), absent
		}
	}
	s.findRest(addresses, indexes[:len(addresses)])
	payees := indexes[len(payments):len(addresses)]
	orders := recentOrders{table: s.orders}
	s.accounts.gather(indexes[:len(payments)], accounts)
	orders.lookUp(accounts[:len(payments)], func(i int) (*chain.Payment, int) { return payments[i], indexes[i] })
	warmOrders(s.lasting, len(payments), func(i int) (*chain.Payment, int) { return payments[i], indexes[i] })
	var onlooker *Execution
	for i, p := range payments {
		into[i] = NoSender
		payee := absent
		if p.Attached != nil {
			payee, payees = payees[0], payees[1:]
		}
		if index := indexes[i]; index != absent && p.Attached != nil {
			if onlooker == nil {
				onlooker = s.onlooker()
			}
			j, refusal := onlooker.judge(p, index, payee, accounts[i], orders.known[i].met)
			into[i] = standingAfter(refusal)
			if into[i] == Taken && j.beaten() {
				into[i] = Stopped
			}
		} else if index != absent {
			into[i] = orders.standing(i, p, accounts[i], uint32(index))
		}
	}
	return s.at
}

// Orders returns the state's table. It is safe for anyone.
func (s *State) Orders() *OrderTable {
	table, _ := s.OrdersAt()
	return table
}

// OrdersAt also returns the batch that the table follows.
func (s *State) OrdersAt() (*OrderTable, chain.BatchRef) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.standIn != nil {
		return s.standIn.OrdersAt()
	}
	return s.orders, s.at
}
