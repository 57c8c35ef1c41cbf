package ledger

import (
	"fmt"
	"math/bits"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
)

const (
	// ExpirySkew lets in a payment with the longest expiry from a wallet whose clock is ahead.
	ExpirySkew = time.Minute
	// window is the number of addresses looked up together.
	window = 128
)

// Timely reports whether a batch dated at may hold the payment.
func Timely(p *chain.Payment, at chain.Time) bool {
	return !p.ExpiredAt(at) && p.Expiry()-at.Seconds() <= uint64((chain.MaxExpiry+ExpirySkew)/time.Second) && !Early(p, at)
}

// Early reports that a payment names an order, and that its since lies after a batch dated at.
func Early(p *chain.Payment, at chain.Time) bool {
	return p.Kind().NamesOrder() && p.Since() > at.Seconds()
}

// Execute checks that every payment in a batch may enter it and has the result
// that it claims. It leaves the state as it is.
func (s *State) Execute(batch *chain.Batch) (*Change, error) {
	return s.ExecuteLocated(Located{Batch: batch})
}

// A Located batch has had its accounts looked up, which is half of executing it and can be done on another core.
type Located struct {
	Batch  *chain.Batch
	places []Places
	in     *directory
}

// Locate looks a batch's addresses up among those that a branch shares with its trunk. It is safe for anyone.
func (s *State) Locate(batch *chain.Batch) Located {
	l := Located{Batch: batch, places: make([]Places, batch.Len()), in: s.shared}
	var addresses [window]chain.Key
	for first := 0; first < batch.Len(); first += window / 2 {
		places := l.places[first:min(first+window/2, batch.Len())]
		for i := range places {
			entry := batch.Body[(first+i)*chain.EntrySize:]
			addresses[2*i], addresses[2*i+1] = chain.Key(entry), chain.Key(entry[len(chain.Key{}):])
		}
		l.in.place(addresses[:2*len(places)], places, MaxAccounts)
	}
	return l
}

// ExecuteLocated is Execute with the looking up done.
func (s *State) ExecuteLocated(l Located) (*Change, error) {
	if c, amends := l.Batch.LedgerChange(); amends {
		return s.Amend(l.Batch.Header.Time, c)
	}
	batch, e := l.Batch, s.Begin(l.Batch.Header.Time)
	e.placesSure = l.in == s.shared
	payments := make([]chain.Payment, 0, min(window/2, batch.Len()))
	var err error
	for first := 0; first < batch.Len() && err == nil; first += len(payments) {
		payments = payments[:min(cap(payments), batch.Len()-first)]
		for i := range payments {
			payments[i].Decode(batch.Body[(first+i)*chain.EntrySize:])
		}
		e.Run(s, payments, l.places[min(first, len(l.places)):], func(i int, result chain.Result, refusal string) bool {
			if refusal != "" {
				err = fmt.Errorf("payment %d may not enter: %s", first+i, refusal)
			} else if claimed := batch.Result(first + i); claimed != result {
				err = fmt.Errorf("payment %d claims the result %d, but it has %d", first+i, claimed, result)
			}
			return err == nil
		})
	}
	if err != nil {
		e.Abandon()
		return nil, err
	}
	return e.End(batch.Header.Time), nil
}

// An Execution runs one batch's payments as they come, and changes no state.
type Execution struct {
	// Ration, unless it is nil, keeps out the payments that are beyond it. It may change between calls of Run.
	Ration *Ration

	rules  chain.LedgerRules
	at     chain.Time
	own    *overlay
	orders recentOrders
	// size counts the accounts so far, and newcomers has the indexes of those opened.
	size      int
	newcomers map[chain.Key]int
	opened    []chain.Key
	feeIndex  int
	// fees is what the fee account has gained and own does not yet show.
	fees uint64
	// placesSure says that the places were found for these very payments, and so need no check.
	placesSure bool
	// found holds the state's indexes for the present window: sender, payee, sender, …
	found [window]int
	// senders holds their accounts in the state, or zero.
	senders [window / 2]chain.Account
}

// Begin starts a batch dated at, which follows the state.
func (s *State) Begin(at chain.Time) *Execution {
	rules := s.Book().Rules()
	return &Execution{
		rules: rules, at: at, own: newOverlay(s.Len()), orders: recentOrders{table: s.orders},
		size: s.Len(), newcomers: map[chain.Key]int{}, feeIndex: s.find(&rules.FeeAccount),
	}
}

// Run enters payments in order, and reports each one's result, or why it may not enter, until report
// returns false. s must be at the batch where the execution began. places may be nil.
func (e *Execution) Run(s *State, payments []chain.Payment, places []Places, report func(i int, result chain.Result, refusal string) bool) {
	for first := 0; first < len(payments); first += window / 2 {
		run := payments[first:min(first+window/2, len(payments))]
		e.lookUp(s, run, places[min(first, len(places)):])
		for i := range run {
			if result, refusal := e.enter(&run[i], i); !report(first+i, result, refusal) {
				return
			}
		}
	}
}

// End returns what the payments did, and uses the execution up. The batch is dated at,
// which may differ from the time that it began with if all that entered are Timely at both.
func (e *Execution) End(at chain.Time) *Change {
	e.creditFees()
	change := &Change{opened: e.opened}
	if e.orders.fresh == nil {
		change.deltas = e.own.drain()
		return change
	}
	before, second, size := e.orders.table, at.Seconds(), uint64(e.rules.OrderTable)
	open := before.openSpan(second, size)
	change.ordersBefore, change.copiedRecords = before, len(open.records)
	cores.Beside(len(e.orders.fresh.records) >= subtreeRecords, func() { change.deltas = e.own.drain() }, func() {
		change.orders = before.extend(open, e.orders.fresh.drain(second, open.Start), second, size)
	})
	return change
}

// Abandon uses the execution up, and frees its memory for the next one.
func (e *Execution) Abandon() {
	e.own.release()
	e.orders.fresh.release()
}

// lookUp finds a window's accounts together, because their cache misses are most of the cost.
func (e *Execution) lookUp(s *State, payments []chain.Payment, places []Places) {
	var addresses [window]chain.Key
	found := e.found[:2*len(payments)]
	for i := range payments {
		addresses[2*i], addresses[2*i+1] = payments[i].From, payments[i].To
		found[2*i], found[2*i+1] = absent, absent
		if i < len(places) {
			found[2*i], found[2*i+1] = places[i].below(s.sharedLen)
		}
	}
	if len(places) > 0 && !e.placesSure {
		s.shared.confirm(addresses[:len(found)], found)
	}
	s.findRest(addresses[:len(found)], found)
	var senders [window / 2]int
	for i := range payments {
		senders[i] = found[2*i]
	}
	s.accounts.gather(senders[:len(payments)], e.senders[:])
	e.prefetch(found)
	e.own.prefetch(found)
	e.orders.lookUp(e.senders[:len(payments)], func(i int) (*chain.Payment, int) { return &payments[i], found[2*i] })
}

//go:noinline
func (e *Execution) prefetch(found []int) (unused uint16) {
	for _, index := range found {
		if index != absent {
			unused += e.own.marks[index/chain.LeafAccounts].accounts
		}
	}
	return unused
}

// enter applies the window's i-th payment, or says why it may not enter.
func (e *Execution) enter(p *chain.Payment, i int) (result chain.Result, refusal string) {
	from, to := e.resolve(e.found[2*i], &p.From), e.resolve(e.found[2*i+1], &p.To)
	if from == absent {
		return chain.Failed, NoSender.String()
	}
	if !Timely(p, e.at) {
		return chain.Failed, "it has expired, or is dated too far ahead"
	}
	account := e.account(e.senders[i], from)
	if standing := e.orders.standing(i, p, account, uint32(from)); standing != Ready {
		return chain.Failed, standing.String()
	}
	result, fee := chain.Paid, e.rules.Fee
	if to == absent && e.rules.OpeningFee > 0 {
		result, fee = chain.PaidOpening, e.rules.Charge(chain.PaidOpening)
	}
	cost, overflow := bits.Add64(p.Amount, fee, 0)
	pays := overflow == 0 && account.Balance >= cost && (to != absent || e.size < mostOpened)
	if !e.Ration.Admits(pays, to == absent) {
		return chain.Failed, "it is beyond its source's ration"
	}
	sender := e.own.touch(uint32(from))
	sender.nonce++
	if p.Kind() != chain.KindNonce {
		sender.nonce += uint32(conversionFlags(account) >> flagShift)
		e.record(uint32(from), p, pays)
	}
	if !pays {
		return chain.Failed, ""
	}
	sender.balance -= cost
	if to == absent {
		to = e.open(&p.To)
	}
	// Money is only moved and the supply fits 64 bits, so no balance can overflow.
	e.own.touch(uint32(to)).balance += p.Amount
	e.fees += fee
	return result, ""
}

// conversionFlags returns what an account's nonce gains, besides one, by a payment that names an order.
func conversionFlags(account chain.Account) uint64 {
	switch {
	case account.Converted():
		return 0
	case account.UsedNonces():
		return chain.ConvertedFlag | chain.UsedNoncesFlag
	}
	return chain.ConvertedFlag
}

func (e *Execution) record(sender uint32, p *chain.Payment, paid bool) {
	if e.orders.fresh == nil {
		e.orders.fresh = freshPool.Get().(*freshOrders)
	}
	e.orders.fresh.add(sender, p, paid)
}

func (e *Execution) resolve(found int, address *chain.Key) int {
	if found == absent {
		if index, ok := e.newcomers[*address]; ok {
			return index
		}
	}
	return found
}

// account returns one of the state's accounts as the payments so far have left it.
func (e *Execution) account(account chain.Account, index int) chain.Account {
	if index == e.feeIndex {
		e.creditFees()
	}
	e.own.addTo(&account, uint32(index))
	return account
}

func (e *Execution) creditFees() {
	if e.fees > 0 {
		e.own.touch(uint32(e.feeIndex)).balance += e.fees
		e.fees = 0
	}
}

func (e *Execution) open(address *chain.Key) (index int) {
	index, e.size = e.size, e.size+1
	e.newcomers[*address], e.opened = index, append(e.opened, *address)
	e.own.cover(e.size)
	return index
}
