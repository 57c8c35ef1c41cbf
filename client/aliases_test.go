package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/tx"
)

func TestAnIDThatAPlainPaymentHasPaidIsRefused(t *testing.T) {
	for name, earlier := range map[string]time.Duration{"a near date": 10 * time.Minute, "a midnight": day} {
		tell(t, "with "+name, func(w *world) {
			w.passes(time.Hour)
			w.enters(w.plain(invoice(7).on(w.clock().Truncate(earlier))))
			w.fails(w.device(), w.dated(7), ErrKeyReused)
			w.pays(w.device(), w.dated(7).as("another invoice"))
			w.hasPaid(7, 7)
		})
	}
	tell(t, "hours later, and paid after a day", func(w *world) {
		w.enters(w.plain(w.dated(7)))
		w.passes(5 * time.Hour)
		w.fails(w.device(), w.dated(7), ErrKeyReused)
		w.passes(day)
		w.pays(w.device(), w.dated(7))
		w.hasPaid(7, 7)
	})
	tell(t, "with no date, once its key has migrated", func(w *world) {
		w.enters(w.plain(w.dated(7)))
		must.Pass(w, w.device().Migrate(w.soon(), func(context.Context, uint64, bool) ([]tx.Import, error) { return nil, nil }))
		w.fails(w.device(), invoice(7), ErrKeyReused)
		w.hasPaid(7)
	})
	for _, padded := range []string{"caf\u00e9 ", "  caf\u00e9\u00a0", fmt.Sprintf("%-32s", "caf\u00e9"), "cafe\u0301"} {
		tell(t, fmt.Sprintf("as %+q, at any time", padded), func(w *world) {
			order := w.dated(7).as(padded)
			w.enters(w.plain(order))
			w.passes(3 * day)
			w.fails(w.device(), order, ErrKeyReused)
			w.hasPaid(7)
		})
	}
	tell(t, "but not on a node's word", func(w *world) {
		w.enters(w.plain(w.dated(1)))
		unsent := w.plain(w.dated(7))
		unsent.Sign(w.truth.ChainID, payer)
		w.passes(time.Minute)
		w.set(func(f *faults) {
			f.lie = func(r *http.Request, answer *httptest.ResponseRecorder) {
				if strings.HasSuffix(r.URL.Path, "/payments") {
					rewrite(answer, func(fields map[string]json.RawMessage) {
						fields["payments"] = must.Get(json.Marshal([]any{map[string]any{"payment": unsent, "receipt": chain.Receipt{Status: chain.StatusFinal, Time: w.now()}}}))
					})
				}
			}
		}, "a")
		w.pays(w.device(), w.dated(7))
	})
}

func TestStrangersDoNotShortenAnIDsDay(t *testing.T) {
	tell(t, "while some listed node has its payment", func(w *world) {
		w.pays(w.device(), w.dated(7))
		w.crowd()
		w.fails(w.device(), w.dated(7), ErrKeyReused)
		w.with(w.prune)
		w.fails(w.device("a", "b", "archive"), w.dated(7), ErrKeyReused)
		w.pays(w.device("a", "archive"), w.dated(7).as("another invoice"))
		w.passes(day)
		w.crowd()
		w.pays(w.device("a", "archive"), w.dated(7))
		w.hasPaid(7, 7, 7)
	}, smallTable)
}
