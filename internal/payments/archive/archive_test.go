package archive

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/payments/archive/places"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/keys"
)

var quiet = slog.New(slog.DiscardHandler)

// variedChain has idle blocks, empty batches and carries, unless it is given other sizes. Every other block is anchored.
func variedChain(blocks int, sizes ...[]int) *madeChain {
	if sizes == nil {
		sizes = [][]int{{3}, {}, {0}, {1}, {2, 0, 5}, {7}, {4}}
	}
	m := newMadeChain(5)
	for i := range blocks {
		if m.block(sizes[i%len(sizes)]...); i%2 == 1 {
			m.prove()
		}
	}
	return m
}

func filesOfRows(dir disk.Dir) []string {
	return slices.DeleteFunc(must.Get(dir.List()), func(name string) bool { return name == contentsFile || name == spareFile })
}

// takeAll takes and merges until the source has nothing new.
func takeAll(a *Archive, source Source) error {
	for took := true; took; {
		took = false
		ends := []chain.Height{0}
		for _, span := range a.Spans() {
			ends = append(ends, span.Through.Height)
		}
		for _, after := range ends {
			err := a.Writer.Take(context.Background(), source, after)
			if took = err == nil; took {
				break
			} else if !errors.Is(err, history.ErrUnknown) {
				return err
			}
		}
		if _, err := a.Writer.Merge(context.Background()); err != nil {
			return err
		}
	}
	return nil
}

// wantTrue checks every answer about all that the archive says it holds.
func wantTrue(t *testing.T, a *Archive, m *madeChain) {
	t.Helper()
	for _, span := range a.Spans() {
		lists := map[chain.Key][]api.AccountPayment{}
		for _, header := range m.blocks[span.After.Height+1 : span.Through.Height+1] {
			block := must.Get(a.Block(header.Height))
			if block.Hash != header.Hash() || must.Get(a.HeightOf(block.Hash)) != header.Height || block.Time != m.batches[header.Tip.ID].Header.Time ||
				uint64(len(block.Batches)) != header.Tip.Seq-m.blocks[header.Height-1].Tip.Seq {
				t.Fatalf("block %d is %+v", header.Height, block)
			}
			for _, id := range block.Batches {
				batch := m.batches[id]
				if got := must.Get(a.Batch(id)); got.Header != batch.Header || !slices.Equal(got.Body, batch.Body) {
					t.Fatalf("batch %d has changed", batch.Header.Seq)
				}
				for i := range batch.Len() {
					row := wantPayment(t, a, m, batch, i, header.Height)
					for _, party := range slices.Compact([]chain.Key{row.Payment.From, row.Payment.To}) {
						lists[party] = append(lists[party], row)
					}
				}
			}
		}
		for party, want := range lists {
			for _, newestFirst := range []bool{false, true} {
				var got []api.AccountPayment
				for q, more := (history.Query{Account: party, Limit: 1 + len(want)/3, NewestFirst: newestFirst}), true; more; {
					page := must.Get(a.Payments(span, q))
					got, q.Cursor, more = append(got, page.Payments...), page.Next, page.More
				}
				if newestFirst {
					slices.Reverse(got)
				}
				if !slices.Equal(got, want) {
					t.Fatalf("account %.16s has %d payments listed, want %d", party, len(got), len(want))
				}
			}
		}
	}
}

func wantPayment(t *testing.T, a *Archive, m *madeChain, batch *chain.Batch, i int, height chain.Height) api.AccountPayment {
	t.Helper()
	p := batch.Payment(i)
	id := p.ID(m.chainID)
	row := must.Get(a.Payment(id))
	verdict, err := m.checker().Verify(must.Get(a.Prove(id, 1<<20)), id, nil)
	verdict.Receipt.Height = height
	if err != nil || row.Payment != p || row.Receipt != verdict.Receipt || row.Receipt.Status.Paid() != batch.Paid(i) || must.Get(a.ByNonce(p.From, p.Nonce)) != row {
		t.Fatalf("payment %d of batch %d is %+v, and its proof shows %+v: %v", i, batch.Header.Seq, row, verdict.Receipt, err)
	}
	return row
}

func wantWhole(t *testing.T, a *Archive, m *madeChain) {
	t.Helper()
	if spans := a.Spans(); len(spans) != 1 || spans[0].After.Height != 0 || spans[0].Through != m.blocks[len(m.blocks)-1] {
		t.Fatalf("it holds %+v", spans)
	}
	wantTrue(t, a, m)
}

func TestProvesBatchesOfEverySize(t *testing.T) {
	slow.Test(t)
	m := variedChain(6, []int{1}, []int{256}, []int{257}, []int{512}, []int{770}, []int{2})
	a := m.open(disk.NewMemory())
	must.Pass(t, takeAll(a, m))
	wantWhole(t, a, m)
	if _, err := a.Payment(chain.Hash{1}); !errors.Is(err, history.ErrUnknown) {
		t.Errorf("an unknown payment gave %v", err)
	}
	if _, err := a.ByNonce(account(1), m.nonces[1]); !errors.Is(err, history.ErrUnknown) {
		t.Errorf("an unused nonce gave %v", err)
	}
}

func TestFillsGapsInAnyOrderAndPassesThemOn(t *testing.T) {
	slow.Test(t)
	m := variedChain(40)
	for seed := range uint64(10) {
		random, dir := rand.New(rand.NewPCG(seed, 0)), disk.NewMemory()
		for range 12 {
			after := chain.Height(random.IntN(39))
			must.Pass(t, takeAll(m.open(dir), m.between(after, min(40, after+chain.Height(random.IntN(7))))))
		}
		a, second := m.open(dir), m.open(disk.NewMemory())
		wantTrue(t, a, m)
		if must.Pass(t, takeAll(second, a)); !reflect.DeepEqual(second.Spans(), a.Spans()) {
			t.Fatalf("a copy of %v holds %v", a.Spans(), second.Spans())
		}
		must.Pass(t, takeAll(a, m))
		wantWhole(t, a, m)
	}
}

func TestSurvivesAPowerCutAtAnyStep(t *testing.T) {
	slow.Test(t)
	m, dir, random := variedChain(20), disk.NewMemory(), rand.New(rand.NewPCG(1, 1))
	type cut struct {
		left *disk.Memory
		held uint64
	}
	var cuts []cut
	var held uint64
	dir.SetHook(func(disk.Op, string) error {
		cuts = append(cuts, cut{dir.Crash(random), held})
		return nil
	})
	a := m.open(dir)
	for _, after := range []chain.Height{10, 12, 14, 16, 18, 0, 2, 4, 6, 8} {
		must.Pass(t, takeAll(a, m.between(after, after+2)))
		held = a.Size()
	}
	if runs := len(a.contents.Load().Runs); runs >= 10 {
		t.Fatalf("%d runs, so no merge was cut", runs)
	}
	for i, c := range cuts {
		a := m.open(c.left)
		if a.Size() < c.held {
			t.Fatalf("a cut at step %d left %d of %d payments", i, a.Size(), c.held)
		}
		must.Pass(t, takeAll(a, m))
		wantWhole(t, a, m)
	}
}

func TestFetchesTheHeadersThatAnOutlineLeavesOut(t *testing.T) {
	m := variedChain(20)
	first, second := m.open(disk.NewMemory()), m.open(disk.NewMemory())
	must.Pass(t, takeAll(first, m.between(4, 20)))
	o := must.Get(first.Outline(t.Context(), 0))
	whole := o.Batches
	for _, listed := range []int{0, 1, len(whole) - 1} {
		o.Batches = whole[len(whole)-listed:]
		if must.Pass(t, second.Check(o), o.complete(t.Context(), first, 1)); !slices.Equal(o.Batches, whole) {
			t.Errorf("from %d headers it got %d of %d", listed, len(o.Batches), len(whole))
		}
	}
}

// A liar changes what an honest source says.
type liar struct {
	Source
	outline func(*Outline)
	headers func([]chain.BatchHeader) []chain.BatchHeader
	body    func([]byte) []byte
}

func (l liar) Ancestors(ctx context.Context, of chain.BatchRef) ([]chain.BatchHeader, error) {
	return l.headers(must.Get(l.Source.Ancestors(ctx, of))), nil
}

func (l liar) Outline(ctx context.Context, after chain.Height) (*Outline, error) {
	o := must.Get(l.Source.Outline(ctx, after))
	o = &Outline{slices.Clone(o.Blocks), slices.Clone(o.Batches), slices.Clone(o.Anchored)}
	if l.outline != nil {
		l.outline(o)
	}
	return o, nil
}

func (l liar) Body(ctx context.Context, header *chain.BatchHeader) ([]byte, error) {
	body := slices.Clone(must.Get(l.Source.Body(ctx, header)))
	if l.body != nil {
		body = l.body(body)
	}
	return body, nil
}

func TestTakesNothingFromALiar(t *testing.T) {
	m, other := variedChain(200), variedChain(200, []int{1})
	for cause, l := range map[string]liar{
		"body does not match":      {body: func(b []byte) []byte { b[len(b)-1] ^= 1; return b }},
		"does not match the batch": {body: func(b []byte) []byte { return b[chain.EntrySize:] }},
		"is not the anchored one":  {outline: func(o *Outline) { o.Batches[3].Time++ }},
		"the header of batch":      {outline: func(o *Outline) { o.Batches = o.Batches[1:] }, headers: func([]chain.BatchHeader) []chain.BatchHeader { return nil }},
		"not the anchored one":     {outline: func(o *Outline) { o.Batches = nil }, headers: func(h []chain.BatchHeader) []chain.BatchHeader { h[1].Time++; return h }},
		"does not follow":          {outline: func(o *Outline) { o.Blocks[1].Fork++ }},
		"not signed by this chain": {outline: func(o *Outline) {
			o.Anchored[1].Signature = keys.TestWallet("liar", 0).Sign(o.Anchored[1].Digest(m.chainID))
		}},
		"shows no entry":              {outline: func(o *Outline) { o.Anchored = o.Anchored[:3] }},
		"is not for the next":         {outline: func(o *Outline) { o.Anchored = o.Anchored[len(o.Anchored)-1:] }},
		"not for the next of its":     {outline: func(o *Outline) { o.Anchored[0].Proof = nil }},
		"empty":                       {outline: func(o *Outline) { *o = Outline{} }},
		"gave earlier ones":           {outline: func(o *Outline) { *o = *must.Get(m.Outline(t.Context(), 0)) }},
		"also for another that this":  {outline: func(o *Outline) { *o = *must.Get(other.Outline(t.Context(), 2)) }},
		"leaves out the anchor's ent": {outline: func(o *Outline) { o.Anchored = slices.Delete(o.Anchored, 7, 11) }},
	} {
		a := m.open(disk.NewMemory())
		must.Pass(t, takeAll(a, m.between(0, 2)), takeAll(a, m.between(20, 22)))
		before := a.contents.Load()
		l.Source = m
		err := a.Writer.Take(t.Context(), l, 2)
		if _, theirs := errors.AsType[SourceError](err); !theirs || !strings.Contains(err.Error(), cause) || a.contents.Load() != before {
			t.Fatalf("got %v, want the source blamed: %s", err, cause)
		}
		must.Pass(t, takeAll(a, m.between(0, 22)))
		wantWhole(t, a, m.between(0, 22))
	}
}

func TestAStartWorksTheIndexOutWithNoRoomToMerge(t *testing.T) {
	m, dir := newMadeChain(5), disk.NewMemory()
	for range 20 {
		m.block(3)
	}
	m.prove()
	a := m.open(dir)
	must.Pass(t, takeAll(a, m))
	rebuild := taking{Archive: a}
	a.cfg.Room = func() (int64, error) { return 0, nil }
	for range 8 {
		must.Pass(t, rebuild.index(blockSlot(&m.blocks[1])), rebuild.writeRun())
	}
	dir.SetHook(func(op disk.Op, name string) error { t.Errorf("it did %s to %s with no room", op, name); return nil })
	must.Pass(t, rebuild.mergeDue(t.Context()))
}

func TestStopsWithoutRoomAndGoesOn(t *testing.T) {
	m, dir, room := variedChain(20), disk.NewMemory(), int64(1<<30)
	a := must.Get(Open(t.Context(), Config{Genesis: m.genesis, Verifier: keys.Verifier{}, Dir: dir, Room: func() (int64, error) { return room, nil }}))
	k := &Keeper{Archive: a, Node: m.between(0, 10), Log: quiet}
	must.Get(k.take(t.Context()))
	k.Node, room = m, 100
	dir.SetHook(func(op disk.Op, name string) error { t.Errorf("it did %s to %s with no room", op, name); return nil })
	if _, err := k.take(t.Context()); !errors.Is(err, ErrNoRoom) || k.Stopped() == nil || a.Top() != 10 {
		t.Fatalf("with no room it gave %v, and holds %d blocks", err, a.Top())
	}
	k.Node = m.between(0, 10) // a node that shares the full disk falls behind, and has nothing new
	if must.Get(k.take(t.Context())); k.Stopped() == nil {
		t.Error("it says that it has room, though it has not looked")
	}
	dir.SetHook(nil)
	k.Node, room = m, 1<<30
	if must.Get(k.take(t.Context())); k.Stopped() != nil {
		t.Error("it still says that it has stopped")
	}
	wantWhole(t, a, m)
}

func TestNeverAnswersFromDamagedFiles(t *testing.T) {
	m, whole := variedChain(2, []int{300}), disk.NewMemory()
	must.Pass(t, takeAll(m.open(whole), m))
	id := m.batches[m.blocks[1].Tip.ID].IDs(m.chainID)[0]
	for _, name := range filesOfRows(whole) {
		for _, damage := range []func([]byte) []byte{func(b []byte) []byte { return b[:0] }, func(b []byte) []byte { slices.Reverse(b); return b }} {
			dir := whole.Clone()
			disktest.Rewrite(t, dir, name, damage)
			if strings.HasPrefix(name, places.FilePrefix) && len(must.Get(disk.ReadAll(dir, name))) == 0 {
				wantWhole(t, m.open(dir), m) // a search leaves such a file in place of one that was deleted
				continue
			}
			a, err := Open(t.Context(), Config{Genesis: m.genesis, Dir: dir})
			if err == nil {
				_, err = a.Prove(id, 1<<20)
			}
			if !errors.Is(err, reclog.ErrDamaged) || !strings.Contains(err.Error(), name) {
				t.Errorf("damage to %s gave %v", name, err)
			}
		}
	}
	must.Pass(t, whole.Remove(contentsFile), whole.Remove(spareFile))
	if _, err := Open(t.Context(), Config{Genesis: m.genesis, Dir: whole}); !errors.Is(err, reclog.ErrDamaged) {
		t.Errorf("with no contents it gave %v", err)
	}
}

func TestWorksALostIndexOutAgainThroughPowerCuts(t *testing.T) {
	m, dir, random := variedChain(20), disk.NewMemory(), rand.New(rand.NewPCG(1, 1))
	a := m.open(dir)
	must.Pass(t, takeAll(a, m.between(0, 6)), takeAll(a, m.between(9, 20)), dir.Remove(a.contents.Load().Runs[0].Name()))
	cuts := []*disk.Memory{dir}
	dir.SetHook(func(disk.Op, string) error { cuts = append(cuts, dir.Crash(random)); return nil })
	m.open(dir)
	dir.SetHook(nil)
	for _, left := range cuts {
		a := m.open(left)
		must.Pass(t, takeAll(a, m))
		wantWhole(t, a, m)
	}
}
