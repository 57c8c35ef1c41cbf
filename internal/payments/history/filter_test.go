package history_test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/tx"
)

// reads counts those of the index's runs, and of the store's entries.
type reads struct {
	disk.Dir
	history.Store
	calls, writes, expected atomic.Int64
	// during is called in each read of entries.
	during func()
}

type countedFile struct {
	disk.File
	*reads
	isRun bool
}

func (r *reads) Open(name string) (disk.File, error) {
	file, err := r.Dir.Open(name)
	return countedFile{file, r, strings.HasPrefix(name, "run-")}, err
}

func (f countedFile) ReadAt(into []byte, offset int64) (int, error) {
	if f.isRun {
		f.calls.Add(1)
	}
	return f.File.ReadAt(into, offset)
}

func (f countedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.writes.Add(1)
	return f.File.WriteAt(data, offset)
}

func (r *reads) Entries(id chain.Hash, first, count int) ([]byte, error) {
	r.calls.Add(1)
	r.during()
	return r.Store.Entries(id, first, count)
}

func (r *reads) ExpectEntries(chain.Hash, int, int) { r.expected.Add(1) }

func (r *reads) of(do func()) int64 {
	before := r.calls.Load()
	do()
	return r.calls.Load() - before
}

func countReads(c *historytest.Chain) *reads {
	r := &reads{Dir: c.IndexDir, Store: c.Store, during: func() {}}
	c.IndexDir, c.WrappedStore = r, r
	c.Restart()
	return r
}

func filtersIn(dir disk.Dir) []string {
	return slices.DeleteFunc(must.Get(dir.List()), func(name string) bool { return !strings.HasPrefix(name, "filter-") })
}

func TestAReceiptTakesTwoReadsWhateverCameAfterIt(t *testing.T) {
	c := historytest.New(3, start)
	transaction := c.Payer(2).Pay("rent", c.Now.Seconds(), tx.Transfer{To: c.Wallets[1].Public(), Amount: 1})
	c.Commit(transaction.Handle())
	ids := append(payMany(c, 15), transaction.ID())
	must.Pass(t, c.History.Close())
	r := countReads(c)
	if got := r.of(func() { wantAll(t, c.History, ids, chain.StatusCommitted) }); got != int64(2*len(ids)) {
		t.Errorf("%d receipts took %d reads", len(ids), got)
	}
	got := r.of(func() {
		for i := range 100 {
			if _, err := c.History.Receipt(chain.Hash{byte(i), 1}); !errors.Is(err, history.ErrUnknown) {
				t.Fatal(err)
			}
		}
	})
	if got != 0 || r.writes.Load() != 0 {
		t.Errorf("unknown payments took %d reads, and the start %d writes", got, r.writes.Load())
	}
}

func TestTheDiskIsAskedForAllOfAPostsResendsAtOnce(t *testing.T) {
	c := historytest.New(2, start)
	var resent []chain.Payment
	for nonce := range uint64(20) {
		resent = append(resent, c.Pay(0, 1, 1, nonce))
		c.Commit(resent[nonce])
	}
	must.Pass(t, c.History.Close())
	r := countReads(c)
	r.during = func() {
		if got := r.expected.Load(); got != 20 {
			t.Fatalf("it waits for one while %d are asked for", got)
		}
	}
	var answers []history.Answer
	got := r.of(func() {
		answers = c.History.StartAdmission(c.Now, c.History.Sight(ledger.NewLot(c.ChainID, resent, nil))).End(history.PendingRoom)
	})
	if got != 40 || slices.ContainsFunc(answers, func(a history.Answer) bool { return a.Receipt.Status != chain.StatusCommitted }) {
		t.Errorf("%d reads gave %+v", got, answers)
	}
}

func TestAFilterThatIsDamagedOrMissingIsMadeAgain(t *testing.T) {
	c := historytest.New(2, start)
	ids := payMany(c, 15)
	whole, names := dump(c.IndexDir), filtersIn(c.IndexDir)
	another := must.Get(disk.ReadAll(c.IndexDir, names[4]))
	disktest.Rewrite(t, c.IndexDir, names[0], func(own []byte) []byte { clear(own[:len(own)-4]); return own })
	disktest.Rewrite(t, c.IndexDir, names[1], func(own []byte) []byte { return own[:len(own)/2] })
	disktest.Rewrite(t, c.IndexDir, names[2], func([]byte) []byte { return another })
	must.Pass(t, c.IndexDir.Rename(names[3], "filter-0000000099"))
	if store := restartCounting(c); store.read != 0 || dump(c.IndexDir) != whole {
		t.Errorf("%d batches were indexed again, and the filters are %v", store.read, filtersIn(c.IndexDir))
	}
	wantAll(t, c.History, ids, chain.StatusCommitted)
}

func TestOnlyTheNewestRunsHaveFilters(t *testing.T) {
	c := historytest.New(2, start)
	ids := payMany(c, 90)
	for range 2 {
		var size int64
		names := filtersIn(c.IndexDir)
		for _, name := range names {
			size += must.Get(disk.SizeOf(c.IndexDir, name)) - 4
		}
		if size > int64(history.TinyLayout.FilterBytes) || !slices.Contains(names, "filter-0000000029") {
			t.Errorf("%v take %d bytes", names, size)
		}
		wantAll(t, c.History, ids, chain.StatusCommitted)
		c.Restart()
	}
}

// With the lock held, the block would wait for the disk. Here it would wait for ever.
func TestABlockIsAnnouncedWhileAReceiptIsRead(t *testing.T) {
	c := historytest.New(3, start)
	ids := payMany(c, 6)
	r := countReads(c)
	r.during = func() { c.Idle() }
	wantAll(t, c.History, ids, chain.StatusCommitted)
	if height := c.History.Chain().Height; height != chain.Height(6+len(ids)) {
		t.Errorf("the height is %d", height)
	}
}

// A filter that was saved with other bits would pass its checksum and hide payments. So a new way to set them needs a new name.
func TestSavedFiltersKeepTheirMeaning(t *testing.T) {
	c, ids := goldenChain(t)
	c.IndexDir = load(string(must.Get(os.ReadFile("testdata/index-v4.txt"))))
	if r := countReads(c); len(filtersIn(r)) != 2 || r.writes.Load() != 0 {
		t.Errorf("the start wrote %d times, and left %v", r.writes.Load(), filtersIn(r))
	}
	wantAll(t, c.History, ids, chain.StatusCommitted)
}
