package ledger

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
)

// MayMove says why a movement's entry can't be made on a ledger of some size, given the account that it changes.
// An honest anchor's always can, unless the ledger has no room for another account.
func MayMove(entry *chain.Payment, account chain.Account, exists bool, accounts int) error {
	switch kind := entry.Kind(); {
	case kind == chain.KindClaim && (!exists || account.Balance < entry.Amount):
		return fmt.Errorf("it claims %d from an exit that holds %d", entry.Amount, account.Balance)
	case kind == chain.KindDeposit && !exists && accounts >= mostOpened:
		return errors.New("the ledger has no room for the account that it opens")
	}
	return nil
}

// MayOpen refuses an opening that is not the sum of the balances. The anchor has it only on a quorum's word.
func MayOpen(opening, sum uint64) error {
	if opening != sum {
		return fmt.Errorf("it opens the escrow with %d, and the balances add up to %d", opening, sum)
	}
	return nil
}

// Moved returns the address of the account that a deposit or a claim changes.
func Moved(entry *chain.Payment) chain.Key {
	if entry.Kind() == chain.KindClaim {
		return entry.From
	}
	return entry.To
}

// Move works out a batch of movements, and leaves the state as it is. It takes the batch's word that the anchor's log has them.
func (s *State) Move(batch *chain.Batch) (*Change, error) {
	m := s.beginMoving(batch.Header.Time)
	for i := range batch.Len() {
		if result, err := m.enter(new(batch.Payment(i))); err != nil {
			return nil, fmt.Errorf("entry %d may not enter: %w", i, err)
		} else if result != batch.Result(i) {
			return nil, fmt.Errorf("entry %d claims the result %d, and has %d", i, batch.Result(i), result)
		}
	}
	change := &Change{opened: m.opened, bookBefore: s.Book(), book: new(m.book), lasting: m.records.end()}
	for _, index := range slices.Sorted(maps.Keys(m.gains)) {
		change.deltas = append(change.deltas, *m.gains[index])
	}
	return change, nil
}

// MovementsBody gives each of the log's next movements its result, for a fresh batch of a fork with their header's time. It ends before one that can't be made.
func (s *State) MovementsBody(logged *chain.Batch, fork chain.Fork) (body []byte) {
	m := s.beginMoving(logged.Header.Time)
	for i := range logged.Len() {
		entry := new(logged.Payment(i)).MadeOn(fork)
		result, err := m.enter(&entry)
		if err != nil {
			break
		}
		body = chain.AppendEntry(body, &entry, result)
	}
	return body
}

// moving is a state as a batch's movements so far would leave it.
type moving struct {
	*State
	second    uint64
	book      chain.RuleBook
	records   lastingRecords
	newcomers map[chain.Key]int
	opened    []chain.Key
	gains     map[int]*delta
}

func (s *State) beginMoving(at chain.Time) *moving {
	return &moving{State: s, second: at.Seconds(), book: *s.Book(), records: lastingRecords{trie: s.lasting, seq: s.at.Seq}, newcomers: map[chain.Key]int{}, gains: map[int]*delta{}}
}

func (m *moving) enter(entry *chain.Payment) (_ chain.Result, err error) {
	m.book.Supply, err = m.book.Supply.After(entry)
	if err != nil {
		return 0, err
	}
	switch entry.Kind() {
	case chain.KindOpening:
		return chain.Paid, MayOpen(entry.Amount, m.Sum())
	case chain.KindForced:
		return m.force(entry), nil
	}
	index, account := m.lookUp(Moved(entry))
	if err := MayMove(entry, account, index != absent, m.size()); err != nil {
		return 0, err
	}
	if entry.Kind() == chain.KindClaim {
		m.gain(index).balance -= entry.Amount
	} else {
		m.credit(entry.To, entry.Amount)
	}
	return chain.Paid, nil
}

func (m *moving) size() int { return m.Len() + len(m.opened) }

func (m *moving) lookUp(address chain.Key) (index int, account chain.Account) {
	index, isNewcomer := m.newcomers[address]
	if !isNewcomer {
		index = m.find(&address)
		account, _, _ = m.Account(address)
	}
	if gained := m.gains[index]; gained != nil {
		gained.addTo(&account)
	}
	return index, account
}

func (m *moving) gain(index int) *delta {
	if m.gains[index] == nil {
		m.gains[index] = &delta{index: uint32(index)}
	}
	return m.gains[index]
}

// credit opens the account if need be.
func (m *moving) credit(address chain.Key, amount uint64) {
	index, _ := m.lookUp(address)
	if index == absent {
		index = m.size()
		m.newcomers[address], m.opened = index, append(m.opened, address)
	}
	m.gain(index).balance += amount
}

// Supply returns that after a change which Move has made.
func (c *Change) Supply() chain.Supply { return c.book.Supply }

// Sum adds up all the balances and holds.
func (s *State) Sum() uint64 {
	var all atomic.Uint64
	cores.Split(s.Len(), func(from, to int) {
		var room [4 * window]chain.Account
		var sum uint64
		for from < to {
			accounts := s.accounts.run(room[:min(len(room), to-from)], from)
			for _, account := range accounts {
				sum += account.Balance
			}
			from += len(accounts)
		}
		all.Add(sum)
	})
	return all.Load() + s.held()
}

// ProveExit returns the proof of an address's exit under Root, but for its Batch, if anything was ever withdrawn to it.
func (s *State) ProveExit(to chain.Key) (*chain.ExitProof, bool) {
	account, exists := s.Prove(chain.ExitOf(to))
	return &chain.ExitProof{To: to, Account: account, Orders: s.orders.root(), Rules: s.Book().Amendments.Hash(), Supply: s.Book().Supply.Folded(s.lasting.Sum().Root())}, exists
}
