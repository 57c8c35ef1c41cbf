package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harbor.example/kestrel/tx"
)

// ErrDuplicates refuses a payroll that may list one debt twice. Payroll.PayDuplicates overrules it.
var ErrDuplicates = errors.New("the payroll has equal rows")

// A Preview says what PayPayroll would do.
type Preview struct {
	PayrollOutcome
	// Total is that of all rows, and Owed that of those which have not paid. A payroll that is Open has reserved it.
	Total, Owed uint64
	// Fees is the most that the unpaid steps can cost. They come from the Balance, and not from what is reserved. With a sponsor they are 0.
	Fees, Balance uint64
	// Unopened counts the unpaid rows' payees that have no account, on a chain that charges for opening one.
	Unopened int
	// Duplicates are the rows that equal an earlier one.
	Duplicates []int

	payDuplicates bool
}

// Needed is how much of the balance the payroll has yet to take.
func (p *Preview) Needed() uint64 {
	if p.State == Open {
		return p.Fees
	}
	return addCapped(p.Owed, p.Fees)
}

// Err returns the reason why PayPayroll would sign nothing, unless that is that all is paid.
func (p *Preview) Err() error {
	switch {
	case p.State == Paid:
		return nil
	case p.State == Cancelled:
		return fmt.Errorf("%w: %q", ErrCancelled, p.Name)
	case p.State == Unpaid && len(p.Duplicates) > 0 && !p.payDuplicates:
		return fmt.Errorf("%w: row %d is the first of %d that repeat an earlier one", ErrDuplicates, p.Duplicates[0], len(p.Duplicates))
	case p.Needed() > p.Balance:
		return fmt.Errorf("the payroll needs %d with its fees, and %w: that is %d", p.Needed(), ErrFunds, p.Balance)
	}
	return nil
}

// Preview signs nothing. It fails as PayPayroll would if the payroll's name has other terms.
func (w *Wallet) Preview(ctx context.Context, p Payroll) (*Preview, error) {
	s, err := w.sheetOf(&p)
	if err != nil {
		return nil, err
	} else if len(p.Rows) == 0 {
		return nil, errNoRows
	}
	found, err := w.client.show(ctx, s.subject)
	if err != nil {
		return nil, err
	}
	return w.preview(ctx, &p, s, found)
}

func (w *Wallet) preview(ctx context.Context, payroll *Payroll, s *sheet, found finding) (*Preview, error) {
	if found.State == Unpaid {
		if cancelled, err := w.isCancelledByDate(ctx, s, found.seen); err != nil {
			return nil, err
		} else if cancelled {
			found.State = Cancelled
		}
	}
	outcome, err := w.withCorrections(ctx, payroll, s, found.Outcome, false)
	if err != nil {
		return nil, err
	}
	p := &Preview{PayrollOutcome: outcome, Balance: found.seen.Account.Balance, Duplicates: s.duplicates, payDuplicates: payroll.PayDuplicates}
	var unpaid []tx.Transfer
	for i, row := range payroll.Rows {
		if p.Total += row.Amount; !p.Paid[i] {
			p.Owed, unpaid = p.Owed+row.Amount, append(unpaid, row)
		}
	}
	if p.State != Unpaid && p.State != Open {
		return p, nil
	}
	if p.Balance += found.seen.grant.Held(); w.Sponsor == nil {
		weight := len(unpaid) + (len(s.steps)-p.Steps)*(found.seen.signers(w.base.Payer).Weight()-1)
		if err := w.client.priceIn(ctx, p, unpaid, weight); err != nil {
			return p, err
		}
	}
	if p.Needed() <= p.Balance {
		return p, nil
	}
	// Money that has just come counts too. Money that has just gone may be in this very payroll's hold.
	account, err := w.client.Account(ctx, w.Address())
	p.Balance = max(p.Balance, account.Committed.Balance)
	return p, err
}

// isCancelledByDate looks for the cancel of an order with a payroll's name and date. Another device can't tell that it is a payroll's,
// and the ledger holds the payroll off only while it has that cancel's stamp.
func (w *Wallet) isCancelledByDate(ctx context.Context, s *sheet, seen *sight) (bool, error) {
	placed := s.envelope.Placed
	if placed == 0 || placed > seen.Second {
		return false, nil
	}
	dated, err := named(w.base, s.id, time.Unix(int64(placed), 0))
	if err != nil {
		return false, err
	}
	found, err := w.client.show(ctx, dated)
	if errors.Is(err, ErrOld) || errors.Is(err, ErrKeyReused) { // neither hides a cancel
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("can't tell whether the payroll was cancelled by its date: %w", err)
	}
	return found.State == Cancelled, nil
}
