package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/term"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/sheet"
)

// linesShown is how many of a kind of line a preview names.
const linesShown = 5

// A doubt is a way in which a payroll may be a mistake.
type doubt struct {
	what, advice string
	// question is put at a terminal, and settle takes one of the answers. Some doubts have none.
	question string
	answers  []choice
	settle   func(choice)
}

// review shows what a payroll would do, and returns an error if it is in doubt. At a terminal it asks.
func (r *payrollRun) review(ctx context.Context) (*client.Preview, error) {
	for {
		preview, alike, err := r.preview(ctx)
		if err != nil {
			return nil, r.advise(err)
		} else if err := r.printPreview(preview, alike); err != nil {
			return nil, err
		}
		switch d := r.doubtOf(preview, alike); {
		case d != nil:
			if err := r.settle(ctx, d); err != nil {
				return nil, err
			}
		case preview.State == client.Paid || (preview.State == client.Cancelled && !r.DryRun):
			return preview, nil
		case preview.Err() != nil:
			return nil, fmt.Errorf("this run has sent nothing: %w", preview.Err())
		default:
			return preview, r.confirm(ctx, "Go ahead?")
		}
	}
}

func (r *payrollRun) preview(ctx context.Context) (preview *client.Preview, alike repeats, err error) {
	ctx, cancel := r.step(ctx)
	defer cancel()
	if preview, err = r.Preview(ctx, r.payroll()); err == nil && preview.State == client.Unpaid {
		alike, err = r.findRepeats(ctx)
	}
	if err != nil || alike.newest.IsZero() {
		return preview, alike, err
	}
	// Those transfers may be the payroll's own, which its record shows only once they are final.
	waiting, stop := context.WithTimeout(ctx, signingTimeout)
	defer stop()
	_, _ = r.nodes.Wait(waiting, alike.newest, client.Final) // if they are not, the doubt stands
	if preview, err = r.Preview(ctx, r.payroll()); err == nil && preview.State != client.Unpaid {
		alike = repeats{}
	}
	return preview, alike, err
}

// doubtOf has none about the rows of a payroll that has begun, since the ledger has taken those.
func (r *payrollRun) doubtOf(p *client.Preview, alike repeats) *doubt {
	name := p.Name
	switch {
	case p.State == client.Paid && r.Name == nil && given(r.Repeated) != skipThem:
		return &doubt{what: fmt.Sprintf("the payroll %q has been paid", name), advice: "If this is the next payroll, give it a new --name. To see the outcomes again, add --repeated skip"}
	case p.State != client.Unpaid:
		return nil
	case r.sheetsDoubt() != nil:
		return r.sheetsDoubt()
	case alike.unfinished != "":
		return &doubt{what: fmt.Sprintf("some rows are like %s, which may still pay", alike.unfinished), advice: "Finish that by its own name, or cancel it. 'kestrel wallet pending' shows how far it has come"}
	case alike.unnamed && given(r.Repeated) != payThem:
		return &doubt{
			fmt.Sprintf("%d of its %d rows are like %s", len(alike.rows), len(r.file.rows), strings.Join(alike.places, " and ")),
			"If all are owed again, add --repeated pay. If a payroll was for the same debts, give that one's --name. If an order was, take its row out of the sheet",
			"Pay them again? If any was for the same debt, stop.",
			[]choice{payThem},
			func(answer choice) { r.Repeated = &answer },
		}
	case alike.byHand != "":
		return &doubt{
			fmt.Sprintf("a row is like the order %q, which has paid", alike.byHand),
			"If that was for the same debt, take its row out of the sheet. If both are owed, add " + shellFlag("--besides", alike.byHand),
			"Pay the row too?",
			[]choice{payThem},
			func(choice) { r.Besides = append(r.Besides, alike.byHand) },
		}
	}
	return nil
}

func (r *payrollRun) sheetsDoubt() *doubt {
	if len(r.file.unclear) > 0 && !r.asRead {
		return &doubt{
			fmt.Sprintf("the file could mean something else, such as %s", r.file.unclear[0]), "Mend the file, or add --as-read",
			"Pay it as it was read?",
			[]choice{payThem},
			func(choice) { r.asRead = true },
		}
	} else if r.Duplicates != nil {
		return nil
	}
	duplicates := r.file.duplicates()
	if duplicates == nil {
		return nil
	}
	return &doubt{
		"the payroll has equal rows: " + r.file.describe(duplicates), "To pay each of them, add --duplicates pay. To pay only one, add --duplicates skip",
		"Pay each of them, or skip all but one?",
		[]choice{payThem, skipThem},
		func(answer choice) {
			if r.Duplicates = &answer; answer == skipThem {
				r.file.leaveOut(duplicates, "a duplicate")
				fmt.Fprintln(os.Stderr, "If you have to repeat this command, add --duplicates skip.")
			}
		},
	}
}

func (r *payrollRun) asks() bool { return term.IsTerminal(int(os.Stdin.Fd())) && !r.Yes && !r.DryRun }

func (r *payrollRun) settle(ctx context.Context, d *doubt) error {
	if !r.asks() || d.settle == nil {
		return fmt.Errorf("%s\nNo row was sent. %s", d.what, d.advice)
	}
	answer, err := prompt(ctx, r.typed, fmt.Sprintf("Careful: %s.\n%s", plainText(d.what), d.question), d.answers...)
	if err == nil {
		d.settle(answer)
	}
	return err
}

func (r *payrollRun) confirm(ctx context.Context, question string) (err error) {
	if r.asks() {
		_, err = prompt(ctx, r.typed, question, "yes")
	}
	return err
}

// prompt returns one of the answers, which may be cut short. Anything else stops the command.
func prompt(ctx context.Context, typed *bufio.Reader, question string, answers ...choice) (choice, error) {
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
	Payroll     string       `json:"payroll"`
	State       client.State `json:"state"`
	Rows        int          `json:"rows"`
	Due         int          `json:"due"`
	Total       uint64       `json:"total,string"`
	Fees        uint64       `json:"fees,string"`
	Balance     uint64       `json:"balance,string"`
	PaidEarlier int          `json:"paid_earlier"`
	Skipped     []int        `json:"skipped,omitempty"`
	Unclear     []int        `json:"unclear,omitempty"`
	Duplicates  []int        `json:"duplicates,omitempty"`
	Repeated    []int        `json:"repeated,omitempty"`
	// ComparedFrom is the first block whose payments the rows were compared with, if the nodes have pruned older ones.
	ComparedFrom chain.Height `json:"compared_from,omitempty"`
}

func (r *payrollRun) printPreview(p *client.Preview, alike repeats) error {
	file, tally := r.file, tallyOf(p.Paid, p.PayrollOutcome)
	var duplicates []int
	if r.Duplicates == nil && p.State == client.Unpaid {
		duplicates = file.duplicates()
	}
	if p.State == client.Cancelled {
		p.Owed = 0
	}
	if r.DryRun && r.JSON {
		return printJSON(shownPreview{
			p.Name, p.State, tally.Rows, tally.Open, p.Owed, p.Fees, p.Balance, tally.Paid,
			linesOf(file.skipped), linesOf(file.unclear), file.linesAt(duplicates), file.linesAt(alike.rows), alike.from,
		})
	}
	var out io.Writer = os.Stderr
	if r.DryRun {
		out = os.Stdout
	}
	rows := tableTo(out)
	rows.add("payroll", p.Name)
	rows.add("rows", number(tally.Rows))
	rows.add("paid before", number(tally.Paid))
	rows.add("to pay now", number(tally.Open))
	rows.add("their total", number(p.Owed))
	rows.add("their fees", number(p.Fees))
	rows.add("balance", number(p.Balance))
	if p.State == client.Open {
		rows.add("reserved", number(p.Owed))
	}
	if duplicates != nil {
		rows.add("duplicates", file.describe(duplicates))
	}
	if alike.rows != nil {
		rows.add("like other payments", file.describe(alike.rows))
	}
	for _, place := range alike.places {
		rows.add("those match", place)
	}
	if alike.from > 0 {
		rows.add("compared only", fmt.Sprintf("with payments from block %d on, and with this device's notes; an archive in --node has older ones", alike.from))
	}
	addNotes(rows, "skipped", file.skipped)
	addNotes(rows, "unclear", file.unclear)
	return rows.Flush()
}

func addNotes(rows table, label string, notes []sheet.Note) {
	for _, note := range notes[:min(linesShown, len(notes))] {
		rows.add(label, fmt.Sprintf("%.200s", note))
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
