package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"harbor.example/kestrel/tx"
)

// A payroll's line is NAME, NAME/rest, NAME/rest/rest and so on. Two rules keep a row from paying once it has been taken out:
//
//   - A correction of X pays only under X/rest, and only if X has begun. No call chooses its name by what the ledger has.
//   - A cancel ends every name that has begun, and the first that has not. No correction can then follow.

// The reasons why Rest refuses.
var (
	ErrNoOrder        = errors.New("no row of a payroll with that name has paid")
	ErrPayrollChanged = errors.New("the sheet has lost or changed a row that has paid")
	// ErrCorrected means that another sheet has corrected the payroll. The error names the payroll to correct in its place.
	ErrCorrected = errors.New("the payroll has been corrected")
)

// RestSuffix makes the name of a payroll's correction.
const RestSuffix = "/rest"

// LineTo returns a payroll's name, after those of the payrolls that it corrects.
func LineTo(name string) []string {
	name = PlainID(name)
	if corrected, corrects := strings.CutSuffix(name, RestSuffix); corrects && corrected != "" && corrected == PlainID(corrected) {
		return append(LineTo(corrected), name)
	}
	return []string{name}
}

// A Part is what the ledger has under one name of a payroll's line.
type Part struct {
	Name string
	// State is Dropped if an earlier release's order has taken the name.
	State State

	order  *subject
	record tx.Order
}

// HasBegun reports whether some row has paid under the name.
func (p Part) HasBegun() bool { return hasBegun(p.record) }

func hasBegun(record tx.Order) bool { return record.State != tx.Old && record.Terms != tx.Terms{} }

// Line proves the parts of a line from one name on. The last is the first that is Unpaid, unless its name would be too long.
func (w *Wallet) Line(ctx context.Context, name string) ([]Part, error) {
	if _, err := lasting(w.base, name); err != nil {
		return nil, err
	}
	return w.walk(ctx, PlainID(name), false, false)
}

// walk is Line. If it ends the line, it cancels each part that is open, and an unused name that may be on its way.
func (w *Wallet) walk(ctx context.Context, name string, ends, mayBeSigned bool) (line []Part, _ error) {
	for ; len(name) <= maxIDBytes; name += RestSuffix {
		order, err := lasting(w.base, name)
		if err != nil {
			return line, err
		}
		view, err := w.client.Records(ctx, w.Address(), order.envelope.Key())
		if err != nil {
			return line, err
		}
		record, _ := view.Order(order.envelope.Key()) // Records has checked that it is covered
		// The last release signed a correction past a name that it found cancelled.
		wasPassed := mayBeSigned && record.State == tx.Cancelled && (len(line) == 0 || line[len(line)-1].HasBegun())
		if ends && (record.State == tx.Open || record.State == tx.Unknown && mayBeSigned) {
			ended, err := w.cancel(ctx, order)
			if err != nil {
				return line, fmt.Errorf("cancel the correction %q: %w", name, err)
			}
			record = ended.record
		}
		state := map[tx.State]State{tx.Unknown: Unpaid, tx.Open: Open, tx.Done: Paid, tx.Cancelled: Cancelled, tx.Old: Dropped}[record.State]
		if line, mayBeSigned = append(line, Part{name, state, order, record}), hasBegun(record) || wasPassed; state == Unpaid {
			break
		}
	}
	return line, nil
}

// withCorrections adds what has become of a cancelled payroll's rows under later names. It first ends those, if it is told to.
func (w *Wallet) withCorrections(ctx context.Context, p *Payroll, s *sheet, o Outcome, ends bool) (PayrollOutcome, error) {
	whole, last := s.outcomeOf(o), o.record
	if !ends && (o.State != Cancelled || !hasBegun(last)) {
		return whole, nil
	}
	later, err := w.walk(ctx, s.id+RestSuffix, ends, hasBegun(last))
	for _, part := range later {
		whole.Correcting = whole.Correcting || part.State == Open || part.State == Unpaid && hasBegun(last)
		if last = part.record; !part.HasBegun() {
			continue
		}
		if whole.Corrections = append(whole.Corrections, part.Name); err == nil && slices.Contains(whole.Paid, false) {
			var paid map[tx.Transfer]int
			paid, err = w.client.PaidRows(ctx, part)
			for i, row := range p.Rows {
				if !whole.Paid[i] && paid[row] > 0 {
					whole.Paid[i], paid[row] = true, paid[row]-1
				}
			}
		}
	}
	whole.Correcting = whole.Correcting || err != nil
	return whole, err
}

// Rest corrects the payroll NAME. It takes the whole sheet as it should have been, cancels what is left of NAME, and returns
// the rows that have not paid as the payroll NAME/rest, for the caller to pay. If there are none, it cancels that name too.
// It is safe to repeat. To correct a correction, give it the whole sheet again, and the name NAME/rest.
//
// It refuses a NAME under which no row has paid, since a slip in it would pay the whole sheet again. Cancel such a payroll, and choose a new name.
func (w *Wallet) Rest(ctx context.Context, p Payroll) (Payroll, error) {
	names := LineTo(p.Name)
	for i, name := range names {
		if err := w.checkCorrectable(ctx, Payroll{Name: name, Placed: p.Placed}, i == 0 || i == len(names)-1); err != nil {
			return Payroll{}, err
		}
	}
	corrected := names[len(names)-1]
	if err := checkID(corrected + RestSuffix); err != nil {
		return Payroll{}, err
	}
	for _, p.Name = range names {
		s, err := w.sheetOf(&p)
		if err != nil {
			return Payroll{}, err
		} else if p.Rows, err = w.endAndSubtract(ctx, s, p.Rows); err != nil {
			return Payroll{}, err
		}
	}
	p.Name += RestSuffix
	rest, err := w.sheetOf(&p)
	if err != nil {
		return Payroll{}, err
	}
	later, err := w.walk(ctx, p.Name, false, false)
	if err == nil && len(p.Rows) == 0 && len(later) == 1 { // another sheet may be on its way under that name
		later, err = w.walk(ctx, p.Name, true, true)
	}
	if err != nil {
		return Payroll{}, err
	}
	for i, part := range slices.Backward(later) {
		if part.HasBegun() && (i > 0 || part.record.Terms != rest.terms) {
			return Payroll{}, fmt.Errorf("%w by another sheet, which has paid rows as %q; to correct it again, give that name", ErrCorrected, part.Name)
		}
	}
	return p, nil
}

func (w *Wallet) checkCorrectable(ctx context.Context, p Payroll, mustHaveBegun bool) error {
	s, err := w.sheetOf(&p)
	if err != nil {
		return err
	}
	switch found, err := w.client.show(ctx, s.name()); {
	case err != nil:
		return err
	case found.seen.oldSeries || found.record.State == tx.Old:
		return fmt.Errorf("%w: %q", ErrOld, p.Name)
	case mustHaveBegun && !hasBegun(found.record):
		return fmt.Errorf("%w: %q", ErrNoOrder, p.Name)
	}
	return nil
}

// endAndSubtract cancels a payroll, and takes the rows that it has paid out of others.
func (w *Wallet) endAndSubtract(ctx context.Context, s *sheet, rows []tx.Transfer) ([]tx.Transfer, error) {
	ended, err := w.cancel(ctx, s.name())
	if err != nil {
		return nil, err
	}
	paid, err := w.client.paidRows(ctx, s.subject, ended.record)
	if err != nil {
		return nil, err
	}
	rest := slices.DeleteFunc(slices.Clone(rows), func(row tx.Transfer) bool { paid[row]--; return paid[row] >= 0 })
	for row, missing := range paid {
		if missing > 0 {
			return nil, fmt.Errorf("%w: %q has paid %d to %s, and can pay no more; put that row back", ErrPayrollChanged, s.id, row.Amount, row.To)
		}
	}
	return rest, nil
}
