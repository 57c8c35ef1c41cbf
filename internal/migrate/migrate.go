// Package migrate moves a key on from plain payments, so that no old debt pays again. It is the only code that reads
// earlier wallets' books. docs/guides/migrating.md shows its use, and journal/migration.md says why it is whole.
package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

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
	// Needed is false if the key has migrated before, or has no past.
	Needed bool `json:"needed"`
	// Count is the account's, and Imports are the records that it must have.
	Count   uint64 `json:"count"`
	Imports int    `json:"imports"`
	// Lacking and Unowned count the payments that only TrustBooks covers: those that nothing shows, and those by nonce that no book has.
	Lacking uint64 `json:"lacking"`
	Unowned int    `json:"unowned"`
	// Unexplained counts the records whose payments are pruned. They are imported, so an ID that one has stamped is taken for ever.
	Unexplained int `json:"unexplained"`
}

// Run migrates the key. It may be killed, repeated or raced, but ends only while the key's payers pause.
// If the key has migrated, or has no past, it still imports what these books add.
func (m *Migration) Run(ctx context.Context, w *client.Wallet) error {
	b, err := m.readBooks() // a slip in a path must not cost a conversion
	if err != nil {
		return err
	}
	var unguarded error
	err = w.Migrate(ctx, func(ctx context.Context, count uint64, needed bool) ([]tx.Import, error) {
		if !needed && b.debts == nil {
			return nil, nil
		}
		p, err := m.gather(ctx, count, m.TrustBooks || !needed)
		if err != nil {
			return nil, err
		} else if len(p.unowned) > 0 && needed && !m.TrustBooks {
			last := p.unowned[len(p.unowned)-1]
			return nil, fmt.Errorf("the key has paid by nonce, and %w: there are %d, and the last paid %d to %s with the nonce %d", ErrUnowned, len(p.unowned), last.Amount, last.To, last.Nonce)
		}
		ended := p.endedByBooks()
		if needed {
			p.addEndedByLedger(ended)
		} else if !m.TrustBooks {
			ended, unguarded = p.onlyCertain(ended)
		}
		if m.Found != nil {
			m.Found(Finding{needed, count, len(ended), p.lacking, len(p.unowned), p.unexplained()})
		}
		return p.imports(ended), nil
	})
	return cmp.Or(err, unguarded)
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

// gather ends once the account's count has stood still while it read, or a newer fact could stand in for one that is missing.
func (m *Migration) gather(ctx context.Context, count uint64, mayLack bool) (p *past, _ error) {
	for moved := error(nil); ; moved = client.ErrStillPaying {
		b, err := m.readBooks() // after the count was taken, since a wallet that still runs writes its book before it sends
		if err != nil {
			return nil, err
		}
		lacks := m.Client.ReadPast(ctx, m.Payer, count, &m.proven, func() bool {
			p = newPast(b, &m.proven, count)
			return p.lacking == 0 && p.unexplained() == 0
		})
		if lacks != nil && !errors.Is(lacks, client.ErrNeedsArchive) {
			return nil, errors.Join(lacks, moved)
		}
		view, err := m.Client.Records(ctx, m.Payer)
		if err == nil && p.lacking > 0 {
			err = m.forgiveLater(ctx, p, view)
		}
		switch {
		case err != nil:
			return nil, errors.Join(err, moved)
		case view.Account.Sent() != count:
			count = view.Account.Sent()
		case p.known > count:
			return nil, fmt.Errorf("the books and the nodes show %d payments, but the key has made only %d; is a book from a copy of this chain?", p.known, count)
		case p.lacking > 0 && !mayLack:
			return nil, fmt.Errorf("the books and the nodes lack %d of the key's %d payments: %w", p.lacking, count, lacks)
		default:
			p.closed = view.Account.NoPlain()
			return p, nil
		}
	}
}

// forgiveLater lets a past lack what came after its key's migration, since none of that was a plain payment.
func (m *Migration) forgiveLater(ctx context.Context, p *past, view *tx.View) error {
	settings, err := view.Settings()
	if err != nil || settings.Migrated == 0 {
		return err
	}
	whole, err := m.Client.HasMigrated(ctx, m.Payer, tx.Migrate{Count: p.countUpTo(settings.Migrated), Second: settings.Migrated})
	if whole {
		p.lacking = 0
	}
	return err
}

func (m *Migration) gatherNow(ctx context.Context) (*past, error) {
	view, err := m.Client.Records(ctx, m.Payer)
	if err != nil {
		return nil, err
	}
	return m.gather(ctx, view.Account.Sent(), m.TrustBooks)
}
