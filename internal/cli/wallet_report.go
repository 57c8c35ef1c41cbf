package cli

import (
	"bufio"
	"encoding/csv"
	"io"
	"strconv"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/keys"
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
	case outcome.State == client.Cancelled:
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
	return wholefile.Write(r.reportPath(), 0o644, func(w io.Writer) error { return r.file.writeReport(w, before, outcome) })
}

func (f *payrollFile) writeReport(w io.Writer, before []bool, outcome client.PayrollOutcome) error {
	out := csv.NewWriter(bufio.NewWriterSize(w, csvBufferBytes))
	// The writer keeps its first error for Error.
	_ = out.Write([]string{"line", "to", "amount", "reference", "status", "payroll", "paid"})
	for i, row := range f.rows {
		status, paid := statusOf(i, before, outcome)
		_ = out.Write([]string{strconv.Itoa(f.lines[i]), keys.FormatAddress(row.To), decimal(row.Amount), reference(row.Reference).String(), status, outcome.Name, paid})
	}
	out.Flush()
	return out.Error()
}
