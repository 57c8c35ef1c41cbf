package signer

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

func sectorOf(stored storedRecord) []byte {
	sector := make([]byte, sectorSize)
	must.Get(binary.Encode(sector, binary.BigEndian, stored))
	binary.BigEndian.PutUint32(sector[checkedLen:], crc32.ChecksumIEEE(sector[:checkedLen]))
	return sector
}

func TestAnEarlierReleasesRecordCountsOnlyIfItShowsASignature(t *testing.T) {
	own, signed := owner{chain.Hash{1}, key.Public()}, Record{Last: ballot(0, 7, 0, chain.Prevote, 1)}
	for name, test := range map[string]struct {
		stored storedRecord
		lost   bool
	}{
		"a blank of version 1":       {storedRecord{Version: 1}, true},
		"a blank of version 2":       {storedRecord{Version: 2}, true},
		"a blank that a node opened": {storedRecord{Version: 2, Owner: own}, true},
		"one that has signed":        {storedRecord{Version: 2, Owner: own, Record: signed}, false},
	} {
		if got := open(t, withRecord(t, sectorOf(test.stored))).Record(); got.Recovering != test.lost || got.Last != test.stored.Record.Last {
			t.Errorf("%s opens as %+v", name, got)
		}
	}
}

func TestARestoredRecordIsNotTrusted(t *testing.T) {
	t.Parallel()
	vote := ballot(0, 7, 0, chain.Precommit, 1)
	reopen := func(folder string) Record {
		s := open(t, must.Get(disk.OS(folder)))
		defer s.Close()
		return s.Record()
	}
	signIn := func(folder string) *Signer {
		s := open(t, must.Get(disk.OS(folder)))
		t.Cleanup(func() { s.Close() })
		must.Pass(t, s.Mark(Marks{}))
		must.Get(s.Sign(vote))
		return s
	}
	kept, overwritten, copied := t.TempDir(), t.TempDir(), t.TempDir()
	s := signIn(kept)
	signIn(overwritten)
	backup := must.Get(os.ReadFile(filepath.Join(overwritten, recordName)))
	restoreTo := func(folder string) {
		must.Pass(t, os.WriteFile(filepath.Join(folder, recordName), backup, 0o600))
		for range 2 {
			if got := reopen(folder); !got.Recovering || !got.LostData || got.Lock != vote {
				t.Fatalf("a restored record opens as %+v", got)
			}
		}
	}
	restoreTo(copied)
	time.Sleep(2200 * time.Millisecond)
	restoreTo(overwritten)

	must.Pass(t, s.KeepQuorum(&chain.Certificate{}))
	moved := filepath.Join(t.TempDir(), "moved")
	must.Pass(t, os.Rename(kept, moved))
	if got := reopen(moved); got.Recovering || got.Last != vote {
		t.Fatalf("the record itself opens as %+v", got)
	}
}

func TestARecordStaysInheritedUntilItIsAdopted(t *testing.T) {
	dir := withRecord(t, sectorOf(storedRecord{Version: 1, Record: Record{Last: ballot(0, 7, 0, chain.Prevote, 1)}}))
	must.Pass(t, open(t, dir).Mark(Marks{LostData: true}))
	s := open(t, dir)
	if !s.Inherited() || open(t, disk.NewMemory()).Inherited() {
		t.Fatal("a restart hid where the record came from")
	}
	must.Pass(t, s.Adopt())
	if s = open(t, dir); s.Inherited() || s.Record().Recovering || s.Record().Last.Height != 7 {
		t.Fatalf("it opens as %+v", s.Record())
	}
}
