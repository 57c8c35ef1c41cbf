package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/tx"
)

type walletRestCommand struct {
	Name   string  `required:"" help:"The payroll to correct. Its other rows pay as NAME/rest, so give that name to correct them again."`
	File   string  `required:"" type:"path" placeholder:"CSV" help:"The whole sheet as it should have been, with the rows that have paid."`
	Placed *moment `placeholder:"TIME" help:"The payroll's date, if it has one."`
	AsRead bool    `help:"Accept a file that has two readings, or a new payee with no checksum."`
	answerFlags
	signerFlags
}

func (c *walletRestCommand) Run(ctx context.Context) error {
	flags := payrollFlags{Name: &c.Name, answerFlags: c.answerFlags}
	run := payrollRun{path: c.File, placed: given(c.Placed).Time, asRead: c.AsRead, payrollFlags: flags, signerFlags: &c.signerFlags}
	return run.start(ctx, run.payRest)
}

// payRest cancels before it compares the rows with other payments, since only then is it known which are left.
func (r *payrollRun) payRest(ctx context.Context) error {
	for d := r.sheetsDoubt(); d != nil; d = r.sheetsDoubt() {
		if err := r.settle(ctx, d); err != nil {
			return err
		}
	}
	name := client.PlainID(*r.Name)
	notes, err := r.record.unfinished()
	if err != nil {
		return err
	}
	for _, n := range notes {
		if line := client.LineTo(n.ID); slices.Contains(line[:len(line)-1], name+client.RestSuffix) {
			return fmt.Errorf("nothing was sent, since a later correction, %q, may still pay. To replace that, give %s", n.ID, shellFlag("--name", line[len(line)-2]))
		}
	}
	if err := r.confirm(ctx, fmt.Sprintf("Cancel what is left of %q, and find the rows of this sheet that have not paid?", name)); err != nil {
		return err
	}
	ending, cancel := r.step(ctx)
	defer cancel()
	rest, err := r.Rest(ending, r.payroll())
	if err != nil {
		return r.advise(err)
	}
	r.Name, r.corrected = &rest.Name, client.LineTo(name)
	r.file.keepOnly(rest.Rows)
	// What has ended is noted with only the rows that have paid, so that no later sheet is doubted for the others.
	_ = r.record.close(&note{ID: name, Rows: marksOf(slices.Collect(maps.Values(r.file.settled)))}, true) // it is only a help
	for _, n := range notes {
		if slices.Contains(r.corrected, n.ID) || (n.ID == rest.Name && len(rest.Rows) == 0) {
			err = errors.Join(err, r.record.close(n, false))
		}
	}
	if err != nil {
		return err
	} else if len(rest.Rows) == 0 {
		return r.reportNothingLeft()
	}
	fmt.Fprintf(os.Stderr, "%q has ended, and the sheet's other rows are the payroll %q.\n", name, rest.Name)
	return r.pay(ctx)
}

func (r *payrollRun) reportNothingLeft() error {
	if err := r.saveReport(nil, client.PayrollOutcome{}); err != nil {
		return err
	} else if r.JSON {
		return printJSON(payrollTally{Payroll: *r.Name, Outcomes: r.reportPath()})
	}
	_, err := fmt.Println("Every row of the sheet has paid, and nothing is left.")
	return err
}

// keepOnly takes all but some rows for settled. Of equal rows it keeps the last.
func (f *payrollFile) keepOnly(rows []tx.Transfer) {
	surplus := make(map[tx.Transfer]int, len(f.rows))
	for _, row := range f.rows {
		surplus[row]++
	}
	for _, row := range rows {
		surplus[row]--
	}
	var others []int
	f.settled = map[int]tx.Transfer{}
	for i, row := range f.rows {
		if surplus[row]--; surplus[row] >= 0 {
			others, f.settled[f.lines[i]] = append(others, i), row
		}
	}
	f.leaveOut(others, "it has paid")
}
