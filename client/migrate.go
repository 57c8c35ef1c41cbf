package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/tx"
)

const (
	// recordsAtOnce is the most that one proof covers.
	recordsAtOnce = 100
	importsAtOnce = 8
	// migrationPause lets a payment that has moved the count become final.
	migrationPause = 250 * time.Millisecond
)

// ErrStillPaying comes with the end of a context, if the account's count kept moving.
var ErrStillPaying = errors.New("the key is still paying, so pause its other wallets and try again")

var errUnconverted = errors.New("the key's conversion waits, perhaps for payments by nonce that a reset has revoked or that another program makes")

// OldOrder returns the import for an undated order that an earlier release has ended. paid is nil unless it paid just that.
func OldOrder(payer chain.Key, id string, paid *tx.Transfer) tx.Import {
	old := tx.Import{Key: chain.Order{Payer: payer, ID: PlainID(id)}.Key()}
	if paid != nil {
		s := subject{envelope: tx.Envelope{Payer: tx.Authority{Account: payer}}}
		if s.setSteps([]tx.Step{{Transfers: []tx.Transfer{*paid}}}) == nil {
			old.Terms = s.terms
		}
	}
	return old
}

// OldPayroll returns the import for a payroll that an earlier release has begun. placed is its date in Unix seconds, or 0.
func OldPayroll(payer chain.Key, name string, placed uint64) tx.Import {
	return tx.Import{Key: chain.Order{Payer: payer, Series: PlainID(name), Placed: placed}.Key().Stop()}
}

// Migrate lets a key that has made plain payments make lasting orders, and bars earlier releases from it for good.
// It may be killed, repeated or raced, but ends only while the key's payers pause.
//
// past must return an import for each undated order and each payroll in the account's count, which it is given anew whenever that
// has moved. Any that it leaves out can pay again. The command `kestrel wallet migrate` finds them all, so prefer that.
// If the key needs no migration, past is told so, and what it returns is imported all the same.
func (w *Wallet) Migrate(ctx context.Context, past func(ctx context.Context, count uint64, needed bool) ([]tx.Import, error)) error {
	imported := map[chain.OrderKey]bool{}
	for setback := error(nil); ; nodes.Pause(ctx, migrationPause) {
		view, err := w.client.Records(ctx, w.Address())
		if err != nil {
			return errors.Join(err, setback)
		}
		if !view.Account.TakesOrders() {
			if setback = w.convert(ctx, view); setback != nil && !errors.Is(setback, errUnconverted) {
				return setback
			}
			continue
		}
		settings, _ := view.Settings() // Records has checked them
		needed := settings.Cutover(view.Account) == tx.Never
		imports, err := past(ctx, view.Account.Sent(), needed)
		if err == nil {
			err = w.importAll(ctx, imports, imported)
		}
		if err != nil && ctx.Err() != nil && !errors.Is(err, ErrStillPaying) {
			return errors.Join(err, setback)
		} else if err != nil || !needed {
			return err
		}
		err = w.cutOver(ctx, view)
		if refusal, refused := errors.AsType[tx.Refusal](err); err == nil || errors.Is(err, ErrNotSwitchedOn) || refused && refusal != tx.RefusedCount && refusal != tx.RefusedNoPast {
			return err
		} else if setback = nil; refusal == tx.RefusedCount {
			setback = ErrStillPaying
		}
	}
}

// convert enters only at the nonce that was proven, so it overtakes no payment. The caller looks again whatever becomes of it.
func (w *Wallet) convert(ctx context.Context, view *tx.View) error {
	held, isHeld := ownKey(w.Address(), w.keys)
	if !isHeld {
		return errors.New("the key pays by nonce, and only a Wallet from a chain.Signer can convert it")
	}
	if err := w.client.checkSwitchedOn(ctx); err != nil { // or the key could pay with neither release
		return err
	}
	conversion := chain.Conversion(w.Address(), view.Account.Nonce, view.Second)
	conversion.Sign(w.client.ChainID(), held)
	// A gap may show only later, once a replay has read the key's revoked payments.
	ctx, cancel := context.WithTimeout(ctx, w.client.nodes.Absence())
	defer cancel()
	err := w.closeGap(ctx, blocked{"/v1/payments", &conversion, conversion.ID(w.client.ChainID()), view.Account.Nonce, view.Second})
	if err == nil {
		_, err = w.client.Settle(ctx, &conversion, Final)
	}
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w: %w", errUnconverted, err)
	} else if err != nil {
		return fmt.Errorf("convert the key, which can't be done while another program goes on paying by nonce: %w", err)
	}
	return nil
}

// checkSwitchedOn posts no transaction, which only a chain that takes them calls malformed.
func (c *Client) checkSwitchedOn(ctx context.Context) error {
	_, err := nodes.Persist(ctx, c.nodes, func(ctx context.Context, turn *nodes.Turn) (bool, error) {
		err := c.nodes.Call(ctx, turn.Node+"/v1/transactions", 0, api.Transaction{}, new(struct{}))
		if nodes.HasCode(err, api.CodeMalformedPayment) {
			return true, nil
		}
		return false, err
	})
	return explainRefusal(err, false)
}

// importAll sends the imports that the ledger lacks, so that a repeat costs nothing, and waits until they are final.
func (w *Wallet) importAll(ctx context.Context, imports []tx.Import, imported map[chain.OrderKey]bool) error {
	imports = slices.DeleteFunc(slices.Clone(imports), func(old tx.Import) bool { return imported[old.Key] })
	slices.SortStableFunc(imports, func(a, b tx.Import) int { return a.Key.Compare(b.Key) })
	imports = slices.CompactFunc(imports, func(a, b tx.Import) bool { return a.Key == b.Key })
	importing, ctx := errgroup.WithContext(ctx)
	importing.SetLimit(importsAtOnce)
	for step := range slices.Chunk(imports, tx.MaxOperations) {
		importing.Go(func() error {
			missing, err := w.unrecorded(ctx, step)
			if err != nil || missing == nil {
				return err
			}
			return w.doApart(ctx, fmt.Sprint(missing), tx.Step{Imports: missing})
		})
	}
	for _, old := range imports {
		imported[old.Key] = true
	}
	return importing.Wait()
}

func (w *Wallet) unrecorded(ctx context.Context, imports []tx.Import) (missing []tx.Import, _ error) {
	for some := range slices.Chunk(imports, recordsAtOnce) {
		keys := make([]chain.OrderKey, len(some))
		for i, old := range some {
			keys[i] = old.Key
		}
		view, err := w.client.Records(ctx, w.Address(), keys...)
		if err != nil {
			return nil, err
		}
		for _, old := range some {
			if record, _ := view.Order(old.Key); record.State == tx.Unknown { // Records has checked that it is covered
				missing = append(missing, old)
			}
		}
	}
	return missing, nil
}

// cutOver gives up soon, since a node holds one that names a count which has passed until it expires.
func (w *Wallet) cutOver(ctx context.Context, view *tx.View) error {
	ctx, cancel := context.WithTimeout(ctx, w.client.nodes.Absence())
	defer cancel()
	migrate := tx.Migrate{Count: view.Account.Sent(), Second: view.Second}
	return w.doApart(ctx, fmt.Sprint(migrate), tx.Step{Migrate: &migrate})
}

// HasMigrated reports whether a payer's migration named just this count and second. The ledger keeps only a hash of them.
func (c *Client) HasMigrated(ctx context.Context, payer chain.Key, migrate tx.Migrate) (bool, error) {
	s, err := c.WalletAt(Access{Account: payer}).apart(fmt.Sprint(migrate), tx.Step{Migrate: &migrate})
	if err != nil {
		return false, err
	}
	view, err := c.Records(ctx, payer, s.envelope.Key())
	if err != nil {
		return false, err
	}
	record, err := view.Order(s.envelope.Key())
	return record.State == tx.Done && record.Terms == s.terms, err
}

// apart returns an order in the controller's space, where it takes none of the payer's own IDs.
func (w *Wallet) apart(name string, step tx.Step) (*subject, error) {
	s, err := lasting(w.base, fmt.Sprintf("migration %x", sha256.Sum256([]byte(name))))
	if err != nil {
		return nil, err
	}
	s.envelope.Space = tx.ControllersSpace
	return s, s.setSteps([]tx.Step{step})
}

func (w *Wallet) doApart(ctx context.Context, name string, step tx.Step) error {
	s, err := w.apart(name, step)
	if err == nil {
		_, err = w.errand(s, s.steps).carryOut(ctx)
	}
	return err
}
