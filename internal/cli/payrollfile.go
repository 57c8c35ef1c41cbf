package cli

import (
	"errors"
	"fmt"
	"math/big"
	"os"
	"regexp"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/base/sheet"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

const maxPayrollBytes = 64 << 20

var payrollColumns = []sheet.Column{
	{Names: []string{"to", "address", "payee", "recipient"}},
	{Names: []string{"amount"}, Amount: true},
	{Names: []string{"reference", "ref"}, Optional: true},
}

var likeReference = regexp.MustCompile(`(?i)(\b|[^p])reference|(\b|_)ref(s|no|id)?(\b|_)`)

// A payrollFile is a sheet of transfers.
type payrollFile struct {
	rows []tx.Transfer
	// lines has each row's line, skipped the lines with no row, and unclear what has two readings.
	lines            []int
	skipped, unclear []sheet.Note
	// unchecked has the first line of each payee that is written with no checksum.
	unchecked map[chain.Key]int
	// settled has, by their lines, the rows that had paid before a correction.
	settled map[int]tx.Transfer
}

// readPayroll returns a file's rows, or else all that is wrong with it.
func readPayroll(path string) (*payrollFile, error) {
	table, err := sheet.ReadFile(path, maxPayrollBytes, payrollColumns...)
	if err != nil {
		return nil, err
	}
	if isReport(table) {
		return nil, fmt.Errorf(`nothing was sent, since %s is the wallet's report of a payroll; to pay the rest, repeat the command that wrote it`, path)
	} else if len(table.Ignored) > 0 {
		fmt.Fprintf(os.Stderr, "Ignoring the columns %.40q.\n", table.Ignored)
	}
	f := &payrollFile{unchecked: map[chain.Key]int{}}
	var rows, totals []sheet.Row
	var failures []error
	for row, err := range table.Rows() {
		if row.IsTotal {
			totals = append(totals, row)
			continue
		}
		rows, f.lines, failures = append(rows, row), append(f.lines, row.Line), append(failures, err)
		if len(rows) > client.MaxPayroll {
			return nil, fmt.Errorf("%s has over %s rows; split it", path, number(client.MaxPayroll))
		}
	}
	f.rows = make([]tx.Transfer, len(rows))
	payees := f.parse(rows, failures)
	var problems sheet.Problems
	for i, err := range keys.CheckPayees(payees) {
		if err != nil && failures[i] == nil {
			failures[i] = fmt.Errorf("line %d: to: %.20q: %w", f.lines[i], payees[i], err)
		}
		problems.Add(failures[i])
	}
	if err := problems.Err(path); err != nil {
		return nil, fmt.Errorf("nothing was sent, since %w", err)
	} else if len(f.rows) == 0 {
		return nil, fmt.Errorf("%s has no rows below its header", path)
	}
	f.skipped = table.Skipped
	amounts, err := f.checkTotals(totals, table.AmountDoubts())
	if err != nil {
		return nil, fmt.Errorf("nothing was sent, since in %s %w", path, err)
	}
	f.unclear = slices.Concat(table.LayoutDoubts(), amounts, f.totals(rows), f.lostReferences(table), otherPayees(table))
	return f, nil
}

// checkTotals compares the totals that the sheet states with its rows, and returns the doubts about amounts that they leave.
func (f *payrollFile) checkTotals(totals []sheet.Row, doubts []sheet.Note) ([]sheet.Note, error) {
	sum := new(big.Int)
	for i := 0; i < len(f.rows) && totals != nil; i++ {
		sum.Add(sum, new(big.Int).SetUint64(f.rows[i].Amount))
	}
	for _, total := range totals {
		if stated, err := sheet.Number(total.Cells[1]); err != nil || !sum.IsUint64() || stated != sum.Uint64() {
			return nil, fmt.Errorf("line %d gives a total of %.40q, but the rows add up to %s", total.Line, total.Cells[1], sheet.Grouped(sum.String()))
		}
		f.skipped = append(f.skipped, sheet.Note{Line: total.Line, Text: "the total of the rows"})
		if !slices.ContainsFunc(doubts, func(doubt sheet.Note) bool { return doubt.Line == total.Line }) {
			doubts = nil
		}
	}
	return doubts, nil
}

// parse fills in the transfer or the failure of each row that has not failed yet, and returns the payees.
func (f *payrollFile) parse(rows []sheet.Row, failures []error) []chain.Key {
	payees, unchecked := make([]chain.Key, len(rows)), make([]bool, len(rows))
	cores.Split(len(rows), func(from, to int) {
		for i := from; i < to; i++ {
			if failures[i] != nil {
				continue
			} else if err := parseRow(rows[i].Cells, &f.rows[i]); err != nil {
				failures[i] = fmt.Errorf("line %d: %w", rows[i].Line, err)
			}
			payees[i] = f.rows[i].To
			unchecked[i] = !keys.HasChecksum(rows[i].Cells[0], payees[i])
		}
	})
	for i, payee := range slices.Backward(payees) {
		if unchecked[i] {
			f.unchecked[payee] = rows[i].Line
		}
	}
	return payees
}

// isReport knows the header of writeReport, and the longer one of earlier releases.
func isReport(table *sheet.Table) bool {
	return !slices.ContainsFunc([]string{"status", "payroll", "paid"}, func(name string) bool { return !slices.Contains(table.Ignored, name) })
}

// totals doubts each row that is labelled as a total, or that equals the sum of the others.
func (f *payrollFile) totals(rows []sheet.Row) (doubts []sheet.Note) {
	sum, least := uint64(0), f.rows[0].Amount
	for i := range f.rows {
		sum, least = sum+f.rows[i].Amount, min(least, f.rows[i].Amount)
	}
	for i, row := range rows {
		amount := f.rows[i].Amount
		// Two equal wages, or 100, 200 and 300, add up by chance.
		byChance := amount == 0 || len(rows) < 3 || (len(rows) == 3 && (amount == 2*least || amount == 3*least))
		if row.SaysTotal || (amount == sum-amount && (row.MentionsTotal || !byChance)) {
			doubts = append(doubts, sheet.Note{Line: row.Line, Text: "it is read as a row, but may be the total of other rows; if so, remove it"})
		}
	}
	return doubts
}

// lostReferences doubts a file whose references seem to be under another name. An exchange credits nobody without them.
func (f *payrollFile) lostReferences(table *sheet.Table) []sheet.Note {
	i := slices.IndexFunc(table.Ignored, likeReference.MatchString)
	if i < 0 || slices.ContainsFunc(f.rows, func(row tx.Transfer) bool { return row.Reference != tx.Reference{} }) {
		return nil
	}
	text := fmt.Sprintf(`the column %.40q is ignored, so no payment has a reference; to send them, name it "reference"`, table.Ignored[i])
	return []sheet.Note{{Line: table.HeaderLine, Text: text}}
}

// otherPayees doubts a heading that does not say whose addresses it has, if another column has some too.
func otherPayees(table *sheet.Table) []sheet.Note {
	if table.Name(0) != "address" || table.OtherAddresses == "" {
		return nil
	}
	text := fmt.Sprintf(`the column "address" is paid, but %.40q may hold the payees; name their column "to"`, table.OtherAddresses)
	return []sheet.Note{{Line: table.HeaderLine, Text: text}}
}

// duplicates returns the rows that equal another, if only by having no reference. It spares one of each debt, whatever the rows' sequence.
func (f *payrollFile) duplicates() (rows []int) {
	seen, referenced := make(map[tx.Transfer]bool, len(f.rows)), map[tx.Transfer]bool{}
	for _, row := range f.rows {
		if row.Reference != (tx.Reference{}) {
			referenced[tx.Transfer{To: row.To, Amount: row.Amount}] = true
		}
	}
	for i, row := range f.rows {
		if seen[row] || referenced[row] {
			rows = append(rows, i)
		}
		seen[row] = true
	}
	return rows
}

// leaveOut skips some rows, which are given in order.
func (f *payrollFile) leaveOut(rows []int, why string) {
	all, lines := f.rows, f.lines
	f.rows, f.lines = nil, nil
	for i, line := range lines {
		if _, left := slices.BinarySearch(rows, i); left {
			f.skipped = append(f.skipped, sheet.Note{Line: line, Text: why})
		} else {
			f.rows, f.lines = append(f.rows, all[i]), append(f.lines, line)
		}
	}
}

func parseRow(cells []string, row *tx.Transfer) (err error) {
	if cells[0] == "" {
		return errors.New("to: the cell is empty; give the row its payee, or remove it")
	}
	row.To, err = keys.ReadAddress(cells[0])
	if err != nil {
		return fmt.Errorf("to: %.20q: %w", cells[0], err)
	}
	row.Amount, err = sheet.Number(cells[1])
	if err != nil {
		return fmt.Errorf("amount: %w", err)
	}
	if cells[2] != "" {
		if err := (*reference)(&row.Reference).read(cells[2], sheet.Number); err != nil {
			return fmt.Errorf("reference: %w", err)
		}
	}
	return nil
}
