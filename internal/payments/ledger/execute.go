package ledger

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// ExpirySkew lets in a payment with the longest expiry from a wallet whose clock is ahead.
	ExpirySkew = time.Minute
	// window is the number of addresses looked up together.
	window = 128
)

// Rules are what genesis fixes about payments.
type Rules struct {
	Fee        uint64
	FeeAccount chain.Key
}

// Timely reports whether a batch dated at may hold the payment.
func Timely(p *chain.Payment, at chain.Time) bool {
	return !p.ExpiredAt(at) && p.Expires-at.Seconds() <= uint64((chain.MaxExpiry+ExpirySkew)/time.Second)
}

// A Change is what one batch does to the accounts. It never changes once made.
type Change struct {
	indexes  []uint32
	accounts []chain.Account
	// before is what accounts replaces, so that the change can be undone.
	before []chain.Account
	opened []chain.Key
}

// Bytes returns about how much memory the change holds.
func (c *Change) Bytes() int { return 128 + 36*cap(c.indexes) + 32*cap(c.opened) }

// Execute checks that every payment in a batch may enter it and has the result
// that it claims. It leaves the state as it is.
func (s *State) Execute(batch *chain.Batch) (*Change, error) {
	run := s.begin(batch.Len())
	payments := make([]chain.Payment, 0, min(window/2, batch.Len()))
	for first := 0; first < batch.Len(); first += len(payments) {
		payments = payments[:min(cap(payments), batch.Len()-first)]
		for i := range payments {
			payments[i] = batch.Payment(first + i)
		}
		run.lookUp(payments)
		for i := range payments {
			paid, refusal := run.enter(&payments[i], i, batch.Header.Time)
			if refusal != "" {
				return nil, fmt.Errorf("payment %d may not enter: %s", first+i, refusal)
			}
			if paid != batch.Paid(first+i) {
				return nil, fmt.Errorf("payment %d claims paid=%t, but it is paid=%t", first+i, !paid, paid)
			}
		}
	}
	return run.change, nil
}

// Select returns the body of a batch dated at: the first limit candidates that
// may enter it, in order. It leaves the state as it is.
func (s *State) Select(candidates []chain.Payment, at chain.Time, limit int) (body []byte, change *Change) {
	limit = max(0, min(limit, len(candidates)))
	run := s.begin(limit)
	body = make([]byte, 0, limit*chain.EntrySize)
	for payments := range slices.Chunk(candidates, window/2) {
		run.lookUp(payments)
		for i := range payments {
			if len(body) == limit*chain.EntrySize {
				return body, run.change
			}
			if paid, refusal := run.enter(&payments[i], i, at); refusal == "" {
				body = chain.AppendEntry(body, &payments[i], paid)
			}
		}
	}
	return body, run.change
}

// An execution runs payments against a state, writing only to its change.
type execution struct {
	state    *State
	change   *Change
	touched  map[uint32]uint32 // an account's index to its position in the change
	opened   map[chain.Key]int
	feeIndex int
	// found holds the state's indexes for the present window: sender, payee, sender, …
	found [window]int
}

func (s *State) begin(payments int) *execution {
	most := min(2*payments+1, s.Len()+payments)
	return &execution{
		state: s, feeIndex: s.find(&s.rules.FeeAccount), touched: make(map[uint32]uint32, most), opened: map[chain.Key]int{},
		change: &Change{indexes: make([]uint32, 0, most), accounts: make([]chain.Account, 0, most), before: make([]chain.Account, 0, most)},
	}
}

// lookUp finds a window's accounts together, because their cache misses are most of the cost.
func (e *execution) lookUp(payments []chain.Payment) {
	var addresses [window]chain.Key
	for i := range payments {
		addresses[2*i], addresses[2*i+1] = payments[i].From, payments[i].To
	}
	e.state.findAll(addresses[:2*len(payments)], e.found[:2*len(payments)])
}

// findAll finds up to a window of addresses, and starts fetching their accounts.
func (s *State) findAll(addresses []chain.Key, indexes []int) {
	for i := range indexes {
		indexes[i] = absent
	}
	s.shared.findAll(addresses, indexes, 0, s.sharedLen)
	s.own.findAll(addresses, indexes, s.sharedLen, s.Len()-s.sharedLen)
	s.prefetchAccounts(indexes)
}

//go:noinline
func (s *State) prefetchAccounts(indexes []int) (unused uint64) {
	for _, index := range indexes {
		if index != absent {
			unused += s.accounts.at(index).Nonce
		}
	}
	return unused
}

// enter applies the window's i-th payment, or says why it may not enter.
func (e *execution) enter(p *chain.Payment, i int, at chain.Time) (paid bool, refusal string) {
	from, to := e.resolve(e.found[2*i], &p.From), e.resolve(e.found[2*i+1], &p.To)
	switch {
	case from == absent:
		return false, "its sender has no account"
	case !Timely(p, at):
		return false, "it has expired, or expires too far ahead"
	case e.nonce(from) != p.Nonce:
		return false, "its nonce is not the sender's next"
	}
	sender := e.touch(from)
	sender.Nonce++
	cost, overflow := bits.Add64(p.Amount, e.state.rules.Fee, 0)
	next := e.state.Len() + len(e.change.opened)
	if overflow != 0 || sender.Balance < cost || (to == absent && next == MaxAccounts) {
		return false, ""
	}
	sender.Balance -= cost
	if to == absent {
		to, e.opened[p.To] = next, next
		e.change.opened = append(e.change.opened, p.To)
	}
	// Money is only moved and the supply fits 64 bits, so no balance can overflow.
	e.touch(to).Balance += p.Amount
	e.touch(e.feeIndex).Balance += e.state.rules.Fee
	return true, ""
}

func (e *execution) resolve(found int, address *chain.Key) int {
	if found == absent {
		if index, ok := e.opened[*address]; ok {
			return index
		}
	}
	return found
}

func (e *execution) nonce(index int) uint64 {
	if position, ok := e.touched[uint32(index)]; ok {
		return e.change.accounts[position].Nonce
	}
	return e.state.accounts.at(index).Nonce
}

// touch returns the change's copy of an account. It is good until the next call.
func (e *execution) touch(index int) *chain.Account {
	c := e.change
	position, ok := e.touched[uint32(index)]
	if !ok {
		var account chain.Account
		if index < e.state.Len() {
			account = *e.state.accounts.at(index)
		}
		position = uint32(len(c.indexes))
		e.touched[uint32(index)] = position
		c.indexes, c.accounts = append(c.indexes, uint32(index)), append(c.accounts, account)
		c.before = append(c.before, account)
	}
	return &c.accounts[position]
}
