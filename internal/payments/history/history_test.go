package history_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/history/historytest"
)

// payMany commits blocks in which wallet 0 pays wallet 1 three times.
func payMany(c *historytest.Chain, blocks int) (ids []chain.Hash) {
	for range blocks {
		nonce, _ := c.Store.HeadNonce(c.Wallets[0].Public())
		for _, claim := range c.Commit(c.Pay(0, 1, 1, nonce), c.Pay(0, 1, 1, nonce+1), c.Pay(0, 1, 1, nonce+2)).Claims(c.ChainID) {
			ids = append(ids, claim.Digest)
		}
	}
	return ids
}

func wantAll(t *testing.T, h *history.History, ids []chain.Hash, status chain.Status) {
	t.Helper()
	for i, id := range ids {
		if got, err := h.Receipt(id); err != nil || got.Status != status {
			t.Fatalf("payment %d: got %+v, %v; want %s", i, got, err, status)
		}
	}
}

func dump(folder disk.Dir) (text string) {
	for _, name := range must.Get(folder.List()) {
		text += fmt.Sprintf("%s %x\n", name, must.Get(disk.ReadAll(folder, name)))
	}
	return text
}

func load(text string) disk.Dir {
	folder := disk.NewMemory()
	for line := range strings.Lines(text) {
		var name string
		var content []byte
		_, _ = fmt.Sscanf(line, "%s %x", &name, &content)
		_ = disk.Replace(folder, name, func(w io.Writer) error { _, err := w.Write(content); return err })
	}
	return folder
}

// countingStore count the whole batches read, which only indexing does.
type countingStore struct {
	history.Store
	read int
}

func (b *countingStore) Batch(id chain.Hash) (*chain.Batch, error) {
	b.read++
	return b.Store.Batch(id)
}

func restartCounting(c *historytest.Chain) *countingStore {
	store := &countingStore{Store: c.Store}
	c.WrappedStore = store
	c.Restart()
	return store
}

func TestAResetAndACarryWriteAndReadNothing(t *testing.T) {
	c := historytest.New(2, start)
	store := restartCounting(c)
	ids := payMany(c, 20)
	before := dump(c.IndexDir)
	c.Reset()
	wantAll(t, c.History, ids, chain.StatusReverted)
	c.Carry(20)
	wantAll(t, c.History, ids, chain.StatusCommitted)
	if before == "" || dump(c.IndexDir) != before || store.read != 0 {
		t.Errorf("the index changed, or %d batches were read", store.read)
	}
}

func TestRealFilesKeepTheIndexAndArePruned(t *testing.T) {
	c, folder := historytest.New(2, start), must.Get(disk.OS(t.TempDir()))
	reopen := func() *countingStore {
		if err := c.History.Close(); err != nil {
			t.Fatal(err)
		}
		c.IndexDir = folder
		return restartCounting(c)
	}
	reopen()
	defer func() { c.History.Close() }()
	ids := payMany(c, 20)
	c.Finalize(20)
	if store := reopen(); store.read != 0 {
		t.Errorf("%d batches were indexed again", store.read)
	}
	wantAll(t, c.History, ids, chain.StatusFinal)
	page := must.Get(c.History.Payments(history.Query{Account: c.Wallets[1].Public(), Limit: 50, NewestFirst: true}))
	if len(page.Payments) != 50 || page.Payments[49].Receipt.ID != ids[10] {
		t.Errorf("the newest 50 are %+v", page)
	}
	whole := len(dump(folder))
	c.Prune(18)
	reopen()
	wantAll(t, c.History, ids[54:], chain.StatusFinal)
	if left := len(dump(folder)); left > whole/4 {
		t.Errorf("%d of %d bytes are left after pruning nine-tenths", left, whole)
	}
}

func goldenChain(t testing.TB) (*historytest.Chain, []chain.Hash) {
	c := historytest.New(2, start)
	ids := payMany(c, 6)
	c.Reset()
	c.Carry(6)
	c.History.Writer.Equivocated(chain.Equivocation{Validator: chain.Key{1}, Second: chain.Vote{Signature: chain.Signature{2}}})
	if err := c.History.Writer.Drain(); err != nil {
		t.Fatal(err)
	}
	return c, ids
}

func TestVersion3StillOpensWithNoIndexing(t *testing.T) {
	c, ids := goldenChain(t)
	c.IndexDir = load(string(must.Get(os.ReadFile("testdata/index-v3.txt"))))
	if store := restartCounting(c); store.read != 0 {
		t.Errorf("%d batches were indexed again", store.read)
	}
	wantAll(t, c.History, ids, chain.StatusCommitted)
	if got := c.History.PaymentsAbove(0); got != uint64(len(ids)) {
		t.Errorf("it counts %d payments of %d", got, len(ids))
	}
}

func TestVersion1StillOpens(t *testing.T) {
	c, ids := goldenChain(t)
	resets, evidence := c.History.Incidents.Resets(), c.History.Incidents.Evidence()
	c.IndexDir, c.Dir = load(string(must.Get(os.ReadFile("testdata/index-v1.txt")))), withIncidents(must.Get(os.ReadFile("testdata/incidents-v1.json")))
	c.Restart()
	wantAll(t, c.History, ids, chain.StatusCommitted)
	if len(resets) != 1 || len(evidence) != 1 || !reflect.DeepEqual(c.History.Incidents.Resets(), resets) || !reflect.DeepEqual(c.History.Incidents.Evidence(), evidence) {
		t.Errorf("got %+v and %+v", c.History.Incidents.Resets(), c.History.Incidents.Evidence())
	}
	ids = append(ids, payMany(c, 9)...)
	must.Pass(t, c.History.Close())
	if store := restartCounting(c); store.read != 0 {
		t.Errorf("with runs of both versions, %d batches were indexed again", store.read)
	}
	wantAll(t, c.History, ids, chain.StatusCommitted)
}

func withIncidents(content []byte) disk.Dir {
	dir := disk.NewMemory()
	_ = disk.Replace(dir, "incidents", func(w io.Writer) error { _, err := w.Write(content); return err })
	return dir
}

func TestAnUnusableIndexIsRebuilt(t *testing.T) {
	for name, spoil := range map[string]func(first []byte) []byte{
		"another version": func(first []byte) []byte {
			end := binary.BigEndian.Uint32(first)
			first[7] = 2
			binary.BigEndian.PutUint32(first[end:], crc32.Checksum(first[4:end], crc32.MakeTable(crc32.Castagnoli)))
			return first
		},
		"a damaged head": func(first []byte) []byte { first[70]++; return first },
		"cut short":      func(first []byte) []byte { return first[:len(first)-1] },
		"empty":          func([]byte) []byte { return nil },
	} {
		c, ids := goldenChain(t)
		first := must.Get(disk.ReadAll(c.IndexDir, "run-0000000000"))
		c.IndexDir = load(dump(c.IndexDir) + fmt.Sprintf("run-0000000000 %x\n", spoil(first)))
		if store := restartCounting(c); store.read != 6 {
			t.Errorf("%s: %d batches were indexed again", name, store.read)
		}
		wantAll(t, c.History, ids, chain.StatusCommitted)
	}
}

func TestADamagedPageIsAnErrorAndNeverAnUnknownPayment(t *testing.T) {
	c, ids := goldenChain(t)
	first := must.Get(disk.ReadAll(c.IndexDir, "run-0000000000"))
	first[4+binary.BigEndian.Uint32(first)]++
	c.IndexDir = load(dump(c.IndexDir) + fmt.Sprintf("run-0000000000 %x\n", first))
	c.Restart()
	failed := 0
	for _, id := range ids {
		if _, err := c.History.Receipt(id); err != nil {
			if failed++; !strings.Contains(err.Error(), "run-0000000000") {
				t.Error(err)
			}
		}
	}
	if failed == 0 {
		t.Error("the damage went unnoticed")
	}
}

func TestAPowerCutWhileWritingARunLosesNoReceipt(t *testing.T) {
	for cutAt, cut := 0, true; cut; cutAt++ {
		c, folder, changes := historytest.New(2, start), disk.NewMemory(), 0
		c.IndexDir = folder
		c.Restart()
		ids := payMany(c, 4)
		folder.SetHook(func(disk.Op, string) error {
			if changes++; changes > cutAt {
				return io.ErrClosedPipe
			}
			return nil
		})
		cut = c.History.Close() != nil
		c.IndexDir = folder.Crash(rand.New(rand.NewPCG(1, uint64(cutAt))))
		if store := restartCounting(c); store.read > 1 || (cutAt == 0 && !cut) {
			t.Errorf("after %d changes (cut: %t), %d batches were indexed again", cutAt, cut, store.read)
		}
		wantAll(t, c.History, ids, chain.StatusCommitted)
	}
}

func TestIncidentsAreBoundedAndNeverSilentlyLost(t *testing.T) {
	c, _ := goldenChain(t)
	for height := range chain.Height(10) {
		for _, validator := range []chain.Key{{2}, {3}, {3}} {
			c.History.Writer.Equivocated(chain.Equivocation{Validator: validator, First: chain.Vote{Ballot: chain.Ballot{Position: chain.Position{Height: height}}}})
		}
	}
	c.History.Writer.Reset(0, 1, c.Head()) // announced again
	if err := c.History.Writer.Drain(); err != nil {
		t.Fatal(err)
	}
	c.Restart()
	if got := c.History.Incidents.Resets(); len(got) != 1 || got[0].Payments != 18 || len(c.History.Incidents.Evidence()) != 1+2*history.MaxEvidenceEach {
		t.Errorf("got %+v and %d pieces of evidence", got, len(c.History.Incidents.Evidence()))
	}
	open := func(dir disk.Dir) (*history.History, error) {
		return history.Open(history.Config{Genesis: c.Genesis, Store: c.Store, IndexDir: disk.NewMemory(), Dir: dir})
	}
	if _, err := open(withIncidents([]byte(`{"version": 4}`))); err == nil || !strings.Contains(err.Error(), "version 4") {
		t.Errorf("a later version gave %v", err)
	}
	cut := withIncidents([]byte(`{"vers`))
	if damage := must.Get(open(cut)).Incidents.Damage(); damage == nil || string(must.Get(disk.ReadAll(cut, "incidents.damaged"))) != `{"vers` {
		t.Errorf("a damaged file gave %v, and must be kept", damage)
	}
}

func TestAFullRecordOfEvidenceMakesRoomForANewCase(t *testing.T) {
	slow.Test(t)
	c := historytest.New(2, start)
	accuse := func(validator int, height chain.Height) chain.Equivocation {
		e := chain.Equivocation{Validator: chain.Key{byte(validator), byte(validator >> 8)}}
		e.First.Height = height
		c.History.Writer.Equivocated(e)
		return e
	}
	lone := accuse(0, 1)
	for i := range history.MaxEvidence - 1 {
		accuse(1+i/history.MaxEvidenceEach, chain.Height(i))
	}
	newcomer, again := accuse(9999, 1), accuse(2, 9999)
	must.Pass(t, c.History.Writer.Drain())
	c.Restart()
	kept := c.History.Incidents.Evidence()
	if len(kept) != history.MaxEvidence || kept[0] != lone || !slices.Equal(kept[len(kept)-2:], []chain.Equivocation{newcomer, again}) {
		t.Errorf("of %d cases, the first is against %s and the last against %s", len(kept), kept[0].Validator, kept[len(kept)-1].Validator)
	}
}

func TestNoFlippedBitInTheIncidentsIsBelieved(t *testing.T) {
	c, _ := goldenChain(t)
	sound := must.Get(disk.ReadAll(c.Dir, "incidents"))
	for bit := range 8 * len(sound) {
		spoiled := slices.Clone(sound)
		spoiled[bit/8] ^= 1 << (bit % 8)
		h, err := history.Open(history.Config{Genesis: c.Genesis, Store: c.Store, IndexDir: disk.NewMemory(), Dir: withIncidents(spoiled), Layout: history.TinyLayout})
		isWhole := func(h *history.History) bool {
			return reflect.DeepEqual(h.Incidents.Resets(), c.History.Incidents.Resets()) && reflect.DeepEqual(h.Incidents.Evidence(), c.History.Incidents.Evidence())
		}
		if err == nil && !isWhole(h) && (h.Incidents.Damage() == nil || len(h.Incidents.Resets())+len(h.Incidents.Evidence()) > 0) {
			t.Fatalf("it believed %s", spoiled)
		}
		dir := withIncidents(spoiled)
		must.Pass(t, disk.Replace(dir, "incidents.copy", disk.Bytes(sound)))
		if !isWhole(must.Get(history.Open(history.Config{Genesis: c.Genesis, Store: c.Store, IndexDir: disk.NewMemory(), Dir: dir, Layout: history.TinyLayout}))) {
			t.Fatalf("the copy did not make up for %s", spoiled)
		}
	}
}

func TestANodeThatMissedAResetLearnsItsSizeFromTheCarry(t *testing.T) {
	c := historytest.New(2, start)
	payMany(c, 1)
	c.Silent = true
	payMany(c, 4)
	c.Silent = false
	c.Reset()
	c.Carry(2)
	c.Carry(3)
	payMany(c, 1)
	c.Restart()
	want := api.Reset{Fork: 1, FirstDiscarded: 1, LastDiscarded: 5, Payments: 15}
	if got := c.History.Incidents.Resets(); len(got) != 1 || got[0].Reset != want || !got[0].Partial {
		t.Errorf("got %+v", got)
	}
}

func TestACursorSurvivesACarryButNotAFallback(t *testing.T) {
	c := historytest.New(2, start)
	payMany(c, 2)
	q := history.Query{Account: c.Wallets[1].Public(), Limit: 4}
	q.Cursor = must.Get(c.History.Payments(q)).Next
	c.Reset()
	if page, err := c.History.Payments(q); err != nil || len(page.Payments) != 0 || page.Next != q.Cursor {
		t.Errorf("before the carry, got %+v, %v", page, err)
	}
	c.Carry(2)
	if page, err := c.History.Payments(q); err != nil || len(page.Payments) != 2 {
		t.Errorf("after the carry, got %+v, %v", page, err)
	}
	c.Reset()
	c.Commit()
	c.Commit()
	if _, err := c.History.Payments(q); !errors.Is(err, history.ErrGone) {
		t.Errorf("after the fallback, got %v", err)
	}
}

func TestAStreamThatMissedEventsIsToldSo(t *testing.T) {
	c := historytest.New(2, start)
	slow, f := must.Get(c.History.Follow("", nil)), must.Get(c.History.Follow("", nil))
	payMany(c, 2)
	first := drain(t, f)[0].ID
	c.Finalize(2)
	c.Prune(2)
	if _, err := c.History.Follow(first, &history.Party{Account: chain.Key{}, Failed: true}); !errors.Is(err, history.ErrGone) {
		t.Errorf("resuming payments that are pruned gave %v", err)
	}
	for block := c.Head(); block.Height < history.MaxEvents+2; {
		block = chain.Header{Height: block.Height + 1, Parent: block.Hash(), Tip: block.Tip}
		c.History.Writer.Committed(block, nil)
	}
	if err := c.History.Writer.Drain(); err != nil {
		t.Fatal(err)
	}
	_, resumeErr := c.History.Follow(first, nil)
	if _, _, err := slow.Next(); !errors.Is(err, history.ErrGone) || !errors.Is(resumeErr, history.ErrGone) {
		t.Errorf("got %v and %v", err, resumeErr)
	}
}

func TestDroppedPaymentsThatNeverEnteredABlockAreBounded(t *testing.T) {
	c := historytest.New(2, start)
	p := c.Pay(0, 1, 1, 1)
	id := func(i int) (id chain.Hash) { binary.BigEndian.PutUint64(id[:], uint64(i)); return id }
	for i := range history.MaxClosed + 1 {
		must.Get(c.History.Admit(&p, id(i), func() error { return nil }))
	}
	c.Now += 61_000
	c.Commit()
	wantAll(t, c.History, []chain.Hash{id(0)}, chain.StatusPending)
	c.Finalize(1)
	wantAll(t, c.History, []chain.Hash{id(0)}, chain.StatusDropped)
	later := c.Pay(0, 1, 1, 1)
	must.Get(c.History.Admit(&later, later.ID(c.ChainID), func() error { return nil }))
	c.Now += 61_000
	c.Commit()
	c.Finalize(2)
	wantAll(t, c.History, []chain.Hash{id(1), id(history.MaxClosed)}, chain.StatusDropped)
	if _, err := c.History.Receipt(id(0)); !errors.Is(err, history.ErrUnknown) || c.History.Pending() != 0 {
		t.Errorf("the oldest gave %v, and %d are pending", err, c.History.Pending())
	}
}

// Clients send and read while Run indexes the same payments. None may be left pending.
func TestClientsBesideRun(t *testing.T) {
	c := historytest.New(2, start)
	c.Silent = true
	ids := payMany(c, 100)
	ctx, stop := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	wg.Go(func() {
		if err := c.History.Writer.Run(ctx); err != nil {
			t.Error(err)
		}
	})
	f := must.Get(c.History.Follow("", nil))
	for height := 1; height <= 100; height += 2 {
		block, parent := c.Blocks[height+1].Header, c.Blocks[height].Header
		for _, header := range c.Batches(c.Blocks[height-1].Header.Tip, block.Tip) {
			wg.Go(func() {
				p, _, _ := c.Store.Entry(header.ID(), 0)
				_, _ = c.History.Admit(&p, p.ID(c.ChainID), func() error { return nil })
			})
		}
		c.History.Writer.Committed(parent, c.Batches(c.Blocks[height-1].Header.Tip, parent.Tip))
		c.History.Writer.Committed(block, c.Batches(parent.Tip, block.Tip))
		for seen := 0; seen < 2; {
			changed := c.History.Chain().Changed
			events := drain(t, f)
			if seen += len(events); len(events) == 0 {
				<-changed
			}
		}
		wantAll(t, c.History, ids[3*height-3:3*height+3], chain.StatusCommitted)
	}
	stop()
	wg.Wait()
	wantAll(t, c.History, ids, chain.StatusCommitted)
}

// FuzzDamagedInput checks that a damaged index can hide a receipt but never make one up, and that nothing panics.
func FuzzDamagedInput(f *testing.F) {
	c, ids := goldenChain(f)
	cursor := must.Get(c.History.Payments(history.Query{Account: c.Wallets[0].Public(), Limit: 1})).Next
	f.Add(dump(c.IndexDir), must.Get(disk.ReadAll(c.Dir, "incidents")), cursor, "1-2-1")
	f.Fuzz(func(t *testing.T, index string, incidents []byte, cursor, eventID string) {
		_, _ = history.Open(history.Config{Genesis: c.Genesis, Store: c.Store, IndexDir: disk.NewMemory(), Dir: withIncidents(incidents), Layout: history.TinyLayout})
		c.IndexDir = load(index)
		c.Restart()
		for i, id := range ids {
			if got, err := c.History.Receipt(id); err == nil && got.Status == chain.StatusCommitted && (got.Height != 2 || int(got.Index) != i%3) {
				t.Fatalf("payment %d has %+v", i, got)
			}
		}
		address := c.Wallets[0].Public()
		_, _ = c.History.Payments(history.Query{Account: address, Cursor: cursor, Limit: 5, NewestFirst: len(index)%2 == 0})
		if follower, err := c.History.Follow(eventID, &history.Party{Account: address, Failed: true}); err == nil {
			_, _, _ = follower.Next()
		}
	})
}
