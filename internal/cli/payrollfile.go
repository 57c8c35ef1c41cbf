package cli

import (
	"fmt"
	"os"
	"time"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/sheet"
	"harbor.example/kestrel/keys"
)

const maxPayrollBytes = 64 << 20

var payrollColumns = []sheet.Column{
	{Names: []string{"to", "address", "payee", "recipient"}},
	{Names: []string{"amount"}, Amount: true},
	{Names: []string{"reference", "ref"}, Optional: true},
}

// readPayroll returns a file's orders and their lines, or else all that is wrong with it.
func readPayroll(path string, expiry time.Duration) (orders []client.Order, lines []int, err error) {
	table, err := sheet.ReadFile(path, maxPayrollBytes, payrollColumns...)
	if err != nil {
		return nil, nil, err
	}
	if len(table.Ignored) > 0 {
		fmt.Fprintf(os.Stderr, "Ignoring the columns %.40q.\n", table.Ignored)
	}
	var problems sheet.Problems
	for row, err := range table.Rows() {
		order := client.Order{Expiry: expiry}
		if err == nil {
			if err = parseOrder(row.Cells, &order); err != nil {
				err = fmt.Errorf("line %d: %w", row.Line, err)
			}
		}
		orders, lines = append(orders, order), append(lines, row.Line)
		problems.Add(err)
		if len(orders) > client.MaxPayroll {
			return nil, nil, fmt.Errorf("%s has over %s rows; split it", path, number(client.MaxPayroll))
		}
	}
	problems.AddDoubts(table)
	if err := problems.Err(path); err != nil {
		return nil, nil, fmt.Errorf("nothing was sent, since %w", err)
	} else if len(orders) == 0 {
		return nil, nil, fmt.Errorf("%s has no rows below its header", path)
	}
	return orders, lines, nil
}

func parseOrder(cells []string, order *client.Order) (err error) {
	if order.To, err = keys.ParseAddress(cells[0]); err != nil {
		return fmt.Errorf("to: %.20q: %w", cells[0], err)
	}
	if order.Amount, err = sheet.Number(cells[1]); err != nil {
		return fmt.Errorf("amount: %w", err)
	}
	if cells[2] != "" {
		if order.Reference, err = sheet.Number(cells[2]); err != nil {
			return fmt.Errorf("reference: %w", err)
		}
	}
	return nil
}
