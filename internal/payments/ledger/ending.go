package ledger

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// An ending holds the next entry of a replay to the result that it had.
type ending struct {
	// An entry may pay an opening fee again for an account from the index oldAccounts on.
	oldAccounts int
	had         chain.Result
	// charged is the fee that it had paid, if it is a transaction.
	charged uint64
	// forces lets an entry that had failed fail again though it is covered, and forced says that one has.
	forces, forced bool
	// lapses lets the entry have its ordinary result. Until its last call, it pays for no account that another is awaiting to open.
	lapses, last bool
	// awaiting has the accounts that waiting entries would pay, and the most that those would bring each.
	awaiting map[chain.Key]uint64
}

func (n *ending) awaits(account chain.Key) bool {
	_, awaits := n.awaiting[account]
	return awaits
}

// decide takes what would ordinarily come of an entry. It returns whether the entry pays, or why it waits.
func (n *ending) decide(p *chain.Payment, ifPaid chain.Result, covered bool) (pays bool, refusal string) {
	opensAnew := ifPaid > n.had && n.had != chain.Failed
	switch {
	case covered == (n.had != chain.Failed) && !opensAnew:
		return covered, ""
	case n.had == chain.Failed && n.forces:
		n.forced = true
		return false, ""
	case n.lapses && (n.last || !opensAnew || !n.awaits(p.To)):
		return covered, ""
	}
	return false, "it would not end as it did"
}

// opensAgain reports that an entry pays the opening fee that it had paid, though its payee now has an account. A deposit
// may have gone ahead of it, and the fee account may have spent that fee. No deposit opens an exit, or sends a payment.
func (e *Execution) opensAgain(p *chain.Payment) bool {
	n := e.ending
	return n.had == chain.PaidOpening && !n.lapses && e.mayOpenAgain(p.To)
}

func (e *Execution) mayOpenAgain(payee chain.Key) bool {
	account, _, _ := e.state.Account(payee)
	return account.Nonce == 0 && !payee.IsExit() && e.resolve(e.state.find(&payee), &payee) >= e.ending.oldAccounts
}

// feeAgain does for a transaction what decide and opensAgain do for a plain payment. It takes the ordinary fee.
func (j *judgement) feeAgain(fee uint64) (uint64, tx.Refusal) {
	n, mayOpen, awaited := j.ending, map[chain.Key]bool{}, false
	if fee == n.charged {
		return fee, ""
	}
	for i := range j.step.Transfers {
		if to := &j.step.Transfers[i].To; j.resolve(j.payees[i], to) == absent {
			awaited = awaited || n.awaits(*to)
		} else if j.mayOpenAgain(*to) {
			mayOpen[*to] = true
		}
	}
	switch each := j.rules.OpeningFee; {
	case fee > n.charged && (!n.lapses || (awaited && !n.last)):
		n.lapses = false // so that it waits, and is not left out
		return 0, tx.RefusedMaxFee
	case fee < n.charged && !n.lapses && each > 0 && (n.charged-fee)%each == 0 && (n.charged-fee)/each <= uint64(len(mayOpen)):
		return n.charged, ""
	}
	return fee, ""
}

// postedFee returns the fee of the transaction whose lead is at an index of a batch.
func postedFee(batch *chain.Batch, lead int) (fee uint64) {
	for i := lead + 1; i < batch.Len(); i++ {
		posting, ok := tx.ReadPosting(new(batch.Payment(i)))
		if !ok {
			break
		}
		fee += posting.Fee
	}
	return fee
}

// chargeBy sets the fees of a batch that has no entry yet.
func (e *Execution) chargeBy(fees chain.Fees) {
	e.rules, e.feeIndex = e.rules.WithFees(fees), e.state.find(&fees.Account)
}

// endReplay is End for a replay's batch.
func (e *Execution) endReplay(s *State, head *chain.Replay) *Change {
	e.SetNote(arrearsNote, s.Owed().with(head).note())
	change := e.End(e.at)
	change.replay = head
	if book := s.Book(); head.Fees != book.Rules().Fees() {
		change.bookBefore, change.book = book, book.Restate(head.Arrears.Last, head.Fees)
	}
	return change
}

// Replay returns what the change's batch says of its replay, or nil.
func (c *Change) Replay() *chain.Replay { return c.replay }

// executeReplay takes the batch's word for its arrears, its fees and the results that its entries had.
func (s *State) executeReplay(batch *chain.Batch) (*Change, error) {
	head, err := batch.Replay()
	if err != nil {
		return nil, err
	}
	if head.Arrears.IsCensus() {
		if batch.Len() > chain.ReplayEntries || len(batch.Attached) > 0 {
			return nil, errors.New("its census holds payments")
		}
		return s.takeCensus(head)
	}
	if s.find(&head.Fees.Account) == absent {
		return nil, errors.New("its fee account does not exist")
	}
	e := s.Begin(batch.Header.Time)
	e.paused, e.ending = false, &ending{forces: head.Forced, oldAccounts: s.oldAccounts(batch.Header.Time)}
	e.chargeBy(head.Fees)
	if err := e.check(s, batch, chain.ReplayEntries); err != nil {
		e.Abandon()
		return nil, err
	}
	return e.endReplay(s, head), nil
}
