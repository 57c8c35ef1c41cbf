package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

// MigrateWithNoBook is what the command runs. Its package imports this one, so an outer test sets it.
var MigrateWithNoBook func(context.Context, *Client, *Wallet) error

func migrate(ctx context.Context, device *Wallet) error {
	return MigrateWithNoBook(ctx, device.client, device)
}

func (w *world) signedPlain(o Order) *chain.Payment {
	p := w.plain(o)
	p.Sign(w.truth.ChainID, payer)
	return &p
}

// An earlier release pays each invoice by a plain order, while today's asks for the same ones, and migrations race and are killed.
func TestNoInvoicePaysAgainWhileItsKeyMigrates(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := &contest{world: newWorld(t, seed)}
				r.enters(r.plain(invoice(1)))
				debts := r.migrateAmidFaults()
				r.set(func(f *faults) { *f = faults{} })
				r.with(func() { r.unanchored, r.anchorDown, r.mostAtOnce = false, false, 1000 })
				device := r.device("a", "b", "archive")
				must.Pass(t, migrate(r.within(time.Minute), device))
				var amounts []uint64
				for _, order := range debts {
					if _, err := device.Pay(r.soon(), order, Final); err != nil && !errors.Is(err, ErrOld) { // only the table had its record
						t.Errorf("with no fault left, %q gives %v", order.Key, err)
					}
					amounts = append(amounts, order.Amount)
				}
				r.hasPaid(amounts...)
			})
		})
	}
}

func (r *contest) migrateAmidFaults() []Order {
	debts := []Order{invoice(1)}
	var calls sync.WaitGroup
	defer calls.Wait()
	for step := range 60 {
		var pause time.Duration
		r.with(func() {
			ctx := r.within(pick(r.world, blockTime/2, 3*blockTime, 20*time.Second))
			device, next := r.device(pick(r.world, []string{"a"}, []string{"c", "b"}, []string{"b", "a", "archive"})...), uint64(len(debts)+1)
			switch r.dice.IntN(6) { // each call may end in any way
			case 0, 1:
				debts = append(debts, invoice(next))
				plain := r.signedPlain(invoice(next))
				calls.Go(func() { _ = device.client.Send(ctx, plain) })
			case 2:
				order := pick(r.world, r.made(next), r.dated(next))
				debts = append(debts, order)
				calls.Go(func() { _, _ = device.Pay(ctx, order, Final) })
			case 3:
				order := pick(r.world, debts...)
				calls.Go(func() { _, _ = device.Pay(ctx, order, Final) })
			default:
				if step > 20 {
					calls.Go(func() { _ = migrate(ctx, device) })
				}
			}
			if pause = pick(r.world, 0, blockTime/3, blockTime, 7*blockTime); r.dice.IntN(3) == 0 {
				r.fault()
			}
		})
		time.Sleep(pause)
	}
	return debts
}

func TestAMigrationNeedsAllThatTheKeyCounts(t *testing.T) {
	tell(t, "from the table, once history is pruned", func(w *world) {
		w.enters(w.plain(invoice(1)))
		w.with(w.prune)
		must.Pass(w, migrate(w.soon(), w.device()))
		w.fails(w.device(), invoice(1), ErrOld)
	})
	tell(t, "from a table that is too large for one proof", func(w *world) {
		var orders []chain.Payment
		for amount := range uint64(20) {
			orders = append(orders, w.plain(invoice(amount+1)))
		}
		w.enters(orders...)
		w.with(w.prune)
		w.set(func(f *faults) {
			f.lie = func(r *http.Request, answer *httptest.ResponseRecorder) {
				var first, last uint32
				_, _ = fmt.Sscanf(r.FormValue("first")+" "+r.FormValue("last"), "%d-%d %d", &first, new(uint64), &last) // other calls have no range
				if last-first > 1<<18 {
					refuse(answer, api.CodeTooLarge, "")
				}
			}
		})
		must.Pass(w, migrate(w.soon(), w.device()))
		w.fails(w.device(), invoice(20), ErrOld)
	})
	tell(t, "from an archive, once the table has forgotten too", func(w *world) {
		w.enters(w.plain(invoice(1)))
		w.crowd()
		w.with(w.prune)
		if err := migrate(w.soon(), w.device()); !errors.Is(err, ErrNeedsArchive) {
			w.Errorf("with no archive it gives %v", err)
		}
		w.fails(w.device(), invoice(2), ErrMigrate)
		must.Pass(w, migrate(w.soon(), w.device("a", "archive")))
		w.pays(w.device(), invoice(1))
		w.hasPaid(1)
	}, smallTable)
	tell(t, "and says so if the key never pauses", func(w *world) {
		w.enters(w.plain(invoice(1)))
		paying, amount := w.within(40*time.Second), uint64(1)
		var payer sync.WaitGroup
		payer.Go(func() {
			for c := w.client(); paying.Err() == nil; time.Sleep(blockTime / 2) {
				amount++
				_ = c.Send(paying, w.signedPlain(invoice(amount))) // the last may be cut short
			}
		})
		if err := migrate(w.soon(), w.device()); !errors.Is(err, ErrStillPaying) {
			w.Errorf("it gives %v", err)
		}
		payer.Wait()
	})
	tell(t, "and converts a key that pays by nonce", func(w *world) {
		w.enters(chain.NonceVoid(payer.Public(), 0, w.now().Seconds()))
		must.Pass(w, migrate(w.soon(), w.device()))
		w.pays(w.device(), invoice(1))
	})
}
