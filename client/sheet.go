package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/text/unicode/norm"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// MaxPayroll is the most rows in one payroll.
const MaxPayroll = tx.MaxSteps * tx.MaxOperations

// A Payroll is one order with many rows. The ledger knows it by its name for ever, and pays each row once, however often it is run.
// Its first step reserves its whole total, so that no later row lacks money.
type Payroll struct {
	// Name is the payroll's ID, so one that recurs needs its month, as in "wages 2027-01".
	Name string
	// Placed is a part of its terms, like its rows. Another date or another row gives ErrKeyReused, but another sequence of rows does not.
	Placed time.Time
	Rows   []tx.Transfer
	// PayDuplicates pays each of several equal rows, which are otherwise refused.
	PayDuplicates bool
	// Progress, if set, is told when more of its rows are final, one call at a time.
	Progress func(PayrollOutcome)
}

// A PayrollOutcome says how far a payroll has come. All of it is final.
type PayrollOutcome struct {
	Name  string `json:"name"`
	State State  `json:"state"`
	// Paid says of each of the caller's rows whether it has paid. It is nil if the payroll has begun with other rows.
	Paid []bool `json:"paid,omitempty"`
	// Steps counts those that have paid, with up to 1,000 rows each. It is 0 if the payroll is Paid and the caller gave other rows.
	Steps int `json:"steps"`
	// Corrections names the payrolls that have corrected it, and have paid rows. Paid counts theirs too, but State and Steps don't.
	// It is set for a payroll that is Cancelled, and by a cancel.
	Corrections []string `json:"corrections,omitempty"`
	// Correcting says that a correction is open or may be on its way, so that a row which has not paid still may.
	Correcting bool `json:"correcting,omitempty"`
	// Earlier says that this call has signed nothing.
	Earlier bool `json:"earlier,omitempty"`

	order Outcome
}

// Order returns the payroll's outcome as that of any lasting order.
func (p PayrollOutcome) Order() Outcome { return p.order }

// A sheet is a payroll as the ledger knows it.
type sheet struct {
	*subject
	// stepOf has the step that pays each of the caller's rows.
	stepOf []uint8
	// duplicates are the rows that equal an earlier one.
	duplicates []int
}

func (w *Wallet) sheetOf(p *Payroll) (*sheet, error) {
	order, err := lasting(w.base, p.Name)
	if err != nil {
		return nil, err
	}
	if order.envelope.Placed, err = secondOf(p.Placed); err != nil {
		return nil, err
	}
	order.addSeries(p.Name, order.envelope.Placed)
	s := &sheet{subject: order, stepOf: make([]uint8, len(p.Rows))}
	if len(p.Rows) == 0 {
		return s, nil
	} else if len(p.Rows) > MaxPayroll {
		return nil, fmt.Errorf("a payroll may have %d rows, not %d", MaxPayroll, len(p.Rows))
	} else if row, err := checkPayees(p.Rows); err != nil {
		return nil, fmt.Errorf("row %d: %w", row, err)
	}
	sorted, places := tx.SortRows(p.Rows)
	for i, row := range places {
		s.stepOf[row] = uint8(i / tx.MaxOperations)
		if i > 0 && sorted[i] == sorted[i-1] {
			s.duplicates = append(s.duplicates, row)
		}
	}
	slices.Sort(s.duplicates)
	return s, s.setSteps(tx.PayrollSteps(sorted))
}

// addSeries has each look cover an earlier release's payroll of the order's name. One release took names byte for byte.
func (s *subject) addSeries(given string, placed uint64) {
	for _, name := range slices.Compact([]string{s.id, given, norm.NFD.String(s.id)}) {
		for _, date := range slices.Compact([]uint64{0, placed}) {
			s.series = append(s.series, chain.Order{Payer: s.envelope.Payer.Account, Series: name, Placed: date}.Key().Stop())
		}
	}
}

// name returns the payroll with no terms, so that whatever has begun under its name is found.
func (s *sheet) name() *subject { return &subject{id: s.id, envelope: s.envelope, series: s.series} }

func (s *sheet) outcomeOf(o Outcome) PayrollOutcome {
	p := PayrollOutcome{Name: s.id, State: o.State, Steps: o.record.Steps.Len(), Earlier: o.Earlier, order: o}
	if o.record.Terms != (tx.Terms{}) && o.record.Terms != s.terms {
		return p
	}
	if p.Paid = make([]bool, len(s.stepOf)); o.State == Paid {
		p.Steps = len(s.steps)
	}
	for row, step := range s.stepOf {
		p.Paid[row] = o.State == Paid || o.record.Steps.Has(int(step))
	}
	return p
}

var errNoRows = errors.New("the payroll has no rows")
