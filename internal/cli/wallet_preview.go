package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/big"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"golang.org/x/term"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/sheet"
)

// linesShown is how many of a kind of line a preview names.
const linesShown = 5

var errUnclear = errors.New("the file could mean something else")

// A doubt is a way in which a payroll may be a mistake.
type doubt struct {
	err    error
	advice string
	// question is put at a terminal, and settle takes one of the answers. Some doubts have none.
	question string
	answers  []client.Choice
	settle   func(*walletPayCommand, *client.Preview, client.Choice)
}

var (
	payOrSkip = []client.Choice{client.PayAnyway, client.Skip}
	doubts    = []doubt{
		{
			err: client.ErrPayrollChanged,
			advice: "If this is the next payroll, give it a new --name. If it is the same one, put that row back to go on.\n" +
				"To correct it, add --corrected; if that row may yet pay, first run 'kestrel wallet cancel --name NAME', and add --cancelled pay too.\n" +
				"A changed row is then paid in full, on top of what it has got",
		},
		{
			client.ErrPayrollReused, "If this is the next payroll, give it a new --name. To pay only the rows that are not paid yet, add --repeated skip",
			"Skip the rows that were paid? If this is the next payroll, stop and give it a new --name.", []client.Choice{client.Skip},
			func(c *walletPayCommand, _ *client.Preview, answer client.Choice) { c.Repeated = &answer },
		},
		{
			client.ErrPayrollRepeated, "If all are owed again, add --repeated pay. If a payroll was for the same debts, give that one's --name, which pays only the rest.\n" +
				"If an order was, take its row out of the sheet",
			"Pay them again? If any was for the same debt, stop.", []client.Choice{client.PayAnyway},
			func(c *walletPayCommand, p *client.Preview, answer client.Choice) { c.Repeated, c.shown = &answer, p },
		},
		{
			client.ErrPaidByHand, "If that order was for the same debt, take its row out of the sheet. If not, add --besides with its ID",
			"Pay the rows as well? If any was for the same debt, stop.", []client.Choice{client.PayAnyway},
			func(c *walletPayCommand, p *client.Preview, _ client.Choice) {
				c.Besides = append(c.Besides, p.ByHand...)
			},
		},
		{
			err: client.ErrRowsClash,
			advice: "Take out one of those rows, and pay it as a single order. It must be one that no earlier run has sent.\n" +
				"If an earlier release has run this very sheet, it paid only one of them; 'kestrel wallet history' shows which",
		},
		{err: client.ErrPayrollStopped, advice: "Take the rows that are to stay cancelled out of the sheet, and add --cancelled pay"},
		{err: client.ErrUncompared, advice: "Run it again once that node answers. If it keeps no more history than the others, leave it out of --node"},
		{err: client.ErrStopping, advice: "Run that 'kestrel wallet cancel' again until it ends"},
		{err: client.ErrNeedsArchive, advice: adviseArchive},
		{
			err: client.ErrHeldPruned,
			advice: "Name the wallet's old book with --record, or an archive with --node. These nodes' history may begin in the middle of this payroll, and rows paid before that would pay again.\n" +
				"Only if you know that none was, give --held-since the time of this payroll's own first payment, and add --held skip.\n" +
				"Only if none of its rows has been paid at all, add --held pay. " + adviseWaive,
		},
		{
			client.ErrSkipUnaccepted, "If each payment that is listed above was for its line, add --accept with that token.\n" +
				"If some were for other debts, such as a later month's, leave them out with --held-since and --held-until",
			"Was each listed payment for its line? If any was for another debt, stop.", []client.Choice{client.Skip},
			func(c *walletPayCommand, p *client.Preview, _ client.Choice) { c.Accept = p.Token },
		},
		{err: client.ErrUnfinished, advice: "Give that one's --name to go on with it, or first stop it with 'kestrel wallet cancel --name NAME'"},
		{
			client.ErrCancelled, "Add --cancelled pay or --cancelled skip",
			"Pay them after all, or skip them?", payOrSkip,
			func(c *walletPayCommand, p *client.Preview, answer client.Choice) {
				c.Cancelled, c.answering = &answer, p
			},
		},
		{
			client.ErrHeld, "Name the wallet's old book with --record. Or, if some of those payments were for these rows, add --held skip, and\n" +
				"--held-since the time of the first of them; 'kestrel wallet history' has the times. Only if none was, add --held pay.\n" + adviseWaive,
			"Pay them anyway? If any payment between those dates was for these rows, stop.", []client.Choice{client.PayAnyway},
			func(c *walletPayCommand, p *client.Preview, answer client.Choice) { c.Held, c.shown = &answer, p },
		},
		{
			client.ErrDuplicates, "To pay each of them, add --duplicates pay. To pay only one, add --duplicates skip",
			"Pay each of them, or skip all but one?", payOrSkip,
			func(c *walletPayCommand, _ *client.Preview, answer client.Choice) { c.Duplicates = &answer },
		},
		{
			errUnclear, "Mend the file, or add --as-read",
			"Pay it as it was read?", []client.Choice{client.PayAnyway},
			func(c *walletPayCommand, _ *client.Preview, _ client.Choice) { c.AsRead = true },
		},
	}
)

func doubtOf(err error) *doubt {
	if i := slices.IndexFunc(doubts, func(d doubt) bool { return errors.Is(err, d.err) }); i >= 0 {
		return &doubts[i]
	}
	return nil
}

func advisePayroll(err error) error {
	if d := doubtOf(err); d != nil {
		return fmt.Errorf("%w\nNothing was sent. %s", err, d.advice)
	}
	return err
}

// review shows what a payroll would do, and returns an error unless it is to run. At a terminal it asks.
func (c *walletPayCommand) review(ctx context.Context, wallet *client.Wallet, file *payrollFile) (*client.Preview, error) {
	asks := term.IsTerminal(int(os.Stdin.Fd())) && !c.Yes && !c.DryRun
	typed := bufio.NewReader(os.Stdin)
	for {
		preview, err := c.preview(ctx, wallet, file)
		if err != nil {
			return nil, advisePayroll(err)
		}
		c.answering = cmp.Or(c.answering, preview)
		if err := c.printPreview(file, preview); err != nil {
			return nil, err
		}
		refusal := c.refusal(file, preview)
		d := doubtOf(refusal)
		if asks && refusal == nil && preview.Due+preview.Open > 0 {
			_, err = prompt(ctx, typed, "Go ahead?", []client.Choice{"yes"})
			return preview, err
		}
		if !asks || d == nil || d.settle == nil {
			return preview, advisePayroll(refusal)
		}
		answer, err := prompt(ctx, typed, fmt.Sprintf("Careful: %v.\n%s", printable(refusal), d.question), d.answers)
		if err != nil {
			return nil, err
		}
		d.settle(c, preview, answer)
	}
}

func (c *walletPayCommand) preview(ctx context.Context, wallet *client.Wallet, file *payrollFile) (*client.Preview, error) {
	ctx, cancel := c.step(ctx)
	defer cancel()
	preview, err := wallet.Preview(ctx, c.payroll(file))
	if err == nil && len(preview.UnpaidDuplicates) > 0 && given(c.Duplicates) == client.Skip {
		file.leaveOut(preview.UnpaidDuplicates, "a duplicate")
		return wallet.Preview(ctx, c.payroll(file))
	}
	return preview, err
}

func (c *walletPayCommand) refusal(file *payrollFile, preview *client.Preview) error {
	switch {
	case len(file.unclear) > 0 && !c.AsRead && preview.Due > 0:
		return fmt.Errorf("%w, such as %s", errUnclear, file.unclear[0])
	case len(preview.Clashing) > 0:
		return fmt.Errorf("%w: %s", client.ErrRowsClash, file.describe(preview.Clashing))
	case len(preview.Duplicates) > 0 && c.Duplicates == nil:
		return fmt.Errorf("%w: %s", client.ErrDuplicates, file.describe(preview.Duplicates))
	}
	return preview.Err()
}

// prompt returns one of the answers, which may be cut short. Anything else stops the command.
func prompt(ctx context.Context, typed *bufio.Reader, question string, answers []client.Choice) (client.Choice, error) {
	fmt.Fprintf(os.Stderr, "%s Type %s, or Enter to stop: ", question, strings.ReplaceAll(strings.Trim(fmt.Sprint(answers), "[]"), " ", " or "))
	lines := make(chan string, 1)
	go func() {
		line, _ := typed.ReadString('\n') // the end of the input is no answer
		lines <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case <-ctx.Done():
	case line := <-lines:
		for _, answer := range answers {
			if line != "" && strings.HasPrefix(string(answer), line) {
				return answer, nil
			}
		}
	}
	return "", errors.New("stopped, and nothing was sent")
}

// shownPreview is a preview in JSON. Its lists hold line numbers.
type shownPreview struct {
	Payroll     string `json:"payroll"`
	Rows        int    `json:"rows"`
	Due         int    `json:"due"`
	Total       string `json:"total"`
	Fees        string `json:"fees"`
	Owed        string `json:"owed"`
	Balance     uint64 `json:"balance,string"`
	PaidEarlier int    `json:"paid_earlier"`
	Open        int    `json:"open"`
	Skipped     []int  `json:"skipped,omitempty"`
	Unclear     []int  `json:"unclear,omitempty"`
	Duplicates  []int  `json:"duplicates,omitempty"`
	Repeated    []int  `json:"repeated,omitempty"`
	Held        []int  `json:"held,omitempty"`
	Cancelled   []int  `json:"cancelled,omitempty"`
	// RepeatedUnder has names and IDs, oldest first.
	RepeatedUnder []string `json:"repeated_under,omitempty"`
	// Unseen says that no node shows some of the key's nonce payments, and Converts that the key is to be converted first.
	Unseen   bool `json:"unseen,omitempty"`
	Converts bool `json:"converts,omitempty"`
	// ByHand has the IDs that --besides would need. PaidBy has the payment that --held skip takes for each line, and Token accepts that.
	ByHand []string       `json:"by_hand,omitempty"`
	PaidBy map[int]string `json:"paid_by,omitempty"`
	Token  string         `json:"token,omitempty"`
}

func (c *walletPayCommand) printPreview(file *payrollFile, p *client.Preview) error {
	name := c.payroll(file).Name
	if c.DryRun && c.JSON {
		paidBy := map[int]string{}
		for _, s := range p.Skipped {
			paidBy[file.lines[s.Row]] = s.Receipt.ID.String()
		}
		return printJSON(shownPreview{
			name, len(file.orders), p.Due, p.Total.String(), p.Fees.String(), p.Owed.String(), p.Balance, p.PaidEarlier, p.Open, linesOf(file.skipped), linesOf(file.unclear),
			file.linesAt(p.Duplicates), file.linesAt(p.Repeated), file.linesAt(p.Held), file.linesAt(p.Cancelled), p.RepeatedUnder,
			p.Unseen, p.Converts, p.ByHand, paidBy, p.Token,
		})
	}
	var out io.Writer = os.Stderr
	if c.DryRun {
		out = os.Stdout
	}
	rows := table{tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)}
	rows.add("payroll", name)
	rows.add("rows", number(len(file.orders)))
	rows.add("paid before", number(p.PaidEarlier))
	rows.add("sent before, and open", number(p.Open))
	rows.add("to pay now", number(p.Due))
	rows.add("their total", sum(p.Total))
	rows.add("their fees", sum(p.Fees))
	if p.Owed.Sign() > 0 {
		rows.add("open orders take first", sum(p.Owed))
	}
	rows.add("balance", number(p.Balance))
	for _, kind := range []struct {
		label string
		rows  []int
	}{{"duplicates", p.Duplicates}, {"in another payroll or order", p.Repeated}, {"like payments made by nonce", p.Held}, {"cancelled", p.Cancelled}} {
		if len(kind.rows) > 0 {
			rows.add(kind.label, file.describe(kind.rows))
		}
	}
	if c.DryRun {
		for _, place := range p.Places() {
			rows.add("those match", place)
		}
	} else if len(p.Repeated) > 0 {
		rows.add("those match", p.Elsewhere())
	}
	for _, id := range p.ByHand {
		rows.add("like a row, and paid by hand", id)
	}
	for _, s := range p.Skipped {
		rows.add("skip", fmt.Sprintf("line %d is paid by nonce %d, of %s: %s to %s, with reference %d", file.lines[s.Row], s.Payment.Nonce,
			time.UnixMilli(int64(s.Receipt.Time)).UTC().Format(time.RFC3339), number(s.Payment.Amount), s.Payment.To, s.Payment.Reference))
	}
	if p.Converts {
		rows.add("first", "the key is converted to orders, and older wallets can't pay from it afterwards")
	}
	addNotes(rows, "skipped", file.skipped)
	addNotes(rows, "unclear", file.unclear)
	return rows.Flush()
}

func sum(n *big.Int) any {
	if n.IsUint64() {
		return number(n.Uint64())
	}
	return n
}

func addNotes(rows table, label string, notes []sheet.Note) {
	for _, note := range notes[:min(linesShown, len(notes))] {
		rows.add(label, fmt.Sprintf("%.160s", note))
	}
	if len(notes) > linesShown {
		rows.add(label, counted(len(notes)-linesShown, "more line"))
	}
}

func linesOf(notes []sheet.Note) (lines []int) {
	for _, note := range notes {
		lines = append(lines, note.Line)
	}
	return lines
}

func (f *payrollFile) linesAt(rows []int) (lines []int) {
	for _, row := range rows {
		lines = append(lines, f.lines[row])
	}
	return lines
}

// describe counts some rows, and names the lines of the first few.
func (f *payrollFile) describe(rows []int) string {
	lines := strings.ReplaceAll(strings.Trim(fmt.Sprint(f.linesAt(rows[:min(linesShown, len(rows))])), "[]"), " ", ", ")
	if len(rows) > linesShown {
		lines += " and more"
	}
	return fmt.Sprintf("%s, at line %s", counted(len(rows), "row"), lines)
}
