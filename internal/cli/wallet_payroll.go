package cli

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/sheet"
	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/keys"
)

const (
	progressEvery = time.Second
	// timePerRow is added to the default timeout, so that a long file isn't cut short.
	timePerRow = 10 * time.Millisecond
)

// payrollTally sums up a payroll. Unpaid rows are proven so, and open ones are not known yet.
type payrollTally struct {
	Rows        int    `json:"rows"`
	Paid        int    `json:"paid"`
	PaidEarlier int    `json:"paid_earlier"`
	Final       int    `json:"final"`
	Unpaid      int    `json:"unpaid"`
	Outcomes    string `json:"outcomes"`
}

func (c *walletPayCommand) payFile(ctx context.Context) error {
	orders, lines, err := readPayroll(c.File, c.Expiry)
	if err != nil {
		return printable(err)
	}
	stem := strings.TrimSuffix(c.File, filepath.Ext(c.File))
	outcomesPath := stem + ".outcomes.csv"
	earlier, noOutcomes := os.ReadFile(outcomesPath)
	payroll := client.Payroll{
		Name: cmp.Or(c.Name, filepath.Base(stem)), Orders: orders, Repeats: c.Name != "", Resumes: c.Name == "" && noOutcomes == nil,
	}
	payroll.Signed = signedFor(payroll.Name, earlier)
	save := func(outcomes []client.PayrollOutcome, running bool) error {
		return wholefile.Write(outcomesPath, 0o644, func(w io.Writer) error { return writeOutcomes(w, payroll.Name, orders, lines, outcomes, running) })
	}
	// A run that is killed must leave its trace beside the file too, or one with another record would pay every row again.
	payroll.Sending = func(outcomes []client.PayrollOutcome) error { return save(outcomes, true) }
	known, shown := map[int]bool{}, time.Now()
	payroll.Progress = func(order int, _ client.PayrollOutcome) {
		if known[order] = true; time.Since(shown) >= progressEvery {
			shown = time.Now()
			fmt.Fprintf(os.Stderr, "%s of %s rows have an outcome.\n", number(len(known)), number(len(orders)))
		}
	}
	c.Timeout = cmp.Or(c.Timeout, 3*time.Minute+time.Duration(len(orders))*timePerRow)
	return c.useWallet(ctx, func(ctx context.Context, _ *client.Client, wallet *client.Wallet) error {
		fmt.Fprintf(os.Stderr, "Running the payroll %q, of %s rows.\n", payroll.Name, number(len(orders)))
		outcomes, err := wallet.PayMany(ctx, payroll, c.firmness(client.Final))
		if tally, begun := tallyPayroll(outcomes, outcomesPath); begun {
			err = errors.Join(err, save(outcomes, false), c.printTally(tally))
			if err != nil || tally.Paid < tally.Rows {
				return errors.Join(err, fmt.Errorf("%s rows are not known to be paid; run the same command again, which pays nobody twice", number(tally.Rows-tally.Paid)))
			}
		}
		return advisePayroll(err, outcomesPath)
	})
}

func advisePayroll(err error, outcomesPath string) error {
	const anew = "To pay every row as a new payroll, give it a new --name"
	switch {
	case errors.Is(err, client.ErrPayrollChanged):
		return fmt.Errorf("%w\nNothing was sent. Put that row back to go on. %s", err, anew)
	case errors.Is(err, client.ErrPayrollRepeated):
		return fmt.Errorf("%w\nNothing was sent. Give that one's --name to go on with it. %s", err, anew)
	case errors.Is(err, client.ErrPayrollUnknown):
		return fmt.Errorf("%w, though %s shows one\nNothing was sent. Give the key, chain, --record and --name of that run. %s", err, outcomesPath, anew)
	}
	return err
}

// tallyPayroll also reports whether any row has a payment.
func tallyPayroll(outcomes []client.PayrollOutcome, path string) (t payrollTally, begun bool) {
	t = payrollTally{Rows: len(outcomes), Outcomes: path}
	for _, o := range outcomes {
		status := o.Receipt.Status
		if begun = begun || o.Payment != nil; !status.Paid() {
			if status.Decided() {
				t.Unpaid++
			}
			continue
		}
		if t.Paid++; o.Earlier {
			t.PaidEarlier++
		}
		if status.Settled() {
			t.Final++
		}
	}
	return t, begun
}

func (c *walletPayCommand) printTally(t payrollTally) error {
	if c.JSON {
		return printJSON(t)
	}
	rows := newTable()
	rows.add("rows", number(t.Rows))
	rows.add("paid, FINAL", number(t.Final))
	rows.add("paid (reversible)", number(t.Paid-t.Final))
	rows.add("not paid", number(t.Unpaid))
	rows.add("open or not sent", number(t.Rows-t.Paid-t.Unpaid))
	rows.add("outcomes", t.Outcomes)
	if t.PaidEarlier > 0 {
		fmt.Fprintf(os.Stderr, "%s of the paid rows were sent by an earlier run, and not paid again. A new payroll needs a new --name.\n", number(t.PaidEarlier))
	}
	return rows.Flush()
}

// signedFor returns the payments that a file of outcomes shows for a payroll. It skips what it
// can't read, since the file is only a second witness, and people may have edited it.
func signedFor(name string, outcomes []byte) (ids []chain.Hash) {
	table, err := sheet.Open(outcomes, sheet.Column{Names: []string{"payroll"}}, sheet.Column{Names: []string{"id"}})
	if err != nil {
		return nil
	}
	for row, err := range table.Rows() {
		var id chain.Hash
		if err == nil && row.Cells[0] == strings.TrimSpace(name) && id.UnmarshalText([]byte(row.Cells[1])) == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// writeOutcomes calls every unpaid row open while the payroll is running, so that the file stays true if the run is killed.
func writeOutcomes(w io.Writer, name string, orders []client.Order, lines []int, outcomes []client.PayrollOutcome, running bool) error {
	out := csv.NewWriter(w)
	// The writer keeps its first error for Error.
	_ = out.Write([]string{"line", "to", "amount", "reference", "status", "reason", "nonce", "id", "payroll"})
	for i, o := range outcomes {
		status, nonce, id := "not_sent", "", ""
		if o.Payment != nil {
			status, nonce, id = cmp.Or(string(o.Receipt.Status), "open"), fmt.Sprint(o.Payment.Nonce), o.Receipt.ID.String()
		}
		if running && !o.Receipt.Status.Paid() {
			status, o.Receipt.Reason = "open", ""
		}
		order := &orders[i]
		_ = out.Write([]string{fmt.Sprint(lines[i]), keys.FormatAddress(order.To), fmt.Sprint(order.Amount), fmt.Sprint(order.Reference), status, string(o.Receipt.Reason), nonce, id, name})
	}
	out.Flush()
	return out.Error()
}
