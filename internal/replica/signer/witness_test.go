package signer

import (
	"errors"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

func TestOnlyTheNewestRecordIsTrustedAndOnlyUntilAReboot(t *testing.T) {
	dir, memory, vote := disk.NewMemory(), disk.NewMemory(), ballot(0, 7, 0, chain.Precommit, 1)
	s := openBeside(t, dir, memory)
	must.Pass(t, s.Mark(Marks{}))
	must.Get(s.Sign(vote))
	snapshot := dir.Clone()
	must.Get(s.Sign(ballot(0, 8, 0, chain.Prevote, 1)))
	must.Pass(t, s.KeepQuorum(&chain.Certificate{}))
	released := storedRecord{Version: 2, Record: s.Record(), Owner: s.owner}

	for name, test := range map[string]struct {
		dir, memory *disk.Memory
		doubted     bool
	}{
		"a restart":                   {dir.Clone(), memory.Clone(), false},
		"a reboot":                    {dir.Clone(), disk.NewMemory(), true},
		"a snapshot":                  {snapshot.Clone(), memory.Clone(), true},
		"a snapshot and a reboot":     {snapshot.Clone(), disk.NewMemory(), true},
		"an earlier release's record": {withRecord(t, released.sector()), memory.Clone(), true},
	} {
		for range 2 { // a further restart must not end the doubt
			if got := openBeside(t, test.dir, test.memory).Record(); got.Recovering != test.doubted || got.LostData != test.doubted || got.Lock != vote {
				t.Errorf("after %s it opens as %+v", name, got)
			}
		}
	}
}

func TestAKillAtAnyWriteLeavesTheRecordTrusted(t *testing.T) {
	for writes := range 4 {
		dir, memory := disk.NewMemory(), disk.NewMemory()
		s := openBeside(t, dir, memory)
		must.Pass(t, s.Mark(Marks{}))
		left := writes
		kill := func(disk.Op, string) error {
			if left--; left < 0 {
				return errors.New("killed")
			}
			return nil
		}
		dir.SetHook(kill)
		memory.SetHook(kill)
		if _, err := s.Sign(ballot(0, 7, 0, chain.Prevote, 1)); err == nil {
			t.Fatalf("it signed after only %d writes", writes)
		}
		if got := openBeside(t, dir.Clone(), memory.Clone()).Record(); got.Recovering {
			t.Errorf("killed after %d writes, it opens as %+v", writes, got)
		}
	}
}
