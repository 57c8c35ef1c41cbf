package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/keys"
)

const (
	progressEvery = time.Second
	// timePerRow is added to the default timeout, so that a long file isn't cut short.
	timePerRow = 10 * time.Millisecond
	// csvBufferBytes spares a long sheet thousands of writes.
	csvBufferBytes = 256 << 10
)

// payrollFlags go with --file.
type payrollFlags struct {
	Name       string         `group:"Payroll" help:"The payroll's name, such as 2027-01 (default: the file's). Runs with one name pay each row once."`
	DryRun     bool           `group:"Payroll" help:"Show what would be paid, and send nothing."`
	Yes        bool           `group:"Payroll" short:"y" help:"Ask nothing, as without a terminal. A doubtful payroll is still refused."`
	Repeated   *client.Choice `group:"Payroll" enum:"pay,skip" placeholder:"pay|skip" help:"Pay rows that another payroll or order has too, or skip those that a file of this name has paid."`
	Besides    []string       `group:"Payroll" sep:"none" placeholder:"ID" help:"A single order, or its payment, that is like a row, but was for another debt. Repeat it for each."`
	Duplicates *client.Choice `group:"Payroll" enum:"pay,skip" placeholder:"pay|skip" help:"For rows that equal another, if only by having no reference."`
	Cancelled  *client.Choice `group:"Payroll" enum:"pay,skip" placeholder:"pay|skip" help:"For rows that were cancelled."`
	Corrected  bool           `group:"Payroll" help:"Go on, though rows that have paid are changed or gone. A changed row is paid in full."`
	HeldSince  *span          `group:"Payroll" placeholder:"DATE" help:"Take the key's nonce payments from before this day in UTC, or time, for other debts. --held skip needs it."`
	HeldUntil  *span          `group:"Payroll" placeholder:"DATE" help:"Take those from after this day in UTC, or time, for other debts too."`
	Accept     string         `group:"Payroll" placeholder:"TOKEN" help:"Accept the list of payments that --held skip has shown."`
	AsRead     bool           `group:"Payroll" help:"Accept a file that has two readings, as the preview reads it, or a new payee with no checksum. It works without --file too."`

	// answering is the preview that Cancelled answers, or the first if that is a flag.
	answering *client.Preview
	// shown is the one that Repeated and Held answer, if they are no flags.
	shown *client.Preview
}

// payrollTally sums up a payroll. Unpaid rows are proven so, and open ones are not known yet.
type payrollTally struct {
	Rows        int    `json:"rows"`
	Paid        int    `json:"paid"`
	PaidNow     int    `json:"paid_now"`
	PaidEarlier int    `json:"paid_earlier"`
	Final       int    `json:"final"`
	Unpaid      int    `json:"unpaid"`
	Cancelled   int    `json:"cancelled"`
	Unverified  int    `json:"unverified,omitempty"`
	Outcomes    string `json:"outcomes"`
}

func (c *walletPayCommand) payFile(ctx context.Context) error {
	file, err := readPayroll(c.File, c.Expiry)
	if err != nil {
		return printable(err)
	}
	c.Timeout = cmp.Or(c.Timeout, 3*time.Minute+time.Duration(len(file.orders))*timePerRow)
	// The timeout is for each step with the chain, and not for the person's answers.
	return c.useWallet(ctx, !c.DryRun, func(_ context.Context, nodes *client.Client, wallet *client.Wallet) error {
		if !c.AsRead {
			looking, cancel := c.step(ctx)
			defer cancel()
			if err := file.doubtUncheckablePayees(looking, nodes); err != nil {
				return err
			}
		}
		preview, err := c.review(ctx, wallet, file)
		if err != nil || c.DryRun {
			return err
		}
		return c.runPayroll(ctx, wallet, file, preview.Due+preview.Open > 0)
	})
}

func (c *walletPayCommand) stem() string { return strings.TrimSuffix(c.File, filepath.Ext(c.File)) }

func (c *walletPayCommand) payroll(file *payrollFile) client.Payroll {
	p := client.Payroll{Name: c.Name, Orders: file.orders, IfRepeated: given(c.Repeated), IfHeld: given(c.Held), IfCancelled: given(c.Cancelled)}
	p.Placed, p.Corrected, p.HeldSince, p.Besides = given(c.Placed).Time, c.Corrected, given(c.HeldSince).start, c.Besides
	p.HeldUntil, p.Accept, p.Answering, p.Shown = given(c.HeldUntil).end, c.Accept, c.answering, c.shown
	p.PayDuplicates = c.Duplicates != nil // those to skip have been left out
	if c.Name == "" {
		p.Name, p.Source = filepath.Base(c.stem()), c.stem()
	}
	return p
}

func (c *walletPayCommand) step(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, c.Timeout, fmt.Errorf("gave up at the --timeout of %s", c.Timeout))
}

func (c *walletPayCommand) runPayroll(ctx context.Context, wallet *client.Wallet, file *payrollFile, due bool) error {
	ctx, cancel := c.step(ctx)
	defer cancel()
	payroll, path := c.payroll(file), c.stem()+".outcomes.csv"
	// A folder that takes no file must stop the run before the book has any row as sent.
	probe, err := os.CreateTemp(filepath.Dir(path), ".outcomes")
	if err != nil {
		return fmt.Errorf("nothing was sent, since %s can't be written; copy the sheet to a folder that can: %w", path, err)
	}
	if err := errors.Join(probe.Close(), os.Remove(probe.Name())); err != nil {
		return err
	}
	save := func(outcomes []client.PayrollOutcome, running bool) error {
		return wholefile.Write(path, 0o644, func(w io.Writer) error { return writeOutcomes(w, payroll.Name, file, outcomes, running) })
	}
	payroll.Sending = func(outcomes []client.PayrollOutcome) error { return save(outcomes, true) }
	known, shown := 0, time.Now()
	payroll.Progress = func(int, client.PayrollOutcome) {
		known++
		if time.Since(shown) >= progressEvery {
			shown = time.Now()
			fmt.Fprintf(os.Stderr, "%s of %s rows have an outcome.\n", number(known), number(len(file.orders)))
		}
	}
	outcomes, err := wallet.PayMany(ctx, payroll, c.firmness())
	if outcomes == nil {
		return advisePayroll(err)
	}
	tally := tallyPayroll(outcomes, path)
	err = errors.Join(err, save(outcomes, false), c.printTally(tally))
	switch left := counted(tally.Rows-tally.Paid-tally.Cancelled, "row"); {
	case errors.Is(err, client.ErrOtherSheet):
		return fmt.Errorf("%w\nThis run has left %s. Find out which sheet is right, and run only that one again. Another payroll needs its own --name", err, left)
	case errors.Is(err, client.ErrNeedsArchive):
		return fmt.Errorf("%w\nFor %s, run the same command with an archive in --node. Don't pay them in another way", err, left)
	case err != nil || tally.Paid+tally.Cancelled < tally.Rows:
		return errors.Join(err, fmt.Errorf("%s not known to be paid; run the same command again, which pays nobody twice, or stop with: kestrel wallet cancel %s", left, shellFlag("--name", payroll.Name)))
	case tally.Cancelled > 0 && payroll.IfCancelled != client.Skip:
		return fmt.Errorf("%s cancelled while the payroll ran", counted(tally.Cancelled, "row"))
	case !due && tally.PaidNow == 0:
		fmt.Fprintln(os.Stderr, "This run paid nobody anew. A new payroll needs a new --name.")
	}
	return nil
}

func tallyPayroll(outcomes []client.PayrollOutcome, path string) payrollTally {
	t := payrollTally{Rows: len(outcomes), Outcomes: path}
	for _, o := range outcomes {
		switch status := o.Receipt.Status; {
		case o.State == client.Cancelled:
			t.Cancelled++
		case o.State == client.Unverified:
			t.Unverified++
		case status.Paid() && o.Earlier:
			t.PaidEarlier++
		case status.Paid():
			t.PaidNow++
		case status.Decided():
			t.Unpaid++
		}
		if o.State == client.Paid {
			t.Final++
		}
	}
	t.Paid = t.PaidNow + t.PaidEarlier
	return t
}

func (c *walletPayCommand) printTally(t payrollTally) error {
	if c.JSON {
		return printJSON(t)
	}
	rows := newTable()
	rows.add("rows", number(t.Rows))
	rows.add("paid now", number(t.PaidNow))
	rows.add("paid earlier", number(t.PaidEarlier))
	rows.add("paid, FINAL", number(t.Final))
	rows.add("paid (reversible)", number(t.Paid-t.Final))
	rows.add("not paid", number(t.Unpaid))
	rows.add("cancelled", number(t.Cancelled))
	if t.Unverified > 0 {
		rows.add("paid, on terms that no node shows", number(t.Unverified))
	}
	rows.add("open or not sent", number(t.Rows-t.Paid-t.Unpaid-t.Cancelled-t.Unverified))
	rows.add("outcomes", t.Outcomes)
	return rows.Flush()
}

// writeOutcomes calls every unpaid row open while the payroll is running, so that the file stays true if the run is killed.
func writeOutcomes(w io.Writer, name string, file *payrollFile, outcomes []client.PayrollOutcome, running bool) error {
	out := csv.NewWriter(bufio.NewWriterSize(w, csvBufferBytes))
	// The writer keeps its first error for Error.
	_ = out.Write([]string{"line", "to", "amount", "reference", "status", "reason", "nonce", "id", "payroll", "paid", "order"})
	for i, o := range outcomes {
		status, reason, nonce, id, paid := "not_sent", string(o.Receipt.Reason), "", "", ""
		order := file.orders[i]
		if o.Payment != nil {
			order.Reference = o.Payment.Reference // a skipped row may have been paid with another
			status, nonce, id = cmp.Or(string(o.Receipt.Status), "open"), decimal(o.Payment.Nonce), o.Receipt.ID.String()
		}
		switch {
		case o.Receipt.Status.Paid() && o.Earlier:
			paid = "earlier"
		case o.Receipt.Status.Paid():
			paid = "now"
		case o.State == client.Cancelled || o.State == client.Unverified:
			status, reason = string(o.State), ""
		case running:
			status, reason = "open", ""
		case o.State == client.Lapsed:
			status, reason = "not_sent", ""
		}
		_ = out.Write([]string{
			strconv.Itoa(file.lines[i]), keys.FormatAddress(order.To), decimal(order.Amount), decimal(order.Reference),
			status, reason, nonce, id, name, paid, o.Key,
		})
	}
	out.Flush()
	return out.Error()
}
