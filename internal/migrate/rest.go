package migrate

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/tx"
)

// ErrNoPayroll keeps a slip in a name or a date from calling every row unpaid.
var ErrNoPayroll = errors.New("no earlier wallet has begun a payroll of that name and date")

// Rest returns the fate of each row of an old payroll's sheet, and the name under which to pay those that are owed.
// The key must have migrated, or an earlier wallet could still pay some.
func (m *Migration) Rest(ctx context.Context, name string, placed uint64, sheet []tx.Transfer) (fates []Fate, next string, _ error) {
	p, err := m.gatherNow(ctx)
	if err != nil {
		return nil, "", err
	}
	old := p.payroll(name, placed)
	for _, corrected := range slices.Backward(client.LineTo(name)) {
		if !old.hasBegun() {
			old = p.payroll(corrected, placed)
		}
	}
	if !old.hasBegun() {
		return nil, "", ErrNoPayroll
	} else if !p.closed {
		return nil, "", client.ErrMigrate
	} else if fates, err = old.fates(sheet); err != nil {
		return nil, "", err
	}
	// Transactions may have paid rows as a rest, or under the name itself if its book came late.
	w := m.Client.WalletAt(client.Access{Account: m.Payer})
	undated, err := w.Line(ctx, old.plain)
	if err == nil && len(undated) == 1 && undated[0].State == client.Unpaid {
		undated, err = w.Line(ctx, old.plain+client.RestSuffix)
	}
	own := undated
	if err == nil && placed != 0 {
		own, err = w.Line(ctx, fmt.Sprintf("%s%s-%s", old.plain, client.RestSuffix, time.Unix(int64(placed), 0).UTC().Format(time.RFC3339)))
	}
	if err == nil {
		err = m.markLine(ctx, fates, sheet, own, Paid)
	}
	if err == nil && placed != 0 { // its rows may have been those of this date, or of another
		err = m.markLine(ctx, fates, sheet, undated, Doubtful)
	}
	if err != nil {
		return nil, "", err
	}
	return fates, own[len(own)-1].Name, nil
}

// markLine gives a fate to the rows that a line has paid. A cancel anywhere in it covers all that is still owed.
func (m *Migration) markLine(ctx context.Context, fates []Fate, sheet []tx.Transfer, line []client.Part, fate Fate) error {
	for _, part := range line {
		if part.State == client.Open {
			return fmt.Errorf("the payroll %q may still pay some of these rows; finish it, or cancel it", part.Name)
		}
		paid, err := m.Client.PaidRows(ctx, part)
		if err != nil {
			return err
		} else if !mark(fates, sheet, paid, fate) && fate == Paid {
			return fmt.Errorf("%w: give the sheet with every row that %q has paid", client.ErrPayrollChanged, part.Name)
		}
	}
	if slices.ContainsFunc(line, func(part client.Part) bool { return part.State == client.Cancelled }) {
		for i := range fates {
			fates[i] = max(fates[i], Cancelled)
		}
	}
	return nil
}

// mark reports whether the sheet has a row of a lesser fate for each that is counted. Of equal rows it takes those that are owed first.
func mark(fates []Fate, sheet []tx.Transfer, paid map[tx.Transfer]int, fate Fate) bool {
	for lesser := Owed; lesser < fate; lesser++ {
		for i, row := range sheet {
			if fates[i] == lesser && paid[row] > 0 {
				fates[i], paid[row] = fate, paid[row]-1
			}
		}
	}
	maps.DeleteFunc(paid, func(_ tx.Transfer, left int) bool { return left == 0 })
	return len(paid) == 0
}
