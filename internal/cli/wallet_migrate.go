package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/migrate"
	"harbor.example/kestrel/tx"
)

// migrationTimeout allows for reading a long history.
const migrationTimeout = 30 * time.Minute

type walletMigrateCommand struct {
	Book      []string `type:"path" sep:"none" placeholder:"PATH" help:"Another device's wallet-record, or a book that the TypeScript library has exported. Repeat it for each."`
	TrustBook bool     `help:"Go on though some of the key's payments are in no book, or on no node. A debt that one of them paid can then pay again."`
	Show      string   `xor:"job" placeholder:"ID" help:"Only show what earlier wallets have done with an order or a payroll."`
	Rest      string   `xor:"job" type:"path" placeholder:"CSV" help:"Then write the rows of this sheet that an earlier wallet's payroll left unpaid."`
	Name      string   `help:"That payroll's name (default: the file's)."`
	Placed    *moment  `placeholder:"TIME" help:"The date that the order or the payroll was given, if any."`
	AsRead    bool     `help:"With --rest, accept a file that has two readings, or a new payee with no checksum."`
	payerFlags
}

func (c *walletMigrateCommand) Run(ctx context.Context) (err error) {
	var file *payrollFile
	switch {
	case c.Rest != "":
		if file, err = readPayroll(c.Rest); err != nil {
			return printable(err)
		}
	case c.Name != "" || c.AsRead || (c.Placed != nil && c.Show == ""):
		return errors.New("--name and --as-read go only with --rest, and --placed with that or --show")
	}
	c.Timeout = cmp.Or(c.Timeout, migrationTimeout)
	return c.usePayer(ctx, c.Show == "", func(ctx context.Context, p *payer) error {
		m := &migrate.Migration{Client: p.nodes, Payer: p.Address(), Books: c.Book, Usual: p.record.dir, TrustBooks: c.TrustBook}
		if c.Show != "" {
			return adviseOnMigration(c.show(ctx, m))
		}
		found, err := c.migrate(ctx, m, p)
		switch {
		case err != nil:
		case file != nil:
			err = c.writeRest(ctx, m, file)
		case c.JSON:
			err = printJSON(found)
		case found.Needed:
			_, err = fmt.Println("The key has migrated. Earlier releases can't pay from it any more.")
		default:
			_, err = fmt.Println("The key needs no migration, and the ledger has all that these books know.")
		}
		return adviseOnMigration(err)
	})
}

func (c *walletMigrateCommand) migrate(ctx context.Context, m *migrate.Migration, p *payer) (found migrate.Finding, err error) {
	m.Found = func(f migrate.Finding) {
		if f == found || (found.Needed && !f.Needed) { // a rival has ended it
			return
		}
		found = f
		fmt.Fprintf(os.Stderr, "The key counts %s, and its old orders and payrolls need %s.\n", counted(int(f.Count), "payment"), counted(f.Imports, "record"))
		if untold := int(f.Lacking) + f.Unowned; f.Needed && untold > 0 {
			fmt.Fprintf(os.Stderr, "On your word, it goes on without knowing the debts of %s.\n", counted(untold, "payment"))
		}
		if f.Needed && f.Unexplained > 0 {
			fmt.Fprintf(os.Stderr, "No book or node explains %s. An ID that this release has paid or cancelled with a date may be among them, and then pays no more.\n", counted(f.Unexplained, "record"))
		}
	}
	err = m.Run(ctx, p.Wallet)
	return found, err
}

func adviseOnMigration(err error) error {
	const trust = "If you will never again ask for a debt that one of them paid, add --trust-book"
	switch {
	case errors.Is(err, migrate.ErrUnowned):
		return fmt.Errorf("%w\nThe key has not migrated. Name each device's book with --book; 'kestrel wallet history' lists the payments.\n%s", err, trust)
	case errors.Is(err, client.ErrNeedsArchive):
		return fmt.Errorf("%w\nName an archive with --node, or more books with --book.\n%s", err, trust)
	}
	return err
}

func (c *walletMigrateCommand) placed() uint64 { return uint64(max(given(c.Placed).Unix(), 0)) }

var fateWords = map[migrate.Fate]string{
	migrate.Owed:      "not paid by an earlier wallet",
	migrate.Dropped:   "DROPPED, since the balance was short; pay that debt under a new ID",
	migrate.Cancelled: "CANCELLED; if the debt is owed after all, pay it under a new ID",
	migrate.Doubtful:  "it may have paid; look for it with 'kestrel wallet history' at an archive",
	migrate.Paid:      "PAID",
}

func (c *walletMigrateCommand) show(ctx context.Context, m *migrate.Migration) error {
	shown, err := m.Show(ctx, c.Show, c.placed())
	if err != nil {
		return err
	} else if c.JSON {
		return printJSON(shown)
	}
	rows := newTable()
	if shown.IsPayroll {
		rows.add(c.Show, "a payroll that has begun; to find its unpaid rows, give its sheet as --rest")
	}
	switch t := shown.Paid; {
	case t != nil:
		rows.add(c.Show, fmt.Sprintf("PAID %s to %s, with reference %s", number(t.Amount), t.To, reference(t.Reference)))
	case shown.Fate == migrate.Owed && shown.IsPayroll:
	case shown.Fate == migrate.Owed && !shown.Whole:
		rows.add(c.Show, "not found, but the key has made payments whose debts are not known")
	default:
		rows.add(c.Show, fateWords[shown.Fate])
	}
	return rows.Flush()
}

// shownRest is the rest of a payroll in JSON. Its lists hold line numbers.
type shownRest struct {
	File      string `json:"file,omitempty"`
	Name      string `json:"name"`
	Paid      int    `json:"paid"`
	Unpaid    int    `json:"unpaid"`
	Cancelled []int  `json:"cancelled,omitempty"`
	Doubtful  []int  `json:"doubtful,omitempty"`
}

func (c *walletMigrateCommand) writeRest(ctx context.Context, m *migrate.Migration, file *payrollFile) error {
	stem := strings.TrimSuffix(c.Rest, filepath.Ext(c.Rest))
	name := cmp.Or(c.Name, filepath.Base(stem))
	fates, next, err := m.Rest(ctx, name, c.placed(), file.rows)
	if errors.Is(err, migrate.ErrNoPayroll) {
		return fmt.Errorf("%w: %q; check its --name and --placed, and name its --book", err, name)
	} else if err != nil {
		return err
	}
	var unpaid []tx.Transfer
	byFate := map[migrate.Fate][]int{}
	for i, fate := range fates {
		if byFate[fate] = append(byFate[fate], i); fate == migrate.Owed {
			unpaid = append(unpaid, file.rows[i])
		}
	}
	shown := shownRest{"", next, len(byFate[migrate.Paid]), len(unpaid), file.linesAt(byFate[migrate.Cancelled]), file.linesAt(byFate[migrate.Doubtful])}
	if unpaid != nil {
		if err := c.checkClear(ctx, m.Client, file); err != nil {
			return err
		} else if shown.File, err = writeRest(stem, unpaid); err != nil {
			return err
		}
	}
	if c.JSON {
		return printJSON(shown)
	}
	rows := newTable()
	rows.add("paid", number(shown.Paid))
	rows.add("unpaid", number(shown.Unpaid))
	for _, left := range []migrate.Fate{migrate.Cancelled, migrate.Doubtful} {
		if byFate[left] != nil {
			rows.add(left.String()+", so left out", file.describe(byFate[left]))
		}
	}
	if unpaid != nil {
		rows.add("to pay those", fmt.Sprintf("kestrel wallet pay %s %s", shellFlag("--file", shown.File), shellFlag("--name", shown.Name)))
	}
	return rows.Flush()
}

// checkClear raises the sheet's doubts, since the file that is written from it has one reading and a checksum for each payee.
func (c *walletMigrateCommand) checkClear(ctx context.Context, nodes *client.Client, file *payrollFile) error {
	if c.AsRead {
		return nil
	} else if err := file.doubtUncheckablePayees(ctx, nodes); err != nil || len(file.unclear) == 0 {
		return err
	}
	notes := tableTo(os.Stderr)
	addNotes(notes, "unclear", file.unclear)
	return errors.Join(notes.Flush(), errors.New("no rest was written, since the file could mean something else. Mend it, or add --as-read"))
}
