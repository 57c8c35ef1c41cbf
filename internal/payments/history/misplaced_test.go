package history_test

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/history/historytest"
)

func TestPagesOfAnotherRunAreDamage(t *testing.T) {
	c := historytest.New(2, start)
	payMany(c, 12)
	// A head with four pages' ends follows its length, the format and a label.
	const ends = 4 + 44 + 4
	other := must.Get(disk.ReadAll(c.IndexDir, "run-0000000001"))
	disktest.Rewrite(t, c.IndexDir, "run-0000000000", func(own []byte) []byte {
		sum := binary.BigEndian.Uint32(own)
		copy(own[ends:ends+16], other[ends:])
		binary.BigEndian.PutUint32(own[sum:], crc32.Checksum(own[4:sum], crc32.MakeTable(crc32.Castagnoli)))
		return slices.Concat(own[:sum+4], other[sum+4:])
	})
	for _, name := range must.Get(c.IndexDir.List()) {
		if name != "run-0000000000" {
			must.Pass(t, c.IndexDir.Remove(name))
		}
	}
	c.Restart()
	if err := c.History.Scrub(func() error { return nil }); !errors.Is(err, history.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestARunOfAnotherNodeIsNotUsed(t *testing.T) {
	c, other := historytest.New(2, start), historytest.New(2, start)
	ids := payMany(c, 12)
	other.Commit(other.Pay(1, 0, 1, 0))
	payMany(other, 12)
	disktest.Rewrite(t, c.IndexDir, "run-0000000001", func([]byte) []byte { return must.Get(disk.ReadAll(other.IndexDir, "run-0000000001")) })
	if store := restartCounting(c); store.read != 12 {
		t.Errorf("%d batches were indexed again", store.read)
	}
	wantAll(t, c.History, ids, chain.StatusCommitted)
}

func TestAnotherChainsIncidentsAreRefused(t *testing.T) {
	c, _ := goldenChain(t)
	h := must.Get(history.Open(history.Config{Genesis: &chain.Genesis{Name: "other"}, Store: c.Store, IndexDir: disk.NewMemory(), Dir: c.Dir}))
	if !errors.Is(h.Incidents.Damage(), history.ErrDamaged) || len(h.Incidents.Resets()) > 0 {
		t.Errorf("got %v, and the resets %v", h.Incidents.Damage(), h.Incidents.Resets())
	}
}

func TestMisplacedPagesOfVersion1HideNoPayment(t *testing.T) {
	c, ids := goldenChain(t)
	old := load(string(must.Get(os.ReadFile("testdata/index-v1.txt"))))
	// Each page gets other slots with a good checksum, as another run's page of that length has.
	disktest.Rewrite(t, old, "run-0000000000", func(file []byte) []byte {
		pages, start := file[4+binary.BigEndian.Uint32(file):], uint32(0)
		for bound := range slices.Chunk(file[4+44:][:16], 4) {
			if end := binary.BigEndian.Uint32(bound); end > start {
				pages[start]++
				binary.BigEndian.PutUint32(pages[end-4:], crc32.Checksum(pages[start:end-4], crc32.MakeTable(crc32.Castagnoli)))
				start = end
			}
		}
		return file
	})
	for _, failure := range []error{errors.New("power cut"), syscall.ENOSPC} {
		for changes := range 8 {
			dir := old.(*disk.Memory).Clone()
			dir.FailAfter(changes, failure)
			_, err := history.Open(history.Config{Genesis: c.Genesis, Layout: history.TinyLayout, Store: c.Store, IndexDir: dir, Dir: c.Dir})
			if errors.Is(err, syscall.ENOSPC) {
				t.Fatal(err)
			}
			c.IndexDir = dir.Crash(rand.New(rand.NewPCG(uint64(changes), 0)))
			c.Restart()
			wantAll(t, c.History, ids, chain.StatusCommitted)
		}
	}
}
