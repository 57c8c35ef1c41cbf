package archive

import (
	"errors"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/payments/history"
)

// askAll puts every question to a harmed archive. Each answer must be a sound one's, or say that it is damaged.
func askAll(t *testing.T, harmed, sound *Archive, m *madeChain) (failedPayments, pages int) {
	t.Helper()
	same := func(ask func(*Archive) (any, error)) bool {
		t.Helper()
		got, err := ask(harmed)
		if errors.Is(err, reclog.ErrDamaged) {
			return false
		}
		if want := must.Get(ask(sound)); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %v and %v, want %v", got, err, want)
		}
		return true
	}
	for _, block := range m.blocks[1:] {
		same(func(a *Archive) (any, error) { return a.HeightOf(block.Hash()) })
	}
	for id, batch := range m.batches {
		if batch.Header.Seq > 0 {
			same(func(a *Archive) (any, error) { return a.Headers(id, 1) })
		}
		for i, id := range batch.IDs(m.chainID) {
			p := batch.Payment(i)
			same(func(a *Archive) (any, error) { return a.ByNonce(p.From, p.Nonce) })
			if !same(func(a *Archive) (any, error) { return a.Payment(id) }) {
				failedPayments++
			}
			for _, newestFirst := range []bool{false, true} {
				q := history.Query{Account: p.From, Limit: 2, NewestFirst: newestFirst, Cursor: api.CursorAt(batch.Header.Ref(), uint32(i)).String()}
				if same(func(a *Archive) (any, error) { return a.Payments(a.Spans()[0], q) }) {
					pages++
				}
			}
		}
	}
	return failedPayments, pages
}

func TestARowThatNoSourceHasCostsTheIndexOnlyThatRow(t *testing.T) {
	slow.NeedsFaultsTag(t)
	m, whole, payments := mendable(t)
	sound := m.open(whole)
	for table, mostFailed := range map[string]int{"payments": 1, "batches": 257, "blocks": 0} {
		for _, harmIndex := range []func(*testing.T, *disk.Memory, string){
			func(t *testing.T, dir *disk.Memory, name string) { disktest.Rewrite(t, dir, name, flipMiddle) },
			func(t *testing.T, dir *disk.Memory, name string) { must.Pass(t, dir.Remove(name)) },
		} {
			synctest.Test(t, func(t *testing.T) {
				dir := whole.Clone()
				disktest.Rewrite(t, dir, table+"-000000", flipMiddle)
				for _, run := range sound.contents.Load().Runs {
					harmIndex(t, dir, run.Name())
				}
				a := m.open(dir)
				keepFor(t, time.Minute, a, m)
				for _, a := range []*Archive{a, m.open(dir.Clone())} {
					if failed, pages := askAll(t, a, sound, m); failed > mostFailed || pages == 0 {
						t.Fatalf("with a bad row of %s, %d payments fail and %d pages answer", table, failed, pages)
					}
					if _, err := a.Payment(chain.Hash{1}); !errors.Is(err, reclog.ErrDamaged) {
						t.Fatalf("a payment that might be in the bad row gave %v", err)
					}
				}
				restarted := m.open(dir.Clone())
				for _, a := range []*Archive{a, restarted} {
					keepFor(t, time.Minute, a, m, m)
					wantMended(t, a, m, payments)
					if _, err := a.Payment(chain.Hash{1}); !errors.Is(err, history.ErrUnknown) {
						t.Fatalf("once it is mended, an unknown payment gave %v", err)
					}
				}
			})
		}
	}
}
