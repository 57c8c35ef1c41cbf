package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/tx"
)

const (
	progressEvery = time.Second
	// timePerRow is added to the default timeout, so that a long file isn't cut short.
	timePerRow = 10 * time.Millisecond
)

// A choice answers a doubt about a payroll.
type choice string

const payThem, skipThem choice = "pay", "skip"

// payrollFlags go with --file.
type payrollFlags struct {
	Name   *string `group:"Payroll" help:"The payroll's name, such as wages-2027-01 (default: the file's). One name pays one sheet, once."`
	DryRun bool    `group:"Payroll" help:"Show what would be paid, and send nothing."`
	answerFlags
}

// answerFlags settle the doubts of every command that pays a sheet.
type answerFlags struct {
	Yes        bool     `group:"Payroll" short:"y" help:"Ask nothing, as without a terminal. A doubtful payroll is still refused."`
	Repeated   *choice  `group:"Payroll" enum:"pay,skip" placeholder:"pay|skip" help:"Pay rows that are like recent payments, or with no --name, accept that the file has been paid."`
	Besides    []string `group:"Payroll" sep:"none" placeholder:"ID" help:"Pay a row that is like the single order with this ID."`
	Duplicates *choice  `group:"Payroll" enum:"pay,skip" placeholder:"pay|skip" help:"For rows that equal another, if only by having no reference."`
}

// A payrollRun is one command's work on a sheet.
type payrollRun struct {
	payrollFlags
	*signerFlags
	path   string
	placed time.Time
	asRead bool

	*payer
	file  *payrollFile
	typed *bufio.Reader
	// corrected has the names that a correction has ended, from the payroll's first.
	corrected []string
}

// start reads the sheet, and settles the doubts that decide which rows it has.
func (r *payrollRun) start(ctx context.Context, then func(context.Context) error) (err error) {
	if r.Name != nil && client.PlainID(*r.Name) == "" {
		return errors.New("--name is empty")
	} else if r.file, err = readPayroll(r.path); err != nil {
		return printable(err)
	}
	r.Timeout, r.typed = cmp.Or(r.Timeout, 3*time.Minute+time.Duration(len(r.file.rows))*timePerRow), bufio.NewReader(os.Stdin)
	// The timeout is for each step with the chain, and not for the person's answers.
	return r.usePayer(ctx, !r.DryRun, func(_ context.Context, p *payer) error {
		if r.payer = p; given(r.Duplicates) == skipThem {
			r.file.leaveOut(r.file.duplicates(), "a duplicate")
		}
		if !r.asRead {
			looking, cancel := r.step(ctx)
			defer cancel()
			if err := r.file.doubtUncheckablePayees(looking, p.nodes); err != nil {
				return err
			}
		}
		return then(ctx)
	})
}

func (r *payrollRun) stem() string { return strings.TrimSuffix(r.path, filepath.Ext(r.path)) }

func (r *payrollRun) payroll() client.Payroll {
	return client.Payroll{Name: cmp.Or(given(r.Name), filepath.Base(r.stem())), Placed: r.placed, Rows: r.file.rows, PayDuplicates: true}
}

func (r *payrollRun) step(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, r.Timeout, fmt.Errorf("gave up at the --timeout of %s", r.Timeout))
}

func (r *payrollRun) pay(ctx context.Context) error {
	preview, err := r.review(ctx)
	if err != nil || r.DryRun {
		return err
	}
	ctx, cancel := r.step(ctx)
	defer cancel()
	payroll, outcome := r.payroll(), preview.PayrollOutcome
	n := &note{ID: outcome.Name, Placed: r.placed, Rows: marksOf(payroll.Rows)}
	if outcome.State != client.Unpaid && outcome.State != client.Open {
		return r.finish(n, preview.Paid, outcome, preview.Err())
	}
	if r.Unsigned != "" { // nothing can keep a report true while the proposal travels
		if _, err = r.PayPayroll(ctx, payroll); err != nil {
			return r.advise(err)
		}
	}
	// Every unpaid row is called open first, so that the report stays true if the run is killed.
	if err := r.saveReport(preview.Paid, outcome); err != nil {
		return fmt.Errorf("nothing was sent, since %s can't be written; copy the sheet to a folder that can: %w", r.reportPath(), err)
	}
	r.Sending = func(t *tx.Signed) {
		n.Terms = t.Envelope().Terms()
		_ = r.record.write(n) // the name is the ID, so the note is only a help
	}
	shown := time.Now()
	payroll.Progress = func(o client.PayrollOutcome) {
		if time.Since(shown) >= progressEvery {
			shown = time.Now()
			fmt.Fprintf(os.Stderr, "%s of %s rows are final.\n", number(tallyOf(preview.Paid, o).Paid), number(len(payroll.Rows)))
		}
	}
	if outcome, err = r.PayPayroll(ctx, payroll); outcome.Paid == nil {
		return r.advise(err)
	}
	for row, before := range preview.Paid {
		outcome.Paid[row] = outcome.Paid[row] || before
	}
	if outcome.State == client.Paid {
		r.record.dropSingles(r.Besides)
	}
	return r.finish(n, preview.Paid, outcome, err)
}

// finish reports an outcome, given the rows that had paid before this run.
func (r *payrollRun) finish(n *note, before []bool, outcome client.PayrollOutcome, failure error) error {
	tally := tallyOf(before, outcome)
	tally.Outcomes = r.reportPath()
	err := errors.Join(failure, r.saveReport(before, outcome), r.printTally(tally))
	if hasEnded(outcome.State) {
		n.Rows = marksOf(r.file.rowsThat(outcome.Paid, true))
		_ = r.record.close(n, tally.Paid > 0) // it is only a help
	}
	switch name := shellFlag("--name", outcome.Name) + r.who(); {
	case outcome.State == client.Cancelled:
		return errors.Join(err, r.adviseOnCancelled(outcome, tally, name))
	case outcome.State != client.Paid:
		return errors.Join(err, fmt.Errorf("%s not known to be paid; run the same command again, which pays nobody twice, or stop with: kestrel wallet cancel %s", counted(tally.Open, "row"), name))
	case tally.PaidNow == 0:
		fmt.Fprintln(os.Stderr, "This run paid nobody anew. A new payroll needs a new --name.")
	}
	return err
}

// adviseOnCancelled writes the rows that will never pay to a file, since a cancel bars every correction.
func (r *payrollRun) adviseOnCancelled(outcome client.PayrollOutcome, tally payrollTally, name string) error {
	words := correctedBy(outcome.Corrections)
	switch {
	case tally.Paid == tally.Rows:
		return fmt.Errorf("%s, and every row of this sheet has paid", words)
	case outcome.Correcting:
		return fmt.Errorf("%s. A correction may still pay %s; finish it with 'kestrel wallet rest', or stop it with: kestrel wallet cancel %s", words, counted(tally.Open, "row"), name)
	case tally.Paid == 0 && r.corrected == nil:
		return errors.New("no row has paid. To pay them after all, give the payroll a new --name")
	}
	unpaid := r.file.rowsThat(outcome.Paid, false)
	path, err := writeRest(r.stem(), unpaid)
	if err != nil {
		return err
	}
	return fmt.Errorf("%s. %s has the %s that did not pay; if they are owed after all, pay that file under a new --name", words, path, counted(len(unpaid), "row"))
}

func (f *payrollFile) rowsThat(paid []bool, have bool) (rows []tx.Transfer) {
	for i, row := range f.rows {
		if paid[i] == have {
			rows = append(rows, row)
		}
	}
	return rows
}

func correctedBy(corrections []string) string {
	if len(corrections) == 0 {
		return "the payroll has ended"
	}
	return fmt.Sprintf("the payroll was corrected as %q", corrections[len(corrections)-1])
}

// advise is for an error that has left the sheet unsent.
func (r *payrollRun) advise(err error) error {
	switch name := shellFlag("--name", r.payroll().Name) + r.who(); {
	case errors.Is(err, client.ErrKeyReused):
		return fmt.Errorf("%w\nThe name has been used for other rows, another --placed or a single order. If this is the next payroll, give it a new --name.\n"+
			"To correct the payroll, run: kestrel wallet rest %s --file FILE", err, name)
	case errors.Is(err, client.ErrNoOrder):
		return fmt.Errorf("%w\nCheck the name. To replace a correction that has paid nothing, name the payroll that it corrects.\n"+
			"If the payroll was sent, cancel it with 'kestrel wallet cancel --name', and pay the sheet under a new name", err)
	case errors.Is(err, client.ErrOld):
		return fmt.Errorf("%w\nAn earlier release has begun a payroll of that name. If this is the next payroll, give it a new --name.\n"+
			"To find its unpaid rows, run: kestrel wallet migrate --rest FILE %s%s", err, name, placedFlag(r.placed))
	}
	return err
}
