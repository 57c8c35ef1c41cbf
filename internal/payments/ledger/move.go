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
	m := moving{State: s, book: *s.Book(), newcomers: map[chain.Key]int{}, gains: map[int]uint64{}}
	for i := range batch.Len() {
		if batch.Result(i) != chain.Paid {
			return nil, fmt.Errorf("entry %d claims the result %d, and a movement always pays", i, batch.Result(i))
		}
		if err := m.enter(new(batch.Payment(i))); err != nil {
			return nil, fmt.Errorf("entry %d may not enter: %w", i, err)
		}
	}
	change := &Change{opened: m.opened, bookBefore: s.Book(), book: new(m.book)}
	for _, index := range slices.Sorted(maps.Keys(m.gains)) {
		change.deltas = append(change.deltas, delta{index: uint32(index), balance: m.gains[index]})
	}
	return change, nil
}

// moving is a state as a batch's movements so far would leave it.
type moving struct {
	*State
	book      chain.RuleBook
	newcomers map[chain.Key]int
	opened    []chain.Key
	// gains wrap, as a delta's balance does.
	gains map[int]uint64
}

func (m *moving) enter(entry *chain.Payment) (err error) {
	m.book.Supply, err = m.book.Supply.After(entry)
	if err != nil {
		return err
	} else if entry.Kind() == chain.KindOpening {
		return MayOpen(entry.Amount, m.Sum())
	}
	address, size := Moved(entry), m.Len()+len(m.opened)
	index, isNewcomer := m.newcomers[address]
	if !isNewcomer {
		index = m.find(&address)
	}
	account, _, _ := m.Account(address)
	account.Balance += m.gains[index]
	if err := MayMove(entry, account, index != absent, size); err != nil {
		return err
	}
	if index == absent {
		index, m.newcomers[address], m.opened = size, size, append(m.opened, address)
	}
	if entry.Kind() == chain.KindClaim {
		m.gains[index] -= entry.Amount
	} else {
		m.gains[index] += entry.Amount
	}
	return nil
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
