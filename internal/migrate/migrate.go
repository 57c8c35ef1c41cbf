// Package migrate moves a key on from plain payments, so that no old debt pays again. It is the only code that reads
// earlier wallets' books. docs/guides/migrating.md shows its use, and journal/migration.md says why it is whole.
package migrate

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/tx"
)

// ErrUnowned means that some payments by nonce are in none of the books. Only a book knows which debt such a payment was for.
var ErrUnowned = errors.New("no book says which debts those payments were for")

// A Migration reads one key's past. It is for one goroutine at a time.
type Migration struct {
	Client *client.Client
	Payer  chain.Key
	// Books are Go wallets' folders, or files that the TypeScript library has exported. Each must have a book of the key's.
	Books []string
	// Usual is a folder that is read if it has one.
	Usual string
	// TrustBooks is the payer's word that no debt which the books and the nodes lack will be asked for again.
	TrustBooks bool
	// Found, if set, is told what a Run is about to import.
	Found func(Finding)

	proven client.Past
}

// A Finding sums up a key's past.
type Finding struct {
	// Count is the account's, and Imports are the records that it needs.
	Count   uint64 `json:"count"`
	Imports int    `json:"imports"`
	// Lacking and Unowned count the payments that only TrustBooks covers: those that nothing shows, and those by nonce that no book has.
	Lacking uint64 `json:"lacking"`
	Unowned int    `json:"unowned"`
}

// Run migrates the key, unless it needs no migration. It may be killed, repeated or raced, but ends only while the key's payers pause.
func (m *Migration) Run(ctx context.Context, w *client.Wallet) error {
	if _, err := m.readBooks(); err != nil { // a slip in a path must not cost a conversion
		return err
	}
	return w.Migrate(ctx, func(ctx context.Context, count uint64) ([]tx.Import, error) {
		p, err := m.gather(ctx, count)
		if err != nil {
			return nil, err
		} else if len(p.unowned) > 0 && !m.TrustBooks {
			last := p.unowned[len(p.unowned)-1]
			return nil, fmt.Errorf("the key has paid by nonce, and %w: there are %d, and the last paid %d to %s with the nonce %d", ErrUnowned, len(p.unowned), last.Amount, last.To, last.Nonce)
		}
		imports := p.imports()
		if m.Found != nil {
			m.Found(Finding{count, len(imports), p.lacking, len(p.unowned)})
		}
		return imports, nil
	})
}

func (m *Migration) readBooks() (*books, error) {
	b := &books{payer: m.Payer, chainID: m.Client.ChainID(), nonces: map[uint64]bool{}}
	if m.Usual != "" {
		if err := b.read(m.Usual); err != nil && !errors.Is(err, errNoBook) && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	for _, path := range m.Books {
		if err := b.read(path); err != nil {
			return nil, err
		}
	}
	return b, nil
}

// gather reads the books after the count was taken, since a wallet that still runs writes its book before it sends.
func (m *Migration) gather(ctx context.Context, count uint64) (p *past, err error) {
	b, err := m.readBooks()
	if err != nil {
		return nil, err
	}
	err = m.Client.ReadPast(ctx, m.Payer, count, &m.proven, func() bool {
		p = newPast(b, &m.proven, count)
		return p.lacking == 0
	})
	if !errors.Is(err, client.ErrNeedsArchive) {
		return p, err
	} else if m.TrustBooks {
		return p, nil
	}
	return nil, fmt.Errorf("the books and the nodes lack %d of the key's %d payments: %w", p.lacking, count, err)
}

// gatherNow also reports whether plain payments are barred, so that the past can grow no more.
func (m *Migration) gatherNow(ctx context.Context) (p *past, closed bool, err error) {
	view, err := m.Client.Records(ctx, m.Payer)
	if err != nil {
		return nil, false, err
	}
	p, err = m.gather(ctx, view.Account.Sent())
	return p, view.Account.NoPlain(), err
}

// imports returns a record for each undated order and each payroll that plain payments have touched.
func (p *past) imports() (imports []tx.Import) {
	ended, dated := map[chain.OrderKey]ending{}, map[chain.OrderKey]bool{}
	for i := range p.debts {
		switch d := &p.debts[i]; {
		case d.Payroll != "" && d.State != "recorded": // with no date too, since the book refused a repeat that had lost its date
			for _, placed := range []uint64{0, d.Placed} {
				ended[client.OldPayroll(p.payer, d.Payroll, placed).Key] = ending{}
			}
		case d.Payroll != "":
		case d.Placed != 0:
			dated[chain.Order{Payer: p.payer, ID: d.ID, Placed: d.Placed}.Key()] = true
		default:
			if e, key := p.ofSingle(d), client.OldOrder(p.payer, d.ID, nil).Key; e.fate != Owed {
				ended[key] = ended[key].or(e)
			}
		}
	}
	for key := range p.table {
		if key.InSeries() {
			ended[key.Stop()] = ending{}
		} else if key != chain.ConversionKey && !dated[key] {
			if e := p.byLedger(key); e.fate != Owed {
				ended[key] = ended[key].or(e)
			}
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(ended), chain.OrderKey.Compare) {
		old := tx.Import{Key: key}
		if e := ended[key]; e.fate == Paid {
			old.Terms = client.OldOrder(p.payer, "", new(e.transfer())).Terms
		}
		imports = append(imports, old)
	}
	return imports
}

func (t terms) transfer() tx.Transfer {
	return tx.Transfer{To: t.To, Amount: t.Amount, Reference: tx.ShortReference(t.Reference)}
}
