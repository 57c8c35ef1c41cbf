package client

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

var receiptRoutes = regexp.MustCompile(`^/v1/(payments|transactions)(/\w+)?$`)

// saysGap has some nodes keep all back, and say that three nonces are missing, until those are voided.
func (w *world) saysGap(from uint64, sayers []string) (voids func() int) {
	sent := func() []chain.Payment {
		return slices.DeleteFunc(slices.Clone(w.seen), func(p chain.Payment) bool { return p.Attached != nil || p.Kind() != chain.KindNonce || p.Nonce < from })
	}
	w.with(func() { w.stalled = len(sayers) > 1 })
	w.set(func(f *faults) {
		f.lie = func(r *http.Request, answer *httptest.ResponseRecorder) {
			if len(sent()) < 3 && answer.Code == http.StatusOK && receiptRoutes.MatchString(r.URL.Path) {
				answer.Body = bytes.NewBufferString(`{"status": "pending", "reason": "revoked_gap", "gap": 3}`)
			} else if len(sent()) == 3 && w.stalled {
				w.stalled = false
				w.commit(sent()...)
			}
		}
	}, sayers...)
	return func() (voids int) {
		w.with(func() { voids = len(sent()) })
		return voids
	}
}

func TestAWalletClosesTheGapBeforeARevokedPayment(t *testing.T) {
	for want, sayers := range map[int][]string{0: {"a"}, 3: {"a", "b", "c"}} {
		tell(t, fmt.Sprint("in a migration, on the word of ", sayers), func(w *world) {
			w.enters(chain.NonceVoid(payer.Public(), 0, w.now().Seconds()))
			voids := w.saysGap(1, sayers)
			if must.Pass(w, migrate(w.within(time.Minute), w.device())); voids() != want {
				w.Errorf("it has sent %d voids", voids())
			}
		})
		tell(t, fmt.Sprint("at nonce 0, on the word of ", sayers), func(w *world) {
			voids, order := w.saysGap(0, sayers), invoice(1)
			if want > 0 {
				w.fails(w.device(), order, ErrMigrate)
				must.Pass(w, migrate(w.soon(), w.device()))
			}
			if w.pays(w.device(), order); voids() != want {
				w.Errorf("it has sent %d voids", voids())
			}
			w.hasPaid(1)
		})
	}
}
