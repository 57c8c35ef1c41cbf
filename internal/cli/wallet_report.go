package cli

import (
	"bufio"
	"encoding/csv"
	"io"
	"maps"
	"slices"
	"strconv"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// csvBufferBytes spares a long sheet thousands of writes.
const csvBufferBytes = 256 << 10

// payrollTally sums up a payroll. All that has paid is final, and open rows may still pay.
type payrollTally struct {
	Payroll     string `json:"payroll"`
	Rows        int    `json:"rows"`
	Paid        int    `json:"paid"`
	PaidNow     int    `json:"paid_now"`
	PaidEarlier int    `json:"paid_earlier"`
	Final       int    `json:"final"`
	Cancelled   int    `json:"cancelled"`
	Open        int    `json:"open"`
	Outcomes    string `json:"outcomes"`
}

func tallyOf(before []bool, outcome client.PayrollOutcome) payrollTally {
	t := payrollTally{Payroll: outcome.Name, Rows: len(before)}
	for row := range outcome.Paid {
		switch status, when := statusOf(row, before, outcome); {
		case when == "earlier":
			t.PaidEarlier++
		case when == "now":
			t.PaidNow++
		case status == "cancelled":
			t.Cancelled++
		default:
			t.Open++
		}
	}
	t.Paid, t.Final = t.PaidNow+t.PaidEarlier, t.PaidNow+t.PaidEarlier
	return t
}

func statusOf(row int, before []bool, outcome client.PayrollOutcome) (status, paid string) {
	switch {
	case before[row] || (outcome.Paid[row] && outcome.Earlier):
		return "final", "earlier"
	case outcome.Paid[row]:
		return "final", "now"
	case outcome.State == client.Cancelled && !outcome.Correcting:
		return "cancelled", ""
	}
	return "open", ""
}

func (f *walletFlags) printTally(t payrollTally) error {
	if f.JSON {
		return printJSON(t)
	}
	rows := newTable()
	rows.add("rows", number(t.Rows))
	rows.add("paid now", number(t.PaidNow))
	rows.add("paid earlier", number(t.PaidEarlier))
	rows.add("paid, FINAL", number(t.Final))
	rows.add("cancelled", number(t.Cancelled))
	rows.add("open or not sent", number(t.Open))
	rows.add("outcomes", t.Outcomes)
	return rows.Flush()
}

func (r *payrollRun) reportPath() string { return r.stem() + ".outcomes.csv" }

func (r *payrollRun) saveReport(before []bool, outcome client.PayrollOutcome) error {
	first := client.LineTo(r.payroll().Name)[0]
	return wholefile.Write(r.reportPath(), 0o644, func(w io.Writer) error { return r.file.writeReport(w, first, before, outcome) })
}

// writeReport has every row of the sheet. Those that had paid before a correction stand under the payroll's first name.
func (f *payrollFile) writeReport(w io.Writer, first string, before []bool, outcome client.PayrollOutcome) error {
	out := csv.NewWriter(bufio.NewWriterSize(w, csvBufferBytes))
	// The writer keeps its first error for Error.
	_ = out.Write([]string{"line", "to", "amount", "reference", "status", "payroll", "paid"})
	for _, line := range slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(f.lines), maps.Keys(f.settled)))) {
		row, name, status, paid := f.settled[line], first, "final", "earlier"
		if i, isDue := slices.BinarySearch(f.lines, line); isDue {
			row, name = f.rows[i], outcome.Name
			status, paid = statusOf(i, before, outcome)
		}
		_ = out.Write([]string{strconv.Itoa(line), keys.FormatAddress(row.To), decimal(row.Amount), reference(row.Reference).String(), status, name, paid})
	}
	out.Flush()
	return out.Error()
}

// writeRest saves some of a sheet's rows beside it, as a sheet of their own.
func writeRest(stem string, rows []tx.Transfer) (path string, _ error) {
	lines := [][]string{{"to", "amount", "reference"}}
	for _, row := range rows {
		lines = append(lines, []string{keys.FormatAddress(row.To), decimal(row.Amount), reference(row.Reference).String()})
	}
	path = stem + ".rest.csv"
	return path, wholefile.Write(path, 0o644, func(w io.Writer) error { return csv.NewWriter(w).WriteAll(lines) })
}
