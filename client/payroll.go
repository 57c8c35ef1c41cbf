package client

import (
	"context"
	"errors"

	"harbor.example/kestrel/tx"
)

// PayPayroll pays each row once, and waits until all are final. It signs nothing if the payroll's Preview has an error.
// After a crash or an error, call it again with the same payroll, from anywhere. The outcome says which rows are known to have paid.
func (w *Wallet) PayPayroll(ctx context.Context, p Payroll) (PayrollOutcome, error) {
	s, err := w.sheetOf(&p)
	if err != nil {
		return PayrollOutcome{}, err
	} else if len(p.Rows) == 0 {
		return PayrollOutcome{}, errNoRows
	}
	e := w.errand(s.subject, s.steps)
	e.mayBegin = func(ctx context.Context, seen *sight) error {
		outcome, _ := s.judge(seen) // the errand has found no error in it
		preview, err := w.preview(ctx, &p, s, finding{outcome, seen})
		if err != nil {
			return err
		}
		return preview.Err()
	}
	if p.Progress != nil {
		e.progress = func(o Outcome) { p.Progress(s.outcomeOf(o)) }
	}
	outcome, err := e.carryOut(ctx)
	if errors.Is(err, ErrKeyReused) || errors.Is(err, ErrOld) {
		return PayrollOutcome{Name: s.id}, err
	} else if errors.Is(err, ErrCancelled) { // perhaps by its date, which leaves no record
		outcome.State = Cancelled
	}
	whole, untold := w.withCorrections(ctx, &p, s, outcome, false)
	return whole, errors.Join(err, untold)
}

// CancelPayroll ends the payroll with a name and all its corrections, whatever their rows, and frees what they have reserved.
// It waits until that is final, and nothing can correct the payroll afterwards.
// The outcome's State is Cancelled, or Paid if the cancel came too late. Give the rows too, to learn which of them have paid.
func (w *Wallet) CancelPayroll(ctx context.Context, p Payroll) (PayrollOutcome, error) {
	s, err := w.sheetOf(&p)
	if err != nil {
		return PayrollOutcome{}, err
	}
	outcome, err := w.cancel(ctx, s.name())
	if err != nil {
		return PayrollOutcome{Name: s.id, State: outcome.State}, err
	}
	return w.withCorrections(ctx, &p, s, outcome, true)
}

// Record returns a lasting order's. That of a payroll which is Open or Cancelled says which of its steps have paid.
func (o Outcome) Record() tx.Order { return o.record }
