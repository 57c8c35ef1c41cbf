package cli

import (
	"context"
	"errors"
	"fmt"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/tx"
)

type walletRestCommand struct {
	Name       string  `required:"" help:"The payroll's name."`
	File       string  `required:"" type:"path" placeholder:"CSV" help:"The whole sheet as it should have been, with the rows that have paid."`
	Placed     *moment `placeholder:"TIME" help:"The payroll's date, if it has one."`
	Yes        bool    `short:"y" help:"Ask nothing, as without a terminal."`
	AsRead     bool    `help:"Accept a file that has two readings, or a new payee with no checksum."`
	Duplicates *choice `enum:"pay,skip" placeholder:"pay|skip" help:"For rows that equal another, if only by having no reference."`
	signerFlags
}

func (c *walletRestCommand) Run(ctx context.Context) error {
	// The rows are those of the payroll itself, so they are not compared with the key's payments.
	flags := payrollFlags{Name: c.Name, Yes: c.Yes, Duplicates: c.Duplicates, Repeated: new(payThem)}
	run := payrollRun{path: c.File, placed: given(c.Placed).Time, asRead: c.AsRead, payrollFlags: flags, signerFlags: &c.signerFlags}
	return run.start(ctx, run.payRest)
}

func (r *payrollRun) payRest(ctx context.Context) error {
	for d := r.sheetsDoubt(); d != nil; d = r.sheetsDoubt() {
		if err := r.settle(ctx, d); err != nil {
			return err
		}
	}
	if err := r.confirm(ctx, fmt.Sprintf("Cancel what is left of %q, and find the rows of this sheet that have not paid?", r.Name)); err != nil {
		return err
	}
	ending, cancel := r.step(ctx)
	defer cancel()
	rest, err := r.Rest(ending, r.payroll())
	if errors.Is(err, client.ErrNoOrder) {
		return fmt.Errorf("%w\nCheck the name. If the payroll was sent, cancel it with 'kestrel wallet cancel --name', and pay the sheet under a new name", err)
	} else if err != nil {
		return r.advise(err)
	}
	r.Name = rest.Name
	r.file.keepOnly(rest.Rows, "it has paid")
	notes, err := r.record.unfinished()
	for _, n := range notes {
		if n.ID != rest.Name && r.continues(n.ID) {
			err = errors.Join(err, r.record.close(n, true))
		}
	}
	switch {
	case err != nil:
		return err
	case len(rest.Rows) == 0 && r.JSON:
		return printJSON(payrollTally{Payroll: rest.Name})
	case len(rest.Rows) == 0:
		_, err = fmt.Println("Every row of the sheet has paid, and nothing is left.")
		return err
	}
	return r.pay(ctx)
}

// keepOnly leaves out all but some rows. Of equal rows it keeps the last.
func (f *payrollFile) keepOnly(rows []tx.Transfer, why string) {
	surplus := make(map[tx.Transfer]int, len(f.rows))
	for _, row := range f.rows {
		surplus[row]++
	}
	for _, row := range rows {
		surplus[row]--
	}
	var others []int
	for i, row := range f.rows {
		if surplus[row]--; surplus[row] >= 0 {
			others = append(others, i)
		}
	}
	f.leaveOut(others, why)
}
